package dev.fencecache.postgres;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.ViewTemplate;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Converts a view's value as PostgreSQL returns it to a {@link ViewTemplate}. */
final class TemplateEncoder {
  private TemplateEncoder() {}

  /**
   * Throws {@link IllegalArgumentException} if a key is too long.
   *
   * @param value JSON in which each reference is its key between two NUL bytes
   */
  static byte[] encodeTemplate(byte[] value, int flags) {
    int[] delimiters =
        IntStream.range(0, value.length).filter(index -> value[index] == 0).toArray();
    var text = new ByteArrayOutputStream(value.length);
    var textOffsets = new int[delimiters.length / 2];
    var keys = new ArrayList<Key>();
    int textStart = 0;
    for (int index = 0; index < textOffsets.length; index++) {
      int textEnd = delimiters[2 * index];
      int keyEnd = delimiters[2 * index + 1];
      text.write(value, textStart, textEnd - textStart);
      textOffsets[index] = text.size();
      keys.add(Key.wrap(Arrays.copyOfRange(value, textEnd + 1, keyEnd)));
      textStart = keyEnd + 1;
    }
    text.write(value, textStart, value.length - textStart);
    return ViewTemplate.encode(text.toByteArray(), textOffsets, keys, flags);
  }
}
