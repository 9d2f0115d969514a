package dev.fencecache.simulator.check;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.AnswerDelta;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Write;
import dev.fencecache.simulatedruntime.database.CommittedWrite;
import dev.fencecache.simulatedruntime.database.SimulatedHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Judges answers and receipts against the database's own record of its writes. It shares no logic
 * with the client.
 *
 * <p>A state of a key is identified by its write count: the number of writes that it reflects.
 */
public final class AnswerChecker {
  private final Map<Long, SimulatedHistory> histories = new LinkedHashMap<>();
  private final Map<Long, Long> endTimesNanos = new HashMap<>();
  private final List<Write> refusedWrites = new ArrayList<>();

  /** Makes {@code history} the current one, which ends all others at {@code nowNanos}. */
  public void addHistory(SimulatedHistory history, long nowNanos) {
    histories.keySet().forEach(historyId -> endTimesNanos.putIfAbsent(historyId, nowNanos));
    histories.put(history.getHistoryId(), history);
  }

  /**
   * Returns the lowest write count, of at least {@code minCount}, whose state is {@code answer}, or
   * -1 if there is none. Only an absent answer can match several states.
   */
  int findWriteCount(Key key, Answer answer, int minCount) {
    List<CommittedWrite> writes = getWrites(answer.historyId(), key);
    for (int count = minCount; count <= writes.size(); count++) {
      CommittedWrite write = count == 0 ? null : writes.get(count - 1);
      boolean matches =
          (write == null || write.value() == null)
              ? answer.value() == null && answer.version() == Answer.NO_VERSION
              : answer.version() == write.version() && Arrays.equals(answer.value(), write.value());
      if (matches) {
        return count;
      }
    }
    return -1;
  }

  /** Checks what {@code answer} claims about itself, and returns its write count. */
  public int checkAnswer(String sourceId, Key key, Answer answer) {
    List<CommittedWrite> writes = getWrites(answer.historyId(), key);
    int count =
        findWriteCount(
            key, answer, countWrites(writes, write -> write.position() <= answer.validThrough()));
    if (count < 0 && findWriteCount(key, answer, 0) < 0) {
      throw createViolation(Invariant.ANSWER_IS_COMMITTED, sourceId, key, answer);
    }
    if (count < 0 || (count > 0 && writes.get(count - 1).position() > answer.validFrom())) {
      throw createViolation(Invariant.ANSWER_IS_PROVEN, sourceId, key, answer);
    }
    return count;
  }

  /** Checks the answer that {@code delta} gives with the committed value of its base version. */
  public void checkDelta(String sourceId, Key key, AnswerDelta delta) {
    Answer answer =
        getWrites(delta.historyId(), key).stream()
            .map(
                write ->
                    delta.decodeAnswer(
                        new Answer(delta.historyId(), write.value(), write.version(), 0, 0)))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(
                new Answer(
                    delta.historyId(),
                    null,
                    delta.version(),
                    delta.validFrom(),
                    delta.validThrough()));
    checkAnswer(sourceId, key, answer);
  }

  /**
   * Returns the number of writes to {@code key} committed before {@code timeNanos}. If the history
   * had ended by then, none of its states is fresh, and the result exceeds every write count.
   */
  int countWritesBefore(long historyId, Key key, long timeNanos) {
    return endTimesNanos.getOrDefault(historyId, Long.MAX_VALUE) < timeNanos
        ? Integer.MAX_VALUE
        : countWrites(getWrites(historyId, key), write -> write.committedAtNanos() < timeNanos);
  }

  /** Returns whether two histories have the same first {@code writeCount} writes to {@code key}. */
  boolean isStateShared(Key key, int writeCount, long historyId, long otherId) {
    List<CommittedWrite> otherWrites = getWrites(otherId, key);
    return writeCount == 0
        || (writeCount <= otherWrites.size()
            && isSameWrite(
                getWrites(historyId, key).get(writeCount - 1), otherWrites.get(writeCount - 1)));
  }

  boolean isLaterHistory(long historyId, long otherId) {
    List<Long> historyIds = List.copyOf(histories.keySet());
    return historyIds.indexOf(historyId) > historyIds.indexOf(otherId);
  }

  private static boolean isSameWrite(CommittedWrite first, CommittedWrite second) {
    return first.committedAtNanos() == second.committedAtNanos()
        && first.version() == second.version()
        && Arrays.equals(first.value(), second.value());
  }

  /** Checks that the database has {@code write}, and returns the write count that it produced. */
  int checkReceipt(Receipt receipt, int index, Write write) {
    List<CommittedWrite> writes = getWrites(receipt.historyId(), write.key());
    for (int count = writes.size(); count > 0; count--) {
      CommittedWrite committed = writes.get(count - 1);
      if (committed.version() == receipt.versions()[index]
          && Arrays.equals(committed.value(), write.value())
          && committed.position() <= receipt.position()) {
        return count;
      }
    }
    throw new InvariantViolationException(
        Invariant.ACKNOWLEDGED_WRITE_IS_COMMITTED,
        "key=%s has no write with version=%d through position=%d"
            .formatted(write.key(), receipt.versions()[index], receipt.position()));
  }

  /** Records writes that were definitely refused. No other write may have the same values. */
  public void recordRefusedWrites(List<Write> writes) {
    writes.stream().filter(write -> write.value() != null).forEach(refusedWrites::add);
  }

  /** Checks that no refused write was committed, before or after its refusal. */
  public void checkRefusedWrites() {
    for (Write write : refusedWrites) {
      if (histories.values().stream()
          .flatMap(history -> history.getWrites(write.key()).stream())
          .anyMatch(committed -> Arrays.equals(committed.value(), write.value()))) {
        throw new InvariantViolationException(
            Invariant.REFUSED_WRITE_IS_NOT_COMMITTED,
            "key=" + write.key() + " has a refused value");
      }
    }
  }

  InvariantViolationException createViolation(
      Invariant invariant, String sourceId, Key key, Answer answer) {
    List<CommittedWrite> writes = getWrites(answer.historyId(), key);
    int ownCount = countWrites(writes, write -> write.position() <= answer.validFrom());
    List<String> nearbyWrites =
        writes.stream()
            .skip(Math.max(0, ownCount - 2))
            .limit(6)
            .map(
                write ->
                    "(present=%s version=%d position=%d committed_ms=%d)"
                        .formatted(
                            write.value() != null,
                            write.version(),
                            write.position(),
                            write.committedAtNanos() / 1_000_000))
            .toList();
    return new InvariantViolationException(
        invariant,
        "source=%s key=%s present=%s version=%d validFrom=%d validThrough=%d nearby_writes=%s"
            .formatted(
                sourceId,
                key,
                answer.value() != null,
                answer.version(),
                answer.validFrom(),
                answer.validThrough(),
                nearbyWrites));
  }

  private List<CommittedWrite> getWrites(long historyId, Key key) {
    return getHistory(historyId).getWrites(key);
  }

  Collection<SimulatedHistory> getHistories() {
    return histories.values();
  }

  SimulatedHistory getHistory(long historyId) {
    SimulatedHistory history = histories.get(historyId);
    if (history == null) {
      throw new InvariantViolationException(
          Invariant.ANSWER_IS_COMMITTED, "the database never had historyId=" + historyId);
    }
    return history;
  }

  /** Returns the length of the prefix of {@code writes} that meets {@code condition}. */
  private static int countWrites(List<CommittedWrite> writes, Predicate<CommittedWrite> condition) {
    int count = writes.size();
    while (count > 0 && !condition.test(writes.get(count - 1))) {
      count--;
    }
    return count;
  }
}
