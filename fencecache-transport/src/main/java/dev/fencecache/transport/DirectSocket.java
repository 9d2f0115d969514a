package dev.fencecache.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.epoll.AbstractEpollStreamChannel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Reads and writes an epoll channel past its pipeline and outbound buffer. A failure transfers
 * nothing, and the caller's next use of the channel itself finds and handles it. Confined to the
 * event loop.
 */
final class DirectSocket implements ByteStream {
  private final Channel channel;
  private final Socket descriptor;
  private boolean channelMayHaveOutput = true;

  DirectSocket(AbstractEpollStreamChannel channel) {
    this.channel = channel;
    this.descriptor = (Socket) channel.fd();
  }

  @Override
  public int readBytes(ByteBuf target, int maxBytes) {
    int index = target.writerIndex();
    int byteCount;
    try {
      if (!descriptor.isOpen()) {
        return -1;
      } else if (target.hasMemoryAddress()) {
        byteCount = descriptor.recvAddress(target.memoryAddress(), index, index + maxBytes);
      } else {
        ByteBuffer view = target.internalNioBuffer(index, maxBytes);
        byteCount = descriptor.recv(view, view.position(), view.limit());
      }
    } catch (IOException e) {
      return -1;
    }
    target.writerIndex(index + Math.max(0, byteCount));
    return byteCount;
  }

  @Override
  public boolean writeBytes(ByteBuf source) {
    if (!isIdle() || !source.isDirect()) {
      return false;
    }
    try {
      if (source.hasMemoryAddress()) {
        source.skipBytes(
            descriptor.sendAddress(
                source.memoryAddress(), source.readerIndex(), source.writerIndex()));
      } else {
        ByteBuffer view = source.internalNioBuffer(source.readerIndex(), source.readableBytes());
        source.skipBytes(descriptor.send(view, view.position(), view.limit()));
      }
      return !source.isReadable();
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public boolean writeBytes(ByteBuf head, ByteBuffer tail) {
    if (!isIdle() || !head.isDirect() || !tail.isDirect()) {
      return false;
    }
    try {
      ByteBuffer[] sources = {head.nioBuffer(), tail};
      int byteCount = (int) descriptor.writev(sources, 0, sources.length, Integer.MAX_VALUE);
      int headBytes = Math.min(byteCount, head.readableBytes());
      head.skipBytes(headBytes);
      return !tail.position(tail.position() + byteCount - headBytes).hasRemaining();
    } catch (IOException e) {
      return false;
    }
  }

  /** Must be called for each write to the channel, which later direct writes must not overtake. */
  void recordChannelWrite() {
    channelMayHaveOutput = true;
  }

  /**
   * Writes all of {@code source}, past any TLS handler. The channel queues a copy of what the
   * socket does not take.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  void writeOrQueueBytes(ByteBuf source) {
    if (!writeBytes(source) && channel.isOpen()) {
      recordChannelWrite();
      // A void promise would report a failure, and so close the connection, inside this call.
      channel
          .pipeline()
          .firstContext()
          .writeAndFlush(channel.alloc().directBuffer(source.readableBytes()).writeBytes(source));
    }
  }

  /** Returns whether a direct write would overtake nothing. */
  boolean isIdle() {
    channelMayHaveOutput =
        channelMayHaveOutput
            && channel.bytesBeforeUnwritable() <= channel.config().getWriteBufferHighWaterMark();
    // The number of a closed descriptor can already belong to another file.
    return !channelMayHaveOutput && descriptor.isOpen();
  }

  boolean mayHaveChannelOutput() {
    return channelMayHaveOutput;
  }
}
