package dev.fencecache.transport;

import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.ConnectionHandler;
import io.netty.buffer.ByteBuf;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The receiving half of a {@link NettyConnection}. It takes bytes from the pipeline or a {@link
 * ByteStream}, and dispatches their messages until the connection stalls. Confined to the event
 * loop.
 */
final class ConnectionInput {
  private static final int MAX_TURN_READ_COUNT = 2;

  private final NettyConnection connection;
  private final ReceiveBuffer buffer;
  private final int loopIndex;
  private int maxFrameBytes = Handshake.MAX_FRAME_BYTES;
  private @Nullable ConnectionHandler readServer;
  private @Nullable ByteStream stream;
  private @Nullable SharedMemoryLink link;
  private boolean paused;

  ConnectionInput(NettyConnection connection, ConnectionSet connections) {
    this.connection = connection;
    buffer = new ReceiveBuffer(connections.getCodec(), connections.getBuffers());
    loopIndex = connections.getLoopIndex();
  }

  /**
   * Applies the result of the handshake.
   *
   * @param newReadServer is offered each batch of messages first, or null if the peer may not read
   */
  void admitPeer(int newMaxFrameBytes, @Nullable ConnectionHandler newReadServer) {
    maxFrameBytes = newMaxFrameBytes;
    readServer = newReadServer;
  }

  void setSocket(ByteStream socket) {
    stream = socket;
  }

  /** From now on the socket carries only wake-ups. */
  void switchToSharedMemory(SharedMemoryLink newLink) {
    setPaused(false);
    buffer.discardBytes();
    link = newLink;
    stream = newLink.getStream();
  }

  void setMaxTurnBytes(int byteCount) {
    buffer.setMaxReadBytes(byteCount / MAX_TURN_READ_COUNT);
  }

  int getCapacity() {
    return buffer.getCapacity();
  }

  void discardBytes() {
    buffer.discardBytes();
  }

  /** Takes ownership of bytes from the pipeline. */
  void receiveBytes(ByteBuf received) {
    if (connection.isClosed()) {
      received.release();
    } else if (link != null) {
      received.release();
      link.handleWakeup();
    } else {
      buffer.addBytes(received);
      dispatchMessages();
      setPaused(connection.isStalled());
    }
  }

  void resumeDispatch() {
    dispatchMessages();
    if (!connection.isStalled()) {
      setPaused(false);
    }
  }

  /** Handles the frames that a peer whose socket has closed left in shared memory. */
  void drainSharedMemory() {
    if (link != null) {
      readMessages();
    }
  }

  /** Serves a read event past the pipeline. Returns false if the channel must handle it. */
  boolean handleReadEvent() {
    if (link != null) {
      return link.receiveWakeups();
    }
    if (connection.isStalled()) {
      setPaused(true);
    }
    return readMessages();
  }

  /** Reads and dispatches one turn's messages. Returns false if the socket failed. */
  boolean readMessages() {
    var result = ReceiveBuffer.ReadResult.FILLED;
    for (int readCount = 0;
        result == ReceiveBuffer.ReadResult.FILLED
            && readCount < MAX_TURN_READ_COUNT
            && stream != null
            && !connection.isStalled();
        readCount++) {
      try {
        result = buffer.readFrom(stream);
        dispatchMessages();
      } catch (RuntimeException | Error e) {
        connection.getChannelHandler().handleFailure(e);
      }
    }
    return result != ReceiveBuffer.ReadResult.FAILED;
  }

  private void setPaused(boolean value) {
    if (link != null) {
      // The socket stays readable, for the wake-up that reports space for replies.
      link.resumePolling();
    } else if (value != paused) {
      paused = value;
      connection.setAutoRead(!value);
    }
  }

  private void dispatchMessages() {
    connection.startTurn();
    while (!connection.isStalled()) {
      if (readServer != null) {
        Queue<Message> batch = buffer.decodeAhead(maxFrameBytes);
        if (!batch.isEmpty()) {
          readServer.serveReads(loopIndex, connection, batch);
          if (batch.isEmpty() || connection.isStalled()) {
            continue;
          }
        }
      }
      Message message = buffer.pollMessage(maxFrameBytes);
      if (message == null) {
        break;
      }
      connection.handleMessage(message);
    }
    buffer.returnBorrowedBuffer();
    connection.endTurn();
  }
}
