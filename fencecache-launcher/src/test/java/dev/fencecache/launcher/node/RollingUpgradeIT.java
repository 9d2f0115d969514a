package dev.fencecache.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.Session;
import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.codec.WireReader;
import dev.fencecache.core.codec.WireWriter;
import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.transport.PortReservation;
import io.netty.buffer.ByteBuf;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades every node and then the client, under load, to a release that has one more message type
 * and one more field in every message.
 */
@Timeout(300)
class RollingUpgradeIT {
  private static final Topology TOPOLOGY = new Topology(3, 1, 2, 2, 0);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int WRITER_COUNT = 4;

  private final Map<String, Node> nodes = new HashMap<>();
  private final AtomicLong roundCount = new AtomicLong();
  private final Set<Boolean> observedFieldPresence = ConcurrentHashMap.newKeySet();
  private volatile FenceCacheClient client;
  private volatile boolean stopped;
  @TempDir Path directory;

  private record AddedMessage() implements Message {}

  private final class LaterCodec extends MessageCodec {
    private final MessageCodec delegate = Node.createCodec();

    LaterCodec() {
      delegate.registerType(255, AddedMessage.class, (_, _) -> {}, _ -> new AddedMessage());
    }

    @Override
    public HandshakeMessage.Capabilities getCapabilities() {
      return delegate.getCapabilities();
    }

    @Override
    public Set<Class<?>> findMissingClasses(HandshakeMessage.Capabilities capabilities) {
      return delegate.findMissingClasses(capabilities);
    }

    @Override
    public void encodeMessage(Message message, ByteBuf buffer) {
      delegate.encodeMessage(message, buffer);
      new WireWriter(buffer).writeBoolean(true);
    }

    @Override
    public Message decodeMessage(ByteBuf buffer) {
      Message message = delegate.decodeMessage(buffer);
      observedFieldPresence.add(
          WireReader.decodeFully(buffer, in -> in.readAppended(WireReader::readBoolean, false)));
      return message;
    }
  }

  @Test
  void failsNoCallAndKeepsEveryPromise() throws Exception {
    try (var ports = PortReservation.reserve(TOPOLOGY.countPorts())) {
      Deployment deployment =
          Deployment.createLocal(
              directory,
              TOPOLOGY,
              ClusterConfig.builder().cacheMemory(ByteSize.ofMebibytes(16)),
              ports.getPorts());
      try {
        deployment
            .config()
            .members()
            .forEach(member -> startNode(deployment, member.id(), Node.createCodec()));
        upgradeUnderLoad(deployment);
      } finally {
        nodes.values().forEach(Node::close);
      }
    }
    assertThat(observedFieldPresence).containsOnly(false, true);
  }

  private void upgradeUnderLoad(Deployment deployment) {
    try (var earlierClient = connectClient(deployment, new MessageCodec());
        var executor = Executors.newFixedThreadPool(WRITER_COUNT)) {
      client = earlierClient;
      List<CompletableFuture<Void>> writers =
          IntStream.range(0, WRITER_COUNT)
              .mapToObj(
                  index ->
                      CompletableFuture.runAsync(() -> countInRow("counter:" + index), executor))
              .toList();
      try {
        for (MemberConfig member : deployment.config().members()) {
          waitForLoad(writers);
          nodes.get(member.id()).close();
          startNode(deployment, member.id(), new LaterCodec());
        }
        waitForLoad(writers);
        try (var laterClient = connectClient(deployment, new LaterCodec())) {
          client = laterClient;
          waitForLoad(writers);
          stopped = true;
          writers.forEach(CompletableFuture::join);
        }
      } finally {
        stopped = true;
      }
    }
  }

  /** As the row's only writer, expects each read to return the last acknowledged count. */
  private void countInRow(String key) {
    String token = null;
    for (long count = 1; !stopped; count++) {
      Session session = client.resumeSession(token);
      session.commitValue(key, String.valueOf(count), Codec.UTF_8);
      assertThat(session.get(key).decode(Codec.UTF_8)).isEqualTo(String.valueOf(count));
      assertThat(session.get(key, ReadOptions.primary()).decode(Codec.UTF_8))
          .isEqualTo(String.valueOf(count));
      token = session.exportToken();
      roundCount.incrementAndGet();
    }
  }

  private void waitForLoad(List<CompletableFuture<Void>> writers) {
    assertThat(
            Polling.waitUntil(
                TIMEOUT,
                () ->
                    nodes.values().stream().allMatch(node -> node.getState() == NodeState.SERVING)))
        .isTrue();
    long targetCount = roundCount.get() + 10 * WRITER_COUNT;
    boolean progressed = Polling.waitUntil(TIMEOUT, () -> roundCount.get() >= targetCount);
    writers.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
    assertThat(progressed).isTrue();
  }

  private void startNode(Deployment deployment, String nodeId, MessageCodec codec) {
    nodes.put(
        nodeId,
        new Node(
            deployment,
            nodeId,
            directory.resolve(nodeId),
            InjectedFaults.NONE,
            RoleFactory::startServer,
            codec));
  }

  private static FenceCacheClient connectClient(Deployment deployment, MessageCodec codec) {
    return deployment
        .createClientBuilder(Permission.COMMIT)
        .transport(deployment.createTransportSettings(Permission.COMMIT).withCodec(codec))
        .timeout(TIMEOUT)
        .connectTimeout(TIMEOUT)
        .build();
  }
}
