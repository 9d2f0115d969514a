package dev.fencecache.cli.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A load balancer whose first gateway fails after a commit: it closes the connection instead of
 * delivering the first integer reply, and sends later connections to the second gateway.
 */
final class ReplyDroppingProxy implements AutoCloseable {
  private static final Pattern INTEGER_REPLY = Pattern.compile("(?:^|\n):(\\d+)\r\n\\z");

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private volatile String droppedVersion;

  ReplyDroppingProxy(int firstPort, int secondPort) throws IOException {
    Thread.startVirtualThread(() -> acceptConnections(firstPort, secondPort));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  String getDroppedVersion() {
    return droppedVersion;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections(int firstPort, int secondPort) {
    try {
      while (true) {
        Socket caller = listener.accept();
        var gateway =
            new Socket(
                InetAddress.getLoopbackAddress(), droppedVersion == null ? firstPort : secondPort);
        Thread.startVirtualThread(() -> copyBytes(caller, gateway, text -> false));
        Thread.startVirtualThread(() -> copyBytes(gateway, caller, this::tryDropReply));
      }
    } catch (IOException e) {
      // The listener is closed.
    }
  }

  private boolean tryDropReply(String text) {
    Matcher reply = INTEGER_REPLY.matcher(text);
    if (droppedVersion != null || !reply.find()) {
      return false;
    }
    droppedVersion = reply.group(1);
    return true;
  }

  private static void copyBytes(Socket source, Socket target, Predicate<String> dropCondition) {
    try (source;
        target) {
      byte[] buffer = new byte[65_536];
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        if (dropCondition.test(new String(buffer, 0, count, ISO_8859_1))) {
          return;
        }
        target.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException e) {
      // The other direction has closed both sockets.
    }
  }
}
