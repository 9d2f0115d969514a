package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.simulatedruntime.LinkBehavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HedgingTest {
  private static final Duration DEADLINE = Duration.ofMillis(10);

  private final FakeCluster cluster = new FakeCluster();
  private final FenceCacheClient client = cluster.startClient();

  @Test
  void answersFromSecondCopyWithinDeadlineWhenOwnerPauses() {
    cluster.readText(client, "a");
    cluster.advanceMillis(50);
    cluster.getOwner("a", 0).process.pause();

    assertThat(cluster.measureLatency(client.getAsync("a"))).isLessThan(DEADLINE);
    assertThat(cluster.listReceived(OriginMessage.ReadRequest.class)).hasSize(1);
  }

  @Test
  void takesSlowReplicaOutOfRotationWithoutLateRead() {
    FakeNode slowReplica = cluster.getNode("replica-1");
    slowReplica.replyDelay = Duration.ofMillis(50);

    for (int index = 0; index < 200; index++) {
      assertThat(cluster.measureLatency(client.getAsync("key:" + index))).isLessThan(DEADLINE);
      cluster.advanceMillis(10);
    }
    assertThat(slowReplica.listReceived(OriginMessage.ReadRequest.class)).hasSize(1);
  }

  @Test
  void readsFromPrimaryWithinDeadlineWhenAllReplicasPause() {
    cluster.listNodes(Role.REPLICA).forEach(replica -> replica.process.pause());

    for (int index = 0; index < 1000; index++) {
      assertThat(cluster.measureLatency(client.getAsync("key:" + index))).isLessThan(DEADLINE);
      cluster.advanceMillis(10);
    }
  }

  @Test
  void usesSpareCapacityOfPrimaryWhileEveryReplicaIsSlow() {
    cluster.listNodes(Role.REPLICA).forEach(replica -> replica.replyDelay = Duration.ofMillis(40));
    for (int index = 0; index < 500; index++) {
      assertThat(cluster.measureLatency(client.getAsync("key:" + index))).isLessThan(DEADLINE);
      cluster.advanceMillis(10);
    }

    refusePrimaryReads();

    assertThat(cluster.measureLatency(client.getAsync("a"))).isLessThan(Duration.ofMillis(50));
  }

  @Test
  void refusesPromptlyWhileAReadIsPendingAtAPausedReplica() {
    cluster.listNodes(Role.REPLICA).forEach(replica -> replica.process.pause());
    refusePrimaryReads();

    var future = client.getAsync("a");
    cluster.advanceMillis(200);

    assertThat(future).isDone();
    assertThat(cluster.awaitFailure(future)).isInstanceOf(OverloadedException.class);
  }

  @Test
  void awaitsHitFromSlowCacheNodeWhileMostReadsAreRefused() {
    cluster.readText(client, "a");
    cluster.listNodes(Role.REPLICA).forEach(replica -> replica.process.kill());
    refusePrimaryReads();
    for (int index = 0; index < 100; index++) {
      cluster.awaitFailure(client.getAsync("key:" + index));
    }
    cluster.listNodes(Role.CACHE).forEach(node -> node.replyDelay = Duration.ofMillis(28));

    // A miss is refused as soon as its cache node has replied.
    var miss = client.getAsync("b");
    cluster.advanceMillis(28 + 27);
    assertThat(miss).isCompletedExceptionally();

    assertThat(cluster.measureLatency(client.getAsync("a"))).isGreaterThan(Duration.ofMillis(28));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 30})
  void hedgesRarelyButStillEffectivelyOnSlowNetwork(int roundTripMillis) {
    var random = new SplittableRandom(1);
    cluster.network.setLinkBehavior(
        new LinkBehavior() {
          @Override
          public long drawDelayNanos(String senderId, String receiverId) {
            return roundTripMillis * random.nextLong(400_000, 600_000);
          }
        });
    readRepeatedly(500);
    int getCount = cluster.listReceived(CacheMessage.Get.class).size();
    readRepeatedly(500);

    assertThat(cluster.listReceived(CacheMessage.Get.class).size() - getCount).isLessThan(510);
    cluster.getOwner("key:0", 0).process.pause();
    assertThat(cluster.measureLatency(client.getAsync("key:0")))
        .isLessThan(Duration.ofMillis(4L * roundTripMillis));
  }

  @Test
  void boundsExtraRequestsWhileEveryNodeStallsBriefly() {
    readRepeatedly(20);
    cluster.advanceMillis(50);
    cluster.listNodes(Role.CACHE).forEach(node -> node.process.pause());
    var futures = new ArrayList<CompletableFuture<ReadResult>>();
    for (int index = 0; index < 3000; index++) {
      futures.add(client.getAsync("key:" + index % 20));
      cluster.network.runFor(Duration.ofNanos(10_000));
    }
    cluster.listNodes(Role.CACHE).forEach(node -> node.process.resume());
    futures.forEach(cluster::awaitResult);

    assertThat(cluster.listReceived(CacheMessage.Get.class)).hasSizeLessThan(3500);
    assertThat(client.getStatistics().bypassReadCount()).isZero();
  }

  @Test
  void awaitsSlowOwnerWhenHedgeIsRefused() {
    cluster.readText(client, "a");
    cluster.getOwner("a", 0).replyDelay = Duration.ofMillis(20);
    cluster
        .getOwner("a", 1)
        .refuseRequests(CacheMessage.Get.class, RequestError.of(ErrorCode.OVERLOADED, "full"));

    assertThat(cluster.measureLatency(client.getAsync("a"))).isGreaterThan(Duration.ofMillis(20));
  }

  private void refusePrimaryReads() {
    cluster
        .getPrimary()
        .refuseRequests(
            OriginMessage.ReadRequest.class, RequestError.of(ErrorCode.OVERLOADED, "at capacity"));
  }

  private void readRepeatedly(int readCount) {
    for (int index = 0; index < readCount; index++) {
      cluster.readText(client, "key:" + index % 20);
    }
  }
}
