package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.store.disk.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damages one file of one member. {@link TestGroup#close} checks that no member has exited. */
class DamagedFileIT {
  enum Damage {
    FLIPPED_BIT,
    TRUNCATION,
    DELETION;

    void damageFile(Path file) throws IOException {
      switch (this) {
        case FLIPPED_BIT -> TestFiles.flipMiddleByte(file);
        case TRUNCATION ->
            Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) / 2));
        case DELETION -> Files.delete(file);
      }
    }
  }

  @TempDir Path directory;
  private TestGroup group;
  private String leaderId;
  private String followerId;

  @BeforeEach
  void startGroup() {
    group = new TestGroup(directory);
    group.startAll();
    group.assertEveryMemberHas(group.commitValue("key", "first"), "first");
    leaderId = group.waitForLeader();
    followerId = TestGroup.listOthers(leaderId).getFirst();
  }

  @AfterEach
  void stopGroup() {
    group.close();
  }

  @ParameterizedTest
  @EnumSource
  void leaderRewritesDamagedSnapshotInsteadOfSendingIt(Damage damage) throws IOException {
    commitSegments(2);
    Receipt receipt = group.commitValue("key", "acknowledged");
    writeLargeSnapshot();
    group.stopMember(followerId);
    FileUtils.deleteFully(group.getDirectory(followerId));
    leaderId = group.waitForLeader();
    damage.damageFile(findFile(leaderId, "snapshot-"));

    group.startMember(followerId);

    group.assertEveryMemberHas(receipt, "acknowledged");
    assertThat(group.getCount(followerId, "raft_damaged_files_total"))
        .as("damaged files on the follower")
        .isZero();
    group.stopAll();
    group.startAll();
    group.assertEveryMemberHas(group.commitValue("other", "value"), "acknowledged");
    assertThat(group.getDirectory(leaderId).resolve("damaged")).doesNotExist();
  }

  @ParameterizedTest
  @EnumSource
  void followerCatchesUpPastLeadersDamagedSegment(Damage damage) throws IOException {
    writeLargeSnapshot();
    group.stopMember(followerId);
    commitSegments(2);
    leaderId = group.waitForLeader();
    String openName = findFile(leaderId, "log_inprogress_").getFileName().toString();
    commitSegments(5);
    Receipt receipt = group.commitValue("key", "acknowledged");
    damage.damageFile(findFile(leaderId, openName.replace("inprogress_", "") + "-"));

    group.startMember(followerId);

    group.assertEveryMemberHas(receipt, "acknowledged");
    assertThat(group.getCount(leaderId, "raft_damaged_files_total")).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void memberStartsWhicheverFileIsDamaged(Damage damage) throws IOException {
    writeLargeSnapshot();
    for (String prefix :
        List.of("raft-meta.conf", "log_inprogress", "log_", "raft-meta", "starts", "snapshot-")) {
      commitSegments(2);
      group.assertEveryMemberHas(group.commitValue("key", prefix), prefix);
      group.stopMember(followerId);
      damage.damageFile(findFile(followerId, prefix));

      group.startMember(followerId);

      group.assertEveryMemberHas(group.commitValue("other", "value"), prefix);
    }
  }

  @Test
  void leaderRejoinsAfterItsOpenSegmentIsDeleted() throws IOException {
    RatisMember failingServer = group.getRatis(leaderId);

    Files.delete(findFile(leaderId, "log_inprogress_"));

    group.assertEveryMemberHas(commitSegments(3), "first");
    assertThat(group.getRatis(leaderId)).isNotSameAs(failingServer);
  }

  /** Postpones the next snapshot, so that the files stay as they are. */
  private void writeLargeSnapshot() {
    for (int count = 0; count < 2; count++) {
      group.commitValue("large", "x".repeat(Limits.MAX_VALUE_BYTES));
    }
    group.waitUntil(
        () ->
            TestGroup.IDS.stream().allMatch(id -> group.getCount(id, "raft_snapshots_total") > 0));
  }

  private Receipt commitSegments(int segmentCount) {
    for (int count = 0; count < segmentCount; count++) {
      group.commitValue("padding", "x".repeat(TestGroup.MIN_LOG_BYTES / 6));
    }
    return group.commitValue("other", "value");
  }

  private Path findFile(String id, String prefix) throws IOException {
    return TestFiles.findFile(group.getDirectory(id).resolve("raft"), prefix);
  }
}
