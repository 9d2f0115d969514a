package dev.fencecache.store.raft;

import dev.fencecache.core.message.Message;
import java.util.List;

/** What primary group members send to each other. */
public sealed interface RaftMessage extends Message {
  /** The remote procedures. The order is part of the wire format. */
  enum Procedure {
    GET_STATUS,
    REQUEST_VOTE,
    APPEND_ENTRIES,
    INSTALL_SNAPSHOT,
    START_ELECTION,
    FORWARD_APPEND,
    EXCHANGE_STARTS,
    GET_STATE_REPORT,
    REPORT_DIVERGENCE,
    RECORD_STOP,
    CLAIM_STOP_RECORD,
    PING
  }

  /** The {@code spareDiskBytes} of a sender that has not measured its disk. */
  long UNKNOWN_SPARE_BYTES = Long.MAX_VALUE;

  /**
   * Shows that the sender's event loop runs.
   *
   * @param processId the random id of the sender's process
   * @param spareDiskBytes see {@link DiskBudget#getSpareBytes}; ignored in an echo
   */
  record Heartbeat(long processId, long spareDiskBytes) implements RaftMessage {
    public Heartbeat(long processId) {
      this(processId, UNKNOWN_SPARE_BYTES);
    }
  }

  /**
   * A call whose payload is a Ratis protobuf message, a {@link StartReport}, the position of a
   * diverged member, the digest of a directory, or empty.
   *
   * @param entries the log entries of an append, which travel apart so that no array is large
   * @param processId the random id of the sender's process
   */
  record Request(
      long callId, Procedure procedure, byte[] payload, List<byte[]> entries, long processId)
      implements RaftMessage {
    long getByteCount() {
      long byteCount = payload.length;
      for (byte[] entry : entries) {
        byteCount += entry.length;
      }
      return byteCount;
    }
  }

  /** The result of a {@link Request}: a Ratis protobuf message, a status or a report. */
  record Reply(long callId, byte[] payload) implements RaftMessage {}
}
