package dev.fencecache.cli.canary;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import java.time.Duration;

/**
 * Measures staleness from outside: one client writes a row, and another reads it until the write is
 * visible. It relies on versions and its own clock, never on the age that an answer claims. Not
 * thread-safe.
 */
final class Canary {
  static final Duration STALENESS_BOUND = Duration.ofSeconds(5);

  /** The cluster and the clock as the canary sees them. Calls throw {@link FenceCacheException}. */
  interface Target {
    /** Commits the row and returns its version. */
    long commitRow();

    /** Reads the row's version in a session that has not seen the commit. */
    long readVersion();

    long readNanos();

    void waitBeforeNextRead();
  }

  /**
   * The outcome of one write.
   *
   * @param staleness from the acknowledgement to the start of the last read that missed the write
   */
  record Measurement(long version, Duration staleness) {
    boolean isViolation() {
      return staleness.compareTo(STALENESS_BOUND) > 0;
    }
  }

  private final Target target;
  private final Counter checkCounter;
  private final Counter violationCounter;
  private final Counter errorCounter;
  private volatile double lastStalenessSeconds;
  private volatile double maxStalenessSeconds;

  Canary(Target target, Metrics metrics) {
    this.target = target;
    checkCounter = metrics.getCounter("canary_checks_total");
    violationCounter = metrics.getCounter("canary_violations_total");
    errorCounter = metrics.getCounter("canary_errors_total");
    metrics.registerGauge("canary_staleness_seconds", () -> lastStalenessSeconds);
    metrics.registerGauge("canary_max_staleness_seconds", () -> maxStalenessSeconds);
  }

  Measurement measureStaleness() {
    try {
      Measurement measurement = waitUntilVisible(target.commitRow());
      double seconds = measurement.staleness.toNanos() / 1e9;
      lastStalenessSeconds = seconds;
      if (seconds > maxStalenessSeconds) {
        maxStalenessSeconds = seconds;
      }
      checkCounter.increment();
      violationCounter.add(measurement.isViolation() ? 1 : 0);
      return measurement;
    } catch (FenceCacheException e) {
      errorCounter.increment();
      throw e;
    }
  }

  boolean hasFailed() {
    return violationCounter.getCount() + errorCounter.getCount() > 0;
  }

  private Measurement waitUntilVisible(long version) {
    long acknowledgedNanos = target.readNanos();
    var measurement = new Measurement(version, Duration.ZERO);
    while (!measurement.isViolation()) {
      long readStartNanos = target.readNanos();
      if (target.readVersion() >= version) {
        break;
      }
      measurement = new Measurement(version, Duration.ofNanos(readStartNanos - acknowledgedNanos));
      target.waitBeforeNextRead();
    }
    return measurement;
  }
}
