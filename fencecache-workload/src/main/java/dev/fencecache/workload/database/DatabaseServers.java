package dev.fencecache.workload.database;

import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.traffic.Table;

/**
 * The servers behind the origins of this machine. The defaults suit the built-in store, which has
 * none.
 */
public interface DatabaseServers extends AutoCloseable {
  /** The prefix of the rows through which the machines of a run start together. */
  String BARRIER_KEY_PREFIX = "workload-barrier:";

  /** Stores the initial rows. Runs once every node serves. */
  default void loadTable(Table table, DatabaseClient client) {
    TableLoader.loadTable(table, client);
  }

  /** Extends the faults and samples of {@code node} to the database server beside it, if any. */
  default ManagedProcess wrapNode(ManagedProcess node) {
    return node;
  }

  @Override
  default void close() {}
}
