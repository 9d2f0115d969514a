package dev.fencecache.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.ThreadReference;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage.CommitReply;
import dev.fencecache.core.message.OriginMessage.CommitRequest;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.NodeStatus;
import dev.fencecache.store.StoreCodec;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.raft.RaftMessage.Heartbeat;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import dev.fencecache.store.raft.RaftMessage.Request;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Forces the race in which Ratis loses an acknowledged write: a follower checks the leader's term,
 * votes for a successor, and only then appends and acknowledges the entry.
 *
 * <p>The members' election timeouts are minutes long, and the test starts the elections, so the
 * order of events does not depend on the machine's speed.
 */
class LostWriteRaceIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** How long a vote request gets to overtake the stalled append. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(4);

  private static final int FAILURE_TIMEOUT_MILLIS = 30_000;
  private static final String KEY = "key";
  private static final byte[] VALUE = {1, 2, 3};

  @Test
  void keepsWriteThatFollowerAppendsDuringElection(@TempDir Path directory) throws Exception {
    try (var debugger = new AppendDebugger(TIMEOUT);
        LocalCluster cluster = createCluster(directory, debugger)) {
      startMembers(cluster, debugger);
      for (String id : cluster.getNodeIds()) {
        waitUntil(() -> fetchMetric(cluster, id, "raft_startup_gate_open") == 1);
      }
      startElection(cluster, "primary-1", "primary-2", "primary-2", 0);
      cluster.waitUntilServing(cluster.getNodeIds(), TIMEOUT);

      assertThat(commitDuringElection(cluster, debugger)).isInstanceOf(CommitReply.class);

      try (FenceCacheClient client =
          cluster
              .getDeployment()
              .createClientBuilder(Permission.COMMIT)
              .timeout(TIMEOUT)
              .connectTimeout(TIMEOUT)
              .build()) {
        client.commitValue("later", VALUE);
        assertThat(client.get(KEY, ReadOptions.primary()).getValue())
            .as("acknowledged write")
            .isEqualTo(VALUE);
      }
    }
  }

  /**
   * Returns the reply to the write, after replacing the leader. No client is connected yet, so no
   * probe adds an entry and the stalled one is the write.
   */
  private static Message commitDuringElection(LocalCluster cluster, AppendDebugger debugger)
      throws Exception {
    String leaderId = cluster.findLeader().orElseThrow();
    List<String> followerIds =
        cluster.getNodeIds().stream().filter(id -> !id.equals(leaderId)).toList();
    String candidateId = followerIds.getFirst();
    String voterId = followerIds.getLast();
    var transaction =
        new TransactionRequest(
            new RequestId(1, 1), List.of(new Write(Key.of(KEY), VALUE, Write.ANY_VERSION)));
    debugger.setBreakpoint(voterId);
    blockPeer(cluster, leaderId, candidateId);
    blockPeer(cluster, candidateId, leaderId);

    var commit =
        new FutureTask<>(
            () ->
                callMember(
                    cluster,
                    "writer",
                    Permission.COMMIT,
                    leaderId,
                    new CommitRequest(1, transaction)));
    Thread.ofPlatform().start(commit);
    ThreadReference stalledAppend = debugger.waitForAppend(voterId, TIMEOUT).orElseThrow();
    startElection(
        cluster, candidateId, leaderId, voterId, fetchMetric(cluster, leaderId, "raft_term"));
    // A second append could only come from a successor that has received the voter's vote.
    boolean candidateElected = debugger.waitForAppend(voterId, OBSERVATION_PERIOD).isPresent();
    stalledAppend.resume();
    Message reply = commit.get();

    debugger.detachNode(voterId);
    cluster.killNode(leaderId);
    if (!candidateElected) {
      restartWithShortTimeout(cluster, debugger);
    }
    return reply;
  }

  private static void startMembers(LocalCluster cluster, AppendDebugger debugger) throws Exception {
    for (String id : cluster.getNodeIds()) {
      cluster.startNode(id);
      debugger.acceptNode(id);
    }
  }

  private static void restartWithShortTimeout(LocalCluster cluster, AppendDebugger debugger)
      throws Exception {
    for (String id : cluster.getNodeIds()) {
      cluster.killNode(id);
      cluster.setFaults(id, InjectedFaults.NONE);
    }
    Deployment.save(
        cluster.getDirectory().getConfigFile(),
        cluster.getConfig().toBuilder().storeFailureTimeoutMs(300).build());
    startMembers(cluster, debugger);
  }

  /** Makes a member campaign, as if the leader of {@code term} transferred leadership to it. */
  private static void startElection(
      LocalCluster cluster, String id, String leaderId, String senderId, long term)
      throws Exception {
    byte[] payload =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(RaftPeerId.valueOf(leaderId).toByteString())
                    .setRaftGroupId(
                        RaftGroupIdProto.newBuilder()
                            .setId(RaftGroupId.valueOf(StoreDirectory.GROUP_ID).toByteString())))
            .setLeaderLastEntry(TermIndexProto.newBuilder().setTerm(term))
            .build()
            .toByteArray();
    var senderHeartbeat =
        (Heartbeat) callMember(cluster, id, Permission.NODE, senderId, new Heartbeat(1));
    callMember(
        cluster,
        senderId,
        Permission.NODE,
        id,
        new Request(1, Procedure.START_ELECTION, payload, List.of(), senderHeartbeat.processId()));
    waitUntil(() -> fetchMetric(cluster, id, "raft_term") > term);
  }

  private static Message callMember(
      LocalCluster cluster, String senderId, Permission permission, String id, Message request)
      throws Exception {
    Member member = cluster.getConfig().getMember(id).toMember();
    var reply = new CompletableFuture<Message>();
    TransportSettings settings =
        cluster
            .getDeployment()
            .createTransportSettings(permission)
            .withCodec(StoreCodec.createCodec());
    try (var runtime = new NettyRuntime(senderId, settings)) {
      PeerLink link =
          runtime.call(
              () -> new PeerLink(runtime, member, (_, message) -> reply.complete(message)));
      waitUntil(() -> runtime.call(link::isOpen));
      runtime.execute(() -> link.send(request));
      return reply.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  private static long fetchMetric(LocalCluster cluster, String id, String name) {
    NodeStatus status = cluster.fetchStatuses(TIMEOUT).get(id);
    return status == null ? 0 : (long) status.sumMetric(name);
  }

  private static void waitUntil(BooleanSupplier condition) {
    assertThat(Polling.waitUntil(TIMEOUT, condition)).isTrue();
  }

  private static LocalCluster createCluster(Path directory, AppendDebugger debugger) {
    ClusterConfig.Builder config =
        ClusterConfig.builder()
            .faultInjection(true)
            .storeFailureTimeoutMs(FAILURE_TIMEOUT_MILLIS)
            .jvmOptions(Map.of(Role.PRIMARY_GROUP, List.of(debugger.getJvmOption())));
    return LocalCluster.create(
        directory.resolve("cluster"), new Topology(3, 0, 0, 0, 0), config, Lifetime.OWNED);
  }

  private static void blockPeer(LocalCluster cluster, String id, String peerId) {
    cluster.setFaults(id, new InjectedFaults(Set.of(peerId), 0, 0, 0, InjectedFaults.UNTHROTTLED));
  }
}
