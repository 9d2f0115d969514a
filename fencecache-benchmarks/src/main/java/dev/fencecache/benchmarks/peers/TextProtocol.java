package dev.fencecache.benchmarks.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * RESP2 and memcached's meta protocol. In both, a hit is a line with the value's length, then the
 * value.
 */
enum TextProtocol implements WireProtocol {
  RESP("$"),
  MEMCACHED("VA ");

  private static final String LINE_END = "\r\n";

  private final String hitPrefix;

  TextProtocol(String hitPrefix) {
    this.hitPrefix = hitPrefix;
  }

  @Override
  public void writeGet(ByteBuf output, byte[] key) {
    output.writeCharSequence(
        this == RESP ? "*2\r\n$3\r\nGET\r\n$" + key.length + LINE_END : "mg ", US_ASCII);
    output.writeBytes(key).writeCharSequence(this == RESP ? LINE_END : " v\r\n", US_ASCII);
  }

  void writeSet(ByteBuf output, byte[] key, byte[] value) {
    output.writeCharSequence(
        this == RESP ? "*3\r\n$3\r\nSET\r\n$" + key.length + LINE_END : "ms ", US_ASCII);
    output
        .writeBytes(key)
        .writeCharSequence((this == RESP ? "\r\n$" : " ") + value.length + LINE_END, US_ASCII);
    output.writeBytes(value).writeCharSequence(LINE_END, US_ASCII);
  }

  @Override
  public Reply readReply(ByteBuf input, Consumer<ByteBuffer> valueConsumer) {
    int lineBytes = input.bytesBefore((byte) '\n') + 1;
    if (lineBytes == 0) {
      return Reply.INCOMPLETE;
    }
    String line = input.toString(input.readerIndex(), lineBytes - LINE_END.length(), US_ASCII);
    int valueBytes =
        line.startsWith(hitPrefix)
            ? Integer.parseInt(line, hitPrefix.length(), line.length(), 10)
            : -1;
    if (valueBytes < 0) {
      input.skipBytes(lineBytes);
      return Reply.NO_VALUE;
    }
    int replyBytes = lineBytes + valueBytes + LINE_END.length();
    if (input.readableBytes() < replyBytes) {
      return Reply.INCOMPLETE;
    }
    valueConsumer.accept(input.nioBuffer(input.readerIndex() + lineBytes, valueBytes));
    input.skipBytes(replyBytes);
    return Reply.HIT;
  }
}
