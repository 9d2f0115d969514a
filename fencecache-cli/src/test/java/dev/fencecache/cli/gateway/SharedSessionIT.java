package dev.fencecache.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.cli.TestCluster;
import dev.fencecache.core.cluster.GatewayRosterRow;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.process.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A caller keeps a connection to each of two gateways and passes no token, while a third gateway is
 * added, restarted, paused, cut off and killed. None of its calls may fail or miss its own write.
 */
@Timeout(300)
class SharedSessionIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String THIRD_ID = "gateway-3";

  private final AtomicLong counter = new AtomicLong();
  private volatile boolean stopped;

  @Test
  void readsOwnWritesThroughAnyGatewayWhileAnotherFails(@TempDir Path directory) throws Exception {
    Path settings =
        Files.writeString(directory.resolve("settings.json"), "{\"fault_injection\": true}");
    try (TestCluster cluster =
            TestCluster.start(
                directory.resolve("cluster"),
                "--no-authentication",
                "--caches=1",
                "--replicas=0",
                "--gateways=2",
                "--config=" + settings);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      ClusterConfig config = cluster.loadDeployment().config();
      Future<Void> caller = executor.submit(() -> alternateGateways(config));
      try {
        waitUntilCallerProgresses(caller);
        cluster.runCommand("member", "add", "gateway").assertSuccess();
        failThirdGateway(cluster.directory(), caller);
      } finally {
        stopped = true;
      }
      caller.get();
    }
  }

  private void failThirdGateway(Path directory, Future<Void> caller) throws Exception {
    try (LocalCluster nodes = LocalCluster.open(directory, Lifetime.DETACHED)) {
      nodes.stopNode(THIRD_ID);
      nodes.startNode(THIRD_ID);
      nodes.waitUntilServing(List.of(THIRD_ID), TIMEOUT);
      try (var first = new CounterConnection.Resp(nodes.getConfig().getMember("gateway-1"));
          var third = new CounterConnection.Resp(nodes.getConfig().getMember(THIRD_ID))) {
        checkOwnWrite("other", third, first);
        checkOwnWrite("other", first, third);

        nodes.pauseNode(THIRD_ID);
        first.commitCounter("other", -1);
        waitUntilCallerProgresses(caller);
        nodes.resumeNode(THIRD_ID);
        assertThat(third.readCounters(List.of("other"))).containsExactly(-1L);

        nodes.setFaults(
            THIRD_ID,
            new InjectedFaults(
                Set.of("gateway-1", "gateway-2"), 0, 0, 0, InjectedFaults.UNTHROTTLED));
        for (int round = 0; round < 10; round++) {
          checkOwnWrite("other", first, third);
          checkOwnWrite("other", third, first);
        }

        String rosterKey = GatewayRosterRow.KEY.toString();
        assertThatThrownBy(() -> GatewayWrites.deleteRow(first.jedis(), rosterKey))
            .hasMessageContaining("is reserved");
      }
      nodes.killNode(THIRD_ID);
      waitUntilCallerProgresses(caller);
    }
  }

  private Void alternateGateways(ClusterConfig config) throws Exception {
    try (var resp = new CounterConnection.Resp(config.getMember("gateway-1"));
        var http = new CounterConnection.Http(config.getMember("gateway-2"))) {
      while (!stopped) {
        checkOwnWrite("counter", resp, http);
        checkOwnWrite("counter", http, resp);
      }
    }
    return null;
  }

  private void checkOwnWrite(String key, CounterConnection writer, CounterConnection reader)
      throws Exception {
    long expected = counter.incrementAndGet();
    writer.commitCounter(key, expected);
    assertThat(reader.readCounters(List.of(key, key, key))).containsOnly(expected);
  }

  private void waitUntilCallerProgresses(Future<Void> caller) throws Exception {
    long expected = counter.get() + 100;
    assertThat(Polling.waitUntil(TIMEOUT, () -> counter.get() >= expected || caller.isDone()))
        .isTrue();
    if (caller.isDone()) {
      caller.get();
    }
  }
}
