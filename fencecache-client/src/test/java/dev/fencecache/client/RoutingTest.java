package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.OriginMessage;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingTest {
  private static final Duration DEADLINE = Duration.ofMillis(10);

  private final FakeCluster cluster = new FakeCluster();
  private final long firstVersion = cluster.database.putRow("a", "old");
  private final FenceCacheClient client = cluster.startClient();

  @Test
  void usesNextNodeAtOnceWhenOwnerDiesDuringRead() {
    var future = client.getAsync("a");
    cluster.getOwner("a", 0).process.kill();

    assertThat(cluster.measureLatency(future)).isLessThan(DEADLINE);
    assertThat(cluster.getOwner("a", 1).listReceived(CacheMessage.Get.class)).hasSize(1);
  }

  @Test
  void servesFromSecondCopyAfterOwnerDies() {
    cluster.readText(client, "a");
    cluster.advanceMillis(50);
    cluster.getOwner("a", 0).process.kill();

    assertThat(cluster.readText(client, "a")).isEqualTo("old");
    assertThat(cluster.listReceived(OriginMessage.ReadRequest.class)).hasSize(1);
    assertThat(cluster.getOwner("a", 2).entries).isEmpty();
  }

  @Test
  void avoidsPausedNodeUntilItAnswersPings() {
    FakeNode owner = cluster.getOwner("a", 0);
    owner.process.pause();
    assertThat(cluster.readText(client, "a")).isEqualTo("old");
    cluster.advanceMillis(500);

    assertThat(cluster.measureLatency(client.getAsync("a"))).isLessThan(Duration.ofMillis(1));

    owner.process.resume();
    cluster.advanceMillis(1000);
    assertThat(owner.listReceived(CacheMessage.Get.class)).hasSize(1);
    cluster.readText(client, "a");
    assertThat(owner.listReceived(CacheMessage.Get.class)).hasSize(2);
  }

  @Test
  void doesNotAvoidANodeWhoseFirstPingWasSlow() {
    FakeNode owner = cluster.getOwner("a", 0);
    owner.replyDelay = Duration.ofMillis(100);
    FenceCacheClient newClient = cluster.startClient();
    owner.replyDelay = Duration.ZERO;

    cluster.readText(newClient, "a");

    assertThat(owner.listReceived(CacheMessage.Get.class)).hasSize(1);
  }

  @Test
  void sharesOneReplicaReadWhenNoCacheNodeIsReachable() {
    cluster.listNodes(Role.CACHE).forEach(node -> node.process.kill());

    assertThat(cluster.awaitResult(client.getAllAsync(Collections.nCopies(50, "a"))))
        .allMatch(result -> result.getResult().getVersion() == firstVersion);
    assertThat(client.getStatistics().bypassReadCount()).isEqualTo(1);
    assertThat(cluster.listReceived(OriginMessage.ReadRequest.class)).hasSize(1);
  }

  @Test
  void skipsReplicasKnownToLagBehindTheFloor() {
    cluster.listNodes(Role.REPLICA).forEach(replica -> replica.maxPosition = firstVersion);
    cluster.database.putRow("a", "new");
    cluster.advanceMillis(6000);

    for (int index = 0; index < 20; index++) {
      cluster.readText(client, "cold:" + index);
    }

    assertThat(cluster.listReceived(OriginMessage.ReadRequest.class)).hasSize(22);
  }

  @Test
  void readsFromFormerPrimaryInsteadOfPromotedReplicaUntilSwitchback() {
    cluster.getNode("primary-1").hasStandby = true;
    cluster.primaryId = "replica-1";
    cluster.commitText(client, "a", "new");
    cluster.advanceMillis(100);

    assertThat(listOriginsOfMisses("promoted:")).containsExactly("primary-1", "replica-2");

    cluster.primaryId = "primary-1";
    cluster.commitText(client, "a", "new");
    cluster.advanceMillis(100);

    assertThat(listOriginsOfMisses("restored:")).containsExactly("replica-1", "replica-2");
  }

  private List<String> listOriginsOfMisses(String keyPrefix) {
    for (int index = 0; index < 40; index++) {
      cluster.readText(client, keyPrefix + index);
    }
    return cluster.listNodes(Role.PRIMARY_GROUP, Role.REPLICA).stream()
        .filter(
            origin ->
                origin.listReceived(OriginMessage.ReadRequest.class).stream()
                    .anyMatch(request -> request.keys().get(0).toString().startsWith(keyPrefix)))
        .map(origin -> origin.process.getNodeId())
        .toList();
  }

  @Test
  void refusesLocallyWhileOriginsAskForBackoff() {
    List<FakeNode> origins = cluster.listNodes(Role.REPLICA, Role.PRIMARY_GROUP);
    var overload = new RequestError(ErrorCode.OVERLOADED, "at capacity", 25, null, null);
    origins.forEach(origin -> origin.refuseRequests(OriginMessage.ReadRequest.class, overload));

    for (int index = 0; index < 20; index++) {
      assertThat(cluster.awaitFailure(client.getAsync("a")))
          .isInstanceOf(OverloadedException.class);
    }

    assertThat(cluster.listReceived(OriginMessage.ReadRequest.class)).hasSize(3);
    origins.forEach(origin -> origin.refusalPolicy = message -> null);
    cluster.advanceMillis(25);
    assertThat(cluster.readText(client, "a")).isEqualTo("old");
  }

  @Test
  void revalidatesPopularKeyBeforeItsProofExpires() {
    for (int index = 0; index < 400; index++) {
      cluster.readText(client, "a");
      cluster.database.putRow("other", "value");
      cluster.advanceMillis(50);
    }

    assertThat(client.getStatistics().databaseReadCount()).isEqualTo(1);
    assertThat(cluster.listReceived(OriginMessage.ReadRequest.class)).hasSizeBetween(5, 9);
  }

  @Test
  void completesFillAfterItsCallerTimedOut() {
    cluster
        .listNodes(Role.REPLICA, Role.PRIMARY_GROUP)
        .forEach(origin -> origin.replyDelay = Duration.ofMillis(80));
    ReadOptions options = ReadOptions.defaults().withTimeout(DEADLINE);

    assertThat(cluster.awaitFailure(client.getAsync("a", options)))
        .hasMessageContaining("timeout_ms=10");
    cluster.advanceMillis(200);
    assertThat(cluster.getOwner("a", 0).entries).containsKey(Key.of("a"));
  }

  @Test
  void routesToNodeAddedToTheMembership() {
    FakeNode added = cluster.addNode("cache-6", Role.CACHE);
    cluster.advanceMillis(1500);

    cluster.awaitResult(
        client.getAllAsync(IntStream.range(0, 100).mapToObj(index -> "key:" + index).toList()));

    assertThat(added.listReceived(CacheMessage.Get.class)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cache-1", "cache-2"})
  void connectsWhenOneSeedIsSilent(String seedId) {
    cluster.getNode(seedId).process.pause();

    assertThat(cluster.readText(cluster.startClient(), "a")).isEqualTo("old");
  }

  @Test
  void appliesUncachedPrefixOfPrimaryWhoseMembershipHasLowerVersion() {
    cluster.database.putRow("price:1", "old");
    cluster.readText(client, "price:1");
    cluster.membership = cluster.membership.withVersion(0);
    cluster.readPolicy = new ReadPolicy(List.of("price:"));
    cluster.advanceMillis(500);

    cluster.database.putRow("price:1", "new");

    assertThat(cluster.readText(client, "price:1")).isEqualTo("new");
  }
}
