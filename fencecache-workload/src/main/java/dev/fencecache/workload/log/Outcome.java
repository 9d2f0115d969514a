package dev.fencecache.workload.log;

/** How a request ended. */
public enum Outcome {
  OK,
  TIMEOUT,
  OVERLOADED,
  FRESHNESS_UNPROVEN,
  UNAVAILABLE,
  OUTCOME_UNKNOWN,
  HISTORY_CHANGED,
  OTHER_ERROR
}
