package dev.fencecache.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.benchmarks.store.StoreCluster;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.store.disk.StoreDirectory;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Applies one fault after another to the same store processes, over TLS and under load. After each,
 * no acknowledged write is lost, no probe was stale, and every member and the replica catch up.
 */
class StoreFaultIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int TABLE_MEBIBYTES = 16;

  @TempDir static Path directory;
  private static StoreCluster store;
  private static LocalCluster cluster;
  private static FenceCacheClient client;
  private static ChainedWriters writers;
  private static ProbeChecker probes;

  private String leaderId;
  private List<String> followerIds;

  @BeforeAll
  static void startLoad() {
    ClusterConfig.Builder config =
        ClusterConfig.builder()
            .tls(true)
            .faultInjection(true)
            .storeHeap(ByteSize.ofMebibytes(1024))
            .storeMinLog(ByteSize.ofMebibytes(8));
    store =
        new StoreCluster(directory.resolve("cluster"), 1, config, /* separateAddresses= */ true);
    cluster = store.getCluster();
    cluster.startAll(TIMEOUT);
    client =
        cluster
            .getDeployment()
            .createClientBuilder(Permission.COMMIT)
            .timeout(Duration.ofSeconds(30))
            .connectTimeout(TIMEOUT)
            .build();
    for (int index = 0; index < TABLE_MEBIBYTES; index++) {
      client.commitValue("large:" + index, new byte[Limits.MAX_VALUE_BYTES]);
    }
    writers = new ChainedWriters(client, TIMEOUT);
    probes = new ProbeChecker(cluster.getDeployment(), writers::getAcknowledgedPosition);
  }

  @AfterAll
  static void stopLoad() {
    try (var _ = store;
        var _ = client;
        var _ = writers;
        var checker = probes) {
      assertThat(checker.getReplyCount()).isPositive();
    }
  }

  @BeforeEach
  void findRoles() {
    waitUntil(
        () -> {
          leaderId = cluster.findLeader().orElse(null);
          return leaderId != null;
        });
    followerIds =
        cluster.getNodeIds(Role.PRIMARY_GROUP).stream().filter(id -> !id.equals(leaderId)).toList();
  }

  @AfterEach
  void restartNodesAndCheckPromises() {
    cluster.startAll(TIMEOUT);
    writers.assertAllChainsAdvance();
    long position = writers.getAcknowledgedPosition();
    for (String id : cluster.getNodeIds()) {
      waitUntil(() -> getMetric(id, "applied_position") >= (double) position);
    }
    assertThat(probes.getViolations()).isEmpty();
  }

  @Test
  void survivesKilledLeader() {
    cluster.killNode(leaderId);

    writers.assertAllChainsAdvance();
  }

  @Test
  void survivesPausedAndKilledFollowersWhileTheyForwardEntries() {
    cluster.pauseNode(waitForForwardingFollower());
    assertLoadContinues();
    cluster.getNodeIds(Role.PRIMARY_GROUP).forEach(cluster::resumeNode);
    restartNodesAndCheckPromises();

    cluster.killNode(waitForForwardingFollower());
    assertLoadContinues();
  }

  @Test
  void stoppingLeaderTransfersLeadership() {
    cluster.stopNode(leaderId);

    writers.assertAllChainsAdvance();
    assertThat(cluster.getDirectory().getLogFile(leaderId))
        .content()
        .contains("Transferred leadership");
  }

  @Test
  void pausedLeaderAnswersNoStaleProbe() {
    cluster.pauseNode(leaderId);

    assertLoadContinues();
    cluster.resumeNode(leaderId);
  }

  @Test
  void resumedLeaderHelpsToReplaceItsKilledSuccessor() {
    String resumedId = leaderId;
    cluster.pauseNode(resumedId);
    assertLoadContinues();
    findRoles();

    cluster.resumeNode(resumedId);
    assertLoadContinues();
    cluster.killNode(leaderId);

    writers.assertAllChainsAdvance();
    assertThat(cluster.getDirectory().getLogFile(resumedId))
        .content()
        .doesNotContain("Failed to step down");
  }

  @Test
  void isolatedLeaderAnswersNoStaleProbe() {
    blockPeers(leaderId, Set.copyOf(followerIds));
    followerIds.forEach(id -> blockPeers(id, Set.of(leaderId)));

    assertLoadContinues();
    cluster.getNodeIds().forEach(id -> blockPeers(id, Set.of()));
  }

  @Test
  void survivesAllMembersKilledTogether() {
    cluster.getNodeIds(Role.PRIMARY_GROUP).parallelStream().forEach(cluster::pauseNode);
    cluster.getNodeIds(Role.PRIMARY_GROUP).forEach(cluster::killNode);

    cluster.startAll(TIMEOUT);

    writers.assertAllChainsAdvance();
  }

  @Test
  void refillsLeaderThatReturnsWithOldDisk() throws IOException, InterruptedException {
    Path backup = directory.resolve("backup");
    cluster.pauseNode(leaderId);
    runProgram("cp", "-R", getGroupDirectory(leaderId).toString(), backup.toString());
    cluster.resumeNode(leaderId);
    restartNodesAndCheckPromises();

    cluster.killNode(leaderId);
    FileOperations.deleteRecursively(getGroupDirectory(leaderId));
    Files.move(backup, getGroupDirectory(leaderId));

    assertOldLeaderRejoinsMajority();
  }

  @Test
  void refillsLeaderThatReturnsWithCorruptDisk() throws IOException {
    cluster.killNode(leaderId);
    for (File file : getGroupDirectory(leaderId).resolve("current").toFile().listFiles()) {
      Files.write(file.toPath(), new byte[4096], StandardOpenOption.WRITE);
    }

    assertOldLeaderRejoinsMajority();
    assertThat(getDataDirectory(leaderId).resolve("damaged")).isNotEmptyDirectory();
  }

  @Test
  void leaderExitsWhenItsLogCannotGrow() throws IOException, InterruptedException {
    ProcessHandle process = cluster.findProcess(leaderId).orElseThrow();

    // A file size limit fails writes as a full disk does, and needs no privileges.
    runProgram("prlimit", "--fsize=262144", "--pid=" + process.pid());

    waitUntil(() -> !process.isAlive());
    writers.assertAllChainsAdvance();
  }

  @Test
  void survivesCrashDuringSnapshot() {
    Path partialSnapshot = getDataDirectory(leaderId).resolve("snapshot.partial");

    killWhile(leaderId, () -> partialSnapshot.toFile().length() > Limits.MAX_VALUE_BYTES);

    assertThat(partialSnapshot).exists();
  }

  @Test
  void refillsEmptyDiskDespiteCrashesOfReceiverAndSenderDuringTransfer() {
    String receiverId = followerIds.getFirst();
    File transferDirectory = getGroupDirectory(receiverId).resolve("tmp").toFile();
    BooleanSupplier isTransferring =
        () -> Stream.ofNullable(transferDirectory.list()).anyMatch(names -> names.length > 0);
    double snapshotCount = getMetric(leaderId, "raft_snapshots_total");
    waitUntil(() -> getMetric(leaderId, "raft_snapshots_total") > snapshotCount);
    cluster.killNode(receiverId);
    cluster.wipeNode(receiverId);
    cluster.setFaults(
        receiverId, new InjectedFaults(Set.of(), 100, 0, 0, InjectedFaults.UNTHROTTLED));

    cluster.startNode(receiverId);
    killWhile(receiverId, isTransferring);
    File abandonedTransfer = transferDirectory.listFiles()[0];
    cluster.startNode(receiverId);
    waitUntil(() -> !abandonedTransfer.exists());
    findRoles();
    killWhile(leaderId, isTransferring);
    cluster.setFaults(receiverId, InjectedFaults.NONE);
    cluster.startAll(TIMEOUT);

    assertThat(getMetric(receiverId, "raft_installed_snapshots_total")).isPositive();
  }

  /** Checks that the old leader, once it has caught up, can replace another one in the majority. */
  private void assertOldLeaderRejoinsMajority() {
    restartNodesAndCheckPromises();
    cluster.killNode(followerIds.getFirst());
    writers.assertAllChainsAdvance();
  }

  /** Lasts long enough for probes to be sent to the old leader after its successor's commits. */
  private static void assertLoadContinues() {
    for (int round = 0; round < 20; round++) {
      writers.assertAllChainsAdvance();
    }
  }

  /** Kills the node at a moment when {@code condition} holds. */
  private static void killWhile(String id, BooleanSupplier condition) {
    waitUntil(
        () -> {
          if (!condition.getAsBoolean()) {
            return false;
          }
          cluster.pauseNode(id);
          if (condition.getAsBoolean()) {
            return true;
          }
          cluster.resumeNode(id);
          return false;
        });
    cluster.killNode(id);
  }

  private static String waitForForwardingFollower() {
    Map<String, Double> initialBytes = new HashMap<>();
    var forwardingIds = new ArrayList<String>();
    waitUntil(
        () -> {
          for (String id : cluster.getNodeIds(Role.PRIMARY_GROUP)) {
            double byteCount = getMetric(id, "raft_forwarded_bytes_total");
            if (byteCount > initialBytes.computeIfAbsent(id, _ -> byteCount)) {
              forwardingIds.add(id);
            }
          }
          return !forwardingIds.isEmpty();
        });
    return forwardingIds.getFirst();
  }

  private static void blockPeers(String id, Set<String> peerIds) {
    cluster.setFaults(id, new InjectedFaults(peerIds, 0, 0, 0, InjectedFaults.UNTHROTTLED));
  }

  private static double getMetric(String id, String name) {
    return cluster.fetchStatus(id).map(status -> status.sumMetric(name)).orElse(0.0);
  }

  private static Path getDataDirectory(String id) {
    return cluster.getDirectory().getNodeDirectory(id);
  }

  private static Path getGroupDirectory(String id) {
    return getDataDirectory(id).resolve("raft").resolve(StoreDirectory.GROUP_ID.toString());
  }

  private static void runProgram(String... command) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder(command).start().waitFor())
        .as("exit code of %s", command[0])
        .isZero();
  }

  private static void waitUntil(BooleanSupplier condition) {
    assertThat(Polling.waitUntil(TIMEOUT, condition)).isTrue();
  }
}
