package dev.fencecache.simulator.check;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Write;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the results that one session receives, in true time. */
public final class SessionChecker {
  private static final long STALENESS_BOUND_NANOS = Duration.ofSeconds(5).toNanos();

  private final AnswerChecker answers;
  private final String clientId;
  private final long clientStartedAtNanos;
  private final Map<Key, State> writtenStates = new HashMap<>();
  private final Map<Key, State> readStates = new HashMap<>();

  // The states that the session has received since it was last told of a loss.
  private final Set<Map.Entry<Key, State>> dependencies = new LinkedHashSet<>();
  private long historyId = LogPosition.NO_HISTORY;
  private boolean historyChangeUnreported;

  // Every read must reflect the writes before this time.
  private long observedCommitsAtNanos = Long.MIN_VALUE;

  /** A state of a key that the session has written or read. */
  public record State(long historyId, int writeCount) {
    private static final State NONE = new State(LogPosition.NO_HISTORY, 0);

    private State merge(State later) {
      return later.historyId == historyId && later.writeCount < writeCount ? this : later;
    }
  }

  /** What a read must reflect, fixed when it begins. */
  public record Obligation(Key key, long freshAsOfNanos, State written, State read) {}

  public SessionChecker(AnswerChecker answers, String clientId, long clientStartedAtNanos) {
    this.answers = answers;
    this.clientId = clientId;
    this.clientStartedAtNanos = clientStartedAtNanos;
  }

  /** Takes over the obligations of {@code source}, whose token this session was resumed from. */
  public void inheritObligations(SessionChecker source) {
    writtenStates.putAll(source.writtenStates);
    readStates.putAll(source.readStates);
    historyId = source.historyId;
    dependencies.addAll(source.dependencies);
    observedCommitsAtNanos = source.observedCommitsAtNanos;
  }

  /** Records an observation of the database's commits that began at {@code startedAtNanos}. */
  public void recordObservation(long startedAtNanos) {
    observedCommitsAtNanos = Math.max(observedCommitsAtNanos, startedAtNanos);
  }

  public Obligation beginRead(Key key, long maxStalenessNanos, long nowNanos) {
    return new Obligation(
        key,
        // A new client reflects all earlier writes, so P3 and P4 survive a restart without a token.
        Math.max(
            Math.max(clientStartedAtNanos, observedCommitsAtNanos), nowNanos - maxStalenessNanos),
        writtenStates.getOrDefault(key, State.NONE),
        readStates.getOrDefault(key, State.NONE));
  }

  /** Checks an answer that is returned at {@code nowNanos} with the reported {@code ageNanos}. */
  public void checkRead(Obligation obligation, Answer answer, long ageNanos, long nowNanos) {
    Key key = obligation.key();
    long freshAsOfNanos =
        Math.max(obligation.freshAsOfNanos(), nowNanos - Math.min(ageNanos, STALENESS_BOUND_NANOS));
    int freshCount = answers.countWritesBefore(answer.historyId(), key, freshAsOfNanos);
    requireWriteCount(Invariant.ANSWER_IS_COMMITTED, key, answer, 0);
    requireWriteCount(Invariant.BOUNDED_STALENESS, key, answer, freshCount);
    requireWriteCount(
        Invariant.READ_YOUR_WRITES,
        key,
        answer,
        findMinWriteCount(key, obligation.written(), answer));
    requireWriteCount(
        Invariant.MONOTONIC_READS, key, answer, findMinWriteCount(key, obligation.read(), answer));
    var state = new State(answer.historyId(), answers.checkAnswer(clientId, key, answer));
    readStates.merge(key, state, State::merge);
    addDependency(key, state);
  }

  public void checkCommit(List<Write> writes, Receipt receipt) {
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      var state = new State(receipt.historyId(), answers.checkReceipt(receipt, index, write));
      writtenStates.merge(write.key(), state, State::merge);
      addDependency(write.key(), state);
    }
  }

  /** Records a commit that failed with an error other than an unknown outcome. */
  public void recordRefusedCommit(List<Write> writes) {
    answers.recordRefusedWrites(writes);
  }

  /**
   * Checks the calls since the session was last idle, which can have completed in any order.
   *
   * @param historyChangeReported whether one of them failed because the history changed
   */
  public void checkIdleSession(boolean historyChangeReported) {
    if (historyChangeReported) {
      historyId = LogPosition.NO_HISTORY;
      historyChangeUnreported = false;
      dependencies.clear();
    } else if (historyChangeUnreported) {
      throw new InvariantViolationException(
          Invariant.HISTORY_CHANGE_IS_REPORTED,
          "a session of client=%s lost a state in historyId=%d with no error"
              .formatted(clientId, historyId));
    }
  }

  private void addDependency(Key key, State state) {
    if (state.historyId() != historyId) {
      historyId = state.historyId();
      historyChangeUnreported |=
          dependencies.stream().anyMatch(entry -> isLost(entry.getKey(), entry.getValue()));
    }
    dependencies.add(Map.entry(key, state));
  }

  private boolean isLost(Key key, State state) {
    return answers.isLaterHistory(historyId, state.historyId())
        && !answers.isStateShared(key, state.writeCount(), state.historyId(), historyId);
  }

  /**
   * P3 and P4 hold across a change of history for every state that survives it. No read returns to
   * an earlier history.
   */
  private int findMinWriteCount(Key key, State state, Answer answer) {
    if (answers.isLaterHistory(state.historyId(), answer.historyId())) {
      return Integer.MAX_VALUE;
    }
    return answers.isStateShared(key, state.writeCount(), state.historyId(), answer.historyId())
        ? state.writeCount()
        : 0;
  }

  private void requireWriteCount(Invariant invariant, Key key, Answer answer, int minCount) {
    if (answers.findWriteCount(key, answer, minCount) < 0) {
      throw answers.createViolation(invariant, clientId, key, answer);
    }
  }
}
