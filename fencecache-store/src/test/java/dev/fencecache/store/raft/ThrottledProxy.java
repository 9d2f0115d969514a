package dev.fencecache.store.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;

/** Forwards TCP connections to a target, each at a limited rate. */
final class ThrottledProxy implements AutoCloseable {
  private final ServerSocket listener;
  private final InetSocketAddress target;
  private final int bytesPerSecond;

  ThrottledProxy(InetSocketAddress target, int bytesPerSecond) throws IOException {
    this.listener = new ServerSocket(0, 0, target.getAddress());
    this.target = target;
    this.bytesPerSecond = bytesPerSecond;
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  /** Open connections end when one of their peers closes them. */
  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket caller = listener.accept();
        var callee = new Socket(target.getAddress(), target.getPort());
        Thread.ofPlatform().daemon().start(() -> copyBytes(caller, callee));
        Thread.ofPlatform().daemon().start(() -> copyBytes(callee, caller));
      }
    } catch (IOException _) {
      // The listener or the target is closed.
    }
  }

  private void copyBytes(Socket source, Socket destination) {
    var buffer = new byte[128 * 1024];
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      for (int byteCount; (byteCount = source.getInputStream().read(buffer)) >= 0; ) {
        Thread.sleep(Duration.ofSeconds(byteCount).dividedBy(bytesPerSecond));
        destination.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException | InterruptedException _) {
      // A peer has closed the connection.
    }
  }
}
