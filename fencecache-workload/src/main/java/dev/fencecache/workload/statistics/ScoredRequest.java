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

  boolean isAnsweredWithin(long limitMicros) {
    return getOutcome() == Outcome.OK && getLatencyMicros() <= limitMicros;
  }

  boolean isCorrectWithin(long limitMicros) {
    return violationCount == 0 && isAnsweredWithin(limitMicros);
  }

  long getDeadlineMicros() {
    return operation.write() ? WRITE_DEADLINE_MICROS : workload.deadlineMicros();
  }
}
