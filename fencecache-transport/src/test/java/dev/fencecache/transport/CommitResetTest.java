package dev.fencecache.transport;

import static dev.fencecache.transport.RawFrames.readMessage;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.message.OriginMessage.CommitRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitResetTest extends TransportFixture {
  @Test
  void resetsConnectionThatHasCarriedACommit() throws IOException {
    var write = new Write(Key.of("key"), null, Write.ANY_VERSION);
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = listener.getLocalPort();
      var peer = new Peer(settings);
      try (Socket socket = listener.accept()) {
        peer.send(
            new CommitRequest(1, new TransactionRequest(new RequestId(1, 1), List.of(write))));
        while (!(readMessage(socket) instanceof CommitRequest)) {
          // Skips the handshake.
        }

        peer.runtime.execute(peer.connection::close);

        assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketException.class);
      }
    }
  }
}
