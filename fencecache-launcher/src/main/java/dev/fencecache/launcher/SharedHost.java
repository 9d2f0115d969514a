package dev.fencecache.launcher;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.CpuScheduling;
import dev.fencecache.transport.NettyRuntime;
import java.time.Duration;

/**
 * Settings for a cluster whose cache nodes all run on this machine and outnumber its processors.
 * journal/one-machine.md has the measurements.
 */
public final class SharedHost {
  private static final int MAX_OPTIMIZED_NODES_PER_PROCESSOR = 3;
  private static final long SMALL_NODE_BYTES = 64L << 20;

  // A node's own JVM reports only the processors that the node may use.
  private static final String PROCESSOR_COUNT_PROPERTY = "fencecache.host.processors";
  private static final int PROCESSOR_COUNT =
      Integer.getInteger(PROCESSOR_COUNT_PROPERTY, Runtime.getRuntime().availableProcessors());

  private SharedHost() {}

  /** Returns whether the cache nodes on this machine outnumber its processors. */
  static boolean isCrowded(ClusterConfig config) {
    return countCacheNodesPerProcessor(config) > 1;
  }

  static String formatProcessorCountOption() {
    return "-D" + PROCESSOR_COUNT_PROPERTY + "=" + PROCESSOR_COUNT;
  }

  /**
   * Like {@link #prioritizeCurrentThread(ClusterConfig)}, in one of many equally loaded processes.
   *
   * @param processIndex the process's index among those of its role
   */
  public static void prioritizeCurrentThread(ClusterConfig config, int processIndex) {
    prioritizeCurrentThread(config);
    if (isCrowded(config)) {
      CpuScheduling.pinToCpuGroup(processIndex);
    }
  }

  /** Applies the scheduler hints of a thread that requests wait for to the current thread. */
  public static void prioritizeCurrentThread(ClusterConfig config) {
    CpuScheduling.requestShortSlice();
    if (isCrowded(config)) {
      CpuScheduling.avoidStartupCpus();
    }
  }

  /**
   * Returns whether the optimizing compilers of all cache nodes would occupy the machine for
   * minutes.
   */
  static boolean isTooCrowdedToOptimize(ClusterConfig config) {
    // Nodes with little data tend to get too few requests to repay the compilation.
    boolean small = config.cacheMemory().byteCount() < SMALL_NODE_BYTES;
    return countCacheNodesPerProcessor(config) > (small ? 1 : MAX_OPTIMIZED_NODES_PER_PROCESSOR);
  }

  public static void configureNodePacing(NettyRuntime runtime, ClusterConfig config, Role role) {
    if (isCrowded(config)) {
      runtime.enablePacing(Duration.ofNanos(role == Role.CACHE ? 1_500_000 : 500_000), 1.8);
      enableDomainSockets(runtime, config);
    }
  }

  /** A read waits for its client's poll at least twice, so a client needs a larger gain. */
  public static void configureClientPacing(NettyRuntime runtime, ClusterConfig config) {
    if (isCrowded(config)) {
      runtime.enablePacing(Duration.ofMillis(1), 5);
      enableDomainSockets(runtime, config);
    }
  }

  private static void enableDomainSockets(NettyRuntime runtime, ClusterConfig config) {
    // A member with a bind_host can be behind a proxy.
    if (config.isLoopbackOnly()
        && config.members().stream().allMatch(member -> member.bindHost() == null)) {
      runtime.enableDomainSockets();
    }
  }

  private static double countCacheNodesPerProcessor(ClusterConfig config) {
    return (double)
            config.getMembers(Role.CACHE).stream().filter(MemberConfig::isLoopbackOnly).count()
        / PROCESSOR_COUNT;
  }
}
