package dev.fencecache.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.benchmarks.store.StoreCluster;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.AdminClient;
import dev.fencecache.launcher.JvmOptions;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.node.NodeMain;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.transport.NettyRuntime;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DescriptorLimitIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int DESCRIPTOR_LIMIT = 1024;
  private static final int CONNECTION_COUNT = 1500;
  private static final String RESTARTED_ID = "primary-1";

  private final Map<String, Process> processes = new HashMap<>();
  private final List<SocketChannel> sockets = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void releaseResources() throws IOException, InterruptedException {
    for (SocketChannel socket : sockets) {
      socket.close();
    }
    for (Process process : processes.values()) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void groupCommitsAndReadmitsMemberWhileCallersHoldEveryConnection() throws Exception {
    ClusterConfig.Builder config = ClusterConfig.builder().storeMinLog(ByteSize.ofMebibytes(1));
    try (var store = new StoreCluster(directory, 0, config, /* separateAddresses= */ false)) {
      LocalCluster cluster = store.getCluster();
      startMembers(cluster, cluster.getNodeIds());
      try (FenceCacheClient client =
              cluster
                  .getDeployment()
                  .createClientBuilder(Permission.COMMIT)
                  .timeout(Duration.ofSeconds(30))
                  .build();
          var idleClients =
              new NettyRuntime(
                  "idle", cluster.getDeployment().createTransportSettings(Permission.READ))) {
        commitSeveralSegments(client, 200_000);
        for (MemberConfig member : cluster.getConfig().members()) {
          openIdleClients(idleClients, member);
          openSilentSockets(member.host(), member.adminPort(), DESCRIPTOR_LIMIT / 2);
          openSilentSockets(member.host(), member.port(), CONNECTION_COUNT);
        }

        commitSeveralSegments(client, 200_001);
        processes.get(RESTARTED_ID).destroyForcibly().waitFor();
        cluster.wipeNode(RESTARTED_ID);
        startMembers(cluster, List.of(RESTARTED_ID));
        commitSeveralSegments(client, 200_002);

        for (String id : cluster.getNodeIds()) {
          assertThat(processes.get(id).isAlive()).as(id).isTrue();
          assertThat(getLogFile(id)).content().doesNotContain("Too many open files");
        }
      }
    }
  }

  private void startMembers(LocalCluster cluster, List<String> ids) throws IOException {
    for (String id : ids) {
      ProcessBuilder builder =
          NodeMain.createCommand(
              JvmOptions.create(cluster.getConfig(), Role.PRIMARY_GROUP),
              NodeMain.createArguments(
                  cluster.getDirectory().getConfigFile(),
                  id,
                  cluster.getDirectory().getNodeDirectory(id)));
      builder.command().addAll(0, List.of("prlimit", "--nofile=" + DESCRIPTOR_LIMIT));
      processes.put(
          id,
          OwnedProcesses.start(
              builder.redirectErrorStream(true).redirectOutput(getLogFile(id).toFile())));
    }
    try (var admin = new AdminClient(cluster.getDeployment())) {
      for (String id : ids) {
        BooleanSupplier isServing =
            () ->
                admin
                    .fetchStatus(cluster.getConfig().getMember(id))
                    .join()
                    .filter(status -> status.state() == NodeState.SERVING)
                    .isPresent();
        assertThat(Polling.waitUntil(TIMEOUT, isServing)).as("%s serves", id).isTrue();
      }
    }
  }

  /** Opens authenticated connections until the member has refused some. */
  private static void openIdleClients(NettyRuntime runtime, MemberConfig member) {
    var closedCount = new AtomicInteger();
    var handler =
        new ConnectionHandler() {
          @Override
          public void onMessage(Connection connection, Message message) {}

          @Override
          public void onClose(Connection connection) {
            closedCount.incrementAndGet();
          }
        };
    for (int count = 0; count < CONNECTION_COUNT; count++) {
      runtime.call(() -> runtime.connect(member.toMember(), handler));
    }
    assertThat(
            Polling.waitUntil(
                TIMEOUT, () -> closedCount.get() > CONNECTION_COUNT - DESCRIPTOR_LIMIT))
        .as("%s refuses clients", member.id())
        .isTrue();
  }

  private void openSilentSockets(String host, int port, int socketCount) throws IOException {
    for (int count = 0; count < socketCount; count++) {
      SocketChannel socket = SocketChannel.open();
      sockets.add(socket);
      socket.configureBlocking(false);
      socket.connect(new InetSocketAddress(host, port));
    }
  }

  /** Each new segment and snapshot needs a descriptor. */
  private static void commitSeveralSegments(FenceCacheClient client, int valueBytes) {
    for (int count = 0; count < 20; count++) {
      client.commitValue("key", new byte[valueBytes]);
    }
    assertThat(client.get("key", ReadOptions.primary()).getValue()).hasSize(valueBytes);
  }

  private Path getLogFile(String id) {
    return directory.resolve(id + ".log");
  }
}
