package dev.fencecache.transport;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.message.HandshakeMessage;
import io.netty.buffer.ByteBuf;

/**
 * A connection's use of a {@link SharedMemoryStream}. Each direction moves from the socket to the
 * stream at its first {@link HandshakeMessage.Wakeup}. The socket then carries only further
 * wake-ups, and still reports the peer's exit. Confined to the event loop.
 */
final class SharedMemoryLink {
  private final NettyConnection connection;
  private final DirectSocket socket;
  private final SendQueue sendQueue;
  private final MessageCodec codec;
  private final BufferCache buffers;
  private final SharedMemoryPoller poller;
  private final SharedMemoryStream stream;
  private boolean reading;
  private boolean writing;

  // The poller's state.
  boolean polled;
  long usedAtNanos;

  SharedMemoryLink(
      NettyConnection connection,
      DirectSocket socket,
      ConnectionSet connections,
      SharedMemoryFile file) {
    this.connection = connection;
    this.socket = socket;
    sendQueue = connection.getSendQueue();
    codec = connections.getCodec();
    buffers = connections.getBuffers();
    poller = connections.getEventLoop().getSharedMemoryPoller();
    stream = new SharedMemoryStream(file.memory(), connection.isAccepted(), this::sendWakeup);
  }

  SharedMemoryStream getStream() {
    return stream;
  }

  boolean isReading() {
    return reading;
  }

  void startReading() {
    reading = true;
    resumePolling();
    connection.requestFlush();
  }

  /** The connecting side starts first. Either waits until the socket has all its earlier frames. */
  void startWritingIfDue() {
    if (!writing && (reading || !connection.isAccepted()) && sendQueue.getByteCount() == 0) {
      writing = true;
      sendWakeup();
      sendQueue.setStream(stream, null);
    }
  }

  void resumePolling() {
    poller.startPolling(this);
  }

  private void sendWakeup() {
    // An earlier wake-up would overtake or split queued frames. The first one serves for it.
    if (!writing) {
      return;
    }
    ByteBuf frame = buffers.borrowRecordBuffer();
    codec.encodeMessage(new HandshakeMessage.Wakeup(), frame.writeInt(0));
    socket.writeOrQueueBytes(frame.setInt(0, frame.writerIndex() - Integer.BYTES));
  }

  /** Discards the wake-ups in the socket and handles them. Returns false if the socket failed. */
  boolean receiveWakeups() {
    int byteCount = socket.readBytes(buffers.borrowRecordBuffer(), BufferCache.READ_BUFFER_BYTES);
    handleWakeup();
    return byteCount >= 0;
  }

  /** Continues whichever of reading and writing was waiting for the peer. */
  void handleWakeup() {
    resumePolling();
    if (sendQueue.getByteCount() > 0) {
      connection.requestFlush();
    }
    readInput();
  }

  boolean hasInput() {
    return stream.hasInput() && !connection.isStalled();
  }

  void readInput() {
    connection.getInput().readMessages();
  }

  /** Requests a wake-up, and returns false if there is input to read first. */
  boolean tryAwaitWakeup() {
    if (!connection.isStalled()) {
      stream.requestWakeup();
    }
    return !hasInput();
  }

  void cancelWakeup() {
    if (!connection.isClosed()) {
      stream.cancelWakeup();
    }
  }
}
