package dev.fencecache.simulator.cluster;

import static java.util.Objects.requireNonNull;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.SupersededException;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulator.check.Invariant;
import dev.fencecache.simulator.check.InvariantViolationException;
import dev.fencecache.simulator.check.SessionChecker;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A session of the production client whose every result is checked. */
public final class CheckedSession {
  private final SimulatedNetwork network;
  private final SimulatedClient client;
  private final SessionState state;
  private final SessionChecker checker;
  private int pendingCallCount;
  private boolean historyChangeReported;

  CheckedSession(
      SimulatedNetwork network,
      SimulatedClient client,
      SessionState state,
      SessionChecker checker) {
    this.network = network;
    this.client = client;
    this.state = state;
    this.checker = checker;
  }

  public SimulatedClient getClient() {
    return client;
  }

  public boolean isIdle() {
    return pendingCallCount == 0;
  }

  /** Continues this session, which must be idle, on {@code target} by means of its token. */
  public CheckedSession resumeOn(SimulatedClient target) {
    String token = client.getEngine().exportToken(state);
    CheckedSession resumed = target.wrapSession(target.getEngine().resumeSession(token));
    resumed.checker.inheritObligations(checker);
    return resumed;
  }

  public void readKeys(
      List<Key> keys, ReadRequirement requirement, Consumer<List<ReadOutcome>> callback) {
    long maxStalenessNanos = requirement.primaryOnly() ? 0 : requirement.maxStalenessNanos();
    List<SessionChecker.Obligation> obligations =
        keys.stream()
            .map(key -> checker.beginRead(key, maxStalenessNanos, network.getNowNanos()))
            .toList();
    var call = new PendingCall();
    Consumer<List<ReadOutcome>> receiver =
        outcomes -> {
          for (int index = 0; index < keys.size(); index++) {
            ReadOutcome outcome = outcomes.get(index);
            if (outcome.freshAnswer() != null) {
              client.countCheckedRead();
              checker.checkRead(
                  obligations.get(index),
                  outcome.freshAnswer().getAnswer(),
                  outcome.freshAnswer().getAgeNanos(),
                  network.getNowNanos());
            } else {
              recordError(requireNonNull(outcome.error()));
            }
          }
          call.complete();
          callback.accept(outcomes);
        };
    if (keys.size() == 1) {
      client.getEngine().read(state, keys.getFirst(), requirement, adaptReceiver(receiver));
    } else {
      client.getEngine().readAll(state, keys, requirement, receiver);
    }
  }

  /** Commits {@code writes}; {@code callback} receives the error, if any. */
  public void commitWrites(List<Write> writes, Consumer<Optional<FenceCacheException>> callback) {
    RandomGenerator random = client.getProcess().getRandom();
    commitTransaction(
        new TransactionRequest(new RequestId(random.nextLong(), random.nextLong()), writes),
        callback);
  }

  /** Like {@link #commitWrites}. Other calls may send the same transaction if it has a permit. */
  public void commitTransaction(
      TransactionRequest transaction, Consumer<Optional<FenceCacheException>> callback) {
    List<Write> writes = transaction.writes();
    var call = new PendingCall();
    var receiver =
        new ResultCallback<Receipt>() {
          @Override
          public void onResult(Receipt receipt) {
            checker.checkCommit(writes, receipt);
            call.complete();
            callback.accept(Optional.empty());
          }

          @Override
          public void onFailure(FenceCacheException error) {
            recordError(error);
            if (transaction.findPermit() == null
                ? !(error instanceof CommitOutcomeUnknownException)
                : error instanceof SupersededException) {
              checker.recordRefusedCommit(writes);
            }
            call.complete();
            callback.accept(Optional.of(error));
          }
        };
    client.getEngine().commit(state, transaction, receiver);
  }

  /** Requires later reads to reflect every write that has been committed so far. */
  public void observeCommits() {
    observeCommits(List.of(), () -> {});
  }

  /** The same with a probe that names {@code keys}; {@code nextAction} follows its success. */
  public void observeCommits(List<Key> keys, Runnable nextAction) {
    long startedAtNanos = network.getNowNanos();
    var call = new PendingCall();
    var receiver =
        new ResultCallback<LogPosition>() {
          @Override
          public void onResult(LogPosition position) {
            checker.recordObservation(startedAtNanos);
            call.complete();
            nextAction.run();
          }

          @Override
          public void onFailure(FenceCacheException error) {
            recordError(error);
            call.complete();
          }
        };
    client.getEngine().observeCommits(state, keys, 0, receiver);
  }

  private void recordError(FenceCacheException error) {
    historyChangeReported |=
        error instanceof HistoryChangedException
            || error.getCause() instanceof HistoryChangedException;
  }

  private static ReadCallback adaptReceiver(Consumer<List<ReadOutcome>> receiver) {
    return new ReadCallback() {
      @Override
      public void onAnswer(FreshAnswer answer) {
        receiver.accept(List.of(new ReadOutcome(answer, null)));
      }

      @Override
      public void onFailure(FenceCacheException error) {
        receiver.accept(List.of(new ReadOutcome(null, error)));
      }
    };
  }

  private final class PendingCall {
    private boolean completed;

    PendingCall() {
      pendingCallCount++;
      client.addPendingCalls(1);
    }

    void complete() {
      if (completed) {
        throw new InvariantViolationException(
            Invariant.CALL_COMPLETES_ONCE,
            "a call of client=" + client.getProcess().getNodeId() + " completed twice");
      }
      completed = true;
      client.addPendingCalls(-1);
      if (--pendingCallCount == 0) {
        checker.checkIdleSession(historyChangeReported);
        historyChangeReported = false;
      }
    }
  }
}
