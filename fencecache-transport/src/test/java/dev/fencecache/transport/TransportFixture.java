package dev.fencecache.transport;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.Permission;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A server that answers a get with the largest value and all else with a pong, and its peers. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class TransportFixture {
  static final String CREDENTIAL = "reader-secret";
  static final String NODE_CREDENTIAL = "node-secret";
  static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  static final String CLOSED = "closed";
  private final List<NettyRuntime> runtimes = new ArrayList<>();
  final TransportSettings settings =
      TransportSettings.createDefault()
          .withCredential(CREDENTIAL)
          .withAccessPolicy(
              AccessPolicy.NONE
                  .withGrant(CREDENTIAL, Permission.READ)
                  .withGrant(NODE_CREDENTIAL, Permission.READ, Permission.NODE));
  @TempDir Path directory;
  NettyRuntime server;
  int port;

  final class Peer implements ConnectionHandler {
    final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    final NettyRuntime runtime;
    final Connection connection;

    Peer(TransportSettings peerSettings) {
      runtime = startRuntime("client-" + runtimes.size(), peerSettings);
      connection =
          runtime.call(
              () -> runtime.connect(new Member("cache-1", Role.CACHE, "localhost", port), this));
    }

    void send(Message message) {
      runtime.execute(() -> connection.send(message));
    }

    Object exchange(Message message) throws InterruptedException {
      send(message);
      return events.take();
    }

    @Override
    public void onMessage(Connection source, Message message) {
      events.add(message instanceof CacheMessage.Hit hit ? hit.callId() : message);
    }

    @Override
    public void onClose(Connection source) {
      events.add(CLOSED);
    }
  }

  NettyRuntime startRuntime(String id, TransportSettings runtimeSettings) {
    var runtime = new NettyRuntime(id, runtimeSettings);
    runtimes.add(runtime);
    return runtime;
  }

  void startServer(TransportSettings serverSettings) {
    var largestAnswer = new Answer(1, new byte[Limits.MAX_VALUE_BYTES], 1, 1, 1);
    server = startRuntime("cache-1", serverSettings);
    port =
        server
            .listen(
                ANY_PORT,
                (connection, message) ->
                    connection.send(
                        message instanceof CacheMessage.Get
                            ? new CacheMessage.Hit(message.callId(), largestAnswer)
                            : new ControlMessage.Pong(message.callId(), 0)))
            .getPort();
  }

  @AfterEach
  void closeRuntimes() {
    runtimes.forEach(NettyRuntime::close);
  }

  /** Starts {@code mainClass} in a JVM that may open {@code descriptorLimit} files. */
  static Process startJvm(int descriptorLimit, String option, Class<?> mainClass)
      throws IOException {
    return new ProcessBuilder(
            "sh",
            "-c",
            "ulimit -n " + descriptorLimit + " && exec \"$@\"",
            "sh",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--sun-misc-unsafe-memory-access=allow",
            option,
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}
