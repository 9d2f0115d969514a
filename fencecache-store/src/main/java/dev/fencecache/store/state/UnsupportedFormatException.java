package dev.fencecache.store.state;

/** Reports intact data in a format version that this release cannot read. */
public final class UnsupportedFormatException extends IllegalArgumentException {
  private UnsupportedFormatException(String message) {
    super(message);
  }

  /** Throws unless {@code version} is between 1 and {@code latestVersion}. */
  public static void checkVersion(String subject, int version, int latestVersion) {
    if (version < 1 || version > latestVersion) {
      throw new UnsupportedFormatException(
          "%s has format_version=%d, but this release reads up to format_version=%d"
              .formatted(subject, version, latestVersion));
    }
  }
}
