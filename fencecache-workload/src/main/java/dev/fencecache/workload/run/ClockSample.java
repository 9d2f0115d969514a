package dev.fencecache.workload.run;

import dev.fencecache.workload.log.RunClock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The uptime of a run's reference node, read between two values of this machine's {@link
 * System#nanoTime}.
 */
record ClockSample(long sentAtNanos, long receivedAtNanos, long uptimeMillis) {
  /** The assumed largest difference between the rates of two machines' clocks. */
  private static final long MAX_DRIFT_PPM = 200;

  private static final long UPTIME_RESOLUTION_MICROS = 1000;

  long getRoundTripNanos() {
    return receivedAtNanos - sentAtNanos;
  }

  /** Returns a lower bound of the reference node's uptime at {@code nowNanos}, drift aside. */
  long computeUptimeMillis(long nowNanos) {
    return uptimeMillis + TimeUnit.NANOSECONDS.toMillis(nowNanos - receivedAtNanos);
  }

  /** Returns a clock that starts once the reference node has reached {@code startUptimeMillis}. */
  RunClock createClock(long startUptimeMillis) {
    return new RunClock(
        receivedAtNanos + TimeUnit.MILLISECONDS.toNanos(startUptimeMillis - uptimeMillis));
  }

  /**
   * Returns how far the clock of {@link #createClock} can lag another machine's. None of them is
   * ahead of the reference, so the other machines' round trips do not matter.
   *
   * @param elapsed the longest time from any machine's sample to the end of the run
   */
  long computeErrorMicros(Duration elapsed) {
    return Math.ceilDiv(getRoundTripNanos(), 1000)
        + UPTIME_RESOLUTION_MICROS
        + elapsed.toMillis() * MAX_DRIFT_PPM / 1000;
  }
}
