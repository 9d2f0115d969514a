package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/** The server of {@code nodeId}, which replaces each server whose {@link Term} is lower. */
public record Successor(String nodeId, long termNumber) {
  static final Successor NONE = new Successor("", 0);

  private static final String STORE_SQL =
      Sql.wrapInTransaction(
          """
          UPDATE fencecache.history SET successor_id = ?, successor_term = ?
           WHERE successor_term = ? AND fencecache.get_database_identity() = ?""",
          "synchronous_commit=local",
          "lock_timeout=100ms");

  /** Stores this in the server, unless its successor has changed since it had {@code term}. */
  void store(Connection connection, Term term, Successor previous) throws SQLException {
    Sql.runStatements(
        connection, STORE_SQL, nodeId, termNumber, previous.termNumber, term.databaseIdentity());
  }
}
