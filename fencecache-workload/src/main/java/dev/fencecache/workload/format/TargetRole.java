package dev.fencecache.workload.format;

/** The roles that a fault can select. */
public enum TargetRole {
  PRIMARY,
  PRIMARY_GROUP,
  REPLICA,
  CACHE,
  INVALIDATOR,
  CLIENT
}
