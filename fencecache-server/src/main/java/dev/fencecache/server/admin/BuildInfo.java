package dev.fencecache.server.admin;

/** Facts about this release. */
public final class BuildInfo {
  public static final String VERSION = "0.1.0";

  private BuildInfo() {}
}
