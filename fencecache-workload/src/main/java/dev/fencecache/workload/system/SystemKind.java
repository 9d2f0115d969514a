package dev.fencecache.workload.system;

import dev.fencecache.workload.format.EnumNames;
import dev.fencecache.workload.peer.CacheAsideSystem;
import java.time.Duration;

/** The values of {@code --system}. */
public enum SystemKind {
  FENCECACHE,
  /** Cache-aside on Valkey, relying on the writers' deletes. */
  VALKEY,
  /** The same with a time to live of four seconds. */
  VALKEY_TTL,
  /** Cache-aside on memcached, with leases against stale fills and stampedes. */
  MEMCACHED_LEASES;

  public SystemUnderTest createSystem() {
    return switch (this) {
      case FENCECACHE -> new FenceCacheSystem();
      case VALKEY -> CacheAsideSystem.createValkey(Duration.ofHours(1));
      case VALKEY_TTL -> CacheAsideSystem.createValkey(Duration.ofSeconds(4));
      case MEMCACHED_LEASES -> CacheAsideSystem.createMemcachedWithLeases();
    };
  }

  @Override
  public String toString() {
    return EnumNames.formatName(this).replace('_', '-');
  }
}
