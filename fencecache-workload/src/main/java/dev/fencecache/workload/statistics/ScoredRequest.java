package dev.fencecache.workload.statistics;

import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.Outcome;

/** A request with the checker's result: its wrong answers and its stalest answer. */
public record ScoredRequest(
    Workload workload, LogRecord.Operation operation, int violationCount, long stalenessMicros) {
  public static final long WRITE_DEADLINE_MICROS = 100_000;

  long getLatencyMicros() {
    return operation.endMicros() - operation.scheduledMicros();
  }

  /**
   * Returns the outcome; a request that ended after the timeout has failed whatever it returned.
   */
  Outcome getOutcome() {
    return getLatencyMicros() >= workload.timeoutMicros() ? Outcome.TIMEOUT : operation.outcome();
  }

  boolean isCorrectWithin(long limitMicros) {
    return getOutcome() == Outcome.OK && violationCount == 0 && getLatencyMicros() <= limitMicros;
  }

  boolean isOnTime() {
    return isCorrectWithin(operation.write() ? WRITE_DEADLINE_MICROS : workload.deadlineMicros());
  }
}
