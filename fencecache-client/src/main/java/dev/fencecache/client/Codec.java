package dev.fencecache.client;

import dev.fencecache.core.text.Utf8;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.Function;

/** Converts between an application's type and stored bytes, on the application's thread. */
public interface Codec<T> {
  /** Text as UTF-8. Encoding an unpaired surrogate throws {@link IllegalArgumentException}. */
  Codec<String> UTF_8 =
      of(
          text -> Utf8.encodeText("value", text),
          bytes -> new String(bytes, StandardCharsets.UTF_8));

  /** Returns the bytes to store for {@code value}. */
  byte[] encode(T value);

  /** Decodes the remaining bytes of a read-only buffer. */
  T decode(ByteBuffer bytes);

  /** Returns a codec made of two functions. {@code decoder} receives an array of its own. */
  static <T> Codec<T> of(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
    return new Codec<>() {
      @Override
      public byte[] encode(T value) {
        return encoder.apply(value);
      }

      @Override
      public T decode(ByteBuffer bytes) {
        byte[] copy = new byte[bytes.remaining()];
        bytes.get(copy);
        return decoder.apply(copy);
      }
    };
  }
}
