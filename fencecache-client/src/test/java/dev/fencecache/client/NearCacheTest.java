package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.StreamMessage;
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
  @ValueSource(strings = {"none", "records", "every key", "stalled"})
  void showsAnotherWritersCommitWithin250Milliseconds(String stream) {
    if (!stream.equals("none")) {
      startSteadyReads();
    }
    cluster.getNode("relay-1").invalidatesEveryKey = stream.equals("every key");
    cluster.getNode("relay-1").maxPosition =
        stream.equals("stalled") ? firstVersion : Long.MAX_VALUE;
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
  void unsubscribesWhenRecordsOutnumberReads() {
    startSteadyReads();
    IntStream.range(0, 20_000).forEach(index -> cluster.database.putRow("other", "value"));
    cluster.advanceMillis(2000);

    assertThat(cluster.listReceived(StreamMessage.Subscribe.class)).hasSize(1);
    cluster.readText(client, "a");
    cluster.advanceMillis(200);
    assertThat(client.getAsync("a")).isNotDone();
  }

  @Test
  void staysUnsubscribedWhileWritesOutnumberReads() {
    startSteadyReads();

    writeOtherKey(5000, 40);

    assertThat(cluster.listReceived(StreamMessage.Subscribe.class)).hasSize(1);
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
  void refreshesInvalidatedEntryOncePerUse() {
    FenceCacheClient writer = startRefreshScenario();

    cluster.commitText(writer, "a", "second");
    cluster.advanceMillis(300);
    assertThat(client.getAsync("a").getNow(null).decode(Codec.UTF_8)).isEqualTo("second");

    for (int index = 0; index < 5; index++) {
      cluster.commitText(writer, "a", "edit " + index);
      cluster.advanceMillis(300);
    }
    assertThat(cluster.listReceived(CacheMessage.Get.class))
        .filteredOn(CacheMessage.Get::hitOnly)
        .hasSize(2);
    assertThat(cluster.readText(client, "a")).isEqualTo("edit 4");
  }

  @Test
  void doesNotExtendRefreshThatArrivesAfterNextInvalidation() {
    FenceCacheClient writer = startRefreshScenario();
    FakeNode owner = cluster.getOwner("a", 0);
    owner.refusalPolicy =
        message -> {
          boolean refresh = message instanceof CacheMessage.Get get && get.hitOnly();
          owner.replyDelay = Duration.ofMillis(refresh ? 400 : 0);
          return null;
        };
    cluster.commitText(writer, "a", "second");
    cluster.advanceMillis(200);

    cluster.commitText(writer, "a", "third");
    cluster.advanceMillis(5000);

    assertThat(client.getMetrics().getCounter("near_cache_refreshes_total").getCount()).isOne();
    assertThat(cluster.readText(client, "a")).isEqualTo("third");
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
  void reportsSampleOfHitsToTheKeysNode() {
    startSteadyReads();
    cluster.readText(client, "a");

    for (int index = 0; index < 100 * CacheMessage.ReadSample.READ_COUNT; index++) {
      assertThat(client.getAsync("a")).isDone();
      cluster.network.runFor(Duration.ofNanos(1000));
    }
    cluster.advanceMillis(200);

    assertThat(cluster.getOwner("a", 0).listReceived(CacheMessage.ReadSample.class))
        .filteredOn(sample -> sample.key().toString().equals("a"))
        .hasSizeBetween(70, 130);
  }

  @Test
  void keepsServingWhenProbeReplyWasDelayedByFailover() {
    startSteadyReads();
    cluster.readText(client, "a");
    cluster.listNodes(Role.values()).forEach(node -> node.process.pause());
    cluster.advanceMillis(800);
    cluster.getNode("relay-1").maxPosition = cluster.database.position;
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
  void skipsLargeBacklogWithoutExtendingEntriesAcrossIt() {
    startSteadyReads();
    writeOtherKey(1000, 1);
    cluster.readText(client, "a");
    cluster.getNode("relay-1").maxPosition = cluster.database.position;
    cluster.database.putRow("a", "new");

    writeOtherKey(1000, 6);
    cluster.getNode("relay-1").maxPosition = Long.MAX_VALUE;
    cluster.advanceMillis(1000);

    assertThat(cluster.listReceived(StreamMessage.Subscribe.class))
        .extracting(request -> request.slots().size() > 0)
        .containsExactly(true, false, true);
    assertThat(cluster.readText(client, "a")).isEqualTo("new");
  }

  private void writeOtherKey(int writesPerSecond, int seconds) {
    for (int step = 0; step < seconds * 10; step++) {
      IntStream.range(0, writesPerSecond / 10)
          .forEach(index -> cluster.database.putRow("other", "value"));
      cluster.advanceMillis(100);
    }
  }

  /** Caches and uses "a", keeps messages flowing to its node, and returns another client. */
  private FenceCacheClient startRefreshScenario() {
    startSteadyReads();
    var futures = new ArrayList<CompletableFuture<ReadResult>>();
    FakeNode owner = cluster.getOwner("a", 0);
    // The value is too large for the near cache.
    String remoteKey =
        IntStream.range(0, 100)
            .mapToObj(index -> "row:" + index)
            .filter(key -> cluster.getOwner(key, 0).equals(owner))
            .findFirst()
            .orElseThrow();
    cluster.database.putRow(remoteKey, "v".repeat(MAX_BYTES / 4));
    cluster
        .network
        .findProcess("client-1")
        .scheduleRepeating(10_000_000, () -> futures.add(client.getAsync(remoteKey)));
    FenceCacheClient writer = cluster.startClient();
    cluster.readText(client, "a");
    cluster.readText(client, "a");
    return writer;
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
