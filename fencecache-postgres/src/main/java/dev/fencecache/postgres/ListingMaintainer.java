package dev.fencecache.postgres;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the listings that are behind their tables, in short transactions beside the rounds. It
 * runs no statement while all are current. See {@code listing.sql}. Confined to the event loop.
 */
final class ListingMaintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ListingMaintainer.class);
  private static final int MIN_ROW_COUNT = 4;
  private static final int MAX_ROW_COUNT = 4000;

  private static final String STATE_QUERY =
      Sql.wrapInTransaction(
          "SELECT key_prefix, state, problem FROM fencecache.listing WHERE state <> 'current'",
          "lock_timeout=1s");
  private static final String ADVANCE_SQL =
      wrapStatement("SELECT fencecache.advance_listing(?, ?) AS has_advanced");
  private static final String PROBLEM_SQL =
      wrapStatement("SELECT fencecache.record_listing_problem(?, ?)");

  /** What remains after one step of each listing, from the least urgent to the most. */
  private enum Progress {
    COMPLETE,
    STALLED,
    ADVANCING,
    NEEDS_ROUND
  }

  private final SqlExecutor executor;
  private final Sequencer sequencer;

  /** The smaller steps of the listings whose steps have timed out. */
  private final Map<String, Integer> rowCountsByPrefix = new ConcurrentHashMap<>();

  private boolean mayBeBehind;
  private boolean isRunning;

  ListingMaintainer(SqlExecutor executor, Sequencer sequencer) {
    this.executor = executor;
    this.sequencer = sequencer;
  }

  /** A listing falls behind only in a round that invalidates all of its keys. */
  void onPrefixInvalidation() {
    mayBeBehind = true;
    resumeSteps();
  }

  /** Retries the steps that have failed. */
  void resumeSteps() {
    if (mayBeBehind && !isRunning) {
      mayBeBehind = false;
      isRunning = true;
      executor.submitTask(this::runSteps, this::finishSteps, _ -> finishSteps(Progress.STALLED));
    }
  }

  private void finishSteps(Progress progress) {
    mayBeBehind |= progress != Progress.COMPLETE;
    if (progress == Progress.NEEDS_ROUND) {
      sequencer.awaitSequencing(
          () -> false, () -> finishSteps(Progress.ADVANCING), _ -> finishSteps(Progress.STALLED));
      return;
    }
    isRunning = false;
    if (progress != Progress.STALLED) {
      resumeSteps();
    }
  }

  /** Runs on a JDBC thread. */
  private Progress runSteps(Connection connection) throws SQLException {
    List<Row> listings = Sql.queryRows(connection, STATE_QUERY);
    rowCountsByPrefix
        .keySet()
        .retainAll(listings.stream().map(listing -> listing.getString("key_prefix")).toList());
    Progress progress = Progress.COMPLETE;
    for (Row listing : listings) {
      Progress next =
          listing.getString("state").equals("ready")
              ? Progress.NEEDS_ROUND
              : runStep(connection, listing);
      progress = next.compareTo(progress) > 0 ? next : progress;
    }
    return progress;
  }

  private Progress runStep(Connection connection, Row listing) throws SQLException {
    String prefix = listing.getString("key_prefix");
    int rowCount = rowCountsByPrefix.getOrDefault(prefix, MAX_ROW_COUNT);
    try {
      return Sql.queryRow(connection, ADVANCE_SQL, prefix, rowCount).isTrue("has_advanced")
          ? Progress.ADVANCING
          : Progress.STALLED;
    } catch (SQLException e) {
      Sql.runStatements(connection, "ROLLBACK");
      if (Sql.hasState(e, "57014")) {
        rowCountsByPrefix.put(prefix, Math.max(MIN_ROW_COUNT, rowCount / 8));
      }
      String problem = Sql.describeFailure(e);
      Sql.runStatements(connection, PROBLEM_SQL, prefix, problem);
      if (!problem.equals(listing.findString("problem"))) {
        LOGGER.warn(
            "The update of keys={}* failed and will be retried: {}",
            prefix,
            problem.replaceAll("\\p{Cc}", "?"));
      }
      return Progress.STALLED;
    }
  }

  /** The lock timeout is below {@code deadlock_timeout}, so no migration is aborted for a step. */
  private static String wrapStatement(String statement) {
    return Sql.wrapInTransaction(
        statement,
        "lock_timeout=200ms",
        "statement_timeout=10s",
        "synchronous_commit=off",
        "fencecache.is_own_write=on");
  }
}
