package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Receipt;
import dev.fencecache.store.disk.TestFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processes that have a member's id and credential, but not its published address. */
class UnpublishedProcessIT {
  @TempDir Path originalDirectory;
  @TempDir Path copyDirectory;
  private TestGroup group;
  private TestGroup copy;

  @BeforeEach
  void copyGroup() throws IOException {
    group = new TestGroup(originalDirectory);
    copy = new TestGroup(copyDirectory);
    group.startAll();
    group.assertEveryMemberHas(group.commitValue("key", "old"), "old");
    group.stopAll();
    for (String id : TestGroup.IDS) {
      TestFiles.copyDirectory(group.getDirectory(id), copy.getDirectory(id));
    }
    group.startAll();
  }

  @AfterEach
  void stopGroups() {
    copy.close();
    group.close();
  }

  @Test
  void startOfReplacedMachineIsNotRecorded() {
    Receipt receipt = group.commitValue("key", "acknowledged");
    group.waitForLeader();
    long refusalCount = countRefusals();

    copy.startMember("primary-2");
    copy.adoptAddresses(group);
    group.waitUntil(
        () -> countRefusals() > refusalCount + 20 || copy.getRatis("primary-2") != null);

    assertThat(copy.getRatis("primary-2")).as("Raft server of the replaced machine").isNull();
    copy.stopAll();
    group.stopAll();
    group.startAll();
    group.assertEveryMemberHas(receipt, "acknowledged");
    assertThat(group.getDirectory("primary-2").resolve("damaged")).doesNotExist();
  }

  @Test
  void copyWithHigherTermOverwritesNoEntry() throws IOException {
    Receipt receipt = group.commitValue("key", "acknowledged");
    group.waitForLeader();
    copy.startAll();
    copy.waitForLeader();
    for (int count = 0; getTerm(copy) < getTerm(group) + 20; count++) {
      copy.moveLeadership(TestGroup.IDS.get(count % TestGroup.IDS.size()));
    }
    copy.commitValue("key", "copy");
    long copyTerm = getTerm(copy);
    long refusalCount = countRefusals();

    copy.adoptAddresses(group);
    group.waitUntil(() -> countRefusals() > refusalCount + 20 || getTerm(group) >= copyTerm);

    assertThat(getTerm(group)).isLessThan(copyTerm);
    group.assertEveryMemberHas(receipt, "acknowledged");
  }

  private static long getTerm(TestGroup members) {
    return members.getRatis("primary-1").getInfo().getCurrentTerm();
  }

  private long countRefusals() {
    return group.getCount("primary-1", "raft_refused_calls_total");
  }
}
