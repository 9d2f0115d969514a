package dev.fencecache.launcher.status;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.AdminClient;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.NodeStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Polls every node on demand, at most once a second however many callers it has. Thread-safe. */
public final class ClusterMonitor implements AutoCloseable {
  private static final Duration MIN_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FIRST_RATE_INTERVAL = Duration.ofMillis(500);
  private static final Duration MAX_RATE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  private final Path configFile;
  private @Nullable AdminClient adminClient;
  private Map<String, NodeStatus> lastStatuses = Map.of();
  private @Nullable ClusterStatus lastResult;
  private long lastPollNanos;

  public ClusterMonitor(Path configFile) {
    this.configFile = configFile;
  }

  public synchronized ClusterStatus fetchStatus() {
    long elapsedNanos = System.nanoTime() - lastPollNanos;
    if (lastResult != null && elapsedNanos < MIN_POLL_INTERVAL.toNanos()) {
      return lastResult;
    }
    // The file is read again because membership commands change it.
    Deployment deployment = Deployment.load(configFile);
    if (adminClient == null) {
      adminClient = new AdminClient(deployment);
    }
    List<MemberConfig> members = deployment.config().members();
    Map<String, NodeStatus> previous = lastStatuses;
    if (lastResult == null || elapsedNanos > MAX_RATE_INTERVAL.toNanos()) {
      previous = adminClient.fetchStatuses(members, POLL_TIMEOUT);
      Polling.sleep(FIRST_RATE_INTERVAL);
    }
    lastStatuses = adminClient.fetchStatuses(members, POLL_TIMEOUT);
    lastPollNanos = System.nanoTime();
    List<MemberConfig> answeringMembers =
        members.stream().filter(member -> lastStatuses.containsKey(member.id())).toList();
    List<MemberConfig> cacheNodes =
        answeringMembers.stream().filter(member -> member.role() == Role.CACHE).toList();
    lastResult =
        ClusterStatus.of(
                members, lastStatuses, previous, adminClient.fetchKeyStatistics(cacheNodes))
            .withWarnings(ZoneCheck.listWarnings(deployment.config()))
            .withWarnings(
                CredentialCheck.listWarnings(
                    deployment.secrets(), adminClient.fetchCredentialIds(answeringMembers)));
    return lastResult;
  }

  @Override
  public synchronized void close() {
    if (adminClient != null) {
      adminClient.close();
    }
  }
}
