package dev.fencecache.workload.log;

import dev.fencecache.core.data.Answer;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.ValueFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/** An event in a binary log. A client's records are in the order of their end times. */
public sealed interface LogRecord {
  /** The version of an absent answer, and of a write whose version is unknown. */
  long NO_VERSION = 0;

  /** The version of an answer whose protocol reports none. */
  long UNREPORTED_VERSION = Long.MAX_VALUE;

  /** The {@code sessionIndex} of a write in plain SQL and of a read of the final state. */
  int NO_SESSION = -1;

  /** The {@code streamIndex} of a record that is checked but is no request of its own. */
  int NO_STREAM = -1;

  /** A client process began to send requests, with new sessions. */
  record ClientStart() implements LogRecord {}

  /**
   * A finished request.
   *
   * @param keyCount the number of keys that the request named
   * @param rows the answers that were returned or the writes that were acknowledged
   */
  record Operation(
      boolean write,
      Outcome outcome,
      int streamIndex,
      int sessionIndex,
      long scheduledMicros,
      long startMicros,
      long endMicros,
      int keyCount,
      List<Row> rows)
      implements LogRecord {
    public Operation withRows(List<Row> newRows) {
      return new Operation(
          write,
          outcome,
          streamIndex,
          sessionIndex,
          scheduledMicros,
          startMicros,
          endMicros,
          keyCount,
          newRows);
    }
  }

  /** One key of an {@link Operation}. */
  record Row(int id, long valueHash, long historyId, long version) {
    public static Row fromAnswer(ValueFormat format, int id, Answer answer) {
      byte[] value = answer.value();
      return new Row(
          id,
          format.computeValueHash(id, value == null ? null : ByteBuffer.wrap(value)),
          answer.historyId(),
          answer.version());
    }

    /**
     * Returns the rows of an acknowledged {@code commit}, given the version of each write index.
     */
    public static List<Row> fromReceipt(
        Request.Commit commit, long historyId, IntToLongFunction versions) {
      var rows = new ArrayList<Row>(commit.rows().size());
      for (Request.RowWrite write : commit.rows()) {
        rows.add(
            new Row(write.id(), write.valueHash(), historyId, versions.applyAsLong(rows.size())));
      }
      return rows;
    }
  }

  /** Outbox records that the audit subscription received, as parallel arrays. */
  record AuditBatch(
      long observedMicros,
      long historyId,
      long after,
      long completeThrough,
      int[] ids,
      long[] positions)
      implements LogRecord {}
}
