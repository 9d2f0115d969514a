package dev.fencecache.store.raft;

import static dev.fencecache.store.Transactions.createEntry;
import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Receipt;
import dev.fencecache.store.disk.TestFiles;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import dev.fencecache.store.state.LogEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryIT {
  /** Longer than any election timeout. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(2);

  @TempDir Path directory;
  private TestGroup group;

  @BeforeEach
  void startGroup() {
    group = new TestGroup(directory);
    group.startAll();
  }

  @AfterEach
  void stopGroup() {
    group.close();
  }

  @ParameterizedTest(name = "emptyDisk={0}")
  @ValueSource(booleans = {false, true})
  void majorityWithoutAcknowledgedWriteElectsNoLeader(boolean emptyDisk) throws IOException {
    group.readAt("primary-3", group.commitValue("key", "old").position(), "key");
    Path backup = backUpMember("primary-2");
    group.stopMember("primary-3");
    Receipt receipt = group.commitValue("key", "acknowledged");
    group.stopAll();
    FileUtils.deleteFully(group.getDirectory("primary-2"));
    if (!emptyDisk) {
      Files.move(backup, group.getDirectory("primary-2"));
    }

    group.startMember("primary-2");
    group.startMember("primary-3");
    assertThat(TestGroup.pollCondition(() -> !group.findPrimaries().isEmpty(), OBSERVATION_PERIOD))
        .isFalse();
    group.startMember("primary-1");

    group.assertEveryMemberHas(receipt, "acknowledged");
  }

  @Test
  void memberThatAnswersAtTwoAddressesDoesNotOpenStartupGate() throws IOException {
    group.assertEveryMemberHas(group.commitValue("key", "old"), "old");
    group.isolateMember("primary-3");
    Receipt receipt = group.commitValue("key", "acknowledged");
    group.stopMember("primary-1");
    group.stopMember("primary-2");
    FileUtils.deleteFully(group.getDirectory("primary-2"));

    group.redirectAddress("primary-1", "primary-3");
    group.healNetwork();
    group.startMember("primary-2");

    assertThat(
            TestGroup.pollCondition(() -> group.getRatis("primary-2") != null, OBSERVATION_PERIOD))
        .isFalse();
    group.startMember("primary-1");
    group.assertEveryMemberHas(receipt, "acknowledged");
  }

  @ParameterizedTest(name = "installsSnapshot={0}")
  @ValueSource(booleans = {false, true})
  void failedTruncationRestartsMember(boolean installsSnapshot) throws IOException {
    group.assertEveryMemberHas(group.commitValue("key", "old"), "old");
    String oldLeaderId = group.waitForLeader();
    RatisMember oldLeader = group.getRatis(oldLeaderId);
    long uncommittedIndex = appendUncommittedEntries(oldLeaderId);
    RaftLog log = oldLeader.getLog();
    group.waitUntil(() -> log.getFlushIndex() == log.getNextIndex() - 1);
    Receipt receipt = group.commitValue("key", "acknowledged");
    if (installsSnapshot) {
      group.compactThrough(uncommittedIndex + 2, TestGroup.listOthers(oldLeaderId));
    }
    // A directory that is not empty can be neither truncated nor deleted.
    Path segment = TestFiles.findFile(group.getDirectory(oldLeaderId), "log_inprogress_");
    Files.delete(segment);
    Files.createDirectories(segment.resolve("child"));

    group.healNetwork();

    group.waitUntil(() -> !oldLeader.equals(group.getRatis(oldLeaderId)));
    group.assertEveryMemberHas(receipt, "acknowledged");
  }

  @Test
  void leaderRefillsFollowerThatReturnsWithOldDisk() throws IOException {
    String followerId = TestGroup.listOthers(group.waitForLeader()).getFirst();
    Path backup = backUpMember(followerId);
    Receipt receipt = group.commitValue("key", "acknowledged");
    group.assertEveryMemberHas(receipt, "acknowledged");
    long term = getTerm();
    long acknowledgedIndex = getLeader().getLog().getLastCommittedIndex();
    group.waitUntil(
        () ->
            Arrays.stream(getLeader().getInfo().getFollowerMatchIndices())
                .allMatch(index -> index >= acknowledgedIndex));
    group.stopMember(followerId);
    FileUtils.deleteFully(group.getDirectory(followerId));
    Files.move(backup, group.getDirectory(followerId));
    group.startMember(followerId);

    group.assertEveryMemberHas(receipt, "acknowledged");
    // A leader of a later term does not know what the follower had acknowledged.
    assertThat(countRefills()).isBetween(getTerm() == term ? 1L : 0L, 1L);
  }

  @Test
  void followerThatPurgedUnacknowledgedEntriesResumesWithoutReportOfLoss() {

    group.waitUntil(
        () -> {
          String followerId = TestGroup.listOthers(group.waitForLeader()).getFirst();
          RaftLog log = group.getRatis(followerId).getLog();
          group.blockPeers(followerId, Set.copyOf(TestGroup.IDS));
          long unacknowledgedIndex = log.getNextIndex();
          // The follower receives these entries until the leader takes it for unreachable.
          // They suffice for one snapshot only, so the leader keeps its own copies.
          for (int count = 0; count < 8; count++) {
            group.commitValue("padding", "x".repeat(TestGroup.MIN_LOG_BYTES / 4));
          }
          boolean purged =
              TestGroup.pollCondition(
                  () -> log.getStartIndex() > unacknowledgedIndex, OBSERVATION_PERIOD);
          // The leader must abandon its calls before their replies arrive.
          LockSupport.parkNanos(OBSERVATION_PERIOD.toNanos() / 2);
          group.healNetwork();
          group.assertEveryMemberHas(group.commitValue("key", "resumed"), "resumed");
          return purged;
        });

    assertThat(countRefills()).isZero();
  }

  @Test
  void truncationThatPowerLossUndidNeitherDamagesLogNorRestoresEntry() throws IOException {
    group.assertEveryMemberHas(group.commitValue("key", "acknowledged"), "acknowledged");
    String oldLeaderId = group.waitForLeader();
    Path memberDirectory = group.getDirectory(oldLeaderId);
    RaftLog log = group.getRatis(oldLeaderId).getLog();
    long uncommittedIndex = log.getNextIndex();
    group.isolateMember(oldLeaderId);
    LogEntry entry =
        createEntry(
            1,
            group.getState(oldLeaderId).historyId(),
            0,
            List.of(createTransaction(createPut("key", "uncommitted"))));
    var _ = group.getRatis(oldLeaderId).submitEntry(entry);
    group.waitUntil(() -> log.getFlushIndex() >= uncommittedIndex);
    Path openSegment = TestFiles.findFile(memberDirectory, "log_inprogress_");
    byte[] untruncatedBytes = Files.readAllBytes(openSegment);
    group.waitUntil(() -> !group.findPrimaries().contains(oldLeaderId));
    Receipt receipt = group.commitValue("other", "value");
    group.healNetwork();
    group.assertEveryMemberHas(receipt, "acknowledged");
    group.stopAll();
    String closedPrefix = openSegment.getFileName().toString().replace("inprogress_", "") + "-";
    Path segment = TestFiles.findFile(memberDirectory, closedPrefix);
    byte[] truncatedBytes = Files.readAllBytes(segment);
    Files.write(segment, untruncatedBytes);
    assertThat(segment).content(ISO_8859_1).contains("uncommitted");

    group.startAll();

    group.assertEveryMemberHas(group.commitValue("other", "value"), "acknowledged");
    assertThat(memberDirectory.resolve("damaged")).doesNotExist();
    assertThat(segment).hasBinaryContent(truncatedBytes);
  }

  @Test
  void installedSnapshotRemovesOverwrittenEntriesBelowIt() throws IOException {
    group.assertEveryMemberHas(group.commitValue("key", "old"), "old");
    String oldLeaderId = group.waitForLeader();
    RatisMember oldLeader = group.getRatis(oldLeaderId);
    long term = getTerm();
    long uncommittedIndex = appendUncommittedEntries(oldLeaderId);
    var overwrittenEntry = TermIndex.valueOf(term, uncommittedIndex);
    Receipt receipt = group.commitValue("key", "acknowledged");
    group.compactThrough(uncommittedIndex + 2, TestGroup.listOthers(oldLeaderId));

    group.healNetwork();

    group.waitUntil(
        () -> {
          TermIndex lastEntry = oldLeader.getLog().getLastEntryTermIndex();
          return lastEntry == null || lastEntry.getTerm() > overwrittenEntry.getTerm();
        });
    assertThat(oldLeader.getLog().contains(overwrittenEntry)).isFalse();
    group.assertEveryMemberHas(receipt, "acknowledged");
  }

  @Test
  void snapshotChunkOfUnknownTransferIsRefusedWithoutRestart() {
    assertChunkIsRefused(
        TestGroup.listOthers(group.waitForLeader()).getFirst(),
        SnapshotChunkProto.newBuilder()
            .setRequestIndex(3)
            .setTermIndex(TermIndex.valueOf(1, 100).toProto()),
        "chunk_index=3");
  }

  @Test
  void leaderDoesNotTruncateItsLogForConflictingSnapshot() {
    group.waitUntil(
        () -> {
          String leaderId = group.waitForLeader();
          RatisMember leader = group.getRatis(leaderId);
          // The lock keeps the member from stepping down.
          synchronized (group.getServerLock(leaderId)) {
            if (!leader.getInfo().isLeader()) {
              return false;
            }
            TermIndex entry = leader.getLastEntry();
            var snapshotEntry = TermIndex.valueOf(entry.getTerm() + 1, entry.getIndex());
            assertChunkIsRefused(
                leaderId,
                SnapshotChunkProto.newBuilder().setDone(true).setTermIndex(snapshotEntry.toProto()),
                "still leads");
            assertThat(leader.getLog().contains(entry)).isTrue();
            return true;
          }
        });
  }

  private void assertChunkIsRefused(
      String receiverId, SnapshotChunkProto.Builder chunk, String expectedMessage) {
    String senderId = TestGroup.listOthers(receiverId).getFirst();
    byte[] request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(
                RatisMember.createRequestHeader(
                    RaftPeerId.valueOf(senderId), RaftPeerId.valueOf(receiverId)))
            .setLeaderTerm(group.getRatis(receiverId).getInfo().getCurrentTerm())
            .setSnapshotChunk(chunk.setRequestId("transfer"))
            .build()
            .toByteArray();
    PeerChannel channel = group.openChannel(senderId, receiverId);

    assertThatThrownBy(
            () ->
                channel
                    .startCall(Procedure.INSTALL_SNAPSHOT, request, Duration.ofMinutes(1))
                    .get(30, TimeUnit.SECONDS))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void memberWithCorruptSnapshotIsRefilledAndKeepsInstalledSnapshot() throws IOException {
    Receipt receipt = group.commitAndCompact("acknowledged");
    group.stopMember("primary-1");
    TestFiles.flipMiddleByte(TestFiles.findFile(group.getDirectory("primary-1"), "snapshot-"));

    group.startMember("primary-1");

    group.assertEveryMemberHas(receipt, "acknowledged");
    assertThat(group.getCount("primary-1", "raft_installed_snapshots_total")).isPositive();
    assertThat(group.getDirectory("primary-1").resolve("damaged")).isNotEmptyDirectory();
    group.stopAll();
    group.startAll();
    group.assertEveryMemberHas(group.commitValue("other", "value"), "acknowledged");
  }

  @Test
  void stopsCacheEvictionWithoutLogLock() throws InterruptedException {
    group.waitForLeader();
    group.stopMember("primary-1");
    group.stopMember("primary-2");
    List<Thread> threads =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().matches("primary-3@.*cacheEviction.*"))
            .toList();
    // A thread that has been woken would wait for the lock.
    group.waitUntil(() -> group.findPrimaries().isEmpty());
    Thread.sleep(OBSERVATION_PERIOD);
    CompletableFuture<Void> stop;

    try (var _ = ((RaftLogBase) group.getRatis("primary-3").getLog()).readLock()) {
      RatisMember ratis = group.getRatis("primary-3");
      stop = CompletableFuture.runAsync(() -> IOUtils.cleanup(null, ratis));
      group.waitUntil(() -> threads.stream().anyMatch(thread -> !thread.isAlive()));
    }

    stop.join();
  }

  @Test
  void twoCorruptMembersKeepTheirFilesAndWait() throws IOException {
    group.commitAndCompact("acknowledged");
    group.stopAll();
    for (String id : TestGroup.listOthers("primary-1")) {
      TestFiles.flipMiddleByte(TestFiles.findFile(group.getDirectory(id), "snapshot-"));
    }

    group.startAll();

    assertThat(TestGroup.pollCondition(() -> !group.findPrimaries().isEmpty(), OBSERVATION_PERIOD))
        .isFalse();
    for (String id : TestGroup.IDS) {
      assertThat(group.getDirectory(id).resolve("damaged")).doesNotExist();
    }
  }

  @Test
  void retriesSnapshotThatFailedOnFullDisk() throws IOException {
    group.waitForLeader();
    Path partialSnapshot = group.getDirectory("primary-1").resolve("snapshot.partial");
    Files.createSymbolicLink(partialSnapshot, Path.of("/dev/full"));

    Receipt receipt = group.commitAndCompact("acknowledged");

    assertThat(group.getCount("primary-1", "raft_failed_snapshots_total")).isEqualTo(1);
    group.stopMember("primary-1");
    group.startMember("primary-1");
    group.assertEveryMemberHas(receipt, "acknowledged");
  }

  /** Isolates the leader and appends entries to its log. Returns the index of the first. */
  private long appendUncommittedEntries(String leaderId) throws IOException {
    RatisMember leader = group.getRatis(leaderId);
    long firstIndex = leader.getLog().getNextIndex();
    LogEntry barrier = createEntry(1, group.getState(leaderId).historyId(), 0, List.of());
    group.isolateMember(leaderId);
    for (int count = 0; count < 200; count++) {
      var _ = leader.submitEntry(barrier);
    }
    group.waitUntil(() -> !group.findPrimaries().contains(leaderId));
    return firstIndex;
  }

  private RatisMember getLeader() {
    return group.getRatis(group.waitForLeader());
  }

  private long getTerm() {
    return getLeader().getInfo().getCurrentTerm();
  }

  private long countRefills() {
    return TestGroup.IDS.stream()
        .mapToLong(id -> group.getCount(id, "raft_follower_refills_total"))
        .sum();
  }

  private Path backUpMember(String id) throws IOException {
    group.waitForLeader();
    group.stopMember(id);
    Path backup = directory.resolve("backup");
    TestFiles.copyDirectory(group.getDirectory(id), backup);
    group.startMember(id);
    group.waitForLeader();
    return backup;
  }
}
