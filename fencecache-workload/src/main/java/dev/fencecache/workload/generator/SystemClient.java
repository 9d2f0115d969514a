package dev.fencecache.workload.generator;

import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.traffic.Request;
import java.util.List;

/** One client process of the system under test. Calls do not block. Thread-safe. */
public interface SystemClient extends TransactionWriter {
  void readKeys(Request.Read read, ResultHandler handler);

  /**
   * Makes the session see the transactions that plain SQL has committed, and reports the outcome. A
   * system without such a call reports success.
   */
  default void observeSqlCommits(int sessionIndex, ResultHandler handler) {
    handler.onResult(Outcome.OK, List.of());
  }
}
