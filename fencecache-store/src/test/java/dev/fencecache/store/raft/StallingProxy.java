package dev.fencecache.store.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;

/**
 * Forwards TCP connections to a target, like a path that drops large packets. A connection stalls
 * at its first large read and is closed later, while other connections continue.
 */
final class StallingProxy implements AutoCloseable {
  private static final int MAX_READ_BYTES = 8 * 1024;

  /** Stands for the sender's {@code TCP_USER_TIMEOUT}. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(4);

  private final ServerSocket listener;
  private final InetSocketAddress target;

  StallingProxy(InetSocketAddress target) throws IOException {
    this.listener = new ServerSocket(0, 0, target.getAddress());
    this.target = target;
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

  private static void copyBytes(Socket source, Socket destination) {
    var buffer = new byte[128 * 1024];
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      for (int byteCount; (byteCount = source.getInputStream().read(buffer)) >= 0; ) {
        if (byteCount > MAX_READ_BYTES) {
          Thread.sleep(STALL_TIMEOUT);
          return;
        }
        destination.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException | InterruptedException _) {
      // A peer has closed the connection.
    }
  }
}
