package dev.fencecache.core.cluster;

/**
 * Where a process runs.
 *
 * @param zone the name of a group of hosts that can fail together; empty if unknown
 */
public record Location(String zone) {
  public static final Location UNKNOWN = new Location("");
}
