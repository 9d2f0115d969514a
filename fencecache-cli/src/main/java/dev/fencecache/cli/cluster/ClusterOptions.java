package dev.fencecache.cli.cluster;

import dev.fencecache.cli.postgres.PostgresOptions;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Topology;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin with the node counts and settings of a new cluster, for {@code up} and {@code init}. */
final class ClusterOptions {
  private static final Topology DEFAULT_TOPOLOGY =
      new Topology(Topology.PRIMARY_GROUP_SIZE, 2, 3, 3, 0);

  @Option(
      names = "--caches",
      paramLabel = "N",
      description = "The number of cache nodes (default: 3).")
  private @Nullable Integer cacheCount;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "The number of asynchronous replicas (default: 2).")
  private @Nullable Integer replicaCount;

  @Option(names = "--relays", paramLabel = "N", description = "The number of relays (default: 3).")
  private @Nullable Integer relayCount;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "The number of RESP and HTTP gateways (default: 0).")
  private @Nullable Integer gatewayCount;

  @Option(
      names = "--cache-memory",
      paramLabel = "SIZE",
      description = "The memory of each cache node (default: 256MiB).")
  private @Nullable ByteSize cacheMemory;

  @Option(
      names = "--uncached-prefix",
      paramLabel = "PREFIX",
      description = "Always read keys with this prefix from the primary. Repeatable.")
  private @Nullable List<String> uncachedPrefixes;

  @Option(names = "--tls", description = "Use TLS on loopback too.")
  private boolean tls;

  @Option(
      names = "--no-authentication",
      description = "Let any local process read and commit without a credential. Only on loopback.")
  private boolean isAnonymous;

  @Mixin private final PostgresOptions postgres = new PostgresOptions();

  /**
   * Returns the default counts, raised so that each zone has a replica, a relay and a cache node.
   */
  static Topology createDefaultTopology(int zoneCount) {
    return new Topology(
        DEFAULT_TOPOLOGY.primaryCount(),
        Math.max(DEFAULT_TOPOLOGY.replicaCount(), zoneCount),
        Math.max(DEFAULT_TOPOLOGY.relayCount(), zoneCount),
        Math.max(DEFAULT_TOPOLOGY.cacheCount(), zoneCount),
        DEFAULT_TOPOLOGY.gatewayCount(),
        zoneCount);
  }

  PostgresOptions getPostgresOptions() {
    return postgres;
  }

  /** Returns {@code defaults} with the counts that were given. */
  Topology overrideTopology(Topology defaults) {
    var topology =
        new Topology(
            defaults.primaryCount(),
            Objects.requireNonNullElse(replicaCount, defaults.replicaCount()),
            Objects.requireNonNullElse(relayCount, defaults.relayCount()),
            Objects.requireNonNullElse(cacheCount, defaults.cacheCount()),
            Objects.requireNonNullElse(gatewayCount, defaults.gatewayCount()),
            defaults.zoneCount());
    return postgres.overrideTopology(topology, replicaCount != null);
  }

  /** Applies the settings that were given to {@code builder}, and returns it. */
  ClusterConfig.Builder overrideSettings(ClusterConfig.Builder builder) {
    if (cacheMemory != null) {
      builder.cacheMemory(cacheMemory);
    }
    if (uncachedPrefixes != null) {
      builder.uncachedPrefixes(uncachedPrefixes);
    }
    if (tls) {
      builder.tls(true);
    }
    if (isAnonymous) {
      builder.authentication(false);
    }
    postgres.overrideSettings(builder);
    return builder;
  }
}
