package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Receipt;
import dev.fencecache.store.disk.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts of members while primary-3 is down. */
class StopRecordIT {
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(2);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final String LOG_WORKER_INJECTION_POINT = "SegmentedRaftLogWorker.runWorker";
  private static final String START_INJECTION_POINT = "RaftServerImpl.startComplete";

  @TempDir Path directory;
  private TestGroup group;

  @BeforeEach
  void startGroup() {
    group = new TestGroup(directory);
    group.startAll();
    stopThirdMember();
  }

  @AfterEach
  void stopGroup() {
    group.close();
  }

  @Test
  void remainingMembersCommitAfterEachRestart() throws IOException {
    for (String id : List.of("primary-1", "primary-2", "primary-2")) {
      group.commitAndCompact(id);
      restartAndBackUpMember(id);
    }
    Receipt receipt = group.commitValue("key", "acknowledged");

    group.startMember("primary-3");
    group.assertEveryMemberHas(receipt, "acknowledged");
    group.stopAll();
    group.startAll();
    group.assertEveryMemberHas(receipt, "acknowledged");
    for (String id : TestGroup.IDS) {
      assertThat(group.getDirectory(id).resolve("damaged")).doesNotExist();
    }
  }

  @ParameterizedTest(name = "leavesSecondRecord={0}")
  @ValueSource(booleans = {false, true})
  void directoryOfEarlierStopWaitsForBothMembers(boolean leavesSecondRecord) throws IOException {
    Path backup = restartAndBackUpMember("primary-2");
    Receipt receipt = group.commitValue("key", "acknowledged");
    if (!leavesSecondRecord) {
      group.isolateMember("primary-2");
    }
    group.stopMember("primary-2");
    group.healNetwork();
    FileUtils.deleteFully(group.getDirectory("primary-2"));
    Files.move(backup, group.getDirectory("primary-2"));

    group.startMember("primary-2");

    assertMemberWaits("primary-2");
    group.startMember("primary-3");
    group.assertEveryMemberHas(receipt, "acknowledged");
  }

  @Test
  void memberThatStopsBeforeWritingItsRefillWaitsForBothMembers() throws IOException {
    group.startMember("primary-3");
    group.moveLeadership("primary-1");
    group.assertEveryMemberHas(group.commitValue("key", "old"), "old");
    Path backup = directory.resolve("backup");
    TestFiles.copyDirectory(group.getDirectory("primary-2"), backup);
    group.isolateMember("primary-3");
    Receipt receipt = group.commitValue("key", "acknowledged");
    group.stopMember("primary-2");
    FileUtils.deleteFully(group.getDirectory("primary-2"));
    Files.move(backup, group.getDirectory("primary-2"));
    group.blockPeers("primary-3", Set.of("primary-1"));
    var workerBlocked = new AtomicBoolean();
    var stalledMember = new CompletableFuture<RatisMember>();
    CodeInjectionForTesting.put(
        LOG_WORKER_INJECTION_POINT,
        (_, _, _) -> {
          workerBlocked.set(true);
          group.waitUntil(() -> !stalledMember.join().getLog().isOpened());
          return true;
        });
    try {
      group.startMember("primary-2");
      group.waitUntil(() -> workerBlocked.get() && group.getRatis("primary-2") != null);
      RatisMember ratis = group.getRatis("primary-2");
      stalledMember.complete(ratis);
      group.waitUntil(() -> ratis.getLastEntry().getIndex() > ratis.getLog().getFlushIndex());
    } finally {
      CodeInjectionForTesting.remove(LOG_WORKER_INJECTION_POINT);
    }
    group.stopMember("primary-1");
    group.waitUntil(() -> !group.isReachable("primary-2", "primary-1"));
    group.stopMember("primary-2");
    group.healNetwork();

    group.startMember("primary-2");

    assertMemberWaits("primary-2");
    group.startMember("primary-1");
    group.assertEveryMemberHas(receipt, "acknowledged");
  }

  @Test
  void memberThatIsStoppedDuringItsStartRejoins() throws IOException {
    restartAndBackUpMember("primary-2", () -> interruptStart("primary-2"));

    Receipt receipt = group.commitValue("key", "acknowledged");
    group.startMember("primary-3");
    group.assertEveryMemberHas(receipt, "acknowledged");
  }

  /** Starts the member, and stops it after it has claimed its record and before Ratis runs. */
  private void interruptStart(String id) {
    Thread testThread = Thread.currentThread();
    var startBlocked = new AtomicBoolean();
    CodeInjectionForTesting.put(
        START_INJECTION_POINT,
        (_, _, _) -> {
          startBlocked.set(true);
          group.waitUntil(() -> isStoppingMember(testThread));
          return true;
        });
    try {
      group.startMember(id);
      // Without a record the member does not get this far, and the caller tries again.
      TestGroup.pollCondition(startBlocked::get, START_TIMEOUT);
      group.stopMember(id);
    } finally {
      CodeInjectionForTesting.remove(START_INJECTION_POINT);
    }
  }

  private static boolean isStoppingMember(Thread thread) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getClassName().equals(MemberRun.class.getName()));
  }

  private void assertMemberWaits(String id) {
    assertThat(TestGroup.pollCondition(() -> group.getRatis(id) != null, OBSERVATION_PERIOD))
        .isFalse();
  }

  private Path restartAndBackUpMember(String id) throws IOException {
    return restartAndBackUpMember(id, () -> {});
  }

  /** Returns a copy of the stopped member's files, once it has started without primary-3. */
  private Path restartAndBackUpMember(String id, Runnable actionWhileStopped) throws IOException {
    Path backup = directory.resolve("backup");
    for (int attempt = 1; ; attempt++) {
      group.commitValue("other", "value");
      group.waitUntil(() -> !group.isReachable(id, "primary-3"));
      group.stopMember(id);
      FileUtils.deleteFully(backup);
      TestFiles.copyDirectory(group.getDirectory(id), backup);
      actionWhileStopped.run();
      group.startMember(id);
      if (TestGroup.pollCondition(() -> group.getRatis(id) != null, START_TIMEOUT)) {
        return backup;
      }
      // On a loaded machine, the call with the record or the claim can time out.
      assertThat(attempt).as("failed starts of %s", id).isLessThan(MAX_ATTEMPT_COUNT);
      group.startMember("primary-3");
      stopThirdMember();
    }
  }

  private void stopThirdMember() {
    group.waitForLeader();
    group.assertEveryMemberHas(group.commitValue("key", "old"), "old");
    group.stopMember("primary-3");
  }
}
