package dev.fencecache.workload.generator;

import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.Outcome;
import java.util.List;

/** Receives the result of one request, once, on any thread. */
public interface ResultHandler {
  /**
   * Reports the request's outcome with its answers or acknowledged writes, which can be partial.
   */
  void onResult(Outcome outcome, List<LogRecord.Row> rows);
}
