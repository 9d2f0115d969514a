package dev.fencecache.postgres;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import dev.fencecache.postgres.schema.Definition;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds our tables on the primary: it stores a checkpoint and deletes what precedes it. Confined
 * to the event loop.
 */
final class LogCleaner {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogCleaner.class);

  private static final String LOCK_TIMEOUT = "200ms";

  /** A restored dump has the history's id too, and must stay unchanged until its first round. */
  private static final String IS_SAME_DATABASE =
      "database_identity = fencecache.get_database_identity()";

  private static final String CHECKPOINT_SQL =
      wrapStatement(
          """
          UPDATE fencecache.history
             SET checkpoint_position = ?, checkpoint_slot_counts = ?, checkpoint_at = now(),
                 outbox_bytes = pg_relation_size('fencecache.outbox'),
                 listing_change_bytes = pg_relation_size('fencecache.listing_change')
           WHERE id = ? AND checkpoint_position <= ? AND %1$s;
          SELECT id FROM fencecache.history WHERE %1$s
          """
              .formatted(IS_SAME_DATABASE));
  private static final String TRUNCATE_SQL =
      wrapSummaryStatement(
          "SELECT * FROM fencecache.truncate_log(least(?, fencecache.get_cleanup_page_size()))");
  private static final String FOLD_SQL = wrapSummaryStatement("SELECT fencecache.fold_writes(?)");
  private static final String EXPIRE_SQL =
      wrapStatement("SELECT fencecache.delete_expired_requests(50000) AS has_more");
  private static final String PERMIT_FLOOR_SQL =
      wrapStatement("SELECT fencecache.raise_permit_floor(?::interval)");
  private static final String COLLECT_SQL =
      wrapStatement("SELECT fencecache.collect_versions(?, 1000) AS has_more");

  /** An edit key is in no page, and this write of one counts in no version. */
  private static final String REQUEST_BATCH_SQL =
      wrapStatement(
          "SELECT fencecache.record_view_write(fencecache.get_edit_prefix(''))"
              + " WHERE fencecache.has_current_history()");

  /** The WAL of about 100,000 outbox rows. */
  private static final long MAX_WAL_BYTES_PER_BATCH = 32 << 20;

  /** How many tables and views one cleanup starts to sweep, in turn. */
  private static final int SWEEP_COUNT = 16;

  private final SqlExecutor executor;
  private final CatalogCache catalogCache;
  private final PostgresSettings settings;
  private @Nullable SlotCounts nextCheckpoint;
  private boolean isRunning;
  private boolean isFolding;
  private @Nullable LogPosition lastHead;

  /** The end of the WAL when {@code lastHead} was first seen, or a batch was last requested. */
  private long lastBatchLsn;

  private boolean isRequestingBatch;

  // Only the running cleanup uses these.
  private final Set<Definition> unfinishedSweeps = new LinkedHashSet<>();
  private final CleanupPageSize pageSize = new CleanupPageSize();
  private int nextSweepIndex;

  LogCleaner(SqlExecutor executor, CatalogCache catalogCache, PostgresSettings settings) {
    this.executor = executor;
    this.catalogCache = catalogCache;
    this.settings = settings;
  }

  /**
   * Truncates to the head that {@code log} had at the previous call, so that relays can resume
   * after this origin restarts.
   */
  void startCleanup(BatchLog log) {
    if (isRunning) {
      return;
    }
    SlotCounts checkpoint = nextCheckpoint;
    nextCheckpoint = log.createCheckpoint();
    if (checkpoint != null) {
      isRunning = true;
      executor.submitTask(
          connection -> runCleanup(connection, checkpoint),
          _ -> isRunning = false,
          exception -> {
            isRunning = false;
            LOGGER.warn(
                "Log cleanup failed and will be retried: {}", Sql.describeFailure(exception));
          });
    }
  }

  /** Keeps the cost of reading a key's version independent of its write rate. */
  void foldFrequentKeys(BatchLog log) {
    if (isFolding || !log.getFrequentKeys().hasKeysToFold()) {
      return;
    }
    isFolding = true;
    String[] keys = log.getFrequentKeys().takeKeys().toArray(String[]::new);
    executor.submitTask(
        connection -> Sql.runStatements(connection, FOLD_SQL, (Object) keys),
        _ -> isFolding = false,
        exception -> {
          isFolding = false;
          LOGGER.debug("Folding key_count={} keys failed", keys.length, exception);
        });
  }

  /**
   * Causes a batch if much WAL has been written without one. Its snapshot lists a large open
   * transaction, so that no round visits that transaction's outbox rows if it aborts. See {@code
   * fencecache.list_ended_ranges}.
   */
  void requestBatchIfDue(LogPosition head, long flushedLsn) {
    if (!head.equals(lastHead)) {
      lastHead = head;
      lastBatchLsn = flushedLsn;
    } else if (!isRequestingBatch && flushedLsn - lastBatchLsn > MAX_WAL_BYTES_PER_BATCH) {
      lastBatchLsn = flushedLsn;
      isRequestingBatch = true;
      executor.submitTask(
          connection -> Sql.runStatements(connection, REQUEST_BATCH_SQL),
          _ -> isRequestingBatch = false,
          exception -> {
            isRequestingBatch = false;
            LOGGER.debug("Requesting a batch failed", exception);
          });
    }
  }

  /** Runs on a JDBC thread for at most about one interval. Returns whether more remains. */
  boolean runCleanup(Connection connection, SlotCounts checkpoint) throws SQLException {
    long startNanos = System.nanoTime();
    if (Sql.queryRows(
            connection,
            CHECKPOINT_SQL,
            checkpoint.position(),
            checkpoint.counts(),
            checkpoint.historyId(),
            checkpoint.position())
        .isEmpty()) {
      return false;
    }
    Sql.runStatements(connection, PERMIT_FLOOR_SQL, settings.requestRetention().toString());
    List<Definition> definitions = catalogCache.refreshCatalog(connection).definitions();
    for (int count = 0; count < Math.min(SWEEP_COUNT, definitions.size()); count++) {
      nextSweepIndex = (nextSweepIndex + 1) % definitions.size();
      unfinishedSweeps.add(definitions.get(nextSweepIndex));
    }
    boolean hasMore;
    do {
      do {
        hasMore = truncateLog(connection);
      } while (hasMore && hasTimeLeft(startNanos));
      for (Definition definition : List.copyOf(unfinishedSweeps)) {
        unfinishedSweeps.remove(definition);
        if (collectVersions(connection, definition)) {
          unfinishedSweeps.add(definition);
          hasMore = true;
        }
      }
      hasMore |= Sql.queryRow(connection, EXPIRE_SQL).isTrue("has_more");
    } while (hasMore && hasTimeLeft(startNanos));
    return hasMore;
  }

  /** Deletes one chunk, and returns whether more remains. */
  private boolean truncateLog(Connection connection) throws SQLException {
    long startNanos = System.nanoTime();
    try {
      boolean hasMore =
          Sql.queryRow(connection, TRUNCATE_SQL, pageSize.getRowCount()).isTrue("has_more");
      pageSize.recordSuccess(System.nanoTime() - startNanos, hasMore);
      return hasMore;
    } catch (SQLException e) {
      pageSize.recordFailure();
      throw e;
    }
  }

  private boolean hasTimeLeft(long startNanos) {
    return System.nanoTime() - startNanos < settings.cleanupInterval().toNanos();
  }

  /** Returns whether more remains. A table that cannot be read must not stop the whole cleanup. */
  private static boolean collectVersions(Connection connection, Definition definition)
      throws SQLException {
    try {
      return Sql.queryRow(connection, COLLECT_SQL, definition.keyPrefix()).isTrue("has_more");
    } catch (SQLException e) {
      // Undefined objects and missing privileges.
      if (!Sql.hasState(e, "3F", "42")) {
        throw e;
      }
      Sql.runStatements(connection, "ROLLBACK");
      LOGGER.warn(
          "Cleanup of {} failed and will be retried: {}",
          definition.describeName(),
          Sql.describeFailure(e));
      return false;
    }
  }

  /**
   * A fold and a chunk must outwait each other, and a chunk takes a second, or more on a saturated
   * server. The transaction holds no table's lock during that wait, so it delays no installer.
   */
  private static String wrapSummaryStatement(String statement) {
    return wrapStatement(
        "SET LOCAL lock_timeout = '5s'; SELECT fencecache.lock_summaries();"
            + (" SET LOCAL lock_timeout = '" + LOCK_TIMEOUT + "'; ")
            + statement);
  }

  private static String wrapStatement(String statement) {
    return Sql.wrapInTransaction(
        statement,
        "lock_timeout=" + LOCK_TIMEOUT,
        "synchronous_commit=off",
        "fencecache.is_own_write=on");
  }
}
