package dev.fencecache.core.text;

import java.nio.charset.StandardCharsets;

/** Encodes users' text without altering it. */
public final class Utf8 {
  private Utf8() {}

  /**
   * Returns the UTF-8 encoding of {@code text}.
   *
   * @param name what the error message calls the text
   * @throws IllegalArgumentException for an unpaired surrogate, which {@link String#getBytes} would
   *     replace with a question mark
   */
  public static byte[] encodeText(String name, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        if (!Character.isSupplementaryCodePoint(text.codePointAt(index))) {
          throw new IllegalArgumentException(name + " has an unpaired surrogate at index=" + index);
        }
        index++;
      }
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
