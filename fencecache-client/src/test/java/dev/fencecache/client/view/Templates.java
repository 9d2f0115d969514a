package dev.fencecache.client.view;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.ViewTemplate;
import java.util.ArrayList;

/** Builds templates for tests. */
public final class Templates {
  private Templates() {}

  /** Encodes ASCII text in which each reference is its key in angle brackets. */
  public static byte[] encodeTemplate(String source) {
    return encodeTemplate(source, 0);
  }

  static byte[] encodeTemplate(String source, int flags) {
    String[] segments = source.split("[<>]", -1);
    var text = new StringBuilder(segments[0]);
    var textOffsets = new int[segments.length / 2];
    var keys = new ArrayList<Key>();
    for (int index = 0; index < textOffsets.length; index++) {
      textOffsets[index] = text.length();
      keys.add(Key.of(segments[2 * index + 1]));
      text.append(segments[2 * index + 2]);
    }
    return ViewTemplate.encode(text.toString().getBytes(US_ASCII), textOffsets, keys, flags);
  }
}
