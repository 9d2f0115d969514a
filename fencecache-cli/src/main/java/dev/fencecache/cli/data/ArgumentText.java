package dev.fencecache.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.data.Key;

/** Converts arguments to keys and values. */
final class ArgumentText {
  private ArgumentText() {}

  /** Returns the UTF-8 encoding, unless the JVM has replaced bytes that it could not decode. */
  static byte[] encodeArgument(String label, String argument) {
    if (argument.indexOf('\uFFFD') >= 0) {
      throw new IllegalArgumentException(
          label + " is not valid text in the locale's encoding; give a binary value with --file");
    }
    return argument.getBytes(UTF_8);
  }

  static byte[] encodeKey(String argument) {
    return Key.wrap(encodeArgument("KEY", argument)).getBytes();
  }
}
