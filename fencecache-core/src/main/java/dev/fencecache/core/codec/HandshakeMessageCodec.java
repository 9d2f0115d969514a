package dev.fencecache.core.codec;

import dev.fencecache.core.message.HandshakeMessage;
import java.util.BitSet;

/** Wire encodings of {@link HandshakeMessage}. */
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
  }
}
