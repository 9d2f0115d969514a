package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.store.disk.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two members lose their disks, and with them the writes that the third had not received. */
class TwoLostDisksIT {
  @TempDir Path directory;

  @Test
  void runningMemberStartsNewHistoryAfterTwoReturnWithOldDisks() throws IOException {
    try (var group = new TestGroup(directory)) {
      group.startAll();
      group.assertEveryMemberHas(group.commitValue("key", "old"), "old");
      String survivorId = TestGroup.listOthers(group.waitForLeader()).getFirst();
      List<String> lostIds = TestGroup.listOthers(survivorId);
      for (String id : lostIds) {
        TestFiles.copyDirectory(group.getDirectory(id), directory.resolve(id + "-copy"));
      }
      Receipt kept = group.commitValue("key", "kept");
      group.assertEveryMemberHas(kept, "kept");
      group.isolateMember(survivorId);
      Receipt lost = group.commitValue("key", "lost");

      lostIds.forEach(group::stopMember);
      for (String id : lostIds) {
        FileUtils.deleteFully(group.getDirectory(id));
        Files.move(directory.resolve(id + "-copy"), group.getDirectory(id));
      }
      group.healNetwork();
      lostIds.forEach(group::startMember);

      assertOnlyKeptWriteSurvives(group, kept, lost);
    }
  }

  @Test
  void runningMemberIsNotElectedBeforeItKnowsOfBothRestarts() throws IOException {
    try (var group = new TestGroup(directory)) {
      group.startAll();
      Receipt kept = group.commitValue("key", "kept");
      group.assertEveryMemberHas(kept, "kept");
      // A starting member exchanges its start with the highest id last.
      String survivorId = "primary-3";
      group.moveLeadership("primary-1");
      List<String> lostIds = TestGroup.listOthers(survivorId);
      group.isolateMember(survivorId);
      Receipt lost = group.commitValue("key", "lost");
      lostIds.forEach(group::stopMember);
      for (String id : lostIds) {
        FileUtils.deleteFully(group.getDirectory(id));
      }
      // The last member passes its directory check while the first cannot reach the survivor.
      String firstId = lostIds.getFirst();
      String lastId = lostIds.getLast();
      group.blockPeers(survivorId, Set.of(firstId));
      lostIds.forEach(group::startMember);
      group.waitUntil(() -> group.getRatis(lastId) != null);

      group.blockPeers(lastId, Set.of(survivorId));
      group.blockPeers(survivorId, Set.of(lastId));
      TestGroup.pollCondition(() -> !group.findPrimaries().isEmpty(), Duration.ofSeconds(5));
      group.healNetwork();

      assertOnlyKeptWriteSurvives(group, kept, lost);
    }
  }

  @Test
  void memberWithSnapshotRefillsTwoEmptyMembers() throws IOException {
    try (var group = new TestGroup(directory)) {
      group.startAll();
      Receipt kept = group.commitAndCompact("kept");
      String survivorId = TestGroup.listOthers(group.waitForLeader()).getFirst();
      group.stopMember(survivorId);
      Receipt lost = group.commitValue("key", "lost");

      group.stopAll();
      for (String id : TestGroup.listOthers(survivorId)) {
        FileUtils.deleteFully(group.getDirectory(id));
      }
      group.startAll();

      assertOnlyKeptWriteSurvives(group, kept, lost);
    }
  }

  private static void assertOnlyKeptWriteSurvives(TestGroup group, Receipt kept, Receipt lost) {
    group.assertEveryMemberHas(group.commitValue("other", "value"), "kept");
    group.assertEveryMemberHas(kept, "kept");
    var lostPosition = new LogPosition(lost.historyId(), lost.position());
    for (String id : TestGroup.IDS) {
      assertThat(group.getLineage(id).containsPosition(lostPosition))
          .as("whether the history of %s includes the lost write", id)
          .isFalse();
    }
  }
}
