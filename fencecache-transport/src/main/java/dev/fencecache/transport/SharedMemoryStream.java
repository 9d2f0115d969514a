package dev.fencecache.transport;

import dev.fencecache.core.codec.MalformedMessageException;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One end of a byte stream between two processes, with a ring buffer for each direction. Not
 * thread-safe.
 *
 * <p>Each end writes only its own header and ring, and never reads them back. It validates the
 * peer's counts and copies bytes before they are parsed, so a faulty peer can do no more than it
 * could through a socket.
 *
 * <p>An end that waits for bytes or for space publishes a new wake-up request number, and then
 * checks once more. The peer changes a count, and then checks the request. A full fence separates
 * the two steps on both ends, so no wake-up is lost.
 */
public final class SharedMemoryStream implements ByteStream {
  static final int HEADER_BYTES = 128;
  private static final int REQUEST_RING_BYTES = 128 * 1024;
  private static final int REPLY_RING_BYTES = 256 * 1024;
  static final int MEMORY_BYTES = 2 * HEADER_BYTES + REQUEST_RING_BYTES + REPLY_RING_BYTES;

  // The fields of a header. The counts are of bytes, and wrap around.
  private static final int WRITTEN_COUNT = 0;
  // The written count that corresponds to the ring's first byte.
  private static final int BASE_COUNT = 4;
  private static final int READ_COUNT = 8;
  private static final int INPUT_REQUEST = 12;
  private static final int SPACE_REQUEST = 16;

  // Request numbers are odd.
  private static final int NO_REQUEST = 0;

  private final Runnable wakeupSender;
  private final int ownHeader;
  private final int peerHeader;
  private final int outputStart;
  private final int outputCapacity;
  private final int inputStart;
  private final int inputCapacity;
  private ByteBuffer memory;
  private int writtenCount;
  private int baseCount;
  private int readCount;
  private int lastRequest = 1;
  private int answeredInputRequest;
  private int answeredSpaceRequest;

  /**
   * Creates the accepting or the connecting end.
   *
   * @param wakeupSender wakes the peer, through another channel
   */
  public SharedMemoryStream(ByteBuffer memory, boolean accepted, Runnable wakeupSender) {
    this.memory = memory.order(ByteOrder.nativeOrder());
    this.wakeupSender = wakeupSender;
    ownHeader = accepted ? 0 : HEADER_BYTES;
    peerHeader = HEADER_BYTES - ownHeader;
    outputStart = 2 * HEADER_BYTES + (accepted ? REQUEST_RING_BYTES : 0);
    outputCapacity = accepted ? REPLY_RING_BYTES : REQUEST_RING_BYTES;
    inputStart = 2 * HEADER_BYTES + (accepted ? 0 : REQUEST_RING_BYTES);
    inputCapacity = accepted ? REQUEST_RING_BYTES : REPLY_RING_BYTES;
  }

  @Override
  public int readBytes(ByteBuf target, int maxBytes) {
    int unreadBytes = memory.getInt(peerHeader + WRITTEN_COUNT) - readCount;
    if (unreadBytes < 0 || unreadBytes > inputCapacity) {
      throw new MalformedMessageException(
          "unread_bytes=" + unreadBytes + " must be between 0 and " + inputCapacity);
    }
    int byteCount = Math.min(maxBytes, unreadBytes);
    VarHandle.acquireFence();
    if (byteCount == 0) {
      return 0;
    }
    int offset = (readCount - memory.getInt(peerHeader + BASE_COUNT)) & (inputCapacity - 1);
    int firstBytes = Math.min(byteCount, inputCapacity - offset);
    ByteBuffer view = target.internalNioBuffer(target.writerIndex(), byteCount);
    view.put(view.position(), memory, inputStart + offset, firstBytes);
    if (firstBytes < byteCount) {
      view.put(view.position() + firstBytes, memory, inputStart, byteCount - firstBytes);
    }
    target.writerIndex(target.writerIndex() + byteCount);
    readCount += byteCount;
    publishField(READ_COUNT, readCount);
    answeredSpaceRequest = answerRequest(SPACE_REQUEST, answeredSpaceRequest);
    return byteCount;
  }

  /** If it returns false, the peer sends a wake-up once there is space. */
  @Override
  public boolean writeBytes(ByteBuf source) {
    source.skipBytes(
        writeAvailableBytes(
            source.internalNioBuffer(source.readerIndex(), source.readableBytes())));
    return !source.isReadable();
  }

  @Override
  public boolean writeBytes(ByteBuf head, ByteBuffer tail) {
    return writeBytes(head)
        && !tail.position(tail.position() + writeAvailableBytes(tail)).hasRemaining();
  }

  boolean hasInput() {
    return memory.capacity() > 0 && memory.getInt(peerHeader + WRITTEN_COUNT) != readCount;
  }

  /** Asks for a wake-up at the peer's next write. Check {@link #hasInput} afterwards. */
  void requestWakeup() {
    publishRequest(INPUT_REQUEST);
  }

  void cancelWakeup() {
    memory.putInt(ownHeader + INPUT_REQUEST, NO_REQUEST);
  }

  /** Makes any later access an exception, so that the memory can be unmapped. */
  void detachMemory() {
    memory = memory.slice(0, 0);
  }

  /** Returns the bytes written, without changing the position of {@code source}. */
  private int writeAvailableBytes(ByteBuffer source) {
    int freeBytes = countFreeBytes();
    if (freeBytes < source.remaining()) {
      publishRequest(SPACE_REQUEST);
      freeBytes = countFreeBytes();
    }
    if (freeBytes == outputCapacity) {
      // An empty ring restarts at its first byte, so that light traffic touches few pages.
      baseCount = writtenCount;
      memory.putInt(ownHeader + BASE_COUNT, baseCount);
    }
    int byteCount = Math.min(freeBytes, source.remaining());
    int offset = (writtenCount - baseCount) & (outputCapacity - 1);
    int firstBytes = Math.min(byteCount, outputCapacity - offset);
    memory.put(outputStart + offset, source, source.position(), firstBytes);
    if (firstBytes < byteCount) {
      memory.put(outputStart, source, source.position() + firstBytes, byteCount - firstBytes);
    }
    writtenCount += byteCount;
    publishField(WRITTEN_COUNT, writtenCount);
    answeredInputRequest = answerRequest(INPUT_REQUEST, answeredInputRequest);
    return byteCount;
  }

  private int countFreeBytes() {
    int unreadBytes = writtenCount - memory.getInt(peerHeader + READ_COUNT);
    VarHandle.acquireFence();
    // A peer with an impossible count is treated like one that has stopped reading.
    return unreadBytes < 0 ? 0 : Math.max(0, outputCapacity - unreadBytes);
  }

  private void publishRequest(int field) {
    lastRequest += 2;
    publishField(field, lastRequest);
  }

  private void publishField(int field, int value) {
    VarHandle.releaseFence();
    memory.putInt(ownHeader + field, value);
    VarHandle.fullFence();
  }

  /** Wakes the peer if it has a new request in {@code field}, and returns that field. */
  private int answerRequest(int field, int answeredRequest) {
    int request = memory.getInt(peerHeader + field);
    if (request != NO_REQUEST && request != answeredRequest) {
      wakeupSender.run();
    }
    return request;
  }
}
