package dev.fencecache.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.TestCluster;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.AdminClient;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/**
 * Connections on four event loops of each of two gateways are one session. Another client writes a
 * counter, some callers read it from the primary, and no later read on any connection may return a
 * lower one from a near cache. Callers reconnect, so connections keep moving between loops.
 */
@Timeout(300)
class EventLoopsIT {
  private static final String KEY = "counter";
  private static final int WRITE_COUNT = 300;
  private static final int CALLER_COUNT = 24;
  private static final int READS_PER_CONNECTION = 400;

  private final AtomicLong highestCounter = new AtomicLong();
  private volatile boolean stopped;

  @Test
  void neverReturnsEarlierVersionOnAnotherConnection(@TempDir Path directory) throws Exception {
    Path settings =
        Files.writeString(directory.resolve("settings.json"), "{\"gateway\": {\"threads\": 4}}");
    try (TestCluster cluster =
            TestCluster.start(
                directory.resolve("cluster"),
                "--no-authentication",
                "--caches=1",
                "--replicas=0",
                "--gateways=2",
                "--config=" + settings);
        FenceCacheClient writer =
            cluster
                .loadDeployment()
                .createClientBuilder(Permission.COMMIT)
                .timeout(Duration.ofSeconds(60))
                .build();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      List<MemberConfig> gateways = cluster.loadDeployment().config().getMembers(Role.GATEWAY);
      writer.commitValue(KEY, "0".getBytes(UTF_8));
      var callers = new ArrayList<Future<?>>();
      try {
        for (int index = 0; index < CALLER_COUNT; index++) {
          MemberConfig gateway = gateways.get(index % 2);
          int callerKind = index / 2 % 4;
          callers.add(executor.submit(() -> readUntilStopped(gateway, callerKind)));
        }
        for (int counter = 1;
            counter <= WRITE_COUNT && callers.stream().noneMatch(Future::isDone);
            counter++) {
          writer.commitValue(KEY, Integer.toString(counter).getBytes(UTF_8));
          // Lets the near caches answer between writes.
          Polling.sleep(Duration.ofMillis(30));
        }
      } finally {
        stopped = true;
      }
      for (Future<?> caller : callers) {
        caller.get();
      }

      try (var admin = new AdminClient(cluster.loadDeployment())) {
        for (MemberConfig gateway : gateways) {
          NodeStatus status = admin.fetchStatus(gateway).join().orElseThrow();
          assertThat(status.getMetric("gateway_connection_moves_total")).isPositive();
          assertThat(status.getMetric("reads_total", "result", "near_hit")).isPositive();
          assertThat(status.getMetric("gateway_disconnects_total", "reason", "internal_error"))
              .isZero();
        }
      }
    }
  }

  private Void readUntilStopped(MemberConfig gateway, int callerKind)
      throws IOException, InterruptedException {
    while (!stopped) {
      try (var resp = new CounterConnection.Resp(gateway);
          var http = new CounterConnection.Http(gateway)) {
        for (int count = 0; count < READS_PER_CONNECTION && !stopped; count++) {
          long floor = highestCounter.get();
          List<Long> counters =
              switch (callerKind) {
                case 0 -> readFromPrimary(resp.jedis());
                case 1 -> resp.readCounters(List.of(KEY, KEY, KEY));
                case 2 -> resp.jedis().mget(KEY, KEY).stream().map(Long::valueOf).toList();
                default -> http.readCounters(List.of(KEY));
              };
          assertThat(counters)
              .as("counters of caller_kind=%d", callerKind)
              .allMatch(counter -> counter >= floor, "at least " + floor);
          highestCounter.accumulateAndGet(Collections.max(counters), Math::max);
          Polling.sleep(Duration.ofMillis(1));
        }
      } catch (JedisDataException | IOException e) {
        // A refusal on an overloaded machine breaks no promise. A broken connection is another
        // error.
        if (!String.valueOf(e.getMessage()).matches("(?s).*(OVERLOADED|UNAVAILABLE).*")) {
          throw e;
        }
      }
    }
    return null;
  }

  private static List<Long> readFromPrimary(Jedis jedis) {
    var fields = (List<?>) jedis.sendCommand(() -> "DB.GET".getBytes(UTF_8), KEY, "PRIMARY");
    return List.of(Long.valueOf(new String((byte[]) fields.getFirst(), UTF_8)));
  }
}
