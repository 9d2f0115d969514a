package dev.fencecache.client.engine;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the deadlines of all requests on one timer. Entries form an intrusive binary heap, so
 * scheduling allocates nothing, and cancelling leaves the timer alone. Confined to the event loop.
 */
final class DeadlineQueue {
  private static final int NOT_SCHEDULED = -1;

  /** An object with at most one pending deadline. */
  abstract static class Entry {
    private long dueAtNanos;
    private int heapIndex = NOT_SCHEDULED;

    abstract void onDeadline();
  }

  private final NodeContext context;
  private final List<Entry> heap = new ArrayList<>();
  private final Runnable expiryTask = this::runDueEntries;
  private @Nullable Timer timer;
  private long timerDueAtNanos;

  DeadlineQueue(NodeContext context) {
    this.context = context;
  }

  /** Sets or replaces the deadline of {@code entry}. */
  void schedule(Entry entry, long dueAtNanos) {
    entry.dueAtNanos = dueAtNanos;
    if (entry.heapIndex == NOT_SCHEDULED) {
      entry.heapIndex = heap.size();
      heap.add(entry);
    }
    restoreOrder(entry, entry.heapIndex);
    armTimer();
  }

  void cancel(Entry entry) {
    int index = entry.heapIndex;
    if (index == NOT_SCHEDULED) {
      return;
    }
    entry.heapIndex = NOT_SCHEDULED;
    Entry last = heap.remove(heap.size() - 1);
    if (index < heap.size()) {
      restoreOrder(last, index);
    }
  }

  List<Entry> listEntries() {
    return List.copyOf(heap);
  }

  private void runDueEntries() {
    long nowNanos = context.getClock().readNanos();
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
      armTimer();
    }
  }

  private void armTimer() {
    if (heap.isEmpty() || (timer != null && timerDueAtNanos - heap.get(0).dueAtNanos <= 0)) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    timerDueAtNanos = heap.get(0).dueAtNanos;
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
