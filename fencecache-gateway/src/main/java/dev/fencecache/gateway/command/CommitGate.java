package dev.fencecache.gateway.command;

import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.runtime.ClockReading;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the unsent commits of a connection whose caller may have timed out and written again. The
 * end of input alone does not show that, since a caller can half-close and still read, so it counts
 * only together with a pause, a stall or an outage. Confined to the event loop.
 */
public final class CommitGate {
  private static final Duration MAX_STALL = Duration.ofSeconds(1);

  private final @Nullable PauseMonitor monitor;
  private boolean inputEnded;
  private boolean abandoned;

  // Whether the buffered input can have waited through a long pause.
  private boolean inputExpired;

  // The end of input, or the last commit's start if that is later.
  private @Nullable ClockReading progressedAt;

  /** Without a {@code monitor}, pauses and stalls go undetected. */
  public CommitGate(@Nullable PauseMonitor monitor) {
    this.monitor = monitor;
  }

  public void recordInputEnd() {
    if (!inputEnded && monitor != null) {
      progressedAt = ClockReading.of(monitor.context.getClock());
      abandoned |= monitor.anyPause.hasJustResumed();
    }
    inputEnded = true;
  }

  /** Records that every command that was received has been answered. */
  public void recordIdle() {
    inputExpired = false;
  }

  boolean hasInputEnded() {
    return inputEnded;
  }

  void recordFailure(FenceCacheException error) {
    abandoned |=
        inputEnded
            && (error instanceof UnavailableException
                || error instanceof CommitOutcomeUnknownException);
  }

  void admitCommits(Runnable startAction, Consumer<FenceCacheException> refusalHandler) {
    if (monitor == null || !monitor.anyPause.hasJustResumed()) {
      decideAdmission(startAction, refusalHandler);
    } else {
      abandoned |= inputEnded;
      inputExpired |= monitor.longPause.hasJustResumed();
      monitor.runAfterBacklog(() -> decideAdmission(startAction, refusalHandler));
    }
  }

  private void decideAdmission(Runnable startAction, Consumer<FenceCacheException> refusalHandler) {
    if (monitor != null && progressedAt != null) {
      abandoned |= progressedAt.isOlderThan(MAX_STALL, monitor.context.getClock());
      progressedAt = ClockReading.of(monitor.context.getClock());
    }
    if (abandoned) {
      refusalHandler.accept(
          new UnavailableException("the commit was delayed, and its connection's input has ended"));
    } else if (inputExpired) {
      refusalHandler.accept(
          new UnavailableException("the commit may have waited through a pause of the gateway"));
    } else {
      startAction.run();
    }
  }
}
