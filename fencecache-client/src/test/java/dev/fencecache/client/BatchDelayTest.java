package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.simulatedruntime.LinkBehavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BatchDelayTest {
  private static final int KEY_COUNT = 500;
  private static final Duration READ_INTERVAL = Duration.ofMillis(1);
  private static final Duration UNDELAYED_LATENCY = Duration.ofMillis(1);

  private final FakeCluster cluster = new FakeCluster();
  private final FenceCacheClient client = cluster.startClient();
  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeEach
  void fillCacheNodes() {
    IntStream.range(0, KEY_COUNT).forEach(index -> cluster.readText(client, "key:" + index));
  }

  @Test
  void sharesPacketsOnlyWhileTheirCostSaturatesTheNodes() {
    cluster.network.setLinkBehavior(new PacketQueues());
    measureMaxLatency(8000);
    int originReadCount = cluster.listReceived(OriginMessage.ReadRequest.class).size();
    assertThat(measureMaxLatency(2000)).isLessThan(Duration.ofMillis(60));
    assertThat(cluster.listReceived(OriginMessage.ReadRequest.class).size() - originReadCount)
        .isLessThan(20);

    cluster.network.setLinkBehavior(new LinkBehavior() {});
    measureMaxLatency(5000);
    assertThat(measureMaxLatency(500)).isLessThan(UNDELAYED_LATENCY);
  }

  @Test
  void retriesWaitingReadsWhenTheirNodeIsKilled() {
    cluster.network.setLinkBehavior(new PacketQueues());
    measureMaxLatency(8000);
    cluster.network.setLinkBehavior(new LinkBehavior() {});

    List<CompletableFuture<Duration>> reads =
        IntStream.range(0, 20).mapToObj(index -> startRead()).toList();
    cluster.getNode("cache-1").process.kill();
    cluster.getNode("cache-2").process.kill();

    assertThat(reads.stream().map(cluster::awaitResult))
        .allSatisfy(
            latency -> assertThat(latency).isBetween(UNDELAYED_LATENCY, Duration.ofMillis(30)));
  }

  @Test
  void addsNoDelayAfterAPauseOfEveryNode() {
    List<FakeNode> nodes = cluster.listNodes(Role.CACHE);
    nodes.forEach(node -> node.process.pause());
    cluster.network.schedule(
        Duration.ofMillis(300).toNanos(), () -> nodes.forEach(node -> node.process.resume()));
    measureMaxLatency(600);

    assertThat(measureMaxLatency(500)).isLessThan(UNDELAYED_LATENCY);
  }

  @Test
  void addsLittleDelayToSequentialReadsOnASlowNetwork() {
    long maxDelayNanos = Duration.ofMillis(20).toNanos();
    cluster.network.setLinkBehavior(
        new LinkBehavior() {
          @Override
          public long drawDelayNanos(String senderId, String receiverId) {
            return random.nextLong(maxDelayNanos);
          }
        });

    double meanNanos =
        IntStream.range(0, 3000)
            .mapToLong(index -> cluster.awaitResult(startRead()).toNanos())
            .average()
            .orElseThrow();

    assertThat(meanNanos).isLessThan(1.1 * (double) maxDelayNanos);
  }

  /** Sends reads in an open loop, and returns the longest latency. */
  private Duration measureMaxLatency(int readCount) {
    var reads = new ArrayList<CompletableFuture<Duration>>();
    for (int index = 0; index < readCount; index++) {
      reads.add(startRead());
      cluster.network.runFor(READ_INTERVAL);
    }
    return reads.stream().map(cluster::awaitResult).max(Duration::compareTo).orElseThrow();
  }

  private CompletableFuture<Duration> startRead() {
    long startNanos = cluster.network.getNowNanos();
    return client
        .getAsync("key:" + random.nextInt(KEY_COUNT))
        .thenApply(result -> Duration.ofNanos(cluster.network.getNowNanos() - startNanos));
  }

  /** Gives each cache node a fixed cost per packet, which messages sent together share. */
  private final class PacketQueues implements LinkBehavior {
    // Five nodes then take 714 packets a second, against 1,000 reads.
    private static final long PACKET_NANOS = 7_000_000;

    private record Packet(long sentAtNanos, long deliveredAtNanos) {}

    private final Map<String, Packet> lastPackets = new HashMap<>();

    @Override
    public long drawDelayNanos(String senderId, String receiverId) {
      if (!receiverId.startsWith("cache-")) {
        return LinkBehavior.super.drawDelayNanos(senderId, receiverId);
      }
      long nowNanos = cluster.network.getNowNanos();
      Packet packet = lastPackets.get(receiverId);
      if (packet == null || packet.sentAtNanos() != nowNanos) {
        long startNanos = packet == null ? nowNanos : Math.max(nowNanos, packet.deliveredAtNanos());
        packet = new Packet(nowNanos, startNanos + PACKET_NANOS);
        lastPackets.put(receiverId, packet);
      }
      return packet.deliveredAtNanos() - nowNanos;
    }
  }
}
