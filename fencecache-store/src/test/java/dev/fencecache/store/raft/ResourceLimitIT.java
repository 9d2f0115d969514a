package dev.fencecache.store.raft;

import static dev.fencecache.store.Transactions.createDelete;
import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.store.RecordingCallback;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResourceLimitIT {
  private static final long MIB = 1024 * 1024;
  private static final String VALUE = "x".repeat(64 * 1024);

  private TestGroup group;

  /** Only each member's first snapshot is a regular one. */
  @BeforeEach
  void createGroup(@TempDir Path root) {
    group = new TestGroup(root, Duration.ofHours(1));
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }

  @Test
  void fullDisksRefuseInsertsUntilRowsAreDeleted() {
    TestGroup.IDS.forEach(id -> group.setDiskBytes(id, 60 * MIB));
    group.startAll();

    int rowCount = 0;
    while (rowCount < 330 && !isPutRefused("row:" + rowCount)) {
      rowCount++;
    }

    assertThat(rowCount).isBetween(60, 329);
    group.commitValue("row:0", VALUE);
    for (int index = 0; index < rowCount; index++) {
      group.commitTransaction(createTransaction(createDelete("row:" + index)));
    }
    // This many rows fit only after a snapshot has replaced the log.
    for (int index = 0; index < 50; index++) {
      group.commitValue("new:" + index, VALUE);
    }
  }

  @Test
  void groupThatStartsWithoutRoomForSnapshotAcceptsOverwrites() {
    group.startAll();
    for (int index = 0; index < 40; index++) {
      group.commitValue("row:" + index, "x".repeat((int) MIB));
    }
    group.assertEveryMemberHas(group.commitValue("key", "value"), "value");
    group.stopAll();
    TestGroup.IDS.forEach(id -> group.setDiskBytes(id, 75 * MIB));
    group.startAll();
    group.waitForLeader();

    group.waitUntil(
        () -> {
          group.commitTransaction(createTransaction(createDelete("key")));
          return isPutRefused("key");
        });

    group.waitUntil(() -> !isPutRefused("row:0"));
    assertThat(isPutRefused("key")).isTrue();
  }

  @Test
  void oneFullDiskRefusesWritesOnlyWhileMajorityNeedsIt() {
    group.setDiskBytes("primary-1", 20 * MIB);
    group.startAll();
    group.assertEveryMemberHas(group.commitValue("key", "value"), "value");

    group.stopMember("primary-2");

    group.waitUntil(
        () -> {
          group.commitTransaction(createTransaction(createDelete("key")));
          return isPutRefused("key");
        });
  }

  @Test
  void leaderWithSmallDiskPostponesCompactionUntilRefillEnds() throws IOException {
    String id = "primary-1";
    group.startAll();
    group.waitUntil(() -> !isPutRefused("row") && countSnapshots(id) > 0);
    RefillTracker tracker = group.getRefillTracker(id);
    tracker.recordChunk("refilled");
    group.setDiskBytes(id, 26 * MIB);

    int commitCount = 0;
    do {
      tracker.recordChunk("refilled");
      if (!group.waitForLeader().equals(id)) {
        group.moveLeadership(id);
      }
    } while (!isPutRefused("row") && ++commitCount < 2000);

    assertThat(commitCount).isLessThan(2000);
    assertThat(countSnapshots(id)).isEqualTo(1);
    tracker.endRefill("refilled");
    group.waitUntil(() -> countSnapshots(id) > 1);
    group.waitUntil(() -> !isPutRefused("row"));
  }

  @Test
  void leaderTracksRefillOfFollower() throws IOException {
    String id = "primary-3";
    group.startAll();
    group.commitAndCompact("value");

    // A refill can start and end between two polls.
    var observed = new AtomicBoolean();
    for (int attempt = 0; attempt < 20 && !observed.get(); attempt++) {
      group.stopMember(id);
      FileUtils.deleteFully(group.getDirectory(id));
      group.startMember(id);
      group.waitUntil(
          () -> {
            observed.set(isRefillRunning());
            return observed.get() || group.getState(id).mode() != Mode.UNAVAILABLE;
          });
    }

    assertThat(observed).isTrue();
    group.waitForLeader();
    // A refill also ends by its timeout.
    Duration timeout = RefillTracker.PROGRESS_TIMEOUT.minusSeconds(5);
    assertThat(TestGroup.pollCondition(() -> !isRefillRunning(), timeout)).isTrue();
  }

  @Test
  void entryCountAloneCompactsLog() {
    group.setMaxLogEntryCount(64);
    group.startAll();

    for (int index = 0; index < 200; index++) {
      group.commitValue("key", "");
    }

    for (String id : TestGroup.IDS) {
      group.waitUntil(() -> group.getRatis(id).getLog().getStartIndex() > 0);
    }
  }

  @Test
  void leaderRefusesCommitsWhileSnapshotExceedsMemoryLimit() {
    group.startAll();
    String leaderId = group.waitForLeader();
    group.setMemoryLimits(leaderId, 0, 1000);

    synchronized (group.getFreeSpaceLock(leaderId)) {
      // On a loaded machine, another member can take over.
      group.waitUntil(() -> isPutRefused("key") || !group.findPrimaries().contains(leaderId));
    }

    group.assertEveryMemberHas(group.commitValue("key", "value"), "value");
  }

  @Test
  void followerAppendsNothingWhileSnapshotExceedsMemoryLimit() {
    group.startAll();
    String leaderId = group.waitForLeader();
    String followerId = TestGroup.listOthers(leaderId).getFirst();
    RatisMember follower = group.getRatis(followerId);
    group.setMemoryLimits(followerId, 0, 1000);

    synchronized (group.getFreeSpaceLock(followerId)) {
      group.waitUntil(() -> isPutRefused("key") || follower.getStateMachine().isMemoryExhausted());
      long nextIndex =
          TestGroup.IDS.stream()
              .mapToLong(id -> group.getRatis(id).getLog().getNextIndex())
              .max()
              .orElseThrow();
      for (int index = 0; index < 20; index++) {
        isPutRefused("key");
      }

      // An election of this member would add entries of its own.
      assertThat(follower.getLog().getNextIndex()).isLessThan(nextIndex + 10);
    }

    group.assertEveryMemberHas(group.commitValue("key", "value"), "value");
  }

  @Test
  void followerIsUnavailableWhileItsAppendsAreBlocked() {
    group.startAll();
    String followerId = TestGroup.listOthers(group.waitForLeader()).getFirst();

    synchronized (group.getServerLock(followerId)) {
      group.waitUntil(() -> group.getState(followerId).mode() != Mode.FOLLOWER);
    }

    group.assertEveryMemberHas(group.commitValue("key", "value"), "value");
  }

  private long countSnapshots(String id) {
    return group.getCount(id, "raft_snapshots_total");
  }

  private boolean isRefillRunning() {
    return TestGroup.IDS.stream().anyMatch(id -> group.getRefillTracker(id).isRefillRunning());
  }

  /** Writes {@code key} once a leader decides, and returns whether that was {@code OVERLOADED}. */
  private boolean isPutRefused(String key) {
    var transaction = createTransaction(createPut(key, VALUE));
    var refused = new AtomicBoolean();
    group.waitUntil(
        () -> {
          for (String id : group.findPrimaries()) {
            RecordingCallback<Receipt> call =
                group.startCall(id, (database, callback) -> database.commit(transaction, callback));
            group.waitUntil(call::isDone);
            refused.set(!call.hasSucceeded() && call.getErrorCode() == ErrorCode.OVERLOADED);
            if (call.hasSucceeded() || refused.get()) {
              return true;
            }
          }
          return false;
        });
    return refused.get();
  }
}
