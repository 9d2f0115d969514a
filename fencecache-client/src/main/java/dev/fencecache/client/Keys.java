package dev.fencecache.client;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.text.Utf8;

/** Converts the keys that applications pass. */
final class Keys {
  private Keys() {}

  static Key fromText(String text) {
    return Key.wrap(Utf8.encodeText("key", text));
  }

  static Key fromBytes(byte[] bytes) {
    return Key.wrap(bytes.clone());
  }
}
