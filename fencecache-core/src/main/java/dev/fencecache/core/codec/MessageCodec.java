package dev.fencecache.core.codec;

import dev.fencecache.core.message.Message;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes a message as a type byte and its fields. Thread-safe once registration has ended. */
public final class MessageCodec {
  /** The largest encoded message; the largest transaction fits in it. */
  public static final int MAX_MESSAGE_BYTES = 24 * 1024 * 1024;

  /** Type ids from here to 255 belong to database implementations. */
  public static final int FIRST_DATABASE_TYPE_ID = 128;

  private record MessageType<T extends Message>(
      int id,
      Class<T> messageClass,
      BiConsumer<WireWriter, T> encoder,
      Function<WireReader, T> decoder) {
    void encodeMessage(Message message, ByteBuf buffer) {
      encoder.accept(new WireWriter(buffer.writeByte(id)), messageClass.cast(message));
    }
  }

  private final Map<Class<?>, MessageType<?>> typesByClass = new HashMap<>();
  private final @Nullable MessageType<?>[] typesById = new MessageType<?>[256];

  /** Creates a codec for the control, origin, stream and cache messages. */
  public MessageCodec() {
    ControlMessageCodec.registerTypes(this);
    OriginMessageCodec.registerTypes(this);
    StreamMessageCodec.registerTypes(this);
    CacheMessageCodec.registerTypes(this);
  }

  public <T extends Message> void registerType(
      int typeId,
      Class<T> messageClass,
      BiConsumer<WireWriter, T> encoder,
      Function<WireReader, T> decoder) {
    if (typesById[typeId] != null) {
      throw new IllegalArgumentException("typeId=" + typeId + " is already registered");
    }
    var type = new MessageType<>(typeId, messageClass, encoder, decoder);
    typesById[typeId] = type;
    typesByClass.put(messageClass, type);
  }

  public void encodeMessage(Message message, ByteBuf buffer) {
    MessageType<?> type = typesByClass.get(message.getClass());
    if (type == null) {
      throw new IllegalArgumentException(
          "message class=" + message.getClass().getName() + " is not registered");
    }
    type.encodeMessage(message, buffer);
  }

  /** Decodes all readable bytes as one message, or throws {@link MalformedMessageException}. */
  public Message decodeMessage(ByteBuf buffer) {
    int typeId = buffer.isReadable() ? buffer.readUnsignedByte() : 0;
    MessageType<?> type = typesById[typeId];
    if (type == null) {
      throw new MalformedMessageException("type_id=" + typeId + " is unknown");
    }
    return WireReader.decodeFully(buffer, type.decoder());
  }
}
