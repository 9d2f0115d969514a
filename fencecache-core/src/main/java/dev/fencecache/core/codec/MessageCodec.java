package dev.fencecache.core.codec;

import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.UnknownMessage;
import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a message as a type byte and its fields. Thread-safe once registration has ended.
 *
 * <p>Releases stay compatible under two kinds of change. A new type gets an id that was never used;
 * peers tell each other which ids they know. A new field goes at the end of its message and is read
 * with {@link WireReader#readAppended}; an earlier release skips it, so a field whose omission
 * would be unsafe needs a new type instead, as does any other change.
 */
public class MessageCodec {
  /** The largest encoded message; the largest transaction fits in it. */
  public static final int MAX_MESSAGE_BYTES = 24 * 1024 * 1024;

  /** Type ids from here to 255 belong to database implementations. */
  public static final int FIRST_DATABASE_TYPE_ID = 128;

  static final int TYPE_ID_COUNT = 256;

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
  private final @Nullable MessageType<?>[] typesById = new MessageType<?>[TYPE_ID_COUNT];

  /** Creates a codec for the control, origin, stream and cache messages. */
  @SuppressWarnings("this-escape") // Registration uses only a final method.
  public MessageCodec() {
    HandshakeMessageCodec.registerTypes(this);
    ControlMessageCodec.registerTypes(this);
    OriginMessageCodec.registerTypes(this);
    StreamMessageCodec.registerTypes(this);
    CacheMessageCodec.registerTypes(this);
    FeedMessageCodec.registerTypes(this);
  }

  public final <T extends Message> void registerType(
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

  public HandshakeMessage.Capabilities getCapabilities() {
    var typeIds = new BitSet();
    typesByClass.values().forEach(type -> typeIds.set(type.id()));
    return new HandshakeMessage.Capabilities(typeIds);
  }

  /** Returns the registered message classes that a peer with {@code capabilities} cannot decode. */
  public Set<Class<?>> findMissingClasses(HandshakeMessage.Capabilities capabilities) {
    Set<Class<?>> missing = new HashSet<>();
    for (MessageType<?> type : typesByClass.values()) {
      if (!capabilities.typeIds().get(type.id())) {
        missing.add(type.messageClass());
      }
    }
    return Set.copyOf(missing);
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
    return type == null
        ? new UnknownMessage(typeId)
        : WireReader.decodeKnownFields(buffer, type.decoder());
  }
}
