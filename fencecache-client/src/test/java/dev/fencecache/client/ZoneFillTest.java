package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.OriginMessage;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The misses of a client whose zone has the nodes with odd numbers. */
class ZoneFillTest {
  private final FakeCluster cluster = new FakeCluster();
  private FenceCacheClient client;

  @BeforeEach
  void startClientInZone() {
    Membership membership = cluster.membership;
    cluster.membership =
        new Membership(
            membership.version() + 1,
            membership.members().stream()
                .map(
                    member ->
                        new Member(
                            member.id(),
                            member.role(),
                            member.host(),
                            member.port(),
                            Location.ofZone(isLocal(member.id()) ? "odd" : "even")))
                .toList(),
            membership.copyCount());
    client = cluster.startClient(FenceCacheClient.builder().nearCacheBytes(0).zone("odd"));
  }

  @Test
  void retriesElsewhereWhenLocalReplicaAnswersOnlyPings() {
    cluster.getNode("replica-1").replyFilter =
        reply -> reply instanceof OriginMessage.ReadReply ? null : reply;

    // These are more reads than the hedge budget covers.
    var futures =
        IntStream.range(0, 500).mapToObj(index -> client.getAsync("key:" + index)).toList();
    cluster.advanceMillis(4000);

    assertThat(futures).allMatch(future -> future.isDone() && !future.isCompletedExceptionally());
  }

  @Test
  void awaitsHitOfSlowOwnerWhenOriginsRefuseHedge() {
    String key = cacheKeyInRemoteOwner();
    cluster.getOwner(key, 0).replyDelay = Duration.ofMillis(20);
    refuseOriginReads();

    assertThat(cluster.measureLatency(client.getAsync(key))).isGreaterThan(Duration.ofMillis(20));
    assertThat(cluster.listReceived(CacheMessage.ReleaseLease.class)).isEmpty();
  }

  @Test
  void reportsRefusalOfOriginsWhenOwnerDoesNotAnswer() {
    String key = cacheKeyInRemoteOwner();
    cluster.getOwner(key, 0).replyFilter =
        reply -> reply instanceof CacheMessage.SignedHit ? null : reply;
    refuseOriginReads();

    var future = client.getAsync(key);
    cluster.advanceMillis(300);

    assertThat(future).isDone();
    assertThat(cluster.awaitFailure(future)).isInstanceOf(OverloadedException.class);
  }

  private static boolean isLocal(String nodeId) {
    return Integer.parseInt(nodeId.substring(nodeId.indexOf('-') + 1)) % 2 == 1;
  }

  private String cacheKeyInRemoteOwner() {
    String key =
        IntStream.range(0, 100)
            .mapToObj(index -> "key:" + index)
            .filter(candidate -> !isLocal(cluster.getOwner(candidate, 0).process.getNodeId()))
            .findFirst()
            .orElseThrow();
    cluster
        .getOwner(key, 0)
        .entries
        .put(Key.of(key), cluster.database.readRow(Key.of(key), cluster.database.position));
    return key;
  }

  private void refuseOriginReads() {
    for (FakeNode origin : cluster.listNodes(Role.REPLICA, Role.PRIMARY_GROUP)) {
      origin.refuseRequests(
          OriginMessage.ReadRequest.class, RequestError.of(ErrorCode.OVERLOADED, "at capacity"));
    }
  }
}
