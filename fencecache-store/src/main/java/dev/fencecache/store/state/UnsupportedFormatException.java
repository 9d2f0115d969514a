package dev.fencecache.store.state;

/** Reports intact data in a format version that this release cannot read. */
public final class UnsupportedFormatException extends IllegalArgumentException {
  private UnsupportedFormatException(String message) {
    super(message);
  }

  /** Throws unless {@code version} equals {@code supportedVersion}. */
  public static void checkVersion(String subject, int version, int supportedVersion) {
    if (version != supportedVersion) {
      throw new UnsupportedFormatException(
          "%s has format_version=%d, but this release reads format_version=%d"
              .formatted(subject, version, supportedVersion));
    }
  }
}
