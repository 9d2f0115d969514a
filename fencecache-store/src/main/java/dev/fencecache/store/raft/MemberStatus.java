package dev.fencecache.store.raft;

import java.nio.ByteBuffer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a member reports about itself, also while its {@link StartupGate} is closed.
 *
 * @param lastEntry the last entry of its log or snapshot, or {@link #NO_ENTRY}
 * @param hasLeader whether it is the leader, or follows one that it can reach
 * @param startsExchanged whether both other members have recorded its current start
 * @param delay see {@link DelayMonitor#computeReportedDelay}
 */
record MemberStatus(
    long term,
    TermIndex lastEntry,
    boolean hasLeader,
    boolean gateOpen,
    boolean startsExchanged,
    DelayMonitor.Delay delay) {
  /** Precedes every entry, and is what Ratis sends for the empty log of a candidate. */
  static final TermIndex NO_ENTRY = TermIndex.valueOf(0, 0);

  static MemberStatus decode(byte[] payload) {
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    return new MemberStatus(
        buffer.getLong(),
        TermIndex.valueOf(buffer.getLong(), buffer.getLong()),
        buffer.get() != 0,
        buffer.get() != 0,
        buffer.get() != 0,
        new DelayMonitor.Delay(buffer.get(), buffer.getShort()));
  }

  byte[] encode() {
    return ByteBuffer.allocate(3 * Long.BYTES + 4 + Short.BYTES)
        .putLong(term)
        .putLong(lastEntry.getTerm())
        .putLong(lastEntry.getIndex())
        .put((byte) (hasLeader ? 1 : 0))
        .put((byte) (gateOpen ? 1 : 0))
        .put((byte) (startsExchanged ? 1 : 0))
        .put((byte) delay.stalledPercent())
        .putShort((short) delay.roundTripMillis())
        .array();
  }
}
