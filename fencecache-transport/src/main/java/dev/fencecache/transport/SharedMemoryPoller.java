package dev.fencecache.transport;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Polls an event loop's recently used {@link SharedMemoryLink}s, and limits how many it has. A peer
 * sends a wake-up only while its link is not polled or the loop sleeps, so a busy or paced loop
 * needs no system call for a message. Confined to the event loop.
 */
final class SharedMemoryPoller {
  static final int MAX_LINK_COUNT = 128;

  private static final long IDLE_TIMEOUT_NANOS = Duration.ofMillis(1).toNanos();
  private static final long PACED_IDLE_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  private final List<SharedMemoryLink> polledLinks = new ArrayList<>();
  private int linkCount;
  private boolean paced;
  private boolean wakeupsRequested;

  boolean tryReserveLink() {
    if (linkCount == MAX_LINK_COUNT) {
      return false;
    }
    linkCount++;
    return true;
  }

  void releaseLink() {
    linkCount--;
  }

  /** Sets whether the loop waits between its iterations by itself, instead of for an event. */
  void setPaced(boolean value) {
    paced = value;
  }

  void startPolling(SharedMemoryLink link) {
    link.usedAtNanos = System.nanoTime();
    if (!link.polled) {
      link.polled = true;
      link.cancelWakeup();
      polledLinks.add(link);
    }
  }

  /** Returns whether the loop may block, because any new input will cause a socket event. */
  boolean prepareToSleep() {
    for (int index = 0; index < polledLinks.size(); index++) {
      if (paced || polledLinks.get(index).hasInput()) {
        return false;
      }
    }
    wakeupsRequested = true;
    for (int index = 0; index < polledLinks.size(); index++) {
      if (!polledLinks.get(index).tryAwaitWakeup()) {
        return false;
      }
    }
    return true;
  }

  /** Serves the links that have input, and returns their count. */
  int pollLinks() {
    if (polledLinks.isEmpty()) {
      return 0;
    }
    long nowNanos = System.nanoTime();
    long timeoutNanos = paced ? PACED_IDLE_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS;
    int servedCount = 0;
    for (int index = polledLinks.size() - 1; index >= 0; index--) {
      SharedMemoryLink link = polledLinks.get(index);
      if (wakeupsRequested) {
        link.cancelWakeup();
      }
      if (link.hasInput()) {
        link.usedAtNanos = nowNanos;
        link.readInput();
        servedCount++;
      } else if (nowNanos - link.usedAtNanos > timeoutNanos && link.tryAwaitWakeup()) {
        polledLinks.remove(index).polled = false;
      }
    }
    wakeupsRequested = false;
    return servedCount;
  }
}
