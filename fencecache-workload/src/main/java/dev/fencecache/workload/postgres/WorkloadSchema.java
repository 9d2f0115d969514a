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
  static WorkloadSchema selectSchema(Workload workload) {
    return workload.keyspace().catalog() ? new CatalogSchema() : new WorkloadTable(workload);
  }

  /** Creates and loads the tables, and then installs them, as a user would existing ones. */
  void createTables(Connection connection, Table rows) throws SQLException;

  /** Runs the statements of {@code commit} in an open transaction, and returns their receipt. */
  List<LogRecord.Row> writeRows(Connection connection, Request.Commit commit) throws SQLException;
}
