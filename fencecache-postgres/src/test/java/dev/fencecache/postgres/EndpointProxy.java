package dev.fencecache.postgres;

import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.local.LocalServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** An address that a platform moves between servers. Open connections stay with their server. */
final class EndpointProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 64, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final boolean forwardsClose;
  private volatile LocalServer target;
  private volatile long maxByteCount = Long.MAX_VALUE;

  /**
   * Without {@code forwardsClose}, a stopped server's connections go silent as if its host failed.
   */
  EndpointProxy(LocalServer target, boolean forwardsClose) throws IOException {
    this.target = target;
    this.forwardsClose = forwardsClose;
    Thread.startVirtualThread(this::acceptConnections);
  }

  JdbcUrl getUrl() {
    return new JdbcUrl(target.getUrl().replaceFirst(":\\d+/", ":" + listener.getLocalPort() + "/"));
  }

  void setTarget(LocalServer newTarget) {
    target = newTarget;
  }

  /** Makes each direction of a connection stop reading after {@code byteCount} bytes. */
  void stallAfterBytes(long byteCount) {
    maxByteCount = byteCount;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    sockets.forEach(EndpointProxy::closeSocket);
  }

  private void acceptConnections() {
    try {
      while (true) {
        connectClient(listener.accept());
      }
    } catch (IOException e) {
      // The listener was closed.
    }
  }

  private void connectClient(Socket client) {
    try {
      var server =
          new Socket(InetAddress.getLoopbackAddress(), new JdbcUrl(target.getUrl()).getPort());
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      sockets.addAll(List.of(client, server));
      Thread.startVirtualThread(() -> copyBytes(client, server, true));
      Thread.startVirtualThread(() -> copyBytes(server, client, forwardsClose));
    } catch (IOException e) {
      closeSocket(client);
    }
  }

  private void copyBytes(Socket source, Socket destination, boolean closesDestination) {
    try {
      var buffer = new byte[16_384];
      long byteCount = 0;
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; byteCount += length) {
        if (byteCount > maxByteCount) {
          return;
        }
        destination.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException e) {
      // A reset ends the connection like the end of its stream.
    }
    if (closesDestination) {
      closeSocket(destination);
    }
  }

  private static void closeSocket(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
