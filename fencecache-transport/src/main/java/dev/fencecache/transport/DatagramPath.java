package dev.fencecache.transport;

import dev.fencecache.core.codec.ReadCodec;
import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.InjectedFaults;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Carries a connection's gets and small hits in datagrams, which need no acknowledgement. Its keys
 * travel on the connection. A get that stays unanswered is repeated on the connection, which also
 * carries everything else. Confined to the event loop.
 */
final class DatagramPath {
  /** Off by default: see journal/sparse-reads.md. */
  static final boolean ENABLED = Boolean.getBoolean("fencecache.datagrams");

  private static final int MAX_FRAME_BYTES =
      DatagramEndpoint.MAX_DATAGRAM_BYTES - DatagramCipher.OVERHEAD_BYTES;

  /** Datagrams have no congestion control, so a busy connection uses TCP's. */
  private static final int MAX_PENDING_COUNT = 16;

  private static final int MAX_CONSECUTIVE_LOSS_COUNT = 8;
  private static final int SUSPENDED_SWEEP_COUNT = 80;

  private record PendingGet(Message get, long sweepCount) {}

  private final NettyRuntime runtime;
  private final NettyConnection connection;
  private final DatagramEndpoint endpoint;
  private final long id;
  private final DatagramCipher sendCipher;
  private final DatagramCipher receiveCipher;
  private final ByteBuf frames = Unpooled.buffer();
  private final ArrayDeque<PendingGet> pendingGets = new ArrayDeque<>(2);
  private @Nullable InetSocketAddress peerAddress;
  private long sweepCount;
  private long resumeSweepCount;
  private int consecutiveLossCount;
  private boolean serving;

  DatagramPath(
      NettyRuntime runtime, NettyConnection connection, boolean accepted, long id, byte[] keys) {
    this.runtime = runtime;
    this.connection = connection;
    this.id = id;
    endpoint =
        runtime.getDatagramEndpoint(
            ((InetSocketAddress) connection.getChannel().localAddress()).getAddress());
    sendCipher = new DatagramCipher(keys, accepted ? 1 : 0);
    receiveCipher = new DatagramCipher(keys, accepted ? 0 : 1);
    if (endpoint.tryAddPath(id, this)) {
      connection.send(new HandshakeMessage.DatagramOffer(id, endpoint.getPort(), keys));
    }
  }

  void setPeerPort(int port) {
    peerAddress =
        new InetSocketAddress(
            ((InetSocketAddress) connection.getChannel().remoteAddress()).getAddress(), port);
  }

  boolean trySendGet(Message get) {
    if (!isUsable() || pendingGets.size() >= MAX_PENDING_COUNT || sweepCount < resumeSweepCount) {
      return false;
    }
    int startIndex = frames.writerIndex();
    runtime.settings.codec().encodeMessage(get, frames.writeInt(0));
    completeFrame(startIndex);
    endpoint.startSweeps();
    pendingGets.add(new PendingGet(get, sweepCount));
    return true;
  }

  boolean trySendHit(BorrowedHit hit) {
    if (!serving
        || !isUsable()
        || Integer.BYTES + ReadCodec.HIT_HEADER_BYTES + hit.valueBytes() > MAX_FRAME_BYTES) {
      return false;
    }
    int startIndex = frames.writerIndex();
    ReadCodec.writeHitHeader(frames.writeInt(0), hit);
    if (hit.storage() != null) {
      frames.writeBytes(hit.storage().slice(hit.valueOffset(), hit.valueBytes()));
    }
    completeFrame(startIndex);
    return true;
  }

  void flushFrames() {
    sendFrames(frames.readableBytes());
  }

  void recordReply(long callId) {
    if (!pendingGets.isEmpty()
        && pendingGets.removeIf(pending -> pending.get().callId() == callId)) {
      consecutiveLossCount = 0;
    }
  }

  void receiveDatagram(byte[] datagram, int length) {
    byte[] received = connection.isStalled() ? null : receiveCipher.openDatagram(datagram, length);
    if (received != null) {
      serving = true;
      connection.receiveFrames(Unpooled.wrappedBuffer(received));
      serving = false;
    }
  }

  void resendOverdueGets() {
    sweepCount++;
    while (!pendingGets.isEmpty() && pendingGets.element().sweepCount() < sweepCount - 1) {
      connection.sendOnStream(pendingGets.remove().get());
      runtime.getMetrics().getCounter("resent_datagram_gets_total").increment();
      if (++consecutiveLossCount >= MAX_CONSECUTIVE_LOSS_COUNT) {
        resumeSweepCount = sweepCount + SUSPENDED_SWEEP_COUNT;
      }
    }
  }

  void close() {
    endpoint.removePath(id, this);
  }

  private boolean isUsable() {
    InjectedFaults faults = runtime.getFaults();
    return peerAddress != null
        && faults.sendDelayMillis() == 0
        && faults.blockedPeerIds().isEmpty();
  }

  private void completeFrame(int startIndex) {
    frames.setInt(startIndex, frames.writerIndex() - startIndex - Integer.BYTES);
    if (frames.writerIndex() > MAX_FRAME_BYTES) {
      sendFrames(startIndex);
    }
    connection.requestFlush();
  }

  private void sendFrames(int byteCount) {
    if (byteCount > 0 && peerAddress != null) {
      endpoint.sendFrames(id, sendCipher, frames.readSlice(byteCount), peerAddress);
      frames.discardReadBytes();
    }
  }
}
