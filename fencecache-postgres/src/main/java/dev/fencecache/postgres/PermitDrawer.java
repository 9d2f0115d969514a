package dev.fencecache.postgres;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Draws the permits of all waiting calls in one statement. Confined to the event loop. */
final class PermitDrawer {
  private static final int MAX_WAITING_PERMIT_COUNT = 100 * Permit.MAX_DRAW_COUNT;
  private static final String DRAW_SQL =
      Sql.wrapInTransaction(
          "SELECT * FROM fencecache.draw_permits(?, nullif(?, '')::xid8[])",
          "lock_timeout=1s",
          "synchronous_commit=off");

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
    queryPermits(draws, permitCount, sequencer.formatHarmlessIds());
  }

  /** With empty {@code harmlessIds}, the permits are drawn whatever a round would find. */
  private void queryPermits(List<Draw> draws, int permitCount, String harmlessIds) {
    executor.submitTask(
        connection -> Sql.queryRows(connection, DRAW_SQL, permitCount, harmlessIds),
        rows -> {
          if (!rows.isEmpty()) {
            finishDraws(draws, rows.getFirst());
          } else if (harmlessIds.isEmpty()) {
            failDraws(draws, "schema fencecache has no history");
          } else {
            // The round that finds an earlier TRUNCATE or restart would expire these permits.
            sequencer.awaitRound(
                () -> queryPermits(draws, permitCount, ""), detail -> failDraws(draws, detail));
          }
        },
        exception -> failDraws(draws, Sql.describeFailure(exception)));
  }

  private void finishDraws(List<Draw> draws, Row row) {
    long historyId = row.getLong("history_id");
    sequencer.addHarmlessId(historyId, row.findString("harmless_id"));
    List<Permit> permits =
        Arrays.stream(row.getLongs("numbers"))
            .mapToObj(number -> new Permit(historyId, number))
            .toList();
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
