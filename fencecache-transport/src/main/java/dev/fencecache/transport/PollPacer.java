package dev.fencecache.transport;

/**
 * Decides whether an event loop waits between polls: only while that collects several sockets'
 * events per poll. Confined to the event loop.
 */
final class PollPacer {
  private static final int INTERVALS_PER_WINDOW = 50;
  private static final double STOP_RATIO = 0.7;

  /** If the events stop when polls are delayed, their sender is waiting for each reply. */
  private static final int SUSPENDED_WINDOW_COUNT = 10;

  private final long intervalNanos;
  private final double minEventsPerPoll;
  private long polledAtNanos;
  private long windowStartNanos;
  private long windowEventCount;
  private int remainingSuspendedCount;
  private boolean pacing;

  PollPacer(long intervalNanos, double minEventsPerPoll, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.minEventsPerPoll = minEventsPerPoll;
    this.windowStartNanos = nowNanos;
  }

  boolean isPacing() {
    return pacing;
  }

  long computeDelayNanos(long nowNanos) {
    return pacing ? Math.max(0, polledAtNanos + intervalNanos - nowNanos) : 0;
  }

  void recordPoll(long startNanos, int eventCount) {
    polledAtNanos = startNanos;
    windowEventCount += eventCount;
    long windowNanos = startNanos - windowStartNanos;
    if (windowNanos < INTERVALS_PER_WINDOW * intervalNanos) {
      return;
    }
    double eventsPerInterval = (double) (windowEventCount * intervalNanos) / (double) windowNanos;
    windowStartNanos = startNanos;
    windowEventCount = 0;
    if (pacing && eventsPerInterval < STOP_RATIO * minEventsPerPoll) {
      pacing = false;
      remainingSuspendedCount = SUSPENDED_WINDOW_COUNT;
    } else if (remainingSuspendedCount > 0) {
      remainingSuspendedCount--;
    } else if (eventsPerInterval > minEventsPerPoll) {
      pacing = true;
    }
  }
}
