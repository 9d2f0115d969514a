package dev.fencecache.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.gateway.command.ErrorKind;
import dev.fencecache.gateway.command.KeyRead;
import dev.fencecache.gateway.command.ReadCommand;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Base64;

/**
 * Encodes the reply to a batch read. Jackson's Base64 is several times slower than the JDK's, and
 * its generator would copy each value twice more.
 */
final class BatchResults {
  /** Covers the field names and numbers of a result. */
  private static final int RESULT_OVERHEAD_BYTES = 128;

  private BatchResults() {}

  /** With {@code embedsJson}, a JSON value is embedded as it is, and any other is still Base64. */
  static ByteBuf encodeResults(
      ReadCommand command, boolean embedsJson, ByteBufAllocator allocator) {
    int expectedBytes = RESULT_OVERHEAD_BYTES;
    int maxValueBytes = 0;
    for (int index = 0; index < command.getKeyCount(); index++) {
      KeyRead read = command.getRead(index);
      byte[] value = read.hasAnswer() ? read.getAnswer().value() : null;
      int valueBytes = value == null ? 0 : 4 * Math.ceilDiv(value.length, 3);
      maxValueBytes = Math.max(maxValueBytes, valueBytes);
      expectedBytes += RESULT_OVERHEAD_BYTES + read.getKey().getBytes().length + valueBytes;
    }
    ByteBuf body = allocator.ioBuffer(expectedBytes);
    byte[] base64 = new byte[maxValueBytes];
    // The text since the previous value.
    var text = new StringBuilder(2 * RESULT_OVERHEAD_BYTES).append("{\"results\":[");
    for (int index = 0; index < command.getKeyCount(); index++) {
      KeyRead read = command.getRead(index);
      appendString(text.append(index == 0 ? "{\"key\":" : ",{\"key\":"), read.getKey().toString());
      FenceCacheException error = read.getError();
      if (error != null) {
        appendError(text, error);
        continue;
      }
      byte[] value = read.getAnswer().value();
      if (value == null) {
        text.append(",\"found\":false");
      } else if (embedsJson && read.isJson()) {
        moveText(text.append(",\"found\":true,\"value\":"), body);
        body.writeBytes(value);
        text.append(",\"version\":").append(read.getAnswer().version());
      } else {
        moveText(text.append(",\"found\":true,\"value_base64\":\""), body);
        body.writeBytes(base64, 0, Base64.getEncoder().encode(value, base64));
        text.append("\",\"version\":").append(read.getAnswer().version());
      }
      text.append(",\"age_ms\":").append(read.getAgeMillis()).append('}');
    }
    moveText(text.append("]}\n"), body);
    return body;
  }

  private static void appendError(StringBuilder text, FenceCacheException error) {
    text.append(",\"error\":\"").append(ErrorKind.of(error)).append("\",\"message\":");
    appendString(text, String.valueOf(error.getMessage()));
    if (error instanceof OverloadedException overload) {
      text.append(",\"retry_after_ms\":").append(overload.getRetryAfter().toMillis());
    }
    text.append('}');
  }

  private static void appendString(StringBuilder text, String value) {
    JsonStringEncoder.getInstance().quoteAsString(value, text.append('"'));
    text.append('"');
  }

  private static void moveText(StringBuilder text, ByteBuf body) {
    body.writeBytes(text.toString().getBytes(UTF_8));
    text.setLength(0);
  }
}
