package dev.fencecache.client.engine.operation;

import static dev.fencecache.client.Interleavings.checkScenario;
import static dev.fencecache.client.Interleavings.requireCondition;
import static dev.fencecache.client.Interleavings.runInParallel;

import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SubmissionQueueConcurrencyTest {
  private final NodeContext context = new SimulatedNetwork(1).startProcess("client-1");
  private final Counter refusalCounter = context.getMetrics().getCounter("test_refusals_total");
  private final Prober prober = new Prober(context, Duration.ofSeconds(1));
  private final OperationScheduler scheduler =
      new OperationScheduler(
          context, new DeadlineQueue(context), prober, Duration.ofSeconds(1), "limit", 2);
  private final SessionState session = new SessionState(prober.getWindow(), 1);

  @Test
  void wakesTheLoopForAnOperationThatItDidNotTake() {
    checkScenario(
        () -> {
          var wakeUpCount = new AtomicInteger();
          var queue = new SubmissionQueue("limit", 2, refusalCounter, wakeUpCount::incrementAndGet);
          var taken = new ArrayList<Operation>();
          List<Operation> batch = createBatch(new AtomicInteger());
          queue.submit(batch);

          runInParallel(queue, () -> queue.submit(batch), () -> queue.moveOperations(taken));

          requireCondition(taken.size() == 2 || wakeUpCount.get() == 2, "a wake-up was lost");
        });
  }

  @Test
  void failsAnOperationThatRacesWithCloseExactlyOnce() {
    checkScenario(
        () -> {
          var failureCount = new AtomicInteger();
          var queue = new SubmissionQueue("limit", 2, refusalCounter, () -> {});
          List<Operation> batch = createBatch(failureCount);

          runInParallel(queue, () -> queue.submit(batch), queue::close);

          requireCondition(failureCount.get() == 1, "the operation did not fail exactly once");
        });
  }

  private List<Operation> createBatch(AtomicInteger failureCount) {
    var callback =
        new ResultCallback<LogPosition>() {
          @Override
          public void onResult(LogPosition result) {}

          @Override
          public void onFailure(FenceCacheException error) {
            failureCount.incrementAndGet();
          }
        };
    return List.of(new ProbeOperation(scheduler, session, 0, 0, null, callback));
  }
}
