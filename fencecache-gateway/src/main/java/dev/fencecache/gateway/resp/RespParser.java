package dev.fencecache.gateway.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses RESP requests incrementally: arrays of bulk strings, and inline commands. It allocates an
 * argument only once its bytes have arrived, and skips an oversized command without storing it.
 */
final class RespParser {
  /** The approximate heap size of an argument, beyond its bytes. */
  static final int ARGUMENT_OVERHEAD_BYTES = 24;

  // The largest DB.COMMIT has a permit, a token, and "PUT key value IFVERSION version" for each
  // row.
  static final int MAX_ARGUMENT_COUNT = 4 + 5 * Limits.MAX_TRANSACTION_ROW_COUNT;
  static final int MAX_COMMAND_BYTES = Limits.MAX_TRANSACTION_BYTES + (1 << 20);
  static final int MAX_INLINE_BYTES = 16 * 1024;

  private static final int MAX_LENGTH_DIGIT_COUNT = 10;
  private static final int LINE_END_BYTES = 2;
  private static final long INCOMPLETE = -1;
  private static final byte[] GET_PREFIX = "*2\r\n$3\r\nget\r\n$".getBytes(ISO_8859_1);
  private static final int GET_PREFIX_BYTES = GET_PREFIX.length;
  private static final long GET_HEADER = ByteBuffer.wrap(GET_PREFIX).getLong(0);
  private static final long GET_NAME =
      ByteBuffer.wrap(GET_PREFIX).getLong(GET_PREFIX_BYTES - Long.BYTES);

  /** The case bit of each letter in {@link #GET_NAME}. */
  private static final long LOWER_CASE_BITS = 0x0000_2020_2000_0000L;

  private static final Pattern INLINE_ARGUMENT = Pattern.compile("[^ \t\r]+");
  private static final Pattern HTTP_LINE =
      Pattern.compile("^host:| HTTP/[0-9.]+\r?$", Pattern.CASE_INSENSITIVE);

  private ArrayList<byte[]> arguments = new ArrayList<>(0);
  private long remainingArgumentCount;
  private long commandBytes;
  private long remainingSkipBytes;
  private @Nullable String limitError;

  /**
   * Consumes input, and returns the next command or null if it is incomplete.
   *
   * @throws IllegalArgumentException after consuming a command that exceeds a limit
   * @throws RespProtocolException if the input is malformed
   */
  @Nullable List<byte[]> parseCommand(ByteBuf input, int maxCommandBytes) {
    while (remainingArgumentCount == 0) {
      if (!input.isReadable()) {
        return null;
      }
      if (input.getByte(input.readerIndex()) == '*') {
        if (!parseArrayHeader(input)) {
          return null;
        }
      } else {
        List<byte[]> command = parseInlineCommand(input);
        if (command == null || !command.isEmpty()) {
          return command;
        }
      }
    }
    for (; remainingArgumentCount > 0; remainingArgumentCount--) {
      if (!parseArgument(input, maxCommandBytes)) {
        return null;
      }
    }
    return finishCommand();
  }

  /**
   * Consumes the next command if it is a complete, valid {@code GET}, and returns its key.
   * Otherwise it consumes nothing and returns null, which leaves every error to {@link
   * #parseCommand}.
   */
  @Nullable Key parseGet(ByteBuf input) {
    int start = input.readerIndex();
    int end = input.writerIndex();
    int index = start + GET_PREFIX_BYTES;
    if (remainingArgumentCount > 0
        || index >= end
        || input.getLong(start) != GET_HEADER
        || (input.getLong(index - Long.BYTES) | LOWER_CASE_BITS) != GET_NAME) {
      return null;
    }
    int length = 0;
    for (; index < end && length <= Limits.MAX_KEY_BYTES; index++) {
      int digit = input.getByte(index) - '0';
      if (digit < 0 || digit > 9) {
        break;
      }
      length = length * 10 + digit;
    }
    int keyEnd = index + LINE_END_BYTES + length;
    if (length == 0
        || length > Limits.MAX_KEY_BYTES
        || keyEnd + LINE_END_BYTES > end
        || input.getShort(index) != RespWriter.LINE_END
        || input.getShort(keyEnd) != RespWriter.LINE_END) {
      return null;
    }
    byte[] key = new byte[length];
    input.getBytes(keyEnd - length, key).readerIndex(keyEnd + LINE_END_BYTES);
    return Key.wrap(key);
  }

  /** Returns the heap size of the incomplete command. */
  long getByteCount() {
    return remainingArgumentCount == 0
        ? 0
        : commandBytes + (arguments.size() + 1L) * ARGUMENT_OVERHEAD_BYTES;
  }

  private boolean parseArrayHeader(ByteBuf input) {
    long count = parseLength(input, '*');
    if (count == INCOMPLETE) {
      return false;
    }
    remainingArgumentCount = count;
    if (count > MAX_ARGUMENT_COUNT) {
      limitError = "argument_count=" + count + " exceeds the limit of " + MAX_ARGUMENT_COUNT;
    }
    return true;
  }

  private boolean parseArgument(ByteBuf input, int maxCommandBytes) {
    if (remainingSkipBytes > 0) {
      return skipArgument(input);
    }
    int headerIndex = input.readerIndex();
    long length = parseLength(input, '$');
    if (length == INCOMPLETE) {
      return false;
    }
    checkLimits(length, maxCommandBytes);
    if (limitError != null) {
      remainingSkipBytes = length + LINE_END_BYTES;
      return skipArgument(input);
    }
    if (input.readableBytes() < length + LINE_END_BYTES) {
      input.readerIndex(headerIndex);
      return false;
    }
    byte[] argument = new byte[(int) length];
    input.readBytes(argument);
    parseLineEnd(input);
    arguments.add(argument);
    commandBytes += length;
    return true;
  }

  private void checkLimits(long length, int maxCommandBytes) {
    if (limitError != null) {
      return;
    }
    if (length > Limits.MAX_VALUE_BYTES) {
      limitError = "value_bytes=" + length + " exceeds the limit of " + Limits.MAX_VALUE_BYTES;
    } else if (commandBytes + length > maxCommandBytes) {
      limitError = "command_bytes exceeds the limit of " + maxCommandBytes;
    }
  }

  private boolean skipArgument(ByteBuf input) {
    int skippedBytes = (int) Math.min(input.readableBytes(), remainingSkipBytes - LINE_END_BYTES);
    input.skipBytes(skippedBytes);
    remainingSkipBytes -= skippedBytes;
    if (input.readableBytes() < remainingSkipBytes) {
      return false;
    }
    parseLineEnd(input);
    remainingSkipBytes = 0;
    return true;
  }

  private List<byte[]> finishCommand() {
    List<byte[]> command = arguments;
    String error = limitError;
    arguments = new ArrayList<>(2);
    commandBytes = 0;
    limitError = null;
    if (error != null) {
      throw new IllegalArgumentException(error);
    }
    return command;
  }

  private static void parseLineEnd(ByteBuf input) {
    if (input.readShort() != RespWriter.LINE_END) {
      throw new RespProtocolException("a bulk string must end with CRLF");
    }
  }

  /** Consumes a line of {@code type} and a decimal length, or nothing if it is incomplete. */
  private static long parseLength(ByteBuf input, char type) {
    int start = input.readerIndex();
    int end = input.writerIndex();
    if (start < end && input.getByte(start) != type) {
      throw new RespProtocolException("expected '" + type + "'");
    }
    long length = 0;
    for (int index = start + 1; index + 1 < end; index++) {
      byte next = input.getByte(index);
      if (next >= '0' && next <= '9' && index - start <= MAX_LENGTH_DIGIT_COUNT) {
        length = length * 10 + (next - '0');
      } else if (next == '\r' && index > start + 1 && input.getByte(index + 1) == '\n') {
        input.readerIndex(index + LINE_END_BYTES);
        return length;
      } else {
        throw new RespProtocolException("invalid length after '" + type + "'");
      }
    }
    return INCOMPLETE;
  }

  /**
   * Parses one line of words. A web page can make a browser send HTTP, TLS or STUN to this port
   * with commands embedded further on. Each begins with a request line or a control byte, so those
   * end the connection.
   */
  private static @Nullable List<byte[]> parseInlineCommand(ByteBuf input) {
    int searchBytes = Math.min(input.readableBytes(), MAX_INLINE_BYTES);
    int controlIndex =
        input.forEachByte(
            input.readerIndex(),
            searchBytes,
            value -> value < 0 || value >= ' ' || value == '\t' || value == '\r');
    if (controlIndex < 0 && searchBytes < MAX_INLINE_BYTES) {
      return null;
    }
    if (controlIndex < 0) {
      throw new RespProtocolException("inline_command_bytes exceeds the limit of " + searchBytes);
    }
    String line = input.readString(controlIndex - input.readerIndex(), ISO_8859_1);
    if (input.readByte() != '\n' || HTTP_LINE.matcher(line).find()) {
      throw new RespProtocolException("this port serves RESP, and received another protocol");
    }
    var words = new ArrayList<byte[]>();
    for (Matcher word = INLINE_ARGUMENT.matcher(line); word.find(); ) {
      if (word.group().startsWith("\"") || word.group().startsWith("'")) {
        throw new IllegalArgumentException("an inline command cannot have quoted arguments");
      }
      words.add(word.group().getBytes(ISO_8859_1));
    }
    return words;
  }
}
