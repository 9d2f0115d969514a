package dev.fencecache.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.sun.jdi.ThreadReference;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.Transaction;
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
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.transport.NettyRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Forces the race in which Ratis loses an acknowledged write: a follower checks the leader's term,
 * votes for a successor, and only then appends and acknowledges the entry.
 */
class LostWriteRaceIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Long enough for an election, and too short for the leader to give up on its followers. */
  private static final Duration STALL_DURATION = Duration.ofMillis(1100);

  private static final String KEY = "key";
  private static final byte[] VALUE = {1, 2, 3};

  @Test
  void keepsWriteThatFollowerAppendsDuringElection(@TempDir Path directory) throws Exception {
    try (var debugger = new AppendDebugger(TIMEOUT);
        LocalCluster cluster = createCluster(directory, debugger);
        var runtime =
            new NettyRuntime(
                "writer", cluster.getDeployment().createTransportSettings(Permission.COMMIT))) {
      for (String id : cluster.getNodeIds()) {
        cluster.startNode(id);
        debugger.acceptNode(id);
      }
      cluster.waitUntilServing(cluster.getNodeIds(), TIMEOUT);

      Message reply = commitDuringElection(cluster, debugger, runtime);

      try (FenceCacheClient client =
          cluster
              .getDeployment()
              .createClientBuilder(Permission.COMMIT)
              .timeout(TIMEOUT)
              .connectTimeout(TIMEOUT)
              .build()) {
        client.commitValue("later", VALUE);
        // On a slow machine, the leader can step down before the follower replies.
        assumeThat(reply).isInstanceOf(CommitReply.class);
        assertThat(client.get(KEY, ReadOptions.primary()).getValue())
            .as("acknowledged write")
            .isEqualTo(VALUE);
      }
    }
  }

  /** No client is connected yet, so no probe adds an entry and the stalled one is the write. */
  private static Message commitDuringElection(
      LocalCluster cluster, AppendDebugger debugger, NettyRuntime runtime) throws Exception {
    String leaderId = cluster.findLeader().orElseThrow();
    List<String> followerIds =
        cluster.getNodeIds().stream().filter(id -> !id.equals(leaderId)).sorted().toList();
    // Of two followers with equal logs, the one with the lower id campaigns.
    String candidateId = followerIds.getFirst();
    String voterId = followerIds.getLast();
    var reply = new CompletableFuture<Message>();
    Member leader = cluster.getConfig().toView().findMember(leaderId).orElseThrow();
    PeerLink link =
        runtime.call(
            () -> new PeerLink(runtime, leader, (connection, message) -> reply.complete(message)));
    assertThat(Polling.waitUntil(TIMEOUT, () -> runtime.call(link::isOpen))).isTrue();
    var transaction =
        new Transaction(
            new RequestId(1, 1), List.of(new Write(Key.of(KEY), VALUE, Write.ANY_VERSION)));

    debugger.setBreakpoint(voterId);
    blockPeers(cluster, leaderId, Set.of(candidateId));
    runtime.execute(() -> link.send(new CommitRequest(1, transaction)));
    ThreadReference stalledAppend = debugger.waitForAppend(voterId, TIMEOUT).orElseThrow();
    blockPeers(cluster, leaderId, Set.copyOf(followerIds));
    // A second append could only come from a successor that has received the voter's vote.
    var _ = debugger.waitForAppend(voterId, STALL_DURATION);
    stalledAppend.resume();
    Message result = reply.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    debugger.detachNode(voterId);
    cluster.killNode(leaderId);
    return result;
  }

  private static LocalCluster createCluster(Path directory, AppendDebugger debugger) {
    ClusterConfig.Builder config =
        ClusterConfig.builder()
            .faultInjection(true)
            .jvmOptions(Map.of(Role.PRIMARY_GROUP, List.of(debugger.getJvmOption())));
    return LocalCluster.create(
        directory.resolve("cluster"), new Topology(3, 0, 0, 0, 0), config, Lifetime.OWNED);
  }

  private static void blockPeers(LocalCluster cluster, String id, Set<String> peerIds) {
    cluster.setFaults(id, new InjectedFaults(peerIds, 0, 0, 0, InjectedFaults.UNTHROTTLED));
  }
}
