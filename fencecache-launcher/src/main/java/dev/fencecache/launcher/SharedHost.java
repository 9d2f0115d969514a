package dev.fencecache.launcher;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.MemberConfig;
import java.time.Duration;

/**
 * Settings for a cluster whose cache nodes all run on this machine and outnumber its processors.
 * journal/one-machine.md has the measurements.
 */
public final class SharedHost {
  private SharedHost() {}

  public static boolean isOversubscribed(ClusterConfig config) {
    return config.getMembers(Role.CACHE).stream().filter(MemberConfig::isLoopbackOnly).count()
        > Runtime.getRuntime().availableProcessors();
  }

  /** Returns how often a busy node polls its sockets, or zero if it polls on every event. */
  public static Duration selectNodePollInterval(ClusterConfig config, Role role) {
    return isOversubscribed(config)
        ? Duration.ofNanos(role == Role.CACHE ? 1_500_000 : 500_000)
        : Duration.ZERO;
  }

  /** Like {@link #selectNodePollInterval}, for a client on the same machine. */
  public static Duration selectClientPollInterval(ClusterConfig config) {
    return isOversubscribed(config) ? Duration.ofMillis(1) : Duration.ZERO;
  }
}
