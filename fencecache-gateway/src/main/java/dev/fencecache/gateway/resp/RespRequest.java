package dev.fencecache.gateway.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.data.Key;
import dev.fencecache.gateway.command.Arguments;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A command's name and a cursor over its arguments. Throws {@link IllegalArgumentException}. */
final class RespRequest {
  private static final int MAX_KEYWORD_BYTES = 64;

  private final List<byte[]> arguments;
  private final String name;
  private int nextIndex = 1;

  RespRequest(List<byte[]> arguments) {
    this.arguments = arguments;
    this.name = decodeKeyword(arguments.getFirst());
  }

  /** Returns the name in upper case. */
  String getName() {
    return name;
  }

  boolean hasArgument() {
    return nextIndex < arguments.size();
  }

  int getRemainingCount() {
    return arguments.size() - nextIndex;
  }

  /** Checks that between {@code min} and {@code max} arguments remain. */
  void checkRemainingCount(int min, int max) {
    if (getRemainingCount() < min || getRemainingCount() > max) {
      throw new IllegalArgumentException(
          "wrong number of arguments for " + quoteName() + " command");
    }
  }

  byte[] takeBytes() {
    checkRemainingCount(1, Integer.MAX_VALUE);
    return arguments.get(nextIndex++);
  }

  String takeText() {
    return new String(takeBytes(), UTF_8);
  }

  /** Takes an option or subcommand name, in upper case. */
  String takeKeyword() {
    return decodeKeyword(takeBytes());
  }

  /** Takes the next argument only if it is {@code keyword}, which is in upper case. */
  boolean tryTakeKeyword(String keyword) {
    boolean matches = hasArgument() && decodeKeyword(arguments.get(nextIndex)).equals(keyword);
    nextIndex += matches ? 1 : 0;
    return matches;
  }

  Key takeKey() {
    return Key.wrap(takeBytes());
  }

  /** Takes the remaining arguments, at least one, as keys. */
  List<Key> takeKeys() {
    var keys = new ArrayList<Key>(getRemainingCount());
    do {
      keys.add(takeKey());
    } while (hasArgument());
    return keys;
  }

  IllegalArgumentException rejectOption(String option) {
    return new IllegalArgumentException(
        "unknown option or subcommand " + Arguments.quoteText(option) + " for " + quoteName());
  }

  String quoteName() {
    return Arguments.quoteText(name.toLowerCase(Locale.ROOT));
  }

  private static String decodeKeyword(byte[] bytes) {
    return new String(bytes, 0, Math.min(bytes.length, MAX_KEYWORD_BYTES), US_ASCII)
        .toUpperCase(Locale.ROOT);
  }
}
