package dev.fencecache.core.codec;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link WireWriter} wrote. The input is untrusted: no length is believed beyond the
 * bytes that remain.
 */
public final class WireReader {
  private final ByteBuf buffer;

  private WireReader(ByteBuf buffer) {
    this.buffer = buffer;
  }

  /** Decodes all readable bytes of {@code buffer}, or throws {@link MalformedMessageException}. */
  public static <T> T decodeFully(ByteBuf buffer, Function<WireReader, T> decoder) {
    T result = decodeKnownFields(buffer, decoder);
    if (buffer.isReadable()) {
      throw new MalformedMessageException(
          "trailing_bytes=" + buffer.readableBytes() + " must be 0");
    }
    return result;
  }

  /** Like {@link #decodeFully}, but ignores the fields that a later release has appended. */
  public static <T> T decodeKnownFields(ByteBuf buffer, Function<WireReader, T> decoder) {
    try {
      return decoder.apply(new WireReader(buffer));
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedMessageException("the encoding is truncated", e);
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Reads a final field, or returns {@code absentValue} if the sender's release predates it. */
  public <T> T readAppended(Function<WireReader, T> decoder, T absentValue) {
    return buffer.isReadable() ? decoder.apply(this) : absentValue;
  }

  public boolean readBoolean() {
    return buffer.readBoolean();
  }

  public int readInt() {
    return buffer.readInt();
  }

  public long readLong() {
    return buffer.readLong();
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = buffer.readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedMessageException("a varint exceeds 64 bits");
  }

  public long[] readVarLongs(int maxCount) {
    long[] values = new long[checkLength(readInt(), maxCount)];
    Arrays.setAll(values, index -> readVarLong());
    return values;
  }

  public long[] readLongs(int maxCount) {
    LongBuffer longs = ByteBuffer.wrap(readBytes(Integer.MAX_VALUE)).asLongBuffer();
    Limits.checkRange("length", longs.remaining(), 0, maxCount);
    long[] values = new long[longs.remaining()];
    longs.get(values);
    return values;
  }

  public byte[] readBytes(int maxLength) {
    return readArray(readInt(), maxLength);
  }

  public byte @Nullable [] readNullableBytes(int maxLength) {
    int length = readInt();
    return length == -1 ? null : readArray(length, maxLength);
  }

  public String readString() {
    return new String(readBytes(Limits.MAX_VALUE_BYTES), StandardCharsets.UTF_8);
  }

  public Key readKey() {
    return Key.wrap(readArray(buffer.readUnsignedShort(), Limits.MAX_KEY_BYTES));
  }

  public <T extends Enum<T>> T readEnum(T[] constants) {
    int index = buffer.readUnsignedByte();
    Limits.checkRange("enum_index", index, 0, constants.length - 1L);
    return constants[index];
  }

  public <T> @Nullable T readNullable(Function<WireReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }

  public <T> List<T> readList(int maxCount, Function<WireReader, T> decoder) {
    int count = checkLength(readInt(), maxCount);
    var values = new ArrayList<T>(Math.min(count, 1024));
    for (int index = 0; index < count; index++) {
      values.add(decoder.apply(this));
    }
    return values;
  }

  private byte[] readArray(int length, int maxLength) {
    byte[] bytes = new byte[checkLength(length, maxLength)];
    buffer.readBytes(bytes);
    return bytes;
  }

  private int checkLength(int length, int maxLength) {
    Limits.checkRange("length", length, 0, Math.min(maxLength, buffer.readableBytes()));
    return length;
  }
}
