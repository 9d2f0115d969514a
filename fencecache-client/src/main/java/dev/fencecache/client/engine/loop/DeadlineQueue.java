package dev.fencecache.client.engine.loop;

import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the deadlines of all requests on one timer. Most entries are cancelled before the timer next
 * fires, so they wait in an unsorted list, and only the rest move to a binary heap. Both are
 * intrusive: scheduling allocates nothing, and cancelling leaves the timer alone. Confined to the
 * event loop.
 */
public final class DeadlineQueue {
  private static final int NOT_IN_HEAP = -1;

  /** An object with at most one pending deadline. */
  public abstract static class Entry {
    private long dueAtNanos;
    private int heapIndex = NOT_IN_HEAP;
    // The links of the unsorted list.
    private @Nullable Entry newer;
    private @Nullable Entry older;

    protected abstract void onDeadline();
  }

  public final Clock clock;

  private final NodeContext context;
  private final List<Entry> heap = new ArrayList<>();
  private final Runnable expiryTask = this::runDueEntries;
  private @Nullable Entry newest;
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
    if (entry.heapIndex != NOT_IN_HEAP) {
      removeFromHeap(entry);
    } else if (entry.newer != null || entry.equals(newest)) {
      removeFromList(entry);
    }
  }

  public List<Entry> listEntries() {
    moveListToHeap();
    return List.copyOf(heap);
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

  private void removeFromHeap(Entry entry) {
    int index = entry.heapIndex;
    entry.heapIndex = NOT_IN_HEAP;
    Entry last = heap.remove(heap.size() - 1);
    if (index < heap.size()) {
      restoreOrder(last, index);
    }
  }

  private void moveListToHeap() {
    for (Entry entry = newest; entry != null; entry = newest) {
      removeFromList(entry);
      heap.add(entry);
      restoreOrder(entry, heap.size() - 1);
    }
  }

  private void runDueEntries() {
    long nowNanos = context.getClock().readNanos();
    moveListToHeap();
    try {
      while (!heap.isEmpty() && heap.get(0).dueAtNanos - nowNanos <= 0) {
        Entry entry = heap.get(0);
        cancel(entry);
        entry.onDeadline();
      }
    } finally {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
      moveListToHeap();
      if (!heap.isEmpty()) {
        armTimer(heap.get(0).dueAtNanos);
      }
    }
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

  /** Moves {@code entry} up or down from {@code startIndex} to its index in heap order. */
  private void restoreOrder(Entry entry, int startIndex) {
    int index = startIndex;
    while (index > 0 && isEarlier(entry, heap.get((index - 1) / 2))) {
      setEntry(index, heap.get((index - 1) / 2));
      index = (index - 1) / 2;
    }
    for (int child = 2 * index + 1; child < heap.size(); child = 2 * index + 1) {
      int earlier =
          child + 1 < heap.size() && isEarlier(heap.get(child + 1), heap.get(child))
              ? child + 1
              : child;
      if (!isEarlier(heap.get(earlier), entry)) {
        break;
      }
      setEntry(index, heap.get(earlier));
      index = earlier;
    }
    setEntry(index, entry);
  }

  private void setEntry(int index, Entry entry) {
    heap.set(index, entry);
    entry.heapIndex = index;
  }

  private static boolean isEarlier(Entry first, Entry second) {
    return first.dueAtNanos - second.dueAtNanos < 0;
  }
}
