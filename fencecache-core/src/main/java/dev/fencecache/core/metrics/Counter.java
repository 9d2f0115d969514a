package dev.fencecache.core.metrics;

import java.util.concurrent.atomic.LongAdder;

/** A monotonic count. Thread-safe. */
public final class Counter {
  private final LongAdder count = new LongAdder();

  Counter() {}

  public void increment() {
    add(1);
  }

  public void add(long amount) {
    count.add(amount);
  }

  public long getCount() {
    return count.sum();
  }
}
