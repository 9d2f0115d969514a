package dev.fencecache.core.metrics;

import java.util.concurrent.atomic.AtomicLong;

/** A monotonic count. Thread-safe. */
public final class Counter {
  private final AtomicLong count = new AtomicLong();

  Counter() {}

  public void increment() {
    add(1);
  }

  public long incrementAndGet() {
    return count.incrementAndGet();
  }

  public void add(long amount) {
    count.addAndGet(amount);
  }

  public long getCount() {
    return count.get();
  }
}
