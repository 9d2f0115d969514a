package dev.fencecache.transport;

import static dev.fencecache.transport.RawFrames.readMessage;
import static dev.fencecache.transport.RawFrames.writeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage.Ping;
import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server answers a ping with a small hit, and a get with the largest. */
@Timeout(120)
@EnabledIf("io.netty.channel.epoll.Epoll#isAvailable")
class SharedMemoryTest {
  private static final long CLOSED = -1;
  private static final TransportSettings SETTINGS =
      TransportSettings.createDefault()
          .withAccessPolicy(AccessPolicy.NONE.withGrant(AccessPolicy.ANONYMOUS, Permission.READ))
          .withLimits(1000, MessageCodec.MAX_MESSAGE_BYTES);

  private final ByteBuffer storage = ByteBuffer.allocateDirect(Limits.MAX_VALUE_BYTES);
  private final NettyRuntime server = new NettyRuntime("cache-1", SETTINGS);
  private final NettyRuntime client = new NettyRuntime("client-1", SETTINGS);
  private final int port =
      server
          .listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), this::sendReply)
          .getPort();
  private volatile long lastServedCallId;

  @AfterEach
  void closeRuntimes() {
    client.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losesNoWakeup(boolean paced) throws Exception {
    if (paced) {
      server.enablePacing(Duration.ofNanos(100_000), 0.2);
      client.enablePacing(Duration.ofNanos(100_000), 0.2);
    }
    Peer peer = new Peer().upgradeConnection();
    for (long callId = 1; callId <= 10_000; callId++) {
      peer.sendMessage(new Ping(callId));
      assertThat(peer.callIds.take()).isEqualTo(callId);
      if (callId % 100 == 0) {
        Thread.sleep(2);
      }
    }
  }

  @Test
  void deliversRepliesInOrderWhenTheyExceedTheBufferLimit() throws Exception {
    Peer peer = new Peer().upgradeConnection();
    for (long callId = 1; callId <= 20_000; callId++) {
      peer.sendMessage(
          callId % 100 == 1
              ? new CacheMessage.Get(callId, Key.of("large"), 1, 1)
              : new Ping(callId));
    }
    for (long callId = 1; callId <= 20_000; callId++) {
      assertThat(peer.callIds.take()).isEqualTo(callId);
    }
  }

  @Test
  void keepsQueuedRepliesWhenRequestsFillTheRingDuringTheSwitch() throws Exception {
    int burstCount = 10;
    int burstSize = 12_000;
    server.setFaults(new InjectedFaults(Set.of(), 200, 0, 0, InjectedFaults.UNTHROTTLED));
    var peer = new Peer();
    for (long burstIndex = 0; burstIndex < burstCount; burstIndex++) {
      LongStream callIds = LongStream.range(burstIndex * burstSize, (burstIndex + 1) * burstSize);
      client.execute(() -> callIds.mapToObj(Ping::new).forEach(peer.connection::send));
      Thread.sleep(100);
    }

    for (long callId = 0; callId < (long) burstCount * burstSize; callId++) {
      assertThat(peer.callIds.take()).isEqualTo(callId);
    }
    waitUntil(() -> countUpgrades(client) == 1);
  }

  @Test
  void holdsMessagesUntilAPartitionEnds() throws Exception {
    Peer peer = new Peer().upgradeConnection();
    server.setFaults(new InjectedFaults(Set.of("client-1"), 0, 0, 0, InjectedFaults.UNTHROTTLED));
    peer.sendMessage(new Ping(2));
    assertThat(peer.callIds.poll(200, TimeUnit.MILLISECONDS)).isNull();

    server.setFaults(InjectedFaults.NONE);
    assertThat(peer.callIds.take()).isEqualTo(2);
  }

  @Test
  void deliversTheLastMessageAndFreesTheMemoryWhenThePeerCloses() throws Exception {
    Peer peer = new Peer().upgradeConnection();
    long mappingCount = countMappings("fencecache-connection-");

    // The server's loop finds the message and the end of its socket in the same iteration.
    server.call(
        () ->
            client.call(
                () -> {
                  peer.connection.send(new Ping(7));
                  peer.connection.close();
                  return true;
                }));

    waitUntil(() -> countMappings("fencecache-connection-") <= mappingCount - 2);
    assertThat(lastServedCallId).isEqualTo(7);
  }

  @Test
  void keepsConnectionsBeyondTheLimitOnTheirSockets() throws Exception {
    Peer first = new Peer().upgradeConnection();
    for (int count = 1; count < SharedMemoryPoller.MAX_LINK_COUNT; count++) {
      new Peer().upgradeConnection();
    }
    var last = new Peer();
    for (int count = 0; count < 20; count++) {
      last.exchangePings();
    }
    assertThat(countUpgrades(server)).isEqualTo(SharedMemoryPoller.MAX_LINK_COUNT);

    client.execute(first.connection::close);
    assertThat(first.callIds.take()).isEqualTo(CLOSED);
    last.upgradeConnection();
  }

  @Test
  void withdrawsAnOfferThatThePeerIgnores() throws Exception {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      UUID fileId = requestOffer(socket);

      waitUntil(() -> countMappings(fileId.toString()) == 0);

      assertThat(SharedMemoryFile.resolvePath(fileId)).doesNotExist();
      writeMessage(socket, new Ping(2));
      assertThat(readMessage(socket).callId()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesOnlyTheConnectionThatCorruptsOrNeverClaimsItsMemory(boolean claimed) throws Exception {
    Peer otherPeer = new Peer().upgradeConnection();
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      UUID fileId = requestOffer(socket);
      if (claimed) {
        SharedMemoryFile file = SharedMemoryFile.claim(fileId);
        while (file.memory().hasRemaining()) {
          file.memory().put((byte) -1);
        }
        file.release();
      }
      writeMessage(socket, new HandshakeMessage.Wakeup());

      socket.getInputStream().readAllBytes();
      waitUntil(() -> countMappings(fileId.toString()) == 0);
    }
    otherPeer.exchangePings();
    assertThat(server.getMetrics().getCounter("internal_errors_total").getCount()).isZero();
  }

  static long countUpgrades(NettyRuntime runtime) {
    return runtime.getMetrics().getCounter("shared_memory_connections_total").getCount();
  }

  private void sendReply(Connection connection, Message request) {
    lastServedCallId = request.callId();
    int valueBytes = request instanceof Ping ? 10 : storage.capacity();
    connection.sendHit(new BorrowedHit(request.callId(), 2, 3, 4, 5, storage, 0, valueBytes));
  }

  private static UUID requestOffer(Socket socket) throws IOException {
    writeMessage(
        socket,
        new HandshakeMessage.Hello(
            HandshakeMessage.PROTOCOL_VERSION, "client-2", AccessPolicy.ANONYMOUS));
    for (int count = 0; count < SharedMemoryUpgrade.WINDOW_HIT_COUNT; count++) {
      writeMessage(socket, new Ping(1));
    }
    while (true) {
      if (readMessage(socket) instanceof HandshakeMessage.SharedMemoryOffer offer) {
        return offer.fileId();
      }
    }
  }

  private static long countMappings(String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(line -> line.contains(name))
        .count();
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(10);
    }
  }

  private final class Peer implements ConnectionHandler {
    final BlockingQueue<Long> callIds = new LinkedBlockingQueue<>();
    final Connection connection =
        client.call(
            () -> client.connect(new Member("cache-1", Role.CACHE, "localhost", port), this));

    Peer upgradeConnection() throws InterruptedException {
      long oldCount = countUpgrades(client);
      while (countUpgrades(client) == oldCount) {
        exchangePings();
      }
      return this;
    }

    void exchangePings() throws InterruptedException {
      for (long callId = 1; callId <= 64; callId++) {
        sendMessage(new Ping(callId));
      }
      for (long callId = 1; callId <= 64; callId++) {
        assertThat(callIds.take()).isEqualTo(callId);
      }
    }

    void sendMessage(Message message) {
      client.execute(() -> connection.send(message));
    }

    @Override
    public void onMessage(Connection source, Message message) {
      callIds.add(message.callId());
    }

    @Override
    public void onClose(Connection source) {
      callIds.add(CLOSED);
    }
  }
}
