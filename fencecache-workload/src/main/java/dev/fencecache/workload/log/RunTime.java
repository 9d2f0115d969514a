package dev.fencecache.workload.log;

/** The time of a run, in microseconds since its start. Thread-safe. */
public interface RunTime {
  long readMicros();

  void sleepUntil(long timeMicros);
}
