package dev.fencecache.workload.system;

import dev.fencecache.workload.format.EnumNames;

/** The values of {@code --system}. */
public enum SystemKind {
  FENCECACHE,
  /** Cache-aside on Valkey, relying on the writers' deletes. */
  VALKEY,
  /** The same with a time to live of four seconds. */
  VALKEY_TTL,
  /** Cache-aside on memcached, with leases against stale fills and stampedes. */
  MEMCACHED_LEASES,
  /** Cache-aside on Valkey through Lettuce, with the cluster's TLS setting. */
  VALKEY_LETTUCE,
  /** The same with tracking and a local Caffeine cache. */
  VALKEY_TRACKING,
  /** No cache logic: each key costs one request and one reply. */
  ECHO,
  /** No cache and no node: the writes alone, on a PostgreSQL in which nothing is installed. */
  NONE;

  @Override
  public String toString() {
    return EnumNames.formatName(this).replace('_', '-');
  }
}
