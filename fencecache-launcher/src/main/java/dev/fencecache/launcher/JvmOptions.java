package dev.fencecache.launcher;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.ClusterConfig;
import java.util.ArrayList;
import java.util.List;

/** The JVM options of each role. journal/jvm-options.md has the measurements behind them. */
public final class JvmOptions {
  private static final List<String> COMMON =
      List.of(
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseCompactObjectHeaders",
          "-Dio.netty.leakDetection.level=disabled");

  private JvmOptions() {}

  public static List<String> create(ClusterConfig config, Role role) {
    var options = new ArrayList<>(COMMON);
    long cacheBytes = config.cacheMemory().byteCount();
    options.addAll(
        switch (role) {
          case PRIMARY_GROUP, REPLICA ->
              List.of(
                  "-XX:+UseZGC", "-Xmx" + config.storeHeap().byteCount(), "-XX:CICompilerCount=2");
          case RELAY, GATEWAY -> List.of("-XX:+UseZGC", "-Xmx1g", "-XX:CICompilerCount=2");
          case CACHE ->
              List.of(
                  "-XX:+UseSerialGC",
                  "-Xms64m",
                  "-Xmn16m",
                  "-Xmx" + ((512L << 20) + cacheBytes),
                  "-XX:ActiveProcessorCount=1");
        });
    options.addAll(config.jvmOptions().getOrDefault(role, List.of()));
    return options;
  }
}
