package dev.fencecache.store.raft;

import static dev.fencecache.store.Transactions.createConditionalPut;
import static dev.fencecache.store.Transactions.createDelete;
import static dev.fencecache.store.Transactions.createEntry;
import static dev.fencecache.store.Transactions.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.store.RecordingCallback;
import dev.fencecache.store.disk.RecoveryPlan;
import dev.fencecache.store.disk.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every member has the same rows and versions, whichever files it has started from. */
class StateAgreementIT {
  private static final int CLAIM_COUNT = 93;
  private static final List<String> KEYS =
      Stream.concat(
              IntStream.range(0, CLAIM_COUNT).mapToObj(index -> "claim:" + index),
              Stream.of("key", "page"))
          .toList();

  private record Row(long version, int valueHash) {}

  @TempDir Path directory;

  @Test
  void restartWithMoreLogThanRecoveryTailKeepsEveryRowAndVersion() throws IOException {
    try (var group = new TestGroup(directory, /* minSnapshotInterval= */ Duration.ofDays(1))) {
      group.startAll();
      // Each member takes its only snapshot within these entries, in the middle of a segment.
      for (String key : KEYS.subList(0, CLAIM_COUNT)) {
        commitRejectedClaim(group, key);
        group.commitValue("page", "x".repeat(TestGroup.MIN_LOG_BYTES / 64));
      }
      for (String id : TestGroup.IDS) {
        group.waitUntil(() -> group.getCount(id, "raft_snapshots_total") == 1);
      }
      String value = "x".repeat(1_000_000);
      for (long bytes = 0;
          bytes < RecoveryPlan.MAX_UNCOMMITTED_BYTES * 5 / 4;
          bytes += value.length()) {
        group.commitValue("page", value);
      }
      Receipt receipt = group.commitValue("key", "acknowledged");
      Map<String, Row> expectedRows = readRows(group, group.waitForLeader(), receipt.position());
      assertThat(expectedRows).containsOnlyKeys("key", "page");

      group.stopAll();
      group.startAll();

      assertEveryLeaderHas(group, expectedRows, receipt.position());
      group.assertEveryMemberHas(receipt, "acknowledged");
      assertThat(listDivergedMembers()).isEmpty();
    }
  }

  /**
   * Commit 26d684c wrote the fixture, which must never be regenerated. Restarts have committed
   * other rejected claims on each member. The members have equal positions and row counts.
   */
  @Test
  void refusesDivergedDirectoriesOfFormatVersion2AtEveryStart() throws IOException {
    try (var group = new TestGroup(directory)) {
      for (String id : TestGroup.IDS) {
        TestFiles.copyDirectory(
            Path.of("src/test/resources/format-version-2-diverged", id), group.getDirectory(id));
      }

      for (int startCount = 0; startCount < 2; startCount++) {
        group.startAll();
        group.assertUpgradeIsRefused();
      }

      assertThat(listDivergedMembers()).isEmpty();
    }
  }

  @Test
  void divergedFollowerIsRefilledInHistoryWithoutAncestors() throws IOException {
    try (var group = new TestGroup(directory)) {
      group.startAll();
      Receipt earlier = group.commitValue("key", "acknowledged");
      group.assertEveryMemberHas(earlier, "acknowledged");
      String followerId = TestGroup.listOthers(group.waitForLeader()).getFirst();

      group.applyLocalEntry(
          followerId,
          createEntry(0, earlier.historyId(), 0, List.of(createTransaction(createDelete("page")))));
      group.commitValue("other", "value");

      group.waitUntil(() -> listDivergedMembers().contains(followerId));
      Receipt receipt = group.commitValue("other", "value");
      group.assertEveryMemberHas(receipt, "acknowledged");
      String leaderId = group.waitForLeader();
      assertThat(group.getLineage(leaderId).forks())
          .noneMatch(fork -> fork.historyId() == earlier.historyId());
      assertEveryLeaderHas(
          group, readRows(group, leaderId, receipt.position()), receipt.position());
    }
  }

  /** Creates the row, has a second creation rejected, and deletes the row. */
  private static void commitRejectedClaim(TestGroup group, String key) {
    group.commitValue(key, "accepted");
    TransactionRequest claim =
        createTransaction(createConditionalPut(key, "rejected", Answer.NO_VERSION));
    group.waitUntil(
        () -> {
          RecordingCallback<Receipt> call =
              group.startCall(
                  group.waitForLeader(), (database, callback) -> database.commit(claim, callback));
          group.waitUntil(call::isDone);
          return call.getErrorCode() == ErrorCode.CONFLICT;
        });
    group.commitTransaction(createTransaction(createDelete(key)));
  }

  private static void assertEveryLeaderHas(
      TestGroup group, Map<String, Row> expectedRows, long position) throws IOException {
    for (String id : TestGroup.IDS) {
      group.moveLeadership(id);
      assertThat(readRows(group, id, position)).as("rows of %s", id).isEqualTo(expectedRows);
    }
  }

  private static Map<String, Row> readRows(TestGroup group, String id, long position) {
    var rows = new TreeMap<String, Row>();
    for (String key : KEYS) {
      Answer answer = group.readAt(id, position, key);
      if (answer.value() != null) {
        rows.put(key, new Row(answer.version(), Arrays.hashCode(answer.value())));
      }
    }
    return rows;
  }

  private List<String> listDivergedMembers() {
    return TestGroup.IDS.stream()
        .filter(id -> Files.exists(directory.resolve(id, "diverged-1", "starts")))
        .toList();
  }
}
