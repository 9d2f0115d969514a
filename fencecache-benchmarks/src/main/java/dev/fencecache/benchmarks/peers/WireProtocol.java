package dev.fencecache.benchmarks.peers;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Encodes a server's read requests and decodes their replies. Stateless. */
interface WireProtocol {
  enum Reply {
    INCOMPLETE,
    HIT,
    NO_VALUE
  }

  default void writeHandshake(ByteBuf output) {}

  void writeGet(ByteBuf output, byte[] key);

  /**
   * Consumes the next reply if it is complete, and passes a hit's value to {@code valueConsumer}.
   */
  Reply readReply(ByteBuf input, Consumer<ByteBuffer> valueConsumer);
}
