package dev.fencecache.client.engine.operation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ProbeWindow;
import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test starts after 2.5 s of independent calls, during which the scheduler began to poll. */
class OperationSchedulerTest {
  private static final Duration MAX_DELAY = Duration.ofMillis(2);
  private static final Duration CALL_INTERVAL = Duration.ofNanos(100_000);

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final NodeContext context = network.startProcess("client-1");
  private final Prober prober = new Prober(context, Duration.ofSeconds(1));
  private final DeadlineQueue deadlines = new DeadlineQueue(context);
  private final OperationScheduler scheduler =
      new OperationScheduler(context, deadlines, prober, Duration.ofSeconds(1), "limit", 100_000);
  private final SessionState session = new SessionState(prober.getWindow(), 1);
  private final Set<Long> startTimes = new HashSet<>();
  private boolean callerMayWait = true;
  private boolean finishesAtStart = true;
  private long timeoutNanos;
  private int waitingCount;
  private long maxWaitNanos;

  @BeforeEach
  void startPolling() {
    scheduler.enablePolling(MAX_DELAY, () -> callerMayWait);
    submitCalls(25_000, () -> {});
    network.runFor(MAX_DELAY);
    startTimes.clear();
    maxWaitNanos = 0;
  }

  @Test
  void startsIndependentCallsTogetherWithinTheDelay() {
    submitCalls(1000, () -> {});
    network.runFor(MAX_DELAY);

    assertThat(waitingCount).isZero();
    assertThat(startTimes).hasSizeBetween(50, 52);
    assertThat(maxWaitNanos).isLessThanOrEqualTo(MAX_DELAY.toNanos());
  }

  @Test
  void runsNoTimerForCallsThatAreAnsweredBeforeTheNextPoll() {
    var hedge =
        new DeadlineQueue.Entry() {
          @Override
          protected void onDeadline() {
            throw new AssertionError("a cancelled entry has expired");
          }
        };
    // A recorded call leaves its deadline scheduled, so those of the earlier calls expire first.
    timeoutNanos = Duration.ofMinutes(1).toNanos();
    submitCalls(15_000, () -> {});
    long initialTaskCount = network.getTaskCount();

    submitCalls(
        1000,
        () -> {
          deadlines.schedule(hedge, context.getClock().readNanos() + MAX_DELAY.toNanos() * 3 / 2);
          deadlines.cancel(hedge);
        });

    assertThat(network.getTaskCount() - initialTaskCount).as("one task per poll").isEqualTo(50);
  }

  @Test
  void startsACallAtOnceIfItsCallerBlocks() {
    submitCalls(1000, scheduler.queue::endDelay);

    assertThat(startTimes).hasSize(1000);
    assertThat(maxWaitNanos).isZero();
  }

  @Test
  void startsACallAtOnceIfItsThreadMayNotWait() {
    callerMayWait = false;

    submitCalls(1000, () -> {});

    assertThat(startTimes).hasSize(1000);
    assertThat(maxWaitNanos).isZero();
  }

  @Test
  void startsACallAtOnceIfItsTimeoutIsShort() {
    timeoutNanos = MAX_DELAY.toNanos();

    submitCalls(10, () -> {});

    assertThat(startTimes).hasSize(10);
    assertThat(maxWaitNanos).isZero();
  }

  @Test
  void stopsDelayingCallsThatAllArriveJustAfterAPoll() {
    while (startTimes.isEmpty()) {
      submitCalls(1, () -> {});
    }

    // The rate stays the same, so only the times of the calls show that they are not independent.
    for (int round = 0; round < 5; round++) {
      maxWaitNanos = 0;
      for (int index = 0; index < 20; index++) {
        scheduler.queue.submit(List.of(new RecordedCall(context.getClock().readNanos())));
      }
      network.runFor(MAX_DELAY);
    }

    assertThat(maxWaitNanos).isZero();
  }

  @Test
  void startsASingleCallAtOnceAfterAPause() {
    network.runFor(Duration.ofMillis(100));

    submitCalls(1, () -> {});

    assertThat(startTimes).hasSize(1);
    assertThat(maxWaitNanos).isZero();
  }

  @ParameterizedTest
  @CsvSource({"100, false", "300, true"})
  void refusesCallsBehindAnOldBacklog(int ageMillis, boolean expectedRefusal) {
    assertThat(isRefusedBehindBacklog(Duration.ofMillis(ageMillis))).isEqualTo(expectedRefusal);
  }

  @Test
  void refusesCallsWithALongTimeoutBehindTheSameBacklog() {
    timeoutNanos = Duration.ofSeconds(30).toNanos();

    assertThat(isRefusedBehindBacklog(Duration.ofMillis(300))).isTrue();
  }

  @Test
  void startsNoMoreDelayedCallsInAnIterationThatHandledAReply() {
    callerMayWait = false;
    finishesAtStart = false;
    long startedAtNanos = context.getClock().readNanos() - Duration.ofMillis(20).toNanos();
    List<RecordedCall> calls =
        Stream.generate(() -> new RecordedCall(startedAtNanos)).limit(1000).toList();
    waitingCount = calls.size();
    var waitingCounts = new ArrayList<Integer>();
    scheduler.queue.submit(calls);
    context.execute(() -> finishOnePerIteration(calls.subList(0, 10), waitingCounts));

    network.runFor(MAX_DELAY);

    assertThat(waitingCounts).hasSize(10).allMatch(count -> count >= 1000 - 2 * 256);
    assertThat(waitingCount).isZero();
  }

  private void finishOnePerIteration(List<RecordedCall> calls, List<Integer> waitingCounts) {
    if (!calls.isEmpty()) {
      waitingCounts.add(waitingCount);
      calls.get(0).tryFinish();
      context.schedule(
          0, () -> finishOnePerIteration(calls.subList(1, calls.size()), waitingCounts));
    }
  }

  /** Submits a call while more than a chunk of calls with {@code age} is waiting. */
  private boolean isRefusedBehindBacklog(Duration age) {
    callerMayWait = false;
    long startedAtNanos = context.getClock().readNanos() - age.toNanos();
    scheduler.queue.submit(
        Stream.generate(() -> new RecordedCall(startedAtNanos)).limit(1000).toList());
    var call = new RecordedCall(context.getClock().readNanos());
    context.execute(() -> scheduler.queue.submit(List.of(call)));
    network.runFor(MAX_DELAY);
    return call.failure instanceof OverloadedException;
  }

  private void submitCalls(int count, Runnable afterEach) {
    for (int index = 0; index < count; index++) {
      waitingCount++;
      scheduler.queue.submit(List.of(new RecordedCall(context.getClock().readNanos())));
      afterEach.run();
      network.runFor(CALL_INTERVAL);
    }
  }

  private final class RecordedCall extends Operation {
    @Nullable FenceCacheException failure;

    RecordedCall(long startedAtNanos) {
      super(
          OperationSchedulerTest.this.scheduler,
          OperationSchedulerTest.this.session,
          startedAtNanos,
          timeoutNanos);
    }

    @Override
    protected void onStart() {
      waitingCount--;
      startTimes.add(clock.readNanos());
      maxWaitNanos = Math.max(maxWaitNanos, clock.readNanos() - startedAtNanos);
      if (finishesAtStart) {
        tryFinish();
      }
    }

    @Override
    protected void sendAttempt(ProbeWindow window) {}

    @Override
    protected FenceCacheException createAbortError(String message) {
      return new UnavailableException(message);
    }

    @Override
    protected void deliverFailure(FenceCacheException error) {
      failure = error;
    }
  }
}
