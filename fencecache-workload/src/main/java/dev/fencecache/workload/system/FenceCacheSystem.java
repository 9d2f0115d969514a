package dev.fencecache.workload.system;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.Session;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.workload.format.TargetRole;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.SystemClient;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** fencecache with its default settings, sized by the workload's topology. */
public final class FenceCacheSystem implements SystemUnderTest {
  private static final int MIN_RELAY_COUNT = 3;
  private static final int MAX_CACHE_NODES_PER_RELAY = 32;
  private static final Duration CONNECT_TIMEOUT = Duration.ofHours(1);

  @Override
  public Topology createTopology(Workload workload) {
    int cacheCount = workload.topology().cacheCount();
    int zoneCount = workload.topology().zoneCount();
    int relayCount =
        Math.max(
            Math.max(MIN_RELAY_COUNT, zoneCount),
            Math.ceilDiv(cacheCount, MAX_CACHE_NODES_PER_RELAY));
    return new Topology(
        Topology.PRIMARY_GROUP_SIZE,
        workload.topology().replicaCount(),
        relayCount,
        cacheCount,
        0,
        zoneCount > 1 ? zoneCount : 0);
  }

  @Override
  public MemoryBudget divideMemory(Workload workload, long totalBytes) {
    return MemoryBudget.divideMemory(workload.topology(), totalBytes, true);
  }

  @Override
  public SystemClient connectClient(ClientEnvironment environment) {
    Workload workload = environment.workload();
    FenceCacheClient client =
        ClientInternals.setRuntime(
                ClientInternals.createBuilder(environment.deployment().config().toMembership()),
                environment.runtime())
            .zone(findZone(workload, environment.deployment(), environment.clientIndex()))
            .nearCacheBytes(environment.memory().clientBytes())
            .timeout(workload.getTimeout())
            .connectTimeout(environment.restarted() ? Duration.ZERO : CONNECT_TIMEOUT)
            .historyChangeListener(Session::acknowledgeHistoryChange)
            .warmUpTimeout(FenceCacheClient.DEFAULT_WARM_UP_TIMEOUT)
            .build();
    return new FenceCacheSystemClient(client, environment);
  }

  /** Returns the name that the cluster has for the client's zone, or null if it has none. */
  public static @Nullable String findZone(
      Workload workload, Deployment deployment, int clientIndex) {
    int index = workload.topology().findZone(TargetRole.CLIENT, clientIndex);
    List<String> zones = deployment.config().listZones();
    return index < zones.size() ? zones.get(index) : null;
  }
}
