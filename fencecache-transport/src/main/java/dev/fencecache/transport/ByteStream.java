package dev.fencecache.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** A connection's non-blocking path past its channel's pipeline. Confined to the event loop. */
interface ByteStream {
  /**
   * Receives up to {@code maxBytes} and appends their content to {@code target}. Returns their
   * count, or -1 if the channel must handle a failure.
   */
  int readBytes(ByteBuf target, int maxBytes);

  /**
   * Returns by how much the content that {@link #readBytes} appends can exceed {@code maxBytes}.
   */
  default int getMaxExcessBytes() {
    return 0;
  }

  /** Consumes as much of {@code source} as the stream takes, and returns whether that was all. */
  boolean writeBytes(ByteBuf source);

  /** Like {@link #writeBytes(ByteBuf)}, for {@code head} followed by {@code tail}. */
  boolean writeBytes(ByteBuf head, ByteBuffer tail);
}
