package dev.fencecache.client.engine.operation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ProbeWindow;
import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Each test starts after a second of independent calls, during which the scheduler began to poll.
 */
class OperationSchedulerTest {
  private static final Duration MAX_DELAY = Duration.ofMillis(2);
  private static final Duration CALL_INTERVAL = Duration.ofNanos(100_000);

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final NodeContext context = network.startProcess("client-1");
  private final Prober prober = new Prober(context, Duration.ofSeconds(1));
  private final OperationScheduler scheduler =
      new OperationScheduler(
          context, new DeadlineQueue(context), prober, Duration.ofSeconds(1), "limit", 100_000);
  private final SessionState session = new SessionState(prober.getWindow(), 1);
  private final Set<Long> startTimes = new HashSet<>();
  private boolean callerMayWait = true;
  private int waitingCount;
  private long maxWaitNanos;

  @BeforeEach
  void startPolling() {
    scheduler.enablePolling(MAX_DELAY, () -> callerMayWait);
    submitCalls(10_000, () -> {});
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
  void startsASingleCallAtOnceAfterAPause() {
    network.runFor(Duration.ofMillis(100));

    submitCalls(1, () -> {});

    assertThat(startTimes).hasSize(1);
    assertThat(maxWaitNanos).isZero();
  }

  private void submitCalls(int count, Runnable afterEach) {
    for (int index = 0; index < count; index++) {
      waitingCount++;
      scheduler.queue.submit(List.of(new RecordedCall()));
      afterEach.run();
      network.runFor(CALL_INTERVAL);
    }
  }

  private final class RecordedCall extends Operation {
    RecordedCall() {
      super(
          OperationSchedulerTest.this.scheduler,
          OperationSchedulerTest.this.session,
          context.getClock().readNanos(),
          0);
    }

    @Override
    protected void onStart() {
      waitingCount--;
      startTimes.add(clock.readNanos());
      maxWaitNanos = Math.max(maxWaitNanos, clock.readNanos() - startedAtNanos);
      tryFinish();
    }

    @Override
    protected void sendAttempt(ProbeWindow window) {}

    @Override
    protected FenceCacheException createAbortError(String message) {
      return new UnavailableException(message);
    }

    @Override
    protected void deliverFailure(FenceCacheException error) {
      throw error;
    }
  }
}
