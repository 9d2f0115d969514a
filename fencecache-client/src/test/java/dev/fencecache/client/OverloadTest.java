package dev.fencecache.client;

import static dev.fencecache.client.FakeNodeQueue.limitRate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.OriginMessage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads arrive at a fixed rate, whatever happens to earlier ones. */
class OverloadTest {
  private static final int KEY_COUNT = 2000;
  private static final long DEADLINE_NANOS = Duration.ofMillis(10).toNanos();

  private final FakeCluster cluster = new FakeCluster();
  private int sentCount;
  private int onTimeCount;
  private int promptRefusalCount;
  private int answerCount;

  @Test
  void servesMostOfTheNodesCapacityOnTimeAndRefusesTheRestAtOnce() {
    FenceCacheClient client = cluster.startClient();
    sendReads(client, 2, 1000);
    int capacityPerMillisecond = 2 * cluster.listNodes(Role.CACHE).size();
    cluster.listNodes(Role.CACHE).forEach(node -> limitRate(node, Duration.ofNanos(500_000)));
    sendReads(client, capacityPerMillisecond * 3 / 2, 2000);

    sendReads(client, capacityPerMillisecond * 3 / 2, 4000);
    assertThat(onTimeCount).isGreaterThan(4000 * capacityPerMillisecond * 7 / 10);
    assertThat(promptRefusalCount).isGreaterThan(4000 * capacityPerMillisecond * 4 / 10);

    sendReads(client, capacityPerMillisecond / 2, 300);
    sendReads(client, capacityPerMillisecond / 2, 1000);
    assertThat(promptRefusalCount).isZero();
  }

  @Test
  void acceptsABatchAboveMaxPendingReadCountOnlyIfNoOtherReadIsPending() {
    FenceCacheClient client =
        cluster.startClient(FenceCacheClient.builder().nearCacheBytes(0).maxPendingReadCount(2));

    var first = client.getAllAsync(List.of("a", "b", "c"));
    var second = client.getAsync("d");

    assertThat(cluster.awaitResult(first)).allMatch(result -> result.getError() == null);
    assertThat(cluster.awaitFailure(second)).hasMessageContaining("max_pending_read_count=2");
  }

  @Test
  void answersMostOfTheNodesCapacityWhileTheDatabaseRefusesReads() {
    FenceCacheClient client = cluster.startClient();
    sendReads(client, 2, 1000);
    int capacityPerMillisecond = 2 * cluster.listNodes(Role.CACHE).size();
    cluster.listNodes(Role.CACHE).forEach(node -> limitRate(node, Duration.ofNanos(500_000)));
    refuseOriginReads();
    sendReads(client, capacityPerMillisecond * 3 / 2, 2000);
    answerCount = 0;

    sendReads(client, capacityPerMillisecond * 3 / 2, 2000);

    assertThat(answerCount).isGreaterThan(2000 * capacityPerMillisecond * 7 / 10);
  }

  @Test
  void answersEveryReadWhileLatencyRisesSteadily() {
    FenceCacheClient client = cluster.startClient();
    sendReads(client, 2, 1000);

    for (int latencyMillis = 1; latencyMillis <= 300; latencyMillis++) {
      Duration latency = Duration.ofMillis(latencyMillis);
      cluster.listNodes(Role.CACHE).forEach(node -> node.replyDelay = latency);
      sendReads(client, 10, 3);
    }
    sendReads(client, 10, 1000);

    cluster.advanceMillis(3000);
    assertThat(answerCount).isEqualTo(sentCount);
  }

  /** A JVM that is compiling, or a host with steal time, has less capacity for a while. */
  @Test
  void answersEveryReadOfAQueueThatGrowsForASecondAndThenDrains() {
    FenceCacheClient client = cluster.startClient();
    sendReads(client, 2, 1000);

    cluster.listNodes(Role.CACHE).forEach(node -> limitRate(node, Duration.ofNanos(500_000)));
    sendReads(client, 3 * cluster.listNodes(Role.CACHE).size(), 1000);
    cluster.listNodes(Role.CACHE).forEach(node -> limitRate(node, Duration.ofNanos(100_000)));
    sendReads(client, 3 * cluster.listNodes(Role.CACHE).size(), 1000);

    cluster.advanceMillis(3000);
    assertThat(answerCount).isEqualTo(sentCount);
  }

  @Test
  void delaysRetriesOfAReadThatAFullQueueRefuses() {
    FenceCacheClient client = cluster.startClient();
    var error = new RequestError(ErrorCode.UNAVAILABLE, "the table is slow", 250, null, null);
    List<FakeNode> primaries = cluster.listNodes(Role.PRIMARY_GROUP);
    Stream.concat(primaries.stream(), cluster.listNodes(Role.REPLICA).stream())
        .forEach(node -> node.refuseRequests(OriginMessage.ReadRequest.class, error));

    assertThat(cluster.awaitFailure(client.getAsync("a"))).hasMessageContaining(error.detail());

    assertThat(primaries)
        .flatMap(node -> node.listReceived(OriginMessage.ReadRequest.class))
        .hasSizeBetween(2, 5);
  }

  @Test
  void sendsFewReadsToAPrimaryThatRefusesSlowly() {
    FenceCacheClient client = cluster.startClient();
    refuseOriginReads();
    FakeNode primary = cluster.getNode(cluster.primaryId);
    primary.replyDelay = Duration.ofMillis(300);
    sendReads(client, 2, 1000);
    primary.receivedMessages.clear();

    sendReads(client, 2, 3000);

    assertThat(primary.listReceived(OriginMessage.ReadRequest.class)).hasSizeBetween(1, 200);
  }

  @Test
  void pausesForwardingWhileForwardedReadsMiss() {
    IntStream.rangeClosed(6, 30).forEach(number -> cluster.addNode("cache-" + number, Role.CACHE));
    FenceCacheClient client = cluster.startClient();
    sendReads(client, 2, 1000);
    for (FakeNode node : cluster.listNodes(Role.CACHE)) {
      node.replyDelay = Duration.ofMillis(12);
      node.refuseRequests(
          CacheMessage.ForwardedGet.class, RequestError.of(ErrorCode.BEHIND, "no hit"));
    }

    sendReads(client, 2, 4000);

    assertThat(cluster.listReceived(CacheMessage.ForwardedGet.class)).hasSizeBetween(1, 300);
  }

  private void refuseOriginReads() {
    var overload = new RequestError(ErrorCode.OVERLOADED, "at capacity", 25, null, null);
    cluster
        .listNodes(Role.REPLICA, Role.PRIMARY_GROUP)
        .forEach(origin -> origin.refuseRequests(OriginMessage.ReadRequest.class, overload));
  }

  /** Resets the counts of prompt outcomes, and then reads the keys in turn. */
  private void sendReads(FenceCacheClient client, int readsPerMillisecond, int millis) {
    onTimeCount = 0;
    promptRefusalCount = 0;
    for (int step = 0; step < millis; step++) {
      for (int count = 0; count < readsPerMillisecond; count++) {
        sendRead(client);
      }
      cluster.advanceMillis(1);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback only counts.
  private void sendRead(FenceCacheClient client) {
    long startNanos = cluster.network.getNowNanos();
    client
        .getAsync("key:" + sentCount++ % KEY_COUNT)
        .whenComplete(
            (result, error) -> {
              answerCount += error == null ? 1 : 0;
              if (cluster.network.getNowNanos() - startNanos <= DEADLINE_NANOS) {
                onTimeCount += error == null ? 1 : 0;
                promptRefusalCount += error instanceof OverloadedException ? 1 : 0;
              }
            });
  }
}
