package dev.fencecache.launcher.config;

import dev.fencecache.core.runtime.CredentialDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Identifies the values that a node accepts, without revealing them.
 *
 * @param idsByName for each credential, the start of each value's digest, the current one first
 */
public record CredentialIds(Map<String, List<String>> idsByName) {
  private static final int ID_LENGTH = 8;

  public static CredentialIds read(Secrets secrets) {
    var idsByName = new HashMap<String, List<String>>();
    for (String name : CredentialRotation.NAMES) {
      List<CredentialDigest> digests = new CredentialRotation(secrets, name).readAcceptedDigests();
      idsByName.put(name, digests.stream().map(CredentialIds::formatId).toList());
    }
    return new CredentialIds(idsByName);
  }

  public boolean acceptsValue(String name, CredentialDigest digest) {
    return idsByName.getOrDefault(name, List.of()).contains(formatId(digest));
  }

  public boolean acceptsOnly(String name, List<CredentialDigest> digests) {
    return digests.stream()
        .map(CredentialIds::formatId)
        .toList()
        .containsAll(idsByName.getOrDefault(name, List.of()));
  }

  public boolean hasCurrentValue(String name, CredentialDigest digest) {
    return idsByName.getOrDefault(name, List.of()).indexOf(formatId(digest)) == 0;
  }

  private static String formatId(CredentialDigest digest) {
    return digest.formatHex().substring(0, ID_LENGTH);
  }
}
