package dev.fencecache.store.raft;

import java.nio.ByteBuffer;

/** The digest of a member's state at {@code logIndex}, and how it compares with the leader's. */
record StateReport(long logIndex, long digest, Comparison comparison) {
  /** The order is part of the wire format. */
  enum Comparison {
    PENDING,
    EQUAL,
    DIVERGED
  }

  static StateReport decode(byte[] payload) {
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    return new StateReport(buffer.getLong(), buffer.getLong(), Comparison.values()[buffer.get()]);
  }

  @SuppressWarnings("EnumOrdinal")
  byte[] encode() {
    return ByteBuffer.allocate(2 * Long.BYTES + 1)
        .putLong(logIndex)
        .putLong(digest)
        .put((byte) comparison.ordinal())
        .array();
  }
}
