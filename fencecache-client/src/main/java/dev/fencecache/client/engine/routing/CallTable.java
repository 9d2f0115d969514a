package dev.fencecache.client.engine.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A peer's calls in progress. The table assigns each call an id whose low bits are a free index, so
 * it needs no hashing and allocates nothing per call. Confined to the event loop.
 */
final class CallTable {
  private static final int MIN_CAPACITY = 16;

  // Linked in advance: doing so at the first node failure stalls the event loop for milliseconds.
  private static final Comparator<Call> BY_CALL_ID = Comparator.comparingLong(call -> call.callId);
  static final Predicate<Call> ANY_CALL = call -> true;

  // At most half full.
  private @Nullable Call[] calls = new Call[MIN_CAPACITY];
  private int callCount;
  private long lastCallId;

  int getCallCount() {
    return callCount;
  }

  /** Adds {@code call} and sets its id, which is positive and above all earlier ones. */
  void addCall(Call call) {
    if (callCount++ == calls.length / 2) {
      doubleCapacity();
    }
    do {
      lastCallId++;
    } while (calls[getIndex(lastCallId)] != null);
    call.callId = lastCallId;
    calls[getIndex(lastCallId)] = call;
  }

  /** Removes and returns the call with {@code callId}, or returns null if there is none. */
  @Nullable Call removeCall(long callId) {
    Call call = calls[getIndex(callId)];
    if (call == null || call.callId != callId) {
      return null;
    }
    calls[getIndex(callId)] = null;
    callCount--;
    return call;
  }

  /** Removes and returns the calls that meet {@code condition}, oldest first. */
  List<Call> removeCalls(Predicate<Call> condition) {
    var removed = new ArrayList<Call>();
    for (Call call : listCalls()) {
      if (condition.test(call)) {
        removeCall(call.callId);
        removed.add(call);
      }
    }
    removed.sort(BY_CALL_ID);
    return removed;
  }

  /** Ids that differ in their low bits still do so with one more bit. */
  private void doubleCapacity() {
    List<Call> retained = listCalls();
    calls = new Call[2 * calls.length];
    for (Call call : retained) {
      calls[getIndex(call.callId)] = call;
    }
  }

  private List<Call> listCalls() {
    var present = new ArrayList<Call>(callCount);
    for (Call call : calls) {
      if (call != null) {
        present.add(call);
      }
    }
    return present;
  }

  private int getIndex(long callId) {
    return (int) callId & (calls.length - 1);
  }
}
