package dev.fencecache.core.runtime;

/** What a connection's credential allows. */
public enum Permission {
  READ,
  COMMIT,
  NODE,
  ADMIN
}
