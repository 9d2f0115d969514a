package dev.fencecache.client.engine.loop;

import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs the deadlines of all requests on one timer. Most entries are cancelled before the timer next
 * fires, so they wait in an unsorted list, and only the rest move to a sorted set. The list is
 * intrusive: scheduling allocates nothing, and cancelling leaves the timer alone. Confined to the
 * event loop.
 */
public final class DeadlineQueue {

  /** An object with at most one pending deadline. */
  public abstract static class Entry {
    private long dueAtNanos;

    // Positive while the entry is in the sorted set, where it orders equal deadlines.
    private long sequence;
    // The links of the unsorted list.
    private @Nullable Entry newer;
    private @Nullable Entry older;

    /** Returns the pending deadline, or else the last one. */
    public final long getDueAtNanos() {
      return dueAtNanos;
    }

    protected abstract void onDeadline();
  }

  public final Clock clock;

  private final NodeContext context;
  private final TreeSet<Entry> sorted = new TreeSet<>(DeadlineQueue::compareEntries);
  private final Runnable expiryTask = this::runDueEntries;
  private @Nullable Entry newest;
  private long lastSequence;
  // Invariant: outside runDueEntries, the timer is due no later than any entry.
  private @Nullable Timer timer;
  private long timerDueAtNanos;

  public DeadlineQueue(NodeContext context) {
    this.context = context;
    this.clock = context.getClock();
  }

  /** Sets or replaces the deadline of {@code entry}. */
  public void schedule(Entry entry, long dueAtNanos) {
    cancel(entry);
    entry.dueAtNanos = dueAtNanos;
    entry.older = newest;
    if (newest != null) {
      newest.newer = entry;
    }
    newest = entry;
    armTimer(dueAtNanos);
  }

  public void cancel(Entry entry) {
    if (entry.sequence > 0) {
      sorted.remove(entry);
      entry.sequence = 0;
    } else if (entry.newer != null || entry.equals(newest)) {
      removeFromList(entry);
    }
  }

  public List<Entry> listEntries() {
    sortList();
    return List.copyOf(sorted);
  }

  private void removeFromList(Entry entry) {
    if (entry.newer == null) {
      newest = entry.older;
    } else {
      entry.newer.older = entry.older;
    }
    if (entry.older != null) {
      entry.older.newer = entry.newer;
    }
    entry.newer = null;
    entry.older = null;
  }

  private void sortList() {
    for (Entry entry = newest; entry != null; entry = newest) {
      removeFromList(entry);
      entry.sequence = ++lastSequence;
      sorted.add(entry);
    }
  }

  private void runDueEntries() {
    long nowNanos = context.getClock().readNanos();
    sortList();
    try {
      while (!sorted.isEmpty() && sorted.first().dueAtNanos - nowNanos <= 0) {
        Entry entry = sorted.first();
        cancel(entry);
        entry.onDeadline();
      }
    } finally {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
      Entry earliest = findEarliestEntry();
      if (earliest != null) {
        armTimer(earliest.dueAtNanos);
      }
    }
  }

  /** Leaves the list unsorted, because it can hold all the calls that a poll has just started. */
  private @Nullable Entry findEarliestEntry() {
    Entry earliest = sorted.isEmpty() ? null : sorted.first();
    for (Entry entry = newest; entry != null; entry = entry.older) {
      if (earliest == null || entry.dueAtNanos - earliest.dueAtNanos < 0) {
        earliest = entry;
      }
    }
    return earliest;
  }

  private void armTimer(long dueAtNanos) {
    if (timer != null && timerDueAtNanos - dueAtNanos <= 0) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    timerDueAtNanos = dueAtNanos;
    timer =
        context.schedule(Math.max(0, timerDueAtNanos - context.getClock().readNanos()), expiryTask);
  }

  private static int compareEntries(Entry first, Entry second) {
    return Long.signum(
        first.dueAtNanos == second.dueAtNanos
            ? first.sequence - second.sequence
            : first.dueAtNanos - second.dueAtNanos);
  }
}
