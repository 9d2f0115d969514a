package dev.fencecache.workload.generator;

import dev.fencecache.workload.traffic.Request;

/** One client process of the system under test. Calls do not block. Thread-safe. */
public interface SystemClient extends TransactionWriter {
  void readKeys(Request.Read read, ResultHandler handler);
}
