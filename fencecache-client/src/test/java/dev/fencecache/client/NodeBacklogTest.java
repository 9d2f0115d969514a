package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Five cache nodes with a fixed capacity and a client with default settings, in steps of a
 * millisecond. Each test starts after a second at half of the capacity.
 */
class NodeBacklogTest {
  private static final int KEY_COUNT = 2000;
  private static final int CAPACITY_PER_MILLISECOND = 10;
  private static final int HALF_LOAD = CAPACITY_PER_MILLISECOND / 2;
  private static final int DOUBLE_LOAD = 2 * CAPACITY_PER_MILLISECOND;
  private static final Duration SERVICE_TIME = Duration.ofNanos(500_000);
  private static final long DEADLINE_NANOS = Duration.ofMillis(10).toNanos();

  private final FakeCluster cluster = new FakeCluster();
  private final List<FakeNode> nodes = cluster.listNodes(Role.CACHE);
  private final FenceCacheClient client = cluster.startClient();
  private List<FakeNodeQueue> queues = List.of();
  private int sentCount;
  private int pendingCount;
  private int answerCount;
  private int onTimeCount;
  private int failureCount;

  @BeforeEach
  void runBelowCapacity() {
    runMillis(1000, () -> 2);
    queues = nodes.stream().map(node -> FakeNodeQueue.limitRate(node, SERVICE_TIME)).toList();
    runMillis(1000, () -> HALF_LOAD);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.1, 1.5, 3, 10})
  void servesNearlyItsCapacityOnTimeInAnOverloadAndThenRecovers(double load) {
    IntSupplier arrivals = () -> (int) (load * CAPACITY_PER_MILLISECOND);
    runMillis(4000, arrivals);
    onTimeCount = 0;

    runMillis(5000, arrivals);
    assertThat(onTimeCount).isGreaterThan(5000 * CAPACITY_PER_MILLISECOND * 85 / 100);

    runMillis(300, () -> HALF_LOAD);
    failureCount = 0;
    runMillis(3100, () -> HALF_LOAD);
    runBurst();
    assertThat(failureCount).isZero();
  }

  @Test
  void keepsServingOnTimeAfterMinutesOfOverload() {
    IntSupplier arrivals = () -> CAPACITY_PER_MILLISECOND * 3 / 2;
    runMillis(180_000, arrivals);
    onTimeCount = 0;

    runMillis(10_000, arrivals);

    assertThat(onTimeCount).isGreaterThan(10_000 * CAPACITY_PER_MILLISECOND * 85 / 100);
  }

  /** The highest concurrency is a queue of 1.2 s. */
  @ParameterizedTest
  @ValueSource(ints = {20, 1000, 12_000})
  void failsNoCallerWithAFixedConcurrency(int concurrency) {
    IntSupplier arrivals = () -> concurrency - pendingCount;
    runMillis(5000, arrivals);
    pauseClient(1000, arrivals);
    runMillis(5000, arrivals);

    assertThat(failureCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 5000})
  void endsRefusalsOfAFixedConcurrencyAfterAnOverload(int concurrency) {
    runMillis(3000, () -> DOUBLE_LOAD);
    assertThat(failureCount).isPositive();
    IntSupplier arrivals = () -> concurrency - pendingCount;
    runMillis(3000, arrivals);
    failureCount = 0;

    runMillis(5000, arrivals);

    assertThat(failureCount).isZero();
  }

  @Test
  void failsNoCallerOfAFixedConcurrencyThatStartsGradually() {
    int[] elapsedMillis = {0};

    runMillis(6000, () -> Math.min(1000, elapsedMillis[0]++ / 4) - pendingCount);

    assertThat(failureCount).isZero();
  }

  /** The fixed callers have a queue of half a second. */
  @Test
  void refusesNoHitBecauseOtherReadsWaitForALockedTable() {
    IntSupplier arrivals = () -> 5000 - pendingCount;
    runMillis(3000, arrivals);
    var lockError = new RequestError(ErrorCode.UNAVAILABLE, "the table is locked", 250, null, null);
    cluster
        .listNodes(Role.REPLICA, Role.PRIMARY_GROUP)
        .forEach(origin -> origin.refuseRequests(OriginMessage.ReadRequest.class, lockError));

    for (int index = 0; index < 2500; index++) {
      var unused = client.getAsync("locked:" + index);
      runMillis(1, arrivals);
    }

    assertThat(failureCount).isZero();
  }

  @Test
  void failsNoReadOfABurst() {
    runBurst();

    assertThat(failureCount).isZero();
  }

  @Test
  void failsNoReadIfTheQueueDrainsBetweenStalls() {
    for (int stallMillis = 100; stallMillis < 600; stallMillis += 50) {
      nodes.forEach(node -> node.process.pause());
      runMillis(stallMillis, () -> 1);
      nodes.forEach(node -> node.process.resume());
      while (pendingCount > 1) {
        runMillis(1, () -> 1);
      }
    }

    assertThat(failureCount).isZero();
  }

  @Test
  void failsNoReadWhenTheClientPausesWhileItHoldsReads() {
    runMillis(500, () -> DOUBLE_LOAD);
    pauseClient(1500, () -> 1);
    runMillis(3000, () -> HALF_LOAD);

    assertThat(failureCount).isZero();
  }

  @Test
  void failsNoReadOnASlowerNetwork() {
    queues.forEach(queue -> queue.pathDelay = Duration.ofMillis(300));

    runMillis(5000, () -> HALF_LOAD);

    assertThat(failureCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 150})
  void endsRefusalsIfTheNetworkBecomesSlowerDuringAnOverload(int latencyMillis) {
    var random = new SplittableRandom(1);
    IntSupplier arrivals = () -> random.nextInt(CAPACITY_PER_MILLISECOND);
    runMillis(3000, () -> DOUBLE_LOAD);
    queues.forEach(queue -> queue.pathDelay = Duration.ofMillis(latencyMillis));
    runMillis(3500, arrivals);
    failureCount = 0;

    runMillis(10_000, arrivals);

    assertThat(failureCount).isZero();
  }

  @Test
  void refusesNoReadWhileAnotherCopyHasCapacity() {
    nodes.subList(1, nodes.size()).forEach(this::removeRateLimit);

    runMillis(4000, () -> DOUBLE_LOAD);

    assertThat(failureCount).isZero();
  }

  @Test
  void refusesNoReadBecauseRequestsWaitAtANodeForFills() {
    runMillis(200, () -> DOUBLE_LOAD);
    // Like readers of a slow database, which wait on another reader's lease.
    for (FakeNode node : nodes) {
      UnaryOperator<Message> queue = node.replyFilter;
      node.replyFilter =
          reply -> {
            Message queued = queue.apply(reply);
            node.replyDelay =
                node.replyDelay.plusMillis(reply instanceof CacheMessage.Hit ? 400 : 0);
            return queued;
          };
    }

    runMillis(5000, () -> 2);

    assertThat(failureCount).isZero();
  }

  @Test
  void movesTheHeldReadsOfASlowNodeToOtherCopies() {
    runMillis(300, () -> DOUBLE_LOAD);

    queues.get(0).serviceTime = Duration.ofMillis(20);
    runMillis(3000, () -> 1);

    assertThat(failureCount).isZero();
  }

  @Test
  void answersTheHeldReadsOfANodeThatCrashes() {
    runMillis(300, () -> DOUBLE_LOAD);

    nodes.get(0).process.kill();
    nodes.get(1).process.pause();
    runMillis(2500, () -> 0);

    assertThat(answerCount).isEqualTo(sentCount);
  }

  @Test
  void sendsNoRequestThatCannotBeAnsweredWithinItsTimeout() {
    var overload = new RequestError(ErrorCode.OVERLOADED, "at capacity", 25, null, null);
    cluster
        .listNodes(Role.REPLICA, Role.PRIMARY_GROUP)
        .forEach(origin -> origin.refuseRequests(OriginMessage.ReadRequest.class, overload));
    runMillis(500, () -> DOUBLE_LOAD);
    // The earlier reads alone take longer than this one's timeout.
    var read = client.getAsync("late", ReadOptions.defaults().withTimeout(Duration.ofMillis(100)));

    runMillis(900, () -> 0);

    assertThat(read).isCompletedExceptionally();
    assertThat(cluster.listReceived(CacheMessage.Get.class))
        .noneMatch(get -> get.key().equals(Key.of("late")));
  }

  private void removeRateLimit(FakeNode node) {
    node.replyFilter = reply -> reply;
    node.replyDelay = Duration.ZERO;
  }

  private void pauseClient(int millis, IntSupplier arrivals) {
    cluster.network.findProcess("client-1").pause();
    runMillis(millis, arrivals);
    cluster.network.findProcess("client-1").resume();
  }

  private void runBurst() {
    runMillis(100, () -> 10 * CAPACITY_PER_MILLISECOND);
    runMillis(5000, () -> HALF_LOAD);
  }

  private void runMillis(int millis, IntSupplier arrivals) {
    for (int step = 0; step < millis; step++) {
      if (step % 1000 == 0) {
        for (FakeNode node : cluster.listNodes(Role.values())) {
          node.receivedMessages.clear();
          node.connectionsByMessage.clear();
        }
      }
      for (int count = arrivals.getAsInt(); count > 0; count--) {
        sendRead();
      }
      cluster.advanceMillis(1);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback only counts.
  private void sendRead() {
    long startNanos = cluster.network.getNowNanos();
    pendingCount++;
    client
        .getAsync("key:" + sentCount++ % KEY_COUNT)
        .handle(
            (result, error) -> {
              pendingCount--;
              if (error != null) {
                failureCount++;
              } else {
                answerCount++;
                onTimeCount += cluster.network.getNowNanos() - startNanos <= DEADLINE_NANOS ? 1 : 0;
              }
              return null;
            });
  }
}
