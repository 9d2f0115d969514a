package dev.fencecache.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.TestCluster;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Checks the promises through RESP and HTTP while nodes fail. Each caller counts up in a row of its
 * own, reads every caller's row, and moves between two gateways without a token.
 */
@Timeout(300)
class GatewayFaultIT {
  private static final List<String> KEYS = List.of("0", "1", "2", "3");
  private static final Duration STALENESS_BOUND = Duration.ofSeconds(5);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

  /** For each key, its acknowledged counters by time. */
  private final List<NavigableMap<Long, Long>> acknowledgements =
      KEYS.stream()
          .<NavigableMap<Long, Long>>map(
              key -> new ConcurrentSkipListMap<>(Map.of(Long.MIN_VALUE, 0L)))
          .toList();

  private volatile boolean stopped;

  @Test
  void keepsPromisesWhileNodesFail(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            TestCluster.start(
                directory, "--no-authentication", "--caches=2", "--replicas=1", "--gateways=2");
        LocalCluster nodes = LocalCluster.open(directory, Lifetime.OWNED);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      List<MemberConfig> gateways = cluster.loadDeployment().config().getMembers(Role.GATEWAY);
      List<Caller> callers =
          IntStream.range(0, KEYS.size()).mapToObj(index -> new Caller(index, gateways)).toList();
      List<Future<Void>> results = callers.stream().map(executor::submit).toList();
      try {
        waitUntilAllProgress(callers, results);
        nodes.getNodeIds(Role.RELAY).forEach(nodes::pauseNode);
        List.of("replica-1", "cache-1").forEach(nodes::pauseNode);
        Thread.sleep(STALENESS_BOUND.plusSeconds(2));
        nodes.resumeNode("cache-1");
        waitUntilAllProgress(callers, results);
        nodes.getNodeIds(Role.RELAY).forEach(nodes::resumeNode);
        nodes.resumeNode("replica-1");
        List.of(nodes.findLeader().orElseThrow(), "gateway-1", "cache-2").forEach(nodes::killNode);
        nodes.startNodes(List.of("gateway-1", "cache-2"));
        nodes.waitUntilServing(List.of("gateway-1", "cache-2"), RECOVERY_TIMEOUT);
        waitUntilAllProgress(callers, results);
      } finally {
        stopped = true;
      }
      for (Future<Void> result : results) {
        result.get();
      }
    }
  }

  /** Waits for 30 more rounds of each caller, or for a caller's failure. */
  private static void waitUntilAllProgress(List<Caller> callers, List<Future<Void>> results) {
    for (Caller caller : callers) {
      long expectedCount = caller.roundCount.get() + 30;
      assertThat(
              Polling.waitUntil(
                  RECOVERY_TIMEOUT,
                  () ->
                      caller.roundCount.get() >= expectedCount
                          || results.stream().anyMatch(Future::isDone)))
          .as("progress after last_error=%s", caller.lastError)
          .isTrue();
    }
  }

  private final class Caller implements Callable<Void> {
    private final int ownIndex;
    private final List<MemberConfig> gateways;
    private final long[] observedCounters = new long[KEYS.size()];
    private final AtomicLong roundCount = new AtomicLong();
    private volatile Exception lastError;

    Caller(int ownIndex, List<MemberConfig> gateways) {
      this.ownIndex = ownIndex;
      this.gateways = gateways;
    }

    @Override
    public Void call() throws InterruptedException {
      // Two callers move only after an error, so that their opening probes are too old to help.
      int maxRoundCount = ownIndex < 2 ? Integer.MAX_VALUE : 5;
      for (int gatewayIndex = ownIndex; !stopped; gatewayIndex++) {
        MemberConfig gateway = gateways.get(gatewayIndex % gateways.size());
        try (CounterConnection connection =
            ownIndex % 2 == 0
                ? new CounterConnection.Resp(gateway)
                : new CounterConnection.Http(gateway)) {
          for (int round = 0; round < maxRoundCount && !stopped; round++) {
            runRound(connection);
          }
        } catch (IOException | JedisException e) {
          lastError = e;
          Thread.sleep(10);
        }
      }
      return null;
    }

    private void runRound(CounterConnection connection) throws IOException, InterruptedException {
      long boundNanos = System.nanoTime() - STALENESS_BOUND.toNanos();
      List<Long> counters =
          connection.readCounters(
              Collections.nCopies(2, KEYS).stream().flatMap(List::stream).toList());
      for (int index = 0; index < counters.size(); index++) {
        int keyIndex = index % KEYS.size();
        assertThat(counters.get(index))
            .as("P2 of key=%s", keyIndex)
            .isGreaterThanOrEqualTo(
                acknowledgements.get(keyIndex).floorEntry(boundNanos).getValue())
            .as("P3 and P4 of key=%s for caller=%s", keyIndex, ownIndex)
            .isGreaterThanOrEqualTo(observedCounters[keyIndex]);
        observedCounters[keyIndex] = counters.get(index);
      }
      connection.commitCounter(KEYS.get(ownIndex), observedCounters[ownIndex] + 1);
      acknowledgements.get(ownIndex).put(System.nanoTime(), ++observedCounters[ownIndex]);
      roundCount.incrementAndGet();
    }
  }
}
