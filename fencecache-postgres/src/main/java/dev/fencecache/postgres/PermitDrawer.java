package dev.fencecache.postgres;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Draws the permits of all waiting calls in one statement. Confined to the event loop. */
final class PermitDrawer {
  private static final int MAX_WAITING_PERMIT_COUNT = 100 * Permit.MAX_DRAW_COUNT;
  private static final String DRAW_SQL =
      Sql.wrapInTransaction(
          "SELECT * FROM fencecache.draw_permits(?)", "lock_timeout=1s", "synchronous_commit=off");

  private record Draw(int permitCount, Callback<List<Permit>> callback) {}

  private final SqlExecutor executor;
  private final Sequencer sequencer;
  private List<Draw> waitingDraws = new ArrayList<>();
  private int waitingPermitCount;
  private boolean isRunning;

  PermitDrawer(SqlExecutor executor, Sequencer sequencer) {
    this.executor = executor;
    this.sequencer = sequencer;
  }

  void drawPermits(int count, Callback<List<Permit>> callback) {
    if (waitingPermitCount + count > MAX_WAITING_PERMIT_COUNT) {
      callback.onFailure(
          RequestError.of(
              ErrorCode.OVERLOADED, "permit_count=" + waitingPermitCount + " await PostgreSQL"));
      return;
    }
    waitingDraws.add(new Draw(count, callback));
    waitingPermitCount += count;
    startDraws();
  }

  private void startDraws() {
    if (isRunning || waitingDraws.isEmpty()) {
      return;
    }
    isRunning = true;
    List<Draw> draws = waitingDraws;
    int permitCount = waitingPermitCount;
    waitingDraws = new ArrayList<>();
    waitingPermitCount = 0;
    // The round that finds an earlier TRUNCATE or restart would otherwise expire these permits.
    sequencer.awaitSequencing(
        () -> false,
        () ->
            executor.submitTask(
                connection -> queryPermits(connection, permitCount),
                permits -> finishDraws(draws, permits),
                exception -> failDraws(draws, Sql.describeFailure(exception))),
        detail -> failDraws(draws, detail));
  }

  /** Runs on a JDBC thread. */
  private static List<Permit> queryPermits(Connection connection, int permitCount)
      throws SQLException {
    Row row = Sql.queryRow(connection, DRAW_SQL, permitCount);
    long historyId = row.getLong("history_id");
    return Arrays.stream(row.getLongs("numbers"))
        .mapToObj(number -> new Permit(historyId, number))
        .toList();
  }

  private void finishDraws(List<Draw> draws, List<Permit> permits) {
    int startIndex = 0;
    for (Draw draw : draws) {
      draw.callback.onSuccess(
          List.copyOf(permits.subList(startIndex, startIndex + draw.permitCount)));
      startIndex += draw.permitCount;
    }
    isRunning = false;
    startDraws();
  }

  private void failDraws(List<Draw> draws, String detail) {
    draws.forEach(draw -> draw.callback.onFailure(RequestError.of(ErrorCode.UNAVAILABLE, detail)));
    isRunning = false;
    startDraws();
  }
}
