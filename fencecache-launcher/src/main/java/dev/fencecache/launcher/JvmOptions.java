package dev.fencecache.launcher;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.GatewayConfig;
import dev.fencecache.launcher.node.AotCache;
import java.util.ArrayList;
import java.util.List;

/** The JVM options of each role. journal/jvm-options.md has the measurements behind them. */
public final class JvmOptions {
  private static final List<String> COMMON =
      List.of(
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseCompactObjectHeaders",
          // Profiling code is three times slower, and a lightly loaded node runs it for a minute.
          "-XX:CompileThresholdScaling=0.3",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dorg.slf4j.simpleLogger.showDateTime=true",
          "-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
          "-Dorg.slf4j.simpleLogger.showShortLogName=true",
          "-Dorg.slf4j.simpleLogger.log.org.apache.ratis=warn");

  private static final List<String> CONCURRENT_COLLECTOR_OPTIONS =
      List.of("-XX:+UseZGC", "-Xms128m", "-XX:CICompilerCount=2");

  /** The event loop count of a cache node, whose own JVM is told that it has one processor. */
  public static final String CACHE_THREADS_PROPERTY = "fencecache.cache.threads";

  /** Less inlining and loop optimization: half the compilation time, for nearly the same speed. */
  private static final List<String> FAST_COMPILATION_OPTIONS =
      List.of(
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=700",
          "-XX:LoopOptsCount=5",
          "-XX:LoopUnrollLimit=0",
          "-XX:-UseSuperWord");

  /** Thresholds that put the store's code for each write ahead of Ratis's code for each entry. */
  private static final List<String> STORE_OPTIMIZATION_OPTIONS =
      List.of(
          "-XX:Tier4InvocationThreshold=25000",
          "-XX:Tier4MinInvocationThreshold=1000",
          "-XX:Tier4CompileThreshold=50000",
          "-XX:Tier4BackEdgeThreshold=500000");

  private JvmOptions() {}

  /** Returns the options of a gateway, whether or not it is a member, ending with the user's. */
  public static List<String> createForGateway(GatewayConfig config, List<String> userOptions) {
    var options = new ArrayList<>(COMMON);
    options.addAll(CONCURRENT_COLLECTOR_OPTIONS);
    options.add("-Xmx" + config.computeHeapBytes());
    // The JVM refuses a soft limit above the user's own limit.
    if (userOptions.stream().noneMatch(option -> option.matches("-Xmx.*|-XX:MaxHeapSize=.*"))) {
      // Garbage would otherwise fill the whole heap, whose limit allows for a burst of large
      // values.
      options.add(
          "-XX:SoftMaxHeapSize=" + ((160L << 20) + 2 * config.nearCacheMemory().byteCount()));
    }
    options.addAll(userOptions);
    return options;
  }

  /** Returns the options of one process for all members, which favor little memory. */
  public static List<String> createForStandalone(ClusterConfig config) {
    var options = new ArrayList<>(COMMON);
    options.addAll(FAST_COMPILATION_OPTIONS);
    options.addAll(
        List.of(
            "-XX:+UseSerialGC",
            "-Xms48m",
            "-Xmn16m",
            "-XX:MaxTenuringThreshold=1",
            "-XX:ActiveProcessorCount=" + Math.min(2, Runtime.getRuntime().availableProcessors()),
            "-XX:TrimNativeHeapInterval=5000",
            "-Xmx" + config.gateway().computeHeapBytes()));
    return options;
  }

  public static List<String> create(ClusterConfig config, Role role) {
    List<String> userOptions = config.jvmOptions().getOrDefault(role, List.of());
    if (role == Role.GATEWAY) {
      return createForGateway(config.gateway(), userOptions);
    }
    var options = new ArrayList<>(COMMON);
    options.addAll(FAST_COMPILATION_OPTIONS);
    options.addAll(role == Role.CACHE ? listCacheOptions(config) : CONCURRENT_COLLECTOR_OPTIONS);
    boolean isOrigin = role == Role.PRIMARY_GROUP || role == Role.REPLICA;
    if (isOrigin) {
      options.add("-Xmx" + config.storeHeap().byteCount());
      // Returned memory would have to be faulted in again under load.
      options.add("-XX:-ZUncommit");
    } else if (role == Role.RELAY) {
      options.add("-Xmx1g");
    }
    if (isOrigin && config.postgres() == null) {
      options.addAll(STORE_OPTIMIZATION_OPTIONS);
    } else {
      // Lower thresholds would spend seconds on compiling start-up code.
      options.add("-XX:CompileThresholdScaling=1");
      options.addAll(AotCache.getOptions(config.tls(), role));
    }
    options.addAll(userOptions);
    return options;
  }

  private static List<String> listCacheOptions(ClusterConfig config) {
    int threadCount = config.computeCacheThreads(Runtime.getRuntime().availableProcessors());
    return List.of(
        "-XX:+UseSerialGC",
        "-Xms64m",
        // What survives one collection is long-lived; copying it again lengthens pauses.
        "-XX:MaxTenuringThreshold=1",
        "-Xmn16m",
        "-Xmx512m",
        "-XX:ActiveProcessorCount=1",
        // Three to five times the defaults, so that a new node does not optimize its start-up code.
        "-XX:Tier4InvocationThreshold=15000",
        "-XX:Tier4MinInvocationThreshold=2000",
        "-XX:Tier4CompileThreshold=45000",
        "-XX:Tier4BackEdgeThreshold=200000",
        "-D" + CACHE_THREADS_PROPERTY + "=" + threadCount);
  }
}
