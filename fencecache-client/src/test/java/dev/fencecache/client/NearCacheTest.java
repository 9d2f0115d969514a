package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.metrics.MetricId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NearCacheTest {
  private static final int MAX_BYTES = 64 * 1024;

  private final FakeCluster cluster = new FakeCluster();
  private final long firstVersion = cluster.database.putRow("a", "old");
  private final FenceCacheClient client =
      cluster.startClient(FenceCacheClient.builder().nearCacheBytes(MAX_BYTES));

  @Test
  void answersRepeatedReadInsideTheCall() {
    cluster.readText(client, "a");

    assertThat(client.getAsync("a")).isCompleted();
    assertThat(client.openSession().getAllAsync(List.of("a", "a"))).isCompleted();
    assertThat(client.getStatistics().nearCacheHitCount()).isEqualTo(3);
  }

  @Test
  void isNotUsedForReadsThatNeedThePrimaryOrANewProbe() {
    cluster.readText(client, "a");
    cluster.readText(client, "stock:1");
    cluster.awaitResult(client.getAsync("b", ReadOptions.primary()));

    assertThat(client.getAsync("stock:1")).isNotDone();
    assertThat(client.getAsync("b")).isNotDone();
    assertThat(client.getAsync("a", ReadOptions.primary())).isNotDone();
    assertThat(client.getAsync("a", ReadOptions.maxStaleness(Duration.ZERO))).isNotDone();
  }

  @Test
  void servesUnwrittenKeyForAsLongAsTheStreamProvesIt() {
    startSteadyReads();
    cluster.readText(client, "a");
    for (int second = 0; second < 20; second++) {
      cluster.database.putRow("other", "value");
      cluster.advanceMillis(1000);
    }

    assertThat(client.getAsync("a").getNow(null).getAge()).isLessThan(Duration.ofMillis(150));
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "fences", "gap", "stalled"})
  void showsAnotherWritersCommitWithin250Milliseconds(String stream) {
    if (!stream.equals("none")) {
      startSteadyReads();
    }
    for (FakeNode node : cluster.listNodes(Role.CACHE)) {
      node.omitsFences = stream.equals("gap");
      node.maxPosition = stream.equals("stalled") ? firstVersion : Long.MAX_VALUE;
    }
    FenceCacheClient writer = cluster.startClient();
    cluster.readText(client, "a");
    cluster.commitText(writer, "a", "new");
    cluster.advanceMillis(250);

    assertThat(cluster.readText(client, "a")).isEqualTo("new");
  }

  @Test
  void doesNotExtendAnswerThatArrivesAfterItsInvalidation() {
    startSteadyReads();
    cluster
        .listNodes(Role.REPLICA, Role.PRIMARY_GROUP)
        .forEach(origin -> origin.replyDelay = Duration.ofMillis(90));
    var slowRead = client.getAsync("a");
    cluster.advanceMillis(2);
    cluster.database.putRow("a", "new");
    assertThat(cluster.awaitResult(slowRead).getVersion()).isEqualTo(firstVersion);
    cluster.advanceMillis(5000);

    assertThat(cluster.readText(client, "a")).isEqualTo("new");
  }

  @Test
  void appliesTokenFloorToInvalidatedEntry() {
    startSteadyReads();
    FenceCacheClient writer = cluster.startClient();
    cluster.readText(client, "a");
    cluster.commitText(writer, "a", "new");
    cluster.advanceMillis(110);
    Session resumed = client.resumeSession(writer.exportToken());
    cluster.readText(resumed, "other");

    assertThat(cluster.readText(client, "a")).isEqualTo("old");
    assertThat(cluster.readText(resumed, "a")).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void showsOwnCommitToEverySession(int receiptOffset) {
    cluster.readText(client, "a");
    cluster.database.receiptOffset = receiptOffset;
    cluster.commitText(client.openSession(), "a", "new");

    assertThat(cluster.readText(client, "a")).isEqualTo("new");
  }

  @Test
  void bridgesTotalOutageOnlyUntilTheDeadline() {
    startSteadyReads();
    cluster.readText(client, "a");
    cluster.listNodes(Role.values()).forEach(node -> node.process.kill());
    cluster.advanceMillis(3000);
    assertThat(cluster.readText(client, "a")).isEqualTo("old");
    cluster.advanceMillis(1500);

    assertThat(cluster.awaitFailure(client.getAsync("a")))
        .isInstanceOf(FreshnessUnprovenException.class);
  }

  @Test
  void discardsEntriesOfEndedHistory() {
    startSteadyReads();
    cluster.readText(client, "a");
    cluster.database.restoreEmptyBackup();
    cluster.advanceMillis(1000);

    assertThat(cluster.readText(client.openSession(), "a")).isNull();
  }

  @Test
  void keepsPopularKeyAndByteLimitThroughScan() {
    IntStream.range(0, 2000)
        .forEach(index -> cluster.database.putRow("row:" + index, "v".repeat(index)));
    startSteadyReads();
    cluster.readText(client, "a");
    cluster.readText(client, "a");

    for (int index = 0; index < 2000; index++) {
      cluster.readText(client, "row:" + index);
    }
    assertThat(client.getAsync("a")).isCompleted();

    for (int index = 0; index < 4000; index++) {
      cluster.readText(client, "row:" + index / 2);
      assertThat(
              client
                  .getMetrics()
                  .getGauges()
                  .get(new MetricId("near_cache_bytes", List.of()))
                  .getAsDouble())
          .isBetween(MAX_BYTES * 0.9, (double) MAX_BYTES);
    }
    assertThat(client.getAsync("row:1999")).isCompleted();
  }

  @Test
  void sendsFewReadsOfHotKeyWhileItsNodesAreSlow() {
    cluster.readText(client, "a");
    cluster.listNodes(Role.CACHE).forEach(node -> node.replyDelay = Duration.ofMillis(60));

    int remoteCount = 0;
    for (int millis = 0; millis < 2000; millis++) {
      remoteCount += client.getAsync("a").isDone() ? 0 : 1;
      cluster.database.putRow("a", "new");
      cluster.advanceMillis(1);
    }

    assertThat(remoteCount).isBetween(5, 30);
  }

  @Test
  void replacesKeysReadOnceWithoutWaitingForSecondMiss() {
    startSteadyReads();
    // Keys of equal length have equal priority.
    IntStream.range(1000, 2000).forEach(index -> cluster.readText(client, "row:" + index));

    assertThat(client.getAsync("row:1999")).isCompleted();
    assertThat(client.getAsync("row:1000")).isNotDone();
  }

  @Test
  void keepsServingWhenProbeReplyWasDelayedByFailover() {
    startSteadyReads();
    cluster.readText(client, "a");
    cluster
        .listNodes(Role.PRIMARY_GROUP, Role.RELAY, Role.REPLICA)
        .forEach(node -> node.process.pause());
    cluster.advanceMillis(800);
    cluster.listNodes(Role.CACHE).forEach(node -> node.maxPosition = cluster.database.position);
    cluster.database.putRow("other", "value");
    cluster.listNodes(Role.values()).forEach(node -> node.process.resume());
    cluster.advanceMillis(50);

    assertThat(client.getAsync("a")).isCompleted();
  }

  @Test
  void prefersSmallValuesAmongKeysReadEquallyOften() {
    IntStream.range(0, 400)
        .forEach(index -> cluster.database.putRow("row:" + index, "v".repeat(index % 2 * 2000)));
    startSteadyReads();

    IntStream.range(0, 400).forEach(index -> cluster.readText(client, "row:" + index));

    assertThat(
            IntStream.range(0, 200)
                .filter(index -> client.getAsync("row:" + 2 * index).isDone())
                .count())
        .isGreaterThan(150);
  }

  @Test
  void staysSubscribedWhileItsReadsFail() {
    cluster
        .listNodes(Role.CACHE)
        .forEach(
            node ->
                node.refusalPolicy =
                    message ->
                        message instanceof CacheMessage.Get get
                                && get.key().toString().equals("steady")
                            ? RequestError.of(ErrorCode.OVERLOADED, "injected")
                            : null);
    startSteadyReads();
    cluster.readText(client, "a");

    writeOtherKey(1000, 3);

    assertThat(client.getAsync("a")).isCompleted();
  }

  @Test
  void answersReadBeyondPendingLimitOnlyWithEntryThatPassesTheRule() {
    cluster.readText(client, "a");
    cluster.database.putRow("a", "new");
    cluster.advanceMillis(1000);
    var pending = IntStream.range(0, 65_536).mapToObj(index -> client.getAsync("other")).toList();

    assertThat(pending).noneMatch(CompletableFuture::isDone);
    assertThat(client.getAsync("a").getNow(null).getVersion()).isEqualTo(firstVersion);
    assertThat(client.getAsync("b")).isCompletedExceptionally();
    assertThat(client.getAsync("a", ReadOptions.primary())).isCompletedExceptionally();
    assertThat(client.getAsync("a", ReadOptions.maxStaleness(Duration.ofMillis(500))))
        .isCompletedExceptionally();
    client.close();
    assertThat(client.getAsync("a")).isCompletedExceptionally();
  }

  @Test
  void doesNotSubscribeForFewReads() {
    for (int index = 0; index < 100; index++) {
      cluster.readText(client, "a");
      cluster.advanceMillis(20);
    }

    assertThat(cluster.listReceived(FeedMessage.Subscribe.class)).isEmpty();
  }

  @Test
  void unsubscribesWhileTheFeedCostsMoreThanItSaves() {
    startSteadyReads();
    var fences = new long[2 * 40_000];
    var segment = new FeedMessage.Segment(List.of(), fences, List.of());
    FakeNode server =
        cluster.listNodes(Role.CACHE).stream()
            .filter(node -> !node.subscribers.isEmpty())
            .findFirst()
            .orElseThrow();
    for (int tick = 0; tick < 400; tick++) {
      server.subscribers.forEach(
          connection ->
              connection.send(new FeedMessage.Frame(cluster.database.historyId, List.of(segment))));
      cluster.advanceMillis(50);
    }

    assertThat(client.getMetrics().getCounter("near_cache_subscriptions_total").getCount()).isOne();
    cluster.readText(client, "a");
    cluster.advanceMillis(200);
    assertThat(client.getAsync("a")).isNotDone();
  }

  @Test
  void reportsSampleOfItsReads() {
    startSteadyReads();
    cluster.advanceMillis(2000);

    List<FeedMessage.Subscribe> requests = cluster.listReceived(FeedMessage.Subscribe.class);
    FeedMessage.ReadSamples samples = requests.get(requests.size() - 1).samples().get(0);
    assertThat(samples.readCount()).isBetween(490, 510);
    assertThat(samples.keyHashes())
        .hasSizeBetween(200, 256)
        .containsOnly(Key.of("steady").getHash());
  }

  private void writeOtherKey(int writesPerSecond, int seconds) {
    for (int step = 0; step < seconds * 10; step++) {
      IntStream.range(0, writesPerSecond / 10)
          .forEach(index -> cluster.database.putRow("other", "value"));
      cluster.advanceMillis(100);
    }
  }

  /** Reads another key often enough for the client to follow the stream. */
  private void startSteadyReads() {
    var futures = new ArrayList<CompletableFuture<ReadResult>>();
    cluster
        .network
        .findProcess("client-1")
        .scheduleRepeating(1_000_000, () -> futures.add(client.getAsync("steady")));
    cluster.advanceMillis(1100);
  }
}
