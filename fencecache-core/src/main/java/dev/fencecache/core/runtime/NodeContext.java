package dev.fencecache.core.runtime;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.metrics.Metrics;
import java.util.random.RandomGenerator;

/**
 * Everything that a state machine may use of the outside world: one event loop with its clock,
 * timers, network and randomness. Production and simulation each implement it.
 *
 * <p>Confined to the event loop, except where stated. For exact replay, state machines must not
 * iterate over collections ordered by identity hash, nor over {@code Set.of} or {@code Map.of}.
 */
public interface NodeContext {
  /** Returns the id of this node or client. Thread-safe. */
  String getNodeId();

  /** Returns the clock. Thread-safe. */
  Clock getClock();

  /** Returns the process's metrics. Thread-safe. */
  Metrics getMetrics();

  /**
   * Returns the faults in force: {@link InjectedFaults#NONE} unless fault injection is enabled.
   * Thread-safe.
   */
  InjectedFaults getFaults();

  RandomGenerator getRandom();

  /** Runs {@code task} on the event loop, after the events now being handled. Thread-safe. */
  void execute(Runnable task);

  /** Runs {@code task} once, no sooner than {@code delayNanos} from now. */
  Timer schedule(long delayNanos, Runnable task);

  /** Starts to open a connection to {@code member}. */
  Connection connect(Member member, ConnectionHandler handler);

  /** Runs {@code task} until cancelled, with {@code intervalNanos} before each run. */
  default Timer scheduleRepeating(long intervalNanos, Runnable task) {
    return new RepeatingTimer(this, intervalNanos, task);
  }
}
