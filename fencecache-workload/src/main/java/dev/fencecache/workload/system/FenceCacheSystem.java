package dev.fencecache.workload.system;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.SystemClient;
import java.time.Duration;

/** fencecache with its default settings, sized by the workload's topology. */
public final class FenceCacheSystem implements SystemUnderTest {
  private static final int MIN_RELAY_COUNT = 3;
  private static final int MAX_CACHE_NODES_PER_RELAY = 32;
  private static final Duration CONNECT_TIMEOUT = Duration.ofHours(1);

  @Override
  public Topology createTopology(Workload workload) {
    int cacheCount = workload.topology().cacheCount();
    int relayCount = Math.max(MIN_RELAY_COUNT, Math.ceilDiv(cacheCount, MAX_CACHE_NODES_PER_RELAY));
    return new Topology(
        Topology.PRIMARY_GROUP_SIZE, workload.topology().replicaCount(), relayCount, cacheCount, 0);
  }

  @Override
  public MemoryBudget divideMemory(Workload workload, long totalBytes) {
    return MemoryBudget.divideMemory(workload.topology(), totalBytes, true);
  }

  @Override
  public SystemClient connectClient(ClientEnvironment environment) {
    Workload workload = environment.workload();
    FenceCacheClient client =
        FenceCacheClient.builder()
            .seeds(environment.deployment().config().toMembership())
            .runtime(environment.runtime())
            .nearCacheBytes(environment.memory().clientBytes())
            .timeout(workload.getTimeout())
            .connectTimeout(environment.restarted() ? Duration.ZERO : CONNECT_TIMEOUT)
            .warmUpTimeout(FenceCacheClient.DEFAULT_WARM_UP_TIMEOUT)
            .build();
    return new FenceCacheSystemClient(client, environment);
  }
}
