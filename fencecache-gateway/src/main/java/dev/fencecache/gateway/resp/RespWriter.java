package dev.fencecache.gateway.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.gateway.command.ErrorReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes consecutive RESP2 or RESP3 replies into shared buffers. Confined to the event loop. */
final class RespWriter {
  static final short LINE_END = '\r' << Byte.SIZE | '\n';

  private static final int MIN_BUFFER_BYTES = 512;
  private static final int MAX_BUFFER_BYTES = 64 * 1024;
  private static final int MAX_HEADER_BYTES = 24;

  private final ByteBufAllocator allocator;
  private final Consumer<ByteBuf> sink;
  private final byte[] header = new byte[MAX_HEADER_BYTES];
  private @Nullable ByteBuf buffer;
  private int nextBufferBytes = MIN_BUFFER_BYTES;
  private long completedBytes;
  private int protocolVersion = 2;

  /** Creates a writer whose {@code sink} takes ownership of each completed buffer. */
  RespWriter(ByteBufAllocator allocator, Consumer<ByteBuf> sink) {
    this.allocator = allocator;
    this.sink = sink;
  }

  int getProtocolVersion() {
    return protocolVersion;
  }

  void setProtocolVersion(int version) {
    protocolVersion = version;
  }

  void writeOk() {
    writeSimpleString("OK");
  }

  void writeSimpleString(String text) {
    writeLine('+', text);
  }

  /** Writes an error whose first word is its prefix. */
  void writeError(String message) {
    writeLine('-', message.replace('\r', ' ').replace('\n', ' '));
  }

  void writeError(ErrorReply error) {
    String retryHint =
        error.retryAfter() == null ? "" : " retry_after_ms=" + error.retryAfter().toMillis();
    writeError(error.kind() + retryHint + " " + error.message());
  }

  void writeInteger(long value) {
    writeHeader(':', value, 0);
  }

  void writeArrayHeader(int elementCount) {
    writeHeader('*', elementCount, 0);
  }

  /** Starts a map, which RESP2 represents as an array of alternating names and values. */
  void writeMapHeader(int entryCount) {
    if (protocolVersion == 2) {
      writeArrayHeader(2 * entryCount);
    } else {
      writeHeader('%', entryCount, 0);
    }
  }

  void writeText(@Nullable String text) {
    writeBulkString(text == null ? null : text.getBytes(UTF_8));
  }

  void writeBulkString(byte @Nullable [] value) {
    if (value != null) {
      writeHeader('$', value.length, value.length + Short.BYTES)
          .writeBytes(value)
          .writeShort(LINE_END);
    } else if (protocolVersion == 2) {
      writeLine('$', "-1");
    } else {
      writeLine('_', "");
    }
  }

  /** Passes the current buffer to the sink, and sizes the next one for a similar run of replies. */
  void completeReplies() {
    completeBuffer();
    if (completedBytes > 0) {
      nextBufferBytes =
          Math.clamp(completedBytes + completedBytes / 4, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
      completedBytes = 0;
    }
  }

  private void completeBuffer() {
    ByteBuf completed = buffer;
    if (completed != null) {
      buffer = null;
      completedBytes += completed.readableBytes();
      nextBufferBytes = Math.min(2 * nextBufferBytes, MAX_BUFFER_BYTES);
      sink.accept(completed);
    }
  }

  private void writeLine(char type, String text) {
    ByteBuf output = reserveBytes(1 + ByteBufUtil.utf8MaxBytes(text) + Short.BYTES);
    ByteBufUtil.writeUtf8(output.writeByte(type), text);
    output.writeShort(LINE_END);
  }

  /** Writes a line with a non-negative number, and reserves {@code bodyBytes} after it. */
  private ByteBuf writeHeader(char type, long number, int bodyBytes) {
    int index = header.length;
    header[--index] = '\n';
    header[--index] = '\r';
    long remainder = number;
    do {
      header[--index] = (byte) ('0' + remainder % 10);
      remainder /= 10;
    } while (remainder > 0);
    header[--index] = (byte) type;
    return reserveBytes(MAX_HEADER_BYTES + bodyBytes)
        .writeBytes(header, index, header.length - index);
  }

  private ByteBuf reserveBytes(int byteCount) {
    ByteBuf output = buffer;
    if (output == null || output.writableBytes() < byteCount) {
      completeBuffer();
      output = allocator.ioBuffer(Math.max(byteCount, nextBufferBytes));
      buffer = output;
    }
    return output;
  }
}
