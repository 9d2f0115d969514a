package dev.fencecache.workload.postgres;

import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The SQL tables of a workload's keyspace. Thread-safe. */
interface WorkloadSchema {
  /** Unless {@code installed}, the tables have no trigger and a write has no version. */
  static WorkloadSchema selectSchema(Workload workload, boolean installed) {
    return workload.keyspace().catalog()
        ? new CatalogSchema(workload, installed)
        : new WorkloadTable(workload, installed);
  }

  /** Creates and loads the tables, and then installs them, as a user would existing ones. */
  void createTables(Connection connection, Table rows) throws SQLException;

  /** Sets up a writer's new connection. */
  default void prepareSession(Connection connection) throws SQLException {}

  /**
   * Runs {@code commit} as one transaction on a connection in auto-commit mode, and returns its
   * receipt. After a failure the transaction can still be open.
   */
  List<LogRecord.Row> commitRows(Connection connection, Request.Commit commit) throws SQLException;
}
