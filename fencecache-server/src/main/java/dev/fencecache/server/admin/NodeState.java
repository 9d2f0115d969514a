package dev.fencecache.server.admin;

/** A node's life cycle: STARTING, then SERVING, then DRAINING after SIGTERM. It never goes back. */
public enum NodeState {
  STARTING,
  SERVING,
  DRAINING
}
