package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client whose event loop lacks CPU time must not add to its own work. */
class StalledLoopTest {
  private final FakeCluster cluster = new FakeCluster();
  private final long firstVersion = cluster.database.putRow("a", "old");

  @Test
  void sendsNoHedgeForTimeInWhichItsOwnLoopWasStalled() {
    FenceCacheClient client = cluster.startClient();
    cluster.readText(client, "a");
    cluster.advanceMillis(50);
    int previousCount = countRequests();
    // The reply arrives just after the stall, as if the request had been written only then.
    cluster.getOwner("a", 0).replyDelay = Duration.ofMillis(202);
    var read = client.getAsync("a");
    cluster.advanceMillis(1);

    stallLoop(200);

    assertThat(cluster.awaitResult(read).getVersion()).isEqualTo(firstVersion);
    assertThat(countRequests()).isEqualTo(previousCount + 1);
  }

  @Test
  void hedgesAroundSilentNodeSoonAfterStall() {
    FenceCacheClient client = cluster.startClient();
    cluster.readText(client, "a");
    cluster.advanceMillis(50);
    cluster.getOwner("a", 0).process.pause();
    var read = client.getAsync("a");
    cluster.advanceMillis(1);

    stallLoop(200);

    assertThat(cluster.measureLatency(read)).isLessThan(Duration.ofMillis(10));
  }

  @Test
  void keepsReadingFromCacheNodesWhoseRepliesWaitedForTheLoop() {
    FenceCacheClient client = cluster.startClient();
    List<String> keys = IntStream.range(0, 200).mapToObj(index -> "key:" + index).toList();
    keys.forEach(key -> cluster.readText(client, key));
    cluster.listNodes(Role.CACHE).forEach(node -> node.replyDelay = Duration.ofMillis(2));
    int originReadCount = cluster.listReceived(OriginMessage.ReadRequest.class).size();

    for (int round = 0; round < 3; round++) {
      var reads = client.getAllAsync(keys);
      cluster.advanceMillis(1);
      stallLoop(700);
      cluster.awaitResult(reads);
    }

    assertThat(client.getStatistics().bypassReadCount()).isZero();
    assertThat(cluster.listReceived(OriginMessage.ReadRequest.class)).hasSize(originReadCount);
  }

  @Test
  void answersDelayedReadOnlyWithNearEntryThatPassesTheRule() {
    FenceCacheClient client = cluster.startClient(FenceCacheClient.builder());
    cluster.readText(client, "a");
    long secondVersion = cluster.database.putRow("a", "new");
    cluster.advanceMillis(1000);
    int previousCount = countRequests();

    assertThat(readAfterStall(client, ReadOptions.defaults())).isEqualTo(firstVersion);
    assertThat(countRequests()).isEqualTo(previousCount);
    assertThat(readAfterStall(client, ReadOptions.primary())).isEqualTo(secondVersion);
    assertThat(readAfterStall(client, ReadOptions.maxStaleness(Duration.ofMillis(500))))
        .isEqualTo(secondVersion);
  }

  @Test
  void readsNewValueAfterStallOnceNearEntryHasExpired() {
    FenceCacheClient client = cluster.startClient(FenceCacheClient.builder());
    cluster.readText(client, "a");
    long secondVersion = cluster.database.putRow("a", "new");
    cluster.advanceMillis(4800);

    assertThat(readAfterStall(client, ReadOptions.defaults())).isEqualTo(secondVersion);
  }

  /** Returns the version of a read that waits 300 ms for the event loop. */
  private long readAfterStall(FenceCacheClient client, ReadOptions options) {
    findClientProcess().pause();
    CompletableFuture<ReadResult> read = client.getAsync("a", options);
    stallLoop(300);
    return cluster.awaitResult(read).getVersion();
  }

  private void stallLoop(long millis) {
    findClientProcess().pause();
    cluster.advanceMillis(millis);
    findClientProcess().resume();
  }

  private SimulatedProcess findClientProcess() {
    return cluster.network.findProcess("client-1");
  }

  private int countRequests() {
    return cluster.listReceived(CacheMessage.Get.class).size();
  }
}
