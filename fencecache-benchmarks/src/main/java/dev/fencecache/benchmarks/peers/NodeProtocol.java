package dev.fencecache.benchmarks.peers;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.codec.ReadCodec;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.transport.AccessPolicy;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** The protocol of a fencecache cache node. */
final class NodeProtocol implements WireProtocol {

  private static final MessageCodec CODEC = new MessageCodec();

  private final long historyId;

  NodeProtocol(long historyId) {
    this.historyId = historyId;
  }

  @Override
  public void writeHandshake(ByteBuf output) {
    writeFrame(
        output,
        new HandshakeMessage.Hello(
            HandshakeMessage.PROTOCOL_VERSION, "client-benchmark", AccessPolicy.ANONYMOUS));
    writeFrame(output, CODEC.getCapabilities());
  }

  @Override
  public void writeGet(ByteBuf output, byte[] key) {
    writeFrame(output, new CacheMessage.Get(1, Key.wrap(key), historyId, 1));
  }

  @Override
  public Reply readReply(ByteBuf input, Consumer<ByteBuffer> valueConsumer) {
    if (input.readableBytes() < Integer.BYTES
        || input.readableBytes() < Integer.BYTES + input.getInt(input.readerIndex())) {
      return Reply.INCOMPLETE;
    }
    ByteBuf frame = input.readSlice(input.readInt());
    int valueBytes = frame.readableBytes() - ReadCodec.HIT_HEADER_BYTES;
    // As with the peers' protocols, the value is verified in place.
    if (frame.getByte(0) == ReadCodec.HIT_TYPE_ID
        && frame.getInt(ReadCodec.HIT_HEADER_BYTES - Integer.BYTES) == valueBytes) {
      valueConsumer.accept(frame.nioBuffer(ReadCodec.HIT_HEADER_BYTES, valueBytes));
      return Reply.HIT;
    }
    return CODEC.decodeMessage(frame) instanceof HandshakeMessage
        ? readReply(input, valueConsumer)
        : Reply.NO_VALUE;
  }

  private static void writeFrame(ByteBuf output, Message message) {
    int startIndex = output.writerIndex();
    CODEC.encodeMessage(message, output.writeInt(0));
    output.setInt(startIndex, output.writerIndex() - startIndex - Integer.BYTES);
  }
}
