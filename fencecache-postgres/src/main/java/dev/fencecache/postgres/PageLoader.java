package dev.fencecache.postgres;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.postgres.BatchLog.Cursor;
import dev.fencecache.postgres.BatchLog.Page;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the pages that a round has left, on another connection, so that later rounds do not wait
 * for a large batch. It loads nothing beyond a head that a round has returned. Only rounds have a
 * reserved connection and can reload the log, so they take over the rest if a query fails, is late
 * or finds no page. Confined to the event loop.
 */
final class PageLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(PageLoader.class);

  private static final Duration MAX_QUERY_TIME = Duration.ofSeconds(1);

  private static final String PAGE_SQL =
      Sql.wrapInSnapshot(
          "SELECT page.* FROM fencecache.read_pages(?, ?) page WHERE page_position <= ?"
              + " AND (SELECT id = ? AND fencecache.has_current_history() FROM fencecache.history)",
          "lock_timeout=1s");

  private record Query(BatchLog log, Cursor cursor, LogPosition head, long startNanos) {}

  private final Clock clock;
  private final SqlExecutor executor;
  private final Consumer<Page> pageHandler;
  private final Runnable stopHandler;
  private @Nullable Query runningQuery;

  /** Whether rounds have taken over until the cursor reaches the head. */
  private boolean hasFailed;

  /**
   * @param pageHandler appends a page to the log
   * @param stopHandler follows a load's last query
   */
  PageLoader(Clock clock, SqlExecutor executor, Consumer<Page> pageHandler, Runnable stopHandler) {
    this.clock = clock;
    this.executor = executor;
    this.pageHandler = pageHandler;
    this.stopHandler = stopHandler;
  }

  /** While this holds, nothing else may append a page. */
  boolean isLoading() {
    return runningQuery != null;
  }

  /** Discards the result of the running query. */
  void cancelLoad() {
    runningQuery = null;
  }

  void cancelLateLoad() {
    if (runningQuery != null
        && clock.readNanos() - runningQuery.startNanos > MAX_QUERY_TIME.toNanos()) {
      cancelLoad();
      hasFailed = true;
    }
  }

  /** Follows each round that has read pages. */
  void startLoadIfNeeded(BatchLog log) {
    if (log.isLoaded()) {
      hasFailed = false;
    } else if (!hasFailed) {
      startQuery(log);
    }
  }

  private void startQuery(BatchLog log) {
    var query = new Query(log, log.getCursor(), log.getHead(), clock.readNanos());
    runningQuery = query;
    executor.submitTask(
        connection -> readPages(connection, query),
        pages -> finishQuery(query, pages),
        exception -> {
          LOGGER.debug("Loading the pages after cursor={} failed", query.cursor, exception);
          finishQuery(query, List.of());
        });
  }

  private void finishQuery(Query query, List<Page> pages) {
    if (!query.equals(runningQuery)) {
      return;
    }
    runningQuery = null;
    hasFailed = pages.isEmpty();
    pages.forEach(pageHandler);
    // Rounds read the few pages after the query's head, so that receipts are exact again.
    if (hasFailed || query.log.getCursor().position() >= query.head.position()) {
      stopHandler.run();
    } else {
      startQuery(query.log);
    }
  }

  /** Runs on a JDBC thread. */
  private static List<Page> readPages(Connection connection, Query query) throws SQLException {
    return Sql.queryRows(
            connection,
            PAGE_SQL,
            query.cursor.position(),
            query.cursor.lastWrite(),
            query.head.position(),
            query.head.historyId())
        .stream()
        .map(Page::decodeRow)
        .toList();
  }
}
