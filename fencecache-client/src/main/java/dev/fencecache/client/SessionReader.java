package dev.fencecache.client;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.client.view.ExpandedView;
import dev.fencecache.client.view.PartSource;
import dev.fencecache.client.view.ViewExpansion;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Turns a session's answers into results, expanding those that are views with references. */
record SessionReader(ClientEngine engine, SessionState state) implements PartSource {
  void completeRead(
      Key key, ReadRequirement requirement, FreshAnswer answer, ClientFuture<ReadResult> future) {
    if (!ViewExpansion.needsExpansion(answer.getAnswer())) {
      future.completeCall(new ReadResult(answer));
      return;
    }
    ViewExpansion.expandViews(
        this,
        List.of(key),
        List.of(new ReadOutcome(answer, null)),
        requirement,
        outcomes -> {
          ExpandedView view = outcomes.get(0).view();
          if (view == null) {
            future.failCall(Objects.requireNonNull(outcomes.get(0).error()));
          } else {
            future.completeCall(new ReadResult(view));
          }
        });
  }

  void completeBatch(
      List<Key> keys,
      ReadRequirement requirement,
      List<ReadOutcome> outcomes,
      ClientFuture<List<KeyResult>> future) {
    var results = new ArrayList<KeyResult>(outcomes.size());
    for (ReadOutcome outcome : outcomes) {
      if (ViewExpansion.needsExpansion(outcome.answer())) {
        ViewExpansion.expandViews(
            this,
            keys,
            outcomes,
            requirement,
            views -> {
              results.clear();
              views.forEach(view -> results.add(new KeyResult(view)));
              future.completeCall(results);
            });
        return;
      }
      results.add(new KeyResult(outcome));
    }
    future.completeCall(results);
  }

  @Override
  public void readParts(
      List<Key> keys, ReadRequirement requirement, Consumer<List<ReadOutcome>> callback) {
    engine.readAll(state, keys, requirement, callback);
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
