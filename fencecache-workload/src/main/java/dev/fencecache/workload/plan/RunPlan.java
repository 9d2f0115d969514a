package dev.fencecache.workload.plan;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.InvalidWorkloadException;
import dev.fencecache.workload.format.TrafficStream;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.system.MemoryBudget;
import dev.fencecache.workload.traffic.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Objects;

/**
 * A run's options with the sizes derived from them. It is stored beside the cluster's configuration
 * file, where every part of the run reads it.
 */
public record RunPlan(RunOptions options, long tableBytes, MemoryBudget memory) {
  public static final String FILE_NAME = "plan.json";

  private static final long STORE_BASE_HEAP_BYTES = 2L << 30;
  private static final long STORE_BYTES_PER_ROW = 400;

  public static RunPlan createPlan(RunOptions options) {
    Workload workload = options.parseWorkload();
    long tableBytes = new Table(workload).computeByteCount();
    long cacheBytes = (long) (tableBytes * workload.topology().cacheMemoryRatio());
    return new RunPlan(
        options, tableBytes, options.createSystem().divideMemory(workload, cacheBytes));
  }

  public static RunPlan readFrom(Path dataDirectory) throws IOException {
    return Json.parse(Files.readAllBytes(dataDirectory.resolve(FILE_NAME)), RunPlan.class);
  }

  public void writeTo(Path dataDirectory) {
    FileOperations.replaceFile(dataDirectory.resolve(FILE_NAME), Json.formatIndented(this));
  }

  /** Returns {@code settings} with the workload's budgets, and with fault injection enabled. */
  public ClusterConfig.Builder configureCluster(ClusterConfig.Builder settings) {
    Workload workload = options.parseWorkload();
    settings
        .primaryReadsPerS(toCapacity(workload.topology().primaryReadsPerSecond()))
        .replicaReadsPerS(toCapacity(workload.topology().replicaReadsPerSecond()))
        .cacheMemory(new ByteSize(Math.max(1, memory.serverBytes())))
        .faultInjection(true);
    if (options.database() == DatabaseKind.BUILTIN) {
      settings.storeHeap(ByteSize.ofMebibytes(estimateStoreHeapBytes(workload) >> 20));
    }
    ClusterConfig.Builder result = settings;
    for (var setting : options.clusterSettings().entrySet()) {
      result = applySetting(result, setting.getKey(), setting.getValue());
    }
    return result;
  }

  /**
   * Adapts the cluster that {@code init} wrote to {@code dataDirectory}, and returns its
   * configuration.
   */
  public ClusterConfig prepareDirectory(Path dataDirectory) {
    if (options.parseWorkload().hasFault(Fault.Kind.PROMOTE)) {
      throw new InvalidWorkloadException("a fault of type promote runs only on one machine");
    }
    Deployment original = Deployment.load(new ClusterDirectory(dataDirectory).getConfigFile());
    if (original.config().postgres() != null) {
      throw new IllegalArgumentException(
          "--data-dir="
              + dataDirectory
              + " already names PostgreSQL servers, but a run creates its own; use a new directory from `init`");
    }
    ClusterConfig config = configureCluster(original.config().toBuilder()).build();
    checkMembers(config);
    config = assignZones(config);
    config =
        options
            .database()
            .planRemoteServers(new Deployment(original.configFile(), config, original.secrets()));
    config =
        options
            .createSystem()
            .planRemoteServers(new Deployment(original.configFile(), config, original.secrets()));
    Deployment.save(original.configFile(), config);
    writeTo(dataDirectory);
    return config;
  }

  /** Puts each node into the zone in which the workload's faults expect it. */
  private ClusterConfig assignZones(ClusterConfig config) {
    int zoneCount = options.parseWorkload().topology().zoneCount();
    if (zoneCount == 1) {
      return config;
    }
    var members = new ArrayList<MemberConfig>();
    for (MemberConfig member : config.members()) {
      int index = config.getMembers(member.role()).indexOf(member);
      members.add(member.withZone(Topology.formatZone(index % zoneCount)));
    }
    return config.toBuilder().members(members).build();
  }

  /** Throws unless {@code config} has the workload's numbers of replicas and cache nodes. */
  private void checkMembers(ClusterConfig config) {
    Workload.Topology topology = options.parseWorkload().topology();
    int replicaCount = config.getMembers(Role.REPLICA).size();
    int cacheCount = config.getMembers(Role.CACHE).size();
    if (replicaCount != topology.replicaCount() || cacheCount != topology.cacheCount()) {
      throw new IllegalArgumentException(
          "the cluster has %d replicas and %d cache nodes, but the workload has replica_count=%d and cache_count=%d"
              .formatted(replicaCount, cacheCount, topology.replicaCount(), topology.cacheCount()));
    }
  }

  private static ClusterConfig.Builder applySetting(
      ClusterConfig.Builder settings, String field, String json) {
    ObjectNode fields = Json.parseKnownKeys(Json.formatCompact(settings), ObjectNode.class);
    try {
      fields.set(field, Json.parse(json.getBytes(StandardCharsets.UTF_8), JsonNode.class));
      return Json.parse(Json.formatCompact(fields), ClusterConfig.Builder.class);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          "--set " + field + "=" + json + ": " + ConfigFile.describeProblem(e), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Allows for the rows that writes create or enlarge. */
  private long estimateStoreHeapBytes(Workload workload) {
    double dataBytes = (double) tableBytes;
    double largestGrowthBytes = 0;
    for (TrafficStream stream : workload.listStreams()) {
      TrafficStream.WriteOptions writes = stream.writes();
      if (writes != null && (writes.valueSize() != null || stream.keys().missingShare() > 0)) {
        double rowCount =
            Math.min(
                2.0 * workload.keyspace().rowCount(),
                stream.keysPerSecond() * workload.getEndMicros() / 1e6);
        double meanSize =
            Objects.requireNonNullElse(writes.valueSize(), workload.keyspace().valueSize())
                .computeMean();
        largestGrowthBytes = Math.max(largestGrowthBytes, rowCount * meanSize);
      }
    }
    return STORE_BASE_HEAP_BYTES
        + STORE_BYTES_PER_ROW * workload.keyspace().rowCount()
        + (long) (1.4 * (dataBytes + largestGrowthBytes));
  }

  private static int toCapacity(double readsPerSecond) {
    return Math.clamp(Math.round(readsPerSecond), 1, Integer.MAX_VALUE);
  }
}
