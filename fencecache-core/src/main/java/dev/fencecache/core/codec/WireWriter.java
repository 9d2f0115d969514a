package dev.fencecache.core.codec;

import dev.fencecache.core.data.Key;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Appends big-endian primitives to a buffer. {@link WireReader} is its inverse. */
public final class WireWriter {
  private static final int MIN_EXACT_GROWTH_BYTES = 64 * 1024;
  private static final int TRAILING_FIELD_BYTES = 256;

  private final ByteBuf buffer;

  public WireWriter(ByteBuf buffer) {
    this.buffer = buffer;
  }

  public WireWriter writeBoolean(boolean value) {
    buffer.writeBoolean(value);
    return this;
  }

  public WireWriter writeInt(int value) {
    buffer.writeInt(value);
    return this;
  }

  public WireWriter writeLong(long value) {
    buffer.writeLong(value);
    return this;
  }

  /** Writes {@code value} as unsigned LEB128. */
  public WireWriter writeVarLong(long value) {
    long remainder = value;
    for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
      buffer.writeByte((int) remainder | 0x80);
    }
    buffer.writeByte((int) remainder);
    return this;
  }

  public WireWriter writeVarLongs(long[] values) {
    writeInt(values.length);
    for (long value : values) {
      writeVarLong(value);
    }
    return this;
  }

  public WireWriter writeLongs(long[] values) {
    var bytes = ByteBuffer.allocate(values.length * Long.BYTES);
    bytes.asLongBuffer().put(values);
    return writeBytes(bytes.array());
  }

  public WireWriter writeBytes(byte[] bytes) {
    return writeNullableBytes(bytes);
  }

  public WireWriter writeNullableBytes(byte @Nullable [] bytes) {
    if (bytes == null) {
      return writeInt(-1);
    }
    if (bytes.length > Math.max(buffer.capacity(), MIN_EXACT_GROWTH_BYTES)) {
      // Netty would round up to a power of two, doubling the memory of a frame with a 1 MiB value.
      buffer.capacity(buffer.writerIndex() + bytes.length + TRAILING_FIELD_BYTES);
    }
    buffer.writeInt(bytes.length).writeBytes(bytes);
    return this;
  }

  /** Appends the output of another writer. */
  void writeEncoded(byte[] bytes) {
    buffer.writeBytes(bytes);
  }

  public WireWriter writeString(String text) {
    return writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public WireWriter writeKey(Key key) {
    buffer.writeShort(key.getBytes().length).writeBytes(key.getBytes());
    return this;
  }

  @SuppressWarnings("EnumOrdinal") // Each encoded enum documents that its order is fixed.
  public WireWriter writeEnum(Enum<?> value) {
    buffer.writeByte(value.ordinal());
    return this;
  }

  public <T> WireWriter writeObject(T value, BiConsumer<WireWriter, T> encoder) {
    encoder.accept(this, value);
    return this;
  }

  public <T> WireWriter writeNullable(@Nullable T value, BiConsumer<WireWriter, T> encoder) {
    return value == null ? writeBoolean(false) : writeBoolean(true).writeObject(value, encoder);
  }

  public <T> WireWriter writeList(List<T> values, BiConsumer<WireWriter, T> encoder) {
    writeInt(values.size());
    for (T value : values) {
      encoder.accept(this, value);
    }
    return this;
  }
}
