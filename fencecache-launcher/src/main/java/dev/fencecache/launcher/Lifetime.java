package dev.fencecache.launcher;

/** How long the node processes that a {@link LocalCluster} starts may live. */
public enum Lifetime {
  /** Until the cluster is closed or this JVM exits, for whatever reason. */
  OWNED,
  /** Until they are stopped, independently of this JVM and its terminal. */
  DETACHED
}
