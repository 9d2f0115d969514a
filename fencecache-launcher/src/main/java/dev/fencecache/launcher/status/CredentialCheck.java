package dev.fencecache.launcher.status;

import dev.fencecache.core.runtime.CredentialDigest;
import dev.fencecache.launcher.config.CredentialIds;
import dev.fencecache.launcher.config.CredentialRotation;
import dev.fencecache.launcher.config.Secrets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds the nodes that accept a credential's value which the given secrets do not have. */
final class CredentialCheck {
  private CredentialCheck() {}

  /** Returns a warning for each such credential. One whose file is not readable has none. */
  static List<String> listWarnings(Secrets secrets, Map<String, CredentialIds> idsByNode) {
    var warnings = new ArrayList<String>();
    for (String name : CredentialRotation.NAMES) {
      var rotation = new CredentialRotation(secrets, name);
      if (!rotation.hasCurrentValue()) {
        continue;
      }
      List<CredentialDigest> digests = rotation.readAcceptedDigests();
      List<String> nodeIds =
          idsByNode.entrySet().stream()
              .filter(entry -> !entry.getValue().acceptsOnly(name, digests))
              .map(Map.Entry::getKey)
              .toList();
      if (!nodeIds.isEmpty()) {
        warnings.add(
            "%s accept a value of credential=%s that %s lacks. If it was revoked, %s"
                .formatted(
                    String.join(", ", nodeIds),
                    name,
                    secrets.directory(),
                    rotation.describeRevocationSteps()));
      }
    }
    return warnings;
  }
}
