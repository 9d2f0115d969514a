package dev.fencecache.workload.run;

import dev.fencecache.workload.log.RunClock;
import java.time.Duration;
import java.time.Instant;

/**
 * When a run starts on this machine.
 *
 * @param epochMillis the same on every machine of the run, which it identifies
 * @param clockErrorMicros how far {@code clock} can lag that of another machine
 */
record RunStart(RunClock clock, long epochMillis, long clockErrorMicros) {
  private static final Duration LOCAL_DELAY = Duration.ofSeconds(1);

  /** Returns an imminent start for a run on this machine alone. */
  static RunStart createLocalStart() {
    Instant startTime = Instant.now().plus(LOCAL_DELAY);
    return new RunStart(RunClock.startAt(startTime), startTime.toEpochMilli(), 0);
  }
}
