package dev.fencecache.workload.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes RESP2 commands and decodes their replies. */
public final class BlockingResp {
  /** An error reply, whose first word is its code. */
  record ErrorLine(String text) {}

  private BlockingResp() {}

  /** Buffers a command. An argument other than a byte array is sent as its text. */
  public static void writeCommand(BlockingSocket socket, List<?> arguments) throws IOException {
    socket.writeLine("*" + arguments.size());
    for (Object argument : arguments) {
      byte[] bytes = argument instanceof byte[] raw ? raw : argument.toString().getBytes(UTF_8);
      socket.writeLine("$" + bytes.length);
      socket.writeBytes(bytes);
      socket.writeLine("");
    }
  }

  /** Returns a byte array, a list, a long, a string, an error or null. */
  public static @Nullable Object readReply(BlockingSocket socket) throws IOException {
    String line = socket.readLine();
    String text = line.substring(1);
    return switch (line.charAt(0)) {
      case '$' -> text.equals("-1") ? null : readBulkString(socket, Integer.parseInt(text));
      case '*' -> readArray(socket, Integer.parseInt(text));
      case ':' -> Long.valueOf(text);
      case '+' -> text;
      case '-' -> new ErrorLine(text);
      default -> throw new IllegalStateException("reply line=" + line + " is not RESP2");
    };
  }

  private static byte[] readBulkString(BlockingSocket socket, int length) throws IOException {
    byte[] value = socket.readBytes(length);
    if (!socket.readLine().isEmpty()) {
      throw new IllegalStateException("a bulk string exceeds its length=" + length);
    }
    return value;
  }

  private static List<@Nullable Object> readArray(BlockingSocket socket, int elementCount)
      throws IOException {
    var elements = new ArrayList<@Nullable Object>(elementCount);
    while (elements.size() < elementCount) {
      elements.add(readReply(socket));
    }
    return elements;
  }
}
