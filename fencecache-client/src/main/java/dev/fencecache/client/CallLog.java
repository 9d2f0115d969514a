package dev.fencecache.client;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A fixed number of the {@link CallWatchdog}'s entries. An ended call overwrites its element, so a
 * check reads consecutive memory and visits no object of such a call. Thread-safe.
 */
final class CallLog {
  private static final int CAPACITY = 256;
  private static final Object ENDED = new Object();

  // An element is null from its reservation until it is set.
  private final AtomicReferenceArray<@Nullable Object> elements =
      new AtomicReferenceArray<>(CAPACITY);
  private final AtomicInteger reservedCount = new AtomicInteger();
  private int sealedCount = -1;

  /** Returns false if the log is full or sealed. */
  boolean tryAddCall(ClientFuture<?> future) {
    int index = reservedCount.getAndIncrement();
    if (index >= CAPACITY) {
      return false;
    }
    elements.setRelease(index, future);
    future.setLogElement(this, index);
    return true;
  }

  void endCall(int index) {
    elements.setRelease(index, ENDED);
  }

  /**
   * Seals the log, ends the calls that meet {@code condition}, and returns whether all have ended.
   * Only one thread at a time may call it.
   */
  boolean endCalls(Predicate<ClientFuture<?>> condition) {
    if (sealedCount < 0) {
      sealedCount = Math.min(CAPACITY, reservedCount.getAndSet(CAPACITY));
    }
    boolean allEnded = true;
    for (int index = 0; index < sealedCount; index++) {
      Object element = elements.getAcquire(index);
      if (element instanceof ClientFuture<?> future && condition.test(future)) {
        endCall(index);
      } else if (!ENDED.equals(element)) {
        allEnded = false;
      }
    }
    return allEnded;
  }
}
