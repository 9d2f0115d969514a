package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTest {
  private final FakeCluster cluster = new FakeCluster();
  private final long firstVersion = cluster.database.putRow("a", "old");
  private final FenceCacheClient client = cluster.startClient();

  @Test
  void fillsFromReplicaOnMissAndThenHits() {
    assertThat(cluster.readText(client, "a")).isEqualTo("old");
    ReadResult result = cluster.awaitResult(client.getAsync("a"));

    assertThat(result.getVersion()).isEqualTo(firstVersion);
    assertThat(result.getAge()).isBetween(Duration.ofNanos(1), Duration.ofMillis(110));
    assertThat(client.getStatistics().databaseReadCount()).isEqualTo(1);
    assertThat(client.getStatistics().cacheHitCount()).isEqualTo(1);
    assertThat(cluster.getPrimary().listReceived(OriginMessage.ReadRequest.class)).isEmpty();
  }

  @Test
  void reportsMissingRowAsResult() {
    ReadResult result = cluster.awaitResult(client.getAsync(new byte[] {(byte) 0xFF, 0}));

    assertThat(result.isPresent()).isFalse();
    assertThat(result.getValue()).isNull();
    assertThat(result.getVersion()).isZero();
  }

  @Test
  void rejectsStaleHitFromNodeThatIgnoresTheFloor() {
    serveOldValueFromEveryCacheNode();
    cluster.database.putRow("a", "new");
    cluster.advanceMillis(4600);

    assertThat(cluster.readText(client, "a")).isEqualTo("new");
  }

  @Test
  void bypassesNodeAndReplicasThatAreBehindTheDeadline() {
    cluster.readText(client, "a");
    cluster.listNodes(Role.REPLICA).forEach(replica -> replica.maxPosition = firstVersion);
    cluster.database.putRow("a", "new");
    cluster.advanceMillis(4000);
    cluster.database.putRow("b", "later");
    cluster.advanceMillis(600);

    assertThat(cluster.readText(client, "a")).isEqualTo("new");
    assertThat(client.getStatistics().bypassReadCount()).isEqualTo(1);
  }

  @Test
  void failsExplicitlyWhenNoProbeSucceeds() {
    serveOldValueFromEveryCacheNode();
    dropProbeReplies();
    cluster.advanceMillis(4600);

    var read = client.getAsync("a");
    cluster.advanceMillis(100);
    assertThat(read).isDone();
    assertThat(cluster.awaitFailure(read))
        .isInstanceOf(FreshnessUnprovenException.class)
        .hasMessageContaining("probe");
  }

  @Test
  void timesProbeFromItsRequest() {
    serveOldValueFromEveryCacheNode();
    dropProbeReplies();
    FakeNode relay = cluster.getNode("relay-1");
    relay.replyFilter = reply -> reply;
    relay.replyDelay = Duration.ofSeconds(2);
    cluster.advanceMillis(3000);
    cluster.database.putRow("a", "new");
    cluster.advanceMillis(5001);

    assertThat(cluster.readText(client, "a")).isEqualTo("new");
  }

  @Test
  void expiresSamplesByWallClockAfterSuspend() {
    serveOldValueFromEveryCacheNode();
    cluster.database.putRow("a", "new");
    setClockOffsetMillis(60_000);

    assertThat(cluster.readText(client, "a")).isEqualTo("new");
  }

  @Test
  void expiresSamplesByMonotonicClockAfterBackwardStep() {
    serveOldValueFromEveryCacheNode();
    cluster.database.putRow("a", "new");
    setClockOffsetMillis(-60_000);
    cluster.advanceMillis(4600);

    assertThat(cluster.readText(client, "a")).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 1000})
  void honorsMaxStaleness(int stalenessMillis) {
    serveOldValueFromEveryCacheNode();
    cluster.database.putRow("a", "new");
    cluster.advanceMillis(stalenessMillis);

    ReadOptions options = ReadOptions.maxStaleness(Duration.ofMillis(stalenessMillis));
    assertThat(cluster.awaitResult(client.getAsync("a", options)).decode(Codec.UTF_8))
        .isEqualTo("new");
  }

  @Test
  void ignoresProbeThatWasInFlightWhenZeroStalenessReadBegan() {
    cluster.readText(client, "a");
    cluster.getNode("relay-1").replyDelay = Duration.ofMillis(95);
    cluster.advanceMillis(250);
    cluster.database.putRow("a", "new");

    ReadOptions options = ReadOptions.maxStaleness(Duration.ZERO);
    assertThat(cluster.awaitResult(client.getAsync("a", options)).decode(Codec.UTF_8))
        .isEqualTo("new");
  }

  @Test
  void usesNoCacheForPrimaryReadsAndUncachedPrefixes() {
    cluster.commitText(client, "stock:1", "7");
    cluster.database.putRow("stock:1", "6");

    assertThat(cluster.readText(client, "stock:1")).isEqualTo("6");
    assertThat(cluster.awaitResult(client.getAsync("a", ReadOptions.primary())).isPresent())
        .isTrue();
    cluster.advanceMillis(200);
    assertThat(cluster.listReceived(CacheMessage.Get.class)).isEmpty();
    assertThat(cluster.listNodes(Role.CACHE)).allMatch(node -> node.entries.isEmpty());
    assertThat(cluster.getPrimary().listReceived(OriginMessage.ReadRequest.class))
        .hasSize(2)
        .allMatch(OriginMessage.ReadRequest::withProbe);
  }

  @Test
  void appliesUncachedPrefixToEveryDefinitionOfItsView() {
    cluster.database.putRow("stock@0a1b:1", "6");

    assertThat(cluster.readText(client, "stock@0a1b:1")).isEqualTo("6");
    assertThat(cluster.listReceived(CacheMessage.Get.class)).isEmpty();
  }

  @Test
  void returnsResultOrErrorForEachKeyInOrder() {
    cluster.readText(client, "a");
    var overload = new RequestError(ErrorCode.OVERLOADED, "at capacity", 700, null, null);
    cluster
        .listNodes(Role.PRIMARY_GROUP, Role.REPLICA)
        .forEach(origin -> origin.refuseRequests(OriginMessage.ReadRequest.class, overload));

    List<KeyResult> results = cluster.awaitResult(client.getAllAsync(List.of("a", "cold", "a")));

    assertThat(results.get(0).getResult().getVersion()).isEqualTo(firstVersion);
    assertThat(results.get(2).getError()).isNull();
    assertThatThrownBy(results.get(1)::getResult)
        .isInstanceOfSatisfying(
            OverloadedException.class,
            error -> {
              assertThat(error.isRetrySafe()).isTrue();
              assertThat(error.getRetryAfter()).isEqualTo(Duration.ofMillis(700));
            });
    cluster.advanceMillis(10);
    assertThat(cluster.listReceived(CacheMessage.ReleaseLease.class)).hasSize(1);
  }

  @Test
  void rereadsKeyWhoseAnswerExpiredWhileBatchWaited() {
    cluster.readText(client, "a");
    List<FakeNode> origins = cluster.listNodes(Role.PRIMARY_GROUP, Role.REPLICA);
    var starting = RequestError.of(ErrorCode.UNAVAILABLE, "starting");
    origins.forEach(origin -> origin.refuseRequests(OriginMessage.ReadRequest.class, starting));
    ReadOptions options = ReadOptions.defaults().withTimeout(Duration.ofSeconds(20));
    var future = client.getAllAsync(List.of("a", "cold"), options);
    cluster.advanceMillis(10);
    cluster.database.putRow("a", "new");
    cluster.advanceMillis(6000);
    origins.forEach(origin -> origin.refusalPolicy = message -> null);

    assertThat(cluster.awaitResult(future).get(0).getResult().decode(Codec.UTF_8)).isEqualTo("new");
  }

  @Test
  void protectsSharedBytesFromCallers() {
    byte[] value = {1, 2};
    var commit = client.commitValueAsync("b", value);
    value[0] = 9;
    cluster.awaitResult(commit);
    ReadResult result = cluster.awaitResult(client.getAsync("b"));
    result.getValue()[1] = 9;

    assertThat(result.getValueBuffer().isReadOnly()).isTrue();
    assertThat(cluster.awaitResult(client.getAsync("b")).getValue()).containsExactly(1, 2);
  }

  @Test
  void refusesNewReadsWhileEventLoopIsSaturatedAndFinishesAcceptedOnes() {
    assertThat(cluster.awaitFailure(readBehindBacklog(300)))
        .isInstanceOf(OverloadedException.class);
    assertThat(cluster.readText(client, "a")).isEqualTo("old");
  }

  @Test
  void refusesWithin50MillisWhenReplicasPauseAndPrimaryIsOverloaded() {
    cluster
        .getPrimary()
        .refuseRequests(
            OriginMessage.ReadRequest.class, RequestError.of(ErrorCode.OVERLOADED, "at capacity"));
    cluster.listNodes(Role.REPLICA).forEach(replica -> replica.process.pause());

    // These exceed the hedge budget.
    var reads = IntStream.range(0, 200).mapToObj(index -> client.getAsync("cold" + index)).toList();
    cluster.advanceMillis(45);

    assertThat(reads).allMatch(CompletableFuture::isDone);
    assertThat(reads)
        .extracting(cluster::awaitFailure)
        .hasOnlyElementsOfType(OverloadedException.class);
  }

  @Test
  void readsBinaryKeysAsynchronouslyInOrderWithAnOutcomeForEach() {
    byte[] firstKey = {(byte) 0xFF, 0};
    byte[] secondKey = {(byte) 0xFE, 0};
    cluster.awaitResult(client.commitValueAsync(firstKey, new byte[] {1}));
    cluster.awaitResult(client.commitValueAsync(secondKey, new byte[] {2}));
    cluster
        .getPrimary()
        .refuseRequests(
            OriginMessage.ReadRequest.class, RequestError.of(ErrorCode.OVERLOADED, "at capacity"));

    var future =
        client.getAllBinaryAsync(
            List.of(
                secondKey, "stock:1".getBytes(StandardCharsets.UTF_8), new byte[] {0}, firstKey),
            ReadOptions.defaults());
    // The call has copied its keys.
    firstKey[0] = 0;
    List<KeyResult> results = cluster.awaitResult(future);

    assertThat(results).hasSize(4);
    assertThat(results.get(0).getResult().getValue()).containsExactly(2);
    assertThat(results.get(1).getError()).isInstanceOf(OverloadedException.class);
    assertThat(results.get(2).getResult().isPresent()).isFalse();
    assertThat(results.get(3).getResult().getValue()).containsExactly(1);
  }

  @Test
  void sendsOneRequestForReadsOfOneKeyInOneBatch() {
    cluster.database.putRow("a", "value");
    cluster.advanceMillis(200);

    var results = cluster.awaitResult(client.getAllAsync(List.of("a", "b", "a", "a")));

    assertThat(results)
        .extracting(result -> result.getResult().decode(Codec.UTF_8))
        .containsExactly("value", null, "value", "value");
    assertThat(cluster.listReceived(CacheMessage.Get.class)).hasSize(2);
  }

  @Test
  void fillsKeyWithExpiredNearEntryWhileOtherKeysBackOff() {
    FenceCacheClient nearClient = cluster.startClient(FenceCacheClient.builder());
    cluster.readText(nearClient, "a");
    cluster.database.putRow("a", "new");
    cluster.advanceMillis(5000);
    var overload = new RequestError(ErrorCode.OVERLOADED, "at capacity", 25, null, null);
    cluster
        .listNodes(Role.PRIMARY_GROUP, Role.REPLICA)
        .forEach(origin -> origin.refuseRequests(OriginMessage.ReadRequest.class, overload));
    cluster.awaitFailure(nearClient.getAsync("cold"));
    cluster.getPrimary().refusalPolicy = message -> null;
    cluster.advanceMillis(5);

    List<KeyResult> results = cluster.awaitResult(nearClient.getAllAsync(List.of("cold", "a")));

    assertThat(results.get(0).getError()).isInstanceOf(OverloadedException.class);
    assertThat(results.get(1).getResult().decode(Codec.UTF_8)).isEqualTo("new");
  }

  @Test
  void answersReadAfterTheReadThatItFollowedTimedOut() {
    cluster.database.putRow("a", "value");
    cluster.listNodes(Role.CACHE).forEach(node -> node.replyDelay = Duration.ofMillis(2));

    var leader = client.getAsync("a", ReadOptions.defaults().withTimeout(Duration.ofMillis(1)));
    var follower = client.getAsync("a");

    assertThat(cluster.awaitFailure(leader)).isInstanceOf(FreshnessUnprovenException.class);
    assertThat(cluster.awaitResult(follower).decode(Codec.UTF_8)).isEqualTo("value");
  }

  @Test
  void failsPendingAndLaterCallsOnClose() {
    cluster.listNodes(Role.values()).forEach(node -> node.process.pause());
    var read = client.getAsync("a");
    var commit = client.commitDeleteAsync("a");
    cluster.advanceMillis(1);
    client.close();

    assertThat(cluster.awaitFailure(read)).isInstanceOf(UnavailableException.class);
    assertThat(cluster.awaitFailure(commit)).isInstanceOf(CommitOutcomeUnknownException.class);
    assertThat(cluster.awaitFailure(client.getAsync("a"))).hasMessageContaining("closed");
  }

  /**
   * Returns a read that began behind 2,000 others of {@code ageMillis}, once those have succeeded.
   */
  private CompletableFuture<ReadResult> readBehindBacklog(int ageMillis) {
    cluster.readText(client, "a");
    var futures = IntStream.range(0, 2000).mapToObj(index -> client.getAsync("a")).toList();
    SimulatedProcess process = cluster.network.findProcess("client-1");
    var lateRead = new CompletableFuture<CompletableFuture<ReadResult>>();
    process.execute(() -> lateRead.complete(client.getAsync("a")));
    process.pause();
    cluster.advanceMillis(ageMillis);
    process.resume();
    futures.forEach(cluster::awaitResult);
    return cluster.awaitResult(lateRead);
  }

  private void serveOldValueFromEveryCacheNode() {
    for (FakeNode node : cluster.listNodes(Role.CACHE)) {
      node.entries.put(Key.of("a"), cluster.database.readRow(Key.of("a"), firstVersion));
      node.ignoresFloors = true;
    }
  }

  private void dropProbeReplies() {
    for (FakeNode node : cluster.listNodes(Role.values())) {
      node.replyFilter = reply -> reply instanceof ControlMessage.ProbeReply ? null : reply;
    }
  }

  private void setClockOffsetMillis(long offsetMillis) {
    cluster
        .network
        .findProcess("client-1")
        .setFaults(new InjectedFaults(Set.of(), 0, offsetMillis, 0, InjectedFaults.UNTHROTTLED));
  }
}
