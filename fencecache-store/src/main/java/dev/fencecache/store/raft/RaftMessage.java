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
    EXCHANGE_STARTS
  }

  /** Shows that the sender's event loop runs. */
  record Heartbeat() implements RaftMessage {}

  /**
   * A call whose payload is a Ratis protobuf message, a {@link StartReport}, or empty for {@code
   * GET_STATUS}.
   *
   * @param entries the log entries of an append, which travel apart so that no array is large
   */
  record Request(long callId, Procedure procedure, byte[] payload, List<byte[]> entries)
      implements RaftMessage {
    long getByteCount() {
      long byteCount = payload.length;
      for (byte[] entry : entries) {
        byteCount += entry.length;
      }
      return byteCount;
    }
  }

  /** The result of a {@link Request}: a Ratis protobuf message, a status or a start record. */
  record Reply(long callId, byte[] payload) implements RaftMessage {}
}
