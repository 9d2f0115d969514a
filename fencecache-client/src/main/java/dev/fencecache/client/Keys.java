package dev.fencecache.client;

import dev.fencecache.core.data.Key;

/** Converts the keys that applications pass. */
final class Keys {
  private Keys() {}

  static Key fromText(String text) {
    // UTF-8 encoding replaces an unpaired surrogate with '?', which would name another row.
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        if (!Character.isSupplementaryCodePoint(text.codePointAt(index))) {
          throw new IllegalArgumentException("key has an unpaired surrogate at index=" + index);
        }
        index++;
      }
    }
    return Key.of(text);
  }

  static Key fromBytes(byte[] bytes) {
    return Key.wrap(bytes.clone());
  }
}
