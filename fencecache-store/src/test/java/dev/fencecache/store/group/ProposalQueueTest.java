package dev.fencecache.store.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.store.instance.StoreSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProposalQueueTest {
  private static final long LOG_NANOS = Duration.ofMillis(4).toNanos();
  private static final long MAX_ROUND_TRIP_NANOS = Duration.ofMillis(2).toNanos();

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final NodeContext context = network.startProcess("primary-1");
  private final ProposalQueue queue =
      new ProposalQueue(
          context,
          StoreSettings.withReadCapacity(1),
          proposal -> context.schedule(LOG_NANOS, () -> answerWorkers(proposal)));
  private int editCount;

  /** These are the sale's workers and writes, in simulated time. */
  @Test
  void sustainsBlockingWorkersThatDrawEachPermit() {
    for (int index = 0; index < 384; index++) {
      context.schedule(context.getRandom().nextLong(5 * LOG_NANOS), this::drawPermit);
    }

    network.runFor(Duration.ofSeconds(1));

    assertThat(editCount).isGreaterThan(25_000);
  }

  private void answerWorkers(Proposal proposal) {
    queue.removeSubmitted(proposal.id);
    editCount += proposal.transactions.size();
    proposal.transactions.forEach(_ -> scheduleCall(this::drawPermit));
    for (int index = 0; index < proposal.getDrawCount(); index++) {
      scheduleCall(this::commitEdit);
    }
  }

  private void scheduleCall(Runnable call) {
    context.schedule(context.getRandom().nextLong(MAX_ROUND_TRIP_NANOS), call);
  }

  private void drawPermit() {
    queue.offerDraw(1, Callback.of(_ -> {}, _ -> {}));
  }

  private void commitEdit() {
    var write = new Write(Key.of("a"), new byte[1], Write.ANY_VERSION);
    queue.offerCommit(
        new TransactionRequest(new Permit(1, 1), List.of(write)), Callback.of(_ -> {}, _ -> {}));
  }
}
