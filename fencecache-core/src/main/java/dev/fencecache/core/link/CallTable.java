package dev.fencecache.core.link;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls that await a reply, by call id and in the order in which they were added. No id is 0 or
 * is used twice, so a late reply reaches no other call. Confined to the event loop.
 */
public final class CallTable<C> {
  private final Map<Long, C> calls = new LinkedHashMap<>();
  private long lastCallId;

  /** Returns the id that the call's request and reply carry. */
  public long addCall(C call) {
    calls.put(++lastCallId, call);
    return lastCallId;
  }

  public @Nullable C findCall(long callId) {
    return calls.get(callId);
  }

  /** Returns the call, or null if it has already ended. */
  public @Nullable C removeCall(long callId) {
    return calls.remove(callId);
  }

  /** Removes and returns the oldest call if it meets {@code condition}, and otherwise null. */
  public @Nullable C removeOldestCall(Predicate<C> condition) {
    if (calls.isEmpty()) {
      return null;
    }
    Map.Entry<Long, C> oldest = calls.entrySet().iterator().next();
    return condition.test(oldest.getValue()) ? calls.remove(oldest.getKey()) : null;
  }

  /**
   * Removes each present call that meets {@code condition}, and passes it to {@code handler}, which
   * may add and remove other calls.
   */
  public void removeCalls(Predicate<C> condition, Consumer<C> handler) {
    for (long callId : List.copyOf(calls.keySet())) {
      C call = calls.get(callId);
      if (call != null && condition.test(call)) {
        calls.remove(callId);
        handler.accept(call);
      }
    }
  }

  /** Runs {@code action}, which must not change the table, on each call. */
  public void forEachCall(Consumer<C> action) {
    calls.values().forEach(action);
  }

  public int getCallCount() {
    return calls.size();
  }
}
