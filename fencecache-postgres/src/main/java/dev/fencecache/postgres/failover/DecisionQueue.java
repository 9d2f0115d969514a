package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.Clock;
import dev.fencecache.postgres.failover.FailoverMachine.Decision;
import dev.fencecache.postgres.failover.FailoverMachine.State;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Holds the calls for which the {@link FailoverMachine} needs newer polls. Each poll ends within
 * its timeout, and either result decides. Confined to the event loop.
 */
public final class DecisionQueue {
  private record Call(
      long calledAtNanos, LongFunction<Decision> rule, Consumer<Decision> handler) {}

  private final Clock clock;
  private final Runnable pollAction;
  private List<Call> calls = new ArrayList<>();

  /** {@code pollAction} makes a poll of each instance start after it is called. */
  public DecisionQueue(Clock clock, Runnable pollAction) {
    this.clock = clock;
    this.pollAction = pollAction;
  }

  /** Passes to {@code handler} the first result of {@code rule} other than {@code CHECKING}. */
  public void awaitDecision(LongFunction<Decision> rule, Consumer<Decision> handler) {
    if (!tryDecide(new Call(clock.readNanos(), rule, handler))) {
      pollAction.run();
    }
  }

  /** Follows each input of the machine. */
  public void retryCalls() {
    if (!calls.isEmpty()) {
      List<Call> waiting = calls;
      calls = new ArrayList<>();
      waiting.forEach(this::tryDecide);
    }
  }

  private boolean tryDecide(Call call) {
    Decision decision = call.rule.apply(call.calledAtNanos);
    if (decision.state() == State.CHECKING) {
      calls.add(call);
      return false;
    }
    call.handler.accept(decision);
    return true;
  }
}
