package dev.fencecache.launcher;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.Confinement;
import dev.fencecache.launcher.process.CpuScheduling;
import dev.fencecache.launcher.process.CpuSets;
import dev.fencecache.launcher.process.JvmThreads;
import dev.fencecache.transport.NettyRuntime;
import java.time.Duration;

/**
 * Settings for a cluster whose cache nodes all run on this machine and outnumber its processors.
 * journal/one-machine.md has the measurements.
 */
public final class SharedHost {
  private static final int MAX_OPTIMIZED_NODES_PER_PROCESSOR = 3;
  private static final long SMALL_NODE_BYTES = 64L << 20;

  /** A starting node occupies about two processors, and should leave three quarters free. */
  private static final int PROCESSORS_PER_STARTING_NODE = 8;

  private static final Duration CACHE_WARM_UP_COMPILER_TIME = Duration.ofMillis(1500);
  private static final Duration WARM_UP_COMPILER_TIME = Duration.ofMillis(6500);
  private static final Duration TIME_SLICE = Duration.ofNanos(300_000);

  /**
   * Longer than an iteration of a paced event loop, so that such loops do not preempt each other.
   */
  private static final Duration PACED_TIME_SLICE = Duration.ofMillis(1);

  // A node's own JVM reports only the processors that the node may use.
  private static final String PROCESSOR_COUNT_PROPERTY = "fencecache.host.processors";
  private static final int PROCESSOR_COUNT =
      Integer.getInteger(PROCESSOR_COUNT_PROPERTY, Runtime.getRuntime().availableProcessors());

  private SharedHost() {}

  /** Returns whether the cache nodes on this machine outnumber its processors. */
  static boolean isCrowded(ClusterConfig config) {
    return countCacheNodesPerProcessor(config) > 1;
  }

  /** Returns whether {@code nodeCount} nodes can start without delaying the others. */
  static boolean hasCapacityToStart(ClusterConfig config, long nodeCount) {
    return !isCrowded(config)
        && nodeCount <= Math.max(1, PROCESSOR_COUNT / PROCESSORS_PER_STARTING_NODE);
  }

  static String formatProcessorCountOption() {
    return "-D" + PROCESSOR_COUNT_PROPERTY + "=" + PROCESSOR_COUNT;
  }

  /** Applies the scheduler hints of a node that serves. */
  public static void tuneNodeScheduling(
      NettyRuntime runtime, ClusterConfig config, MemberConfig member) {
    boolean cache = member.role() == Role.CACHE;
    if (cache) {
      int index = config.getMembers(Role.CACHE).indexOf(member);
      runtime.execute(() -> prioritizeCurrentThread(config, index));
    } else {
      runtime.execute(() -> requestTimeSlice(config));
    }
    if (Confinement.QUARTER.appliesToThisProcess() && cache && isCrowded(config)) {
      // Clients return to a restarted node gradually, so its compilation is not urgent.
      JvmThreads.confineOptimizingCompiler();
    }
    if (isCrowded(config)) {
      JvmThreads.confineBackgroundThreads(
          cache ? CACHE_WARM_UP_COMPILER_TIME : WARM_UP_COMPILER_TIME);
    }
  }

  /**
   * Applies the scheduler hints of a client whose requests the current thread sends. Threads that
   * it starts afterwards inherit its CPUs.
   */
  public static void tuneClientScheduling(
      NettyRuntime runtime, ClusterConfig config, int clientIndex) {
    if (isCrowded(config)) {
      JvmThreads.confineBackgroundThreads(WARM_UP_COMPILER_TIME);
    }
    runtime.execute(() -> prioritizeCurrentThread(config, clientIndex));
    prioritizeCurrentThread(config, clientIndex);
  }

  private static void prioritizeCurrentThread(ClusterConfig config, int processIndex) {
    requestTimeSlice(config);
    if (isCrowded(config)) {
      CpuScheduling.pinCurrentThread(
          CpuSets.selectEventLoopCpus(CpuScheduling.getAllowedCpus(), processIndex));
    }
  }

  private static void requestTimeSlice(ClusterConfig config) {
    CpuScheduling.requestTimeSlice(isCrowded(config) ? PACED_TIME_SLICE : TIME_SLICE);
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
