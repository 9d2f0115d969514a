package dev.fencecache.postgres;

import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor.Task;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.util.PSQLException;

/** Tells from the exception of a commit's attempt what became of its transaction. */
final class CommitFailure {
  static final String LOCK_TIMEOUT_STATE = "55P03";

  /**
   * A transaction of the group was superseded or expired while it ran. The next attempt refuses
   * only that.
   */
  static final String SUPERSEDED_STATE = "40F01";

  /** A trigger or cascade of the only transaction wrote a row that has a later edit. */
  static final String SUPERSEDED_INDIRECT_WRITE_STATE = "40F02";

  /** A trigger or cascade of the only transaction wrote a table with a later permit floor. */
  static final String EXPIRED_INDIRECT_WRITE_STATE = "40F03";

  /**
   * Data exceptions, constraints, generated columns, size limits, and the syntax errors with which
   * types such as tsvector reject input.
   */
  private static final String[] INVALID_STATES = {"22", "23", "42601", "428C9", "54"};

  /** Failures to connect, rollbacks, access rule violations and lock timeouts. */
  private static final String[] ABORTED_STATES = {
    "08001", "08004", "25", "28", "40", "42", "53300", "55", "57P03"
  };

  /** Failures of the session or the server, which can also occur after the commit. */
  private static final String[] SERVER_STATES = {
    "08", "26", "3F", "53", "57", "58", "72", "F0", "XX"
  };

  enum Kind {
    /** Rolled back because of what it writes. */
    INVALID,

    /** Rolled back or never started, for another reason. */
    ABORTED,

    UNKNOWN_OUTCOME
  }

  /** An error after which the server reported an aborted transaction, so COMMIT did not run. */
  private static final class RollbackException extends SQLException {
    private final boolean isRaised;

    RollbackException(PSQLException cause, boolean isRaised) {
      super(Sql.describeFailure(cause), cause.getSQLState(), cause);
      this.isRaised = isRaised;
    }
  }

  private CommitFailure() {}

  /** Returns a task whose exceptions include what {@link #getKind} needs from the connection. */
  static <T> Task<T> classifyFailures(Task<T> task) {
    return connection -> {
      try {
        return task.run(connection);
      } catch (PSQLException e) {
        if (e.getServerErrorMessage() != null && hasAbortedTransaction(connection)) {
          throw new RollbackException(
              e, "exec_stmt_raise".equals(e.getServerErrorMessage().getRoutine()));
        }
        throw e;
      }
    };
  }

  static Kind getKind(SQLException exception) {
    // RAISE in a trigger can use any SQLSTATE.
    if (Sql.hasState(exception, INVALID_STATES)
        || (exception instanceof RollbackException rollback
            && rollback.isRaised
            && !Sql.hasState(exception, "40", LOCK_TIMEOUT_STATE))) {
      return Kind.INVALID;
    } else if (Sql.hasState(exception, ABORTED_STATES)) {
      return Kind.ABORTED;
    } else if (exception instanceof RollbackException) {
      // Extensions such as hstore and PostGIS report malformed input as internal_error.
      return Sql.hasState(exception, SERVER_STATES) && !Sql.hasState(exception, "XX000")
          ? Kind.ABORTED
          : Kind.INVALID;
    }
    return Kind.UNKNOWN_OUTCOME;
  }

  /** Returns whether the isolation level, and not a {@code RAISE}, aborted the transaction. */
  static boolean isIsolationConflict(SQLException exception) {
    return Sql.hasState(exception, "40001")
        && (exception instanceof RollbackException rollback
            ? !rollback.isRaised
            : exception instanceof PSQLException);
  }

  private static boolean hasAbortedTransaction(Connection connection) throws SQLException {
    return !connection.isClosed()
        && connection.unwrap(BaseConnection.class).getTransactionState() == TransactionState.FAILED;
  }
}
