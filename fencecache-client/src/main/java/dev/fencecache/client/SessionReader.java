package dev.fencecache.client;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.read.DelayListener;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.client.view.PartSource;
import dev.fencecache.client.view.ViewExpansion;
import dev.fencecache.client.view.ViewOutcome;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.Clock;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the reads of one call of a session, which all end by the call's deadline.
 *
 * @param delayListener follows each batch that this reader starts
 */
record SessionReader(
    ClientEngine engine,
    SessionState state,
    Clock clock,
    long deadlineNanos,
    @Nullable DelayListener delayListener)
    implements PartSource {

  SessionReader withDelayListener(DelayListener listener) {
    return new SessionReader(engine, state, clock, deadlineNanos, listener);
  }

  long computeRemainingNanos() {
    return Math.max(1, deadlineNanos - clock.readNanos());
  }

  /** Reads the parts of the view, if any, that {@code root} is the template of. */
  void expandView(
      Key key, FreshAnswer root, ReadRequirement requirement, Consumer<ViewOutcome> callback) {
    ViewExpansion.expandViews(
        this,
        List.of(key),
        List.of(new ReadOutcome(root, null)),
        requirement,
        outcomes -> callback.accept(outcomes.get(0)));
  }

  @Override
  public void readParts(
      List<Key> keys, ReadRequirement requirement, Consumer<List<ReadOutcome>> callback) {
    engine.readAll(
        state, keys, requirement.withTimeout(computeRemainingNanos()), delayListener, callback);
  }

  @Override
  public long recheckStaleness(Answer answer) {
    return engine.recheckStaleness(answer);
  }

  @Override
  public long findListedPosition(Answer answer) {
    return engine.findListedPosition(answer);
  }
}
