package dev.fencecache.workload.generator;

import dev.fencecache.workload.traffic.Request;

/** Commits transactions without blocking. Thread-safe. */
public interface TransactionWriter {
  void commitTransaction(Request.Commit commit, ResultHandler handler);
}
