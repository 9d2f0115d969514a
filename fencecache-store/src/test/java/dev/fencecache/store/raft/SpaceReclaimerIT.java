package dev.fencecache.store.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Receipt;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log of one member has filled a disk that would hold two snapshots. */
class SpaceReclaimerIT {
  private static final int MIB = 1024 * 1024;
  private static final int DISK_BYTES = 36 * MIB;
  private static final String FULL_ID = "primary-3";

  private TestGroup group;
  private Receipt receipt;

  @BeforeEach
  void growLogWithoutSnapshots(@TempDir Path root) {
    group = new TestGroup(root);
    // Another file takes the whole disk.
    group.setDiskBytes(FULL_ID, 0);
    group.startAll();
    do {
      group.commitValue("row", "x".repeat(MIB));
      receipt = group.commitValue("key", "acknowledged");
      // A member that falls behind would receive a snapshot, which purges its log.
      group.assertEveryMemberHas(receipt, "acknowledged");
    } while (group.computeFreeBytes(FULL_ID) > -DISK_BYTES);
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"primary-1", FULL_ID})
  void runningMemberRegainsSpace(String leaderId) throws IOException {
    group.moveLeadership(leaderId);

    group.setDiskBytes(FULL_ID, DISK_BYTES);

    assertSpaceIsRegained();
  }

  @Test
  void startingMemberRegainsSpace() {
    group.stopMember(FULL_ID);
    group.setDiskBytes(FULL_ID, DISK_BYTES);

    group.startMember(FULL_ID);

    assertSpaceIsRegained();
  }

  @Test
  void memberKeepsOnlyCopyOfData() throws IOException {
    group.stopAll();
    for (String id : TestGroup.listOthers(FULL_ID)) {
      FileUtils.deleteFully(group.getDirectory(id));
    }
    group.setDiskBytes(FULL_ID, DISK_BYTES);

    group.startAll();

    for (String id : TestGroup.IDS) {
      assertThat(group.readAt(id, receipt.position(), "key").value())
          .asString(UTF_8)
          .isEqualTo("acknowledged");
    }
  }

  private void assertSpaceIsRegained() {
    group.waitUntil(() -> group.computeFreeBytes(FULL_ID) > DISK_BYTES / 2);
    group.assertEveryMemberHas(receipt, "acknowledged");
    group.waitUntil(
        () -> {
          group.commitValue("row", "x".repeat(MIB / 8));
          return TestGroup.pollCondition(
              () -> group.getCount(FULL_ID, "raft_snapshots_total") > 0, Duration.ofMillis(30));
        });
    assertThat(group.getDirectory(FULL_ID).resolve("data.retired")).doesNotExist();
  }
}
