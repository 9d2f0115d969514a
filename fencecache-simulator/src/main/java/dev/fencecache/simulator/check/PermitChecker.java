package dev.fencecache.simulator.check;

import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Write;
import dev.fencecache.simulatedruntime.database.CommittedWrite;
import dev.fencecache.simulatedruntime.database.SimulatedHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks {@link Invariant#LATER_EDIT_IS_NOT_REVERTED} in the database's own record of its writes.
 * It orders edits by the simulation's true time, and not by their permits' numbers.
 */
public final class PermitChecker {
  /**
   * A transaction under a permit that was drawn between two times.
   *
   * @param writes the last one is to a key that no other transaction names, and so marks the commit
   */
  public record Edit(Permit permit, long drawStartNanos, long drawEndNanos, List<Write> writes) {
    /** A restore records deletes of the keys that it loses, which are not commits of this edit. */
    List<CommittedWrite> findMarkers(SimulatedHistory history) {
      return history.getWrites(writes.getLast().key()).stream()
          .filter(write -> write.value() != null)
          .toList();
    }

    boolean containsWrite(CommittedWrite committed) {
      return writes.stream()
          .anyMatch(
              write ->
                  write.key().equals(committed.key())
                      && Arrays.equals(write.value(), committed.value()));
    }
  }

  /** Transactions that arrive together can share both, if positions are not exact. */
  private record Commit(long position, long committedAtNanos) {
    static Commit of(CommittedWrite write) {
      return new Commit(write.position(), write.committedAtNanos());
    }
  }

  private final AnswerChecker answers;
  private final List<Edit> edits = new ArrayList<>();

  public PermitChecker(AnswerChecker answers) {
    this.answers = answers;
  }

  public void addEdit(Edit edit) {
    edits.add(edit);
  }

  /** Checks every commit of every added edit, in each history. */
  public void checkEdits() {
    for (SimulatedHistory history : answers.getHistories()) {
      var editsByCommit = new HashMap<Commit, List<Edit>>();
      for (Edit edit : edits) {
        for (CommittedWrite marker : edit.findMarkers(history)) {
          editsByCommit.computeIfAbsent(Commit.of(marker), _ -> new ArrayList<>()).add(edit);
        }
      }
      edits.forEach(edit -> checkEdit(edit, history, editsByCommit));
    }
  }

  private void checkEdit(
      Edit edit, SimulatedHistory history, Map<Commit, List<Edit>> editsByCommit) {
    List<CommittedWrite> markers = edit.findMarkers(history);
    if (markers.isEmpty()) {
      return;
    }
    if (markers.size() > 1) {
      throw createViolation(edit, "has commit_count=" + markers.size());
    }
    if (edit.findMarkers(answers.getHistory(edit.permit.historyId())).isEmpty()) {
      throw createViolation(edit, "has committed in the later historyId=" + history.getHistoryId());
    }
    Commit commit = Commit.of(markers.getFirst());
    edit.writes.forEach(write -> checkWrite(edit, commit, write, history, editsByCommit));
  }

  private static void checkWrite(
      Edit edit,
      Commit commit,
      Write write,
      SimulatedHistory history,
      Map<Commit, List<Edit>> editsByCommit) {
    for (CommittedWrite committed : history.getWrites(write.key())) {
      Commit otherCommit = Commit.of(committed);
      if (otherCommit.equals(commit)) {
        if (Arrays.equals(committed.value(), write.value())) {
          return;
        }
      } else if (findOrderNanos(committed, history, editsByCommit) > edit.drawEndNanos) {
        throw createViolation(
            edit,
            "has reverted the write to key=%s at position=%d"
                .formatted(write.key(), committed.position()));
      }
    }
    throw createViolation(edit, "has committed without its write to key=" + write.key());
  }

  /**
   * A write without a permit is ordered when it is applied. If a commit has more writes that equal
   * {@code committed} than its edits have, one of them had no permit.
   */
  private static long findOrderNanos(
      CommittedWrite committed, SimulatedHistory history, Map<Commit, List<Edit>> editsByCommit) {
    Commit commit = Commit.of(committed);
    List<Edit> candidates =
        editsByCommit.getOrDefault(commit, List.of()).stream()
            .filter(edit -> edit.containsWrite(committed))
            .toList();
    if (candidates.isEmpty() || countEqualWrites(committed, history) > candidates.size()) {
      return commit.committedAtNanos;
    }
    return candidates.stream().mapToLong(Edit::drawStartNanos).max().orElseThrow();
  }

  private static long countEqualWrites(CommittedWrite committed, SimulatedHistory history) {
    return history.getWrites(committed.key()).stream()
        .filter(write -> Commit.of(write).equals(Commit.of(committed)))
        .filter(write -> Arrays.equals(write.value(), committed.value()))
        .count();
  }

  private static InvariantViolationException createViolation(Edit edit, String detail) {
    return new InvariantViolationException(
        Invariant.LATER_EDIT_IS_NOT_REVERTED, "permit=" + edit.permit.format() + " " + detail);
  }
}
