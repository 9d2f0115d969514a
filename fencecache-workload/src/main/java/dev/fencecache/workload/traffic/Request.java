package dev.fencecache.workload.traffic;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request of one client's schedule. */
public sealed interface Request {
  /** Returns the index of the request's stream in {@code Workload.listStreams()}. */
  int streamIndex();

  /** Returns the index of the session within its client process. */
  int sessionIndex();

  long scheduledMicros();

  default int getKeyCount() {
    return switch (this) {
      case Read read -> read.ids().length;
      case Commit commit -> commit.rows().size();
    };
  }

  /**
   * A get or multi-get. A read after a write has the {@code streamIndex} of that write.
   *
   * @param ids may repeat
   */
  record Read(int streamIndex, int sessionIndex, long scheduledMicros, int[] ids)
      implements Request {}

  /** A transaction, in which each row occurs once. */
  record Commit(
      int streamIndex,
      int sessionIndex,
      long scheduledMicros,
      List<RowWrite> rows,
      boolean plainSql)
      implements Request {
    /** A transaction in plain SQL belongs to its session only if that reads one of its rows. */
    public boolean isInSession() {
      return !plainSql || rows.stream().anyMatch(RowWrite::readAfterWrite);
    }
  }

  /** An upsert, or a delete if {@code valueHash} is {@link Values#ABSENT}. */
  record RowWrite(int id, long valueHash, boolean readAfterWrite) {
    /** Returns the value to write, or null for a delete. */
    public byte @Nullable [] createValue(ValueFormat format) {
      return valueHash == Values.ABSENT ? null : format.createValue(id, valueHash);
    }
  }
}
