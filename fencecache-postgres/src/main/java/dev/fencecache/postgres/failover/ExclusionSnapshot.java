package dev.fencecache.postgres.failover;

import dev.fencecache.core.message.OriginMessage.ExclusionRequest;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The {@link Exclusion}s in one server's data, other than those that are ending.
 *
 * @param timeline that of the last history in the data
 * @param declarationMicrosByNodeId has each excluded node, with 0 if no operator ever excluded it
 */
public record ExclusionSnapshot(
    long systemId, long timeline, Map<String, Long> declarationMicrosByNodeId) {
  public ExclusionSnapshot {
    declarationMicrosByNodeId = Map.copyOf(declarationMicrosByNodeId);
  }

  static ExclusionSnapshot of(ServerStatus status, StoredRoles roles) {
    return new ExclusionSnapshot(
        status.systemId(),
        roles.timeline(),
        roles.exclusions().stream()
            .filter(exclusion -> !exclusion.isEnding())
            .map(Exclusion::nodeId)
            .distinct()
            .collect(Collectors.toMap(nodeId -> nodeId, roles::getDeclarationMicros)));
  }

  /** Returns whether this has an exclusion that the server of {@code request} has not received. */
  boolean hasUnreplicatedExclusion(ExclusionRequest request) {
    Long declarationMicros = declarationMicrosByNodeId.get(request.nodeId());
    if (declarationMicros == null) {
      return false;
    }
    // No exclusion is replicated to a server with another system identifier.
    return systemId != request.systemId()
        || (timeline == request.timeline()
            ? declarationMicros > request.declarationMicros()
            : timeline > request.timeline());
  }
}
