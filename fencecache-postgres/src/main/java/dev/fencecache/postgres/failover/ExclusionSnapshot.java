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
    boolean isLaterDeclaration = declarationMicros > request.declarationMicros();
    if (systemId != request.systemId()) {
      // An identifier starts with its creation time. pg_upgrade copies exclusions to a later one.
      return isLaterDeclaration || Long.compareUnsigned(systemId, request.systemId()) > 0;
    }
    return timeline == request.timeline() ? isLaterDeclaration : timeline > request.timeline();
  }
}
