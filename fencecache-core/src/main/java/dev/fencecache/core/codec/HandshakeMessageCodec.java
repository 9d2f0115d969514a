package dev.fencecache.core.codec;

import dev.fencecache.core.message.HandshakeMessage;
import java.util.BitSet;

/** Wire encodings of {@link HandshakeMessage}, with type ids 0 to 2. */
final class HandshakeMessageCodec {
  private HandshakeMessageCodec() {}

  static void registerTypes(MessageCodec codec) {
    codec.registerType(
        0,
        HandshakeMessage.Capabilities.class,
        (out, message) -> out.writeBytes(message.typeIds().toByteArray()),
        in ->
            new HandshakeMessage.Capabilities(
                BitSet.valueOf(in.readBytes(MessageCodec.TYPE_ID_COUNT / Byte.SIZE))));
    codec.registerType(
        1,
        HandshakeMessage.Hello.class,
        (out, message) ->
            out.writeInt(message.protocolVersion())
                .writeString(message.senderId())
                .writeString(message.credential()),
        in -> new HandshakeMessage.Hello(in.readInt(), in.readString(), in.readString()));
    codec.registerType(
        2,
        HandshakeMessage.HelloReply.class,
        (out, message) -> out.writeString(message.senderId()),
        in -> new HandshakeMessage.HelloReply(in.readString()));
  }
}
