package dev.fencecache.store.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Receipt;
import dev.fencecache.store.disk.IoMode;
import dev.fencecache.store.disk.StartRecordFile;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.disk.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForeignDirectoryIT {
  /** More than a start record retains. */
  private static final List<Long> MANY_START_IDS = LongStream.range(0, 300).boxed().toList();

  @TempDir Path directory;
  private TestGroup group;

  @BeforeEach
  void startGroup() {
    group = new TestGroup(directory);
    group.startAll();
    group.assertEveryMemberHas(group.commitValue("key", "first"), "first");
  }

  @AfterEach
  void stopGroup() {
    group.close();
  }

  @ParameterizedTest(name = "restored={0}, othersRun={1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void directoryFromEarlierLifeIsReplacedDespiteHigherTermAndSnapshot(
      boolean restored, boolean othersRun) throws IOException {
    for (String id : TestGroup.IDS) {
      saveCopy(id, "backup");
    }
    raiseTerm(6);
    group.commitAndCompact("abandoned");
    group.stopAll();
    saveCopy("primary-1", "earlier-life");
    for (String id : TestGroup.IDS) {
      FileUtils.deleteFully(group.getDirectory(id));
      if (restored) {
        restoreCopy(id, "backup");
      }
    }
    group.startAll();
    Receipt receipt = group.commitValue("key", "acknowledged");
    group.stopMember("primary-1");
    restoreCopy("primary-1", "earlier-life");

    if (othersRun) {
      group.startMember("primary-1");
    } else {
      group.stopAll();
      group.startAll();
    }

    group.waitForLeader();
    group.assertEveryMemberHas(receipt, "acknowledged");
    assertThat(group.getDirectory("primary-1").resolve("damaged")).isNotEmptyDirectory();
    assertThat(group.getDirectory("primary-2").resolve("damaged")).doesNotExist();
  }

  @Test
  void version1DirectoryOfAnotherClusterIsReplaced() throws IOException {
    group.stopMember("primary-1");
    FileUtils.deleteFully(group.getDirectory("primary-1"));
    TestFiles.copyVersion1Fixture(group.getDirectory("primary-1"));

    group.startMember("primary-1");

    group.assertEveryMemberHas(group.commitValue("other", "value"), "first");
  }

  @Test
  void twoVersion1DirectoriesOutvoteDirectoryOfAnotherCluster() throws IOException {
    raiseTerm(3);
    group.stopAll();
    for (String id : TestGroup.listOthers("primary-1")) {
      FileUtils.deleteFully(group.getDirectory(id));
      TestFiles.copyVersion1Fixture(group.getDirectory(id));
    }

    group.startAll();

    assertThat(group.readAt("primary-1", 6, "in-log").value()).asString(UTF_8).isEqualTo("last");
  }

  @Test
  void startsFromLatestOfCopiesThatWereTakenInTurn() throws IOException {
    for (String id : TestGroup.IDS) {
      group.assertEveryMemberHas(group.commitValue("key", id), id);
      group.stopMember(id);
      saveCopy(id, "backup");
      group.startMember(id);
    }
    group.stopAll();
    for (String id : TestGroup.IDS) {
      restoreCopy(id, "backup");
    }

    group.startAll();

    group.assertEveryMemberHas(group.commitValue("other", "value"), "primary-3");
  }

  @Test
  void twoLivesAndEmptyDirectoryWaitForOperatorToChoose() throws IOException {
    group.stopAll();
    FileUtils.deleteFully(group.getDirectory("primary-2"));
    FileUtils.deleteFully(group.getDirectory("primary-3"));
    TestFiles.copyVersion1Fixture(group.getDirectory("primary-3"));

    group.startAll();

    assertThat(
            TestGroup.pollCondition(() -> !group.findPrimaries().isEmpty(), Duration.ofSeconds(2)))
        .isFalse();
    group.stopAll();
    assertThat(group.getDirectory("primary-3").resolve("damaged")).doesNotExist();
    FileUtils.deleteFully(group.getDirectory("primary-3"));
    group.startAll();
    group.assertEveryMemberHas(group.commitValue("other", "value"), "first");
  }

  @Test
  void startThatOnePeerRecordedAfterManyStartsKeepsDirectory() throws IOException {
    group.stopAll();
    addStarts(TestGroup.IDS, "primary-1", MANY_START_IDS);
    addStarts(List.of("primary-1", "primary-2"), "primary-1", List.of(-1L));

    group.startAll();

    group.assertEveryMemberHas(group.commitValue("other", "value"), "first");
    assertThat(group.getDirectory("primary-1").resolve("damaged")).doesNotExist();
  }

  @Test
  void directoryFromBeforeManyStartsOfBothPeersDoesNotReplaceTheirs() throws IOException {
    group.stopAll();
    List<String> intactIds = TestGroup.listOthers("primary-3");
    for (String id : intactIds) {
      addStarts(intactIds, id, MANY_START_IDS);
    }

    group.startAll();

    assertThat(
            TestGroup.pollCondition(
                () -> Files.exists(group.getDirectory("primary-1").resolve("damaged")),
                Duration.ofSeconds(2)))
        .isFalse();
    group.stopMember("primary-3");
    FileUtils.deleteFully(group.getDirectory("primary-3"));
    group.startMember("primary-3");
    group.assertEveryMemberHas(group.commitValue("other", "value"), "first");
  }

  /** Like a restored directory, the fixture has one start that all members share. */
  @Test
  void secondRestoreOfTwoMembersReplacesDirectoryFromFirstRestore() throws IOException {
    restoreFixture(TestGroup.IDS);
    group.assertEveryMemberHas(group.commitValue("key", "abandoned"), "abandoned");

    restoreFixture(TestGroup.listOthers("primary-3"));

    long position = group.commitValue("other", "value").position();
    assertThat(group.readAt("primary-3", position, "key").value()).isNull();
    assertThat(group.getDirectory("primary-3").resolve("damaged")).isNotEmptyDirectory();
  }

  @Test
  void directoryThatRefilledAnotherClusterReplacesNoDirectory() throws IOException {
    group.stopMember("primary-1");
    Receipt receipt = group.commitValue("key", "acknowledged");
    group.stopAll();
    List<String> intactIds = TestGroup.listOthers("primary-1");
    for (String id : intactIds) {
      saveCopy(id, "intact");
      FileUtils.deleteFully(group.getDirectory(id));
    }
    group.startAll();
    group.assertEveryMemberHas(group.commitValue("key", "foreign"), "foreign");
    group.stopAll();
    for (String id : intactIds) {
      restoreCopy(id, "intact");
    }

    group.startAll();

    assertThat(
            TestGroup.pollCondition(() -> !group.findPrimaries().isEmpty(), Duration.ofSeconds(2)))
        .isFalse();
    group.stopAll();
    FileUtils.deleteFully(group.getDirectory("primary-1"));
    group.startAll();
    group.assertEveryMemberHas(receipt, "acknowledged");
  }

  private void restoreFixture(List<String> ids) throws IOException {
    group.stopAll();
    for (String id : ids) {
      FileUtils.deleteFully(group.getDirectory(id));
      TestFiles.copyVersion1Fixture(group.getDirectory(id));
    }
    group.startAll();
  }

  private void addStarts(List<String> recorderIds, String memberId, List<Long> startIds)
      throws IOException {
    for (String id : recorderIds) {
      try (var data = new StoreDirectory(group.getDirectory(id), IoMode.BUFFERED)) {
        var file = new StartRecordFile(data);
        file.writeStartRecord(file.readStartRecord(TestGroup.IDS).withStarts(memberId, startIds));
      }
    }
  }

  /** Holds elections without a restart, which would change the start record. */
  private void raiseTerm(long minTerm) throws IOException {
    for (String leaderId = group.waitForLeader();
        group.getRatis(leaderId).getInfo().getCurrentTerm() < minTerm;
        leaderId = group.waitForLeader()) {
      group
          .getRatis(leaderId)
          .transferLeadership(TestGroup.listOthers(leaderId).getFirst(), Duration.ofSeconds(2));
    }
  }

  private void saveCopy(String id, String name) throws IOException {
    TestFiles.copyDirectory(group.getDirectory(id), directory.resolve(name + "-" + id));
  }

  private void restoreCopy(String id, String name) throws IOException {
    FileUtils.deleteFully(group.getDirectory(id));
    Files.move(directory.resolve(name + "-" + id), group.getDirectory(id));
  }
}
