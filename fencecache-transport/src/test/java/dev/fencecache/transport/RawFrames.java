package dev.fencecache.transport;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.message.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;

/** Speaks the protocol on a blocking socket, as a peer with its own transport would. */
final class RawFrames {
  private static final MessageCodec CODEC = new MessageCodec();

  private RawFrames() {}

  static void writeMessage(Socket socket, Message message) throws IOException {
    ByteBuf frame = Unpooled.buffer().writeInt(0);
    CODEC.encodeMessage(message, frame);
    frame
        .setInt(0, frame.writerIndex() - Integer.BYTES)
        .readBytes(socket.getOutputStream(), frame.readableBytes());
  }

  static Message readMessage(Socket socket) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    return CODEC.decodeMessage(Unpooled.wrappedBuffer(input.readNBytes(input.readInt())));
  }
}
