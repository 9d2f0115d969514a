package dev.fencecache.core.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The SHA-256 digest of a credential, which verifies the credential but cannot replace it. */
public final class CredentialDigest {
  private final byte[] digest;

  private CredentialDigest(byte[] digest) {
    this.digest = digest;
  }

  public static CredentialDigest computeDigest(String credential) {
    try {
      return new CredentialDigest(
          MessageDigest.getInstance("SHA-256").digest(credential.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public static CredentialDigest parseHex(String text) {
    return new CredentialDigest(HexFormat.of().parseHex(text));
  }

  public String formatHex() {
    return HexFormat.of().formatHex(digest);
  }

  /** Compares in constant time. */
  public boolean matchesDigest(CredentialDigest other) {
    return MessageDigest.isEqual(digest, other.digest);
  }
}
