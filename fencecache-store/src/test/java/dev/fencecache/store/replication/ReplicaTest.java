package dev.fencecache.store.replication;

import static dev.fencecache.store.RecordingCallback.recordCall;
import static dev.fencecache.store.Transactions.createEntry;
import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Timer;
import dev.fencecache.simulatedruntime.LinkBehavior;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.store.RecordingCallback;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.StoreState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicaTest {
  private static final int KEY_COUNT = 500;
  private static final List<String> MEMBER_IDS = List.of("primary-1", "primary-2", "primary-3");
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);

  /** The backlog holds about four seconds of writes. */
  private static final StoreSettings SETTINGS =
      new StoreSettings(
          1e6, Duration.ofSeconds(60), 100_000, Duration.ZERO, 610, 10_000, 12_200, 122_000);

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedProcess process = network.startProcess("replica-1");
  private final Replica replica = new Replica(process, SETTINGS);
  private final List<GroupMember> members = new ArrayList<>();
  private Timer writeTimer;
  private long historyId = 1;
  private int writeCount;

  @BeforeEach
  void startGroup() {
    for (String id : MEMBER_IDS) {
      SimulatedProcess memberProcess = network.startProcess(id);
      // The leader's start entry is replaced by one that keeps the position at 0.
      var member =
          new GroupMember(
              memberProcess,
              SETTINGS,
              (encoder, _) ->
                  members
                      .getFirst()
                      .applyEntry(
                          createEntry(encoder.get().getProposalId(), historyId, 0, List.of())));
      member.setRole(members.isEmpty() ? Mode.PRIMARY : Mode.FOLLOWER, "primary-1");
      memberProcess.listen(member.wrapHandler((connection, message) -> {}));
      members.add(member);
    }
    IntStream.range(0, KEY_COUNT).forEach(i -> commitWrite());
    writeTimer =
        network
            .startProcess("writer")
            .scheduleRepeating(WRITE_INTERVAL.toNanos(), this::commitWrite);
    replica.updateMembership(createMembership("replica-1"));
  }

  @Test
  void childFollowsLaggingParentAndFallsBackToMembers() {
    Membership membership = createMembership("replica-0", "replica-1");
    SimulatedProcess parentProcess = network.startProcess("replica-0");
    var parent = new Replica(parentProcess, SETTINGS);
    parentProcess.listen(parent.wrapHandler((connection, message) -> {}));
    parent.updateMembership(membership);
    replica.updateMembership(membership);
    network.runFor(Duration.ofSeconds(5));

    parentProcess.setFaults(new InjectedFaults(Set.of(), 0, 0, 8000, InjectedFaults.UNTHROTTLED));
    process.setFaults(
        new InjectedFaults(Set.copyOf(MEMBER_IDS), 0, 0, 0, InjectedFaults.UNTHROTTLED));
    network.runFor(Duration.ofSeconds(10));
    assertThat(computeLag()).isLessThanOrEqualTo(WRITE_INTERVAL);

    process.setFaults(InjectedFaults.NONE);
    parentProcess.pause();
    network.runFor(Duration.ofSeconds(10));
    assertConverges(1);
  }

  @Test
  void onlyChildrenOfPausedRootTurnToMembers() {
    Membership membership = createMembership("root", "left", "right", "replica-1");
    for (String id : List.of("root", "left", "right")) {
      SimulatedProcess otherProcess = network.startProcess(id);
      var other = new Replica(otherProcess, SETTINGS);
      otherProcess.listen(other.wrapHandler((connection, message) -> {}));
      other.updateMembership(membership);
    }
    replica.updateMembership(membership);
    network.runFor(Duration.ofSeconds(5));

    process.setFaults(
        new InjectedFaults(Set.copyOf(MEMBER_IDS), 0, 0, 0, InjectedFaults.UNTHROTTLED));
    network.findProcess("root").pause();
    network.runFor(Duration.ofSeconds(20));

    assertConverges(1);
  }

  @Test
  void completesCopyThatOutlastsBacklog() {
    delayLinks();
    network.runFor(Duration.ofSeconds(5));
    assertThat(replica.getState().mode()).isEqualTo(Mode.UNAVAILABLE);

    network.runFor(Duration.ofSeconds(15));

    assertConverges(1);
  }

  @Test
  void completesCopyWhileMoreIsWrittenThanItsBufferHolds() {
    delayLinks();

    for (int index = 0; index < 2000; index++) {
      commitWrite();
      network.runFor(Duration.ofMillis(20));
    }

    assertConverges(1);
  }

  @Test
  void injectedLagDelaysApplyAndEndsAtOnce() {
    network.runFor(Duration.ofSeconds(1));
    process.setFaults(new InjectedFaults(Set.of(), 0, 0, 8000, InjectedFaults.UNTHROTTLED));
    network.runFor(Duration.ofSeconds(20));

    assertThat(replica.getState().mode()).isEqualTo(Mode.REPLICA);
    assertThat(computeLag()).isBetween(Duration.ofSeconds(8), Duration.ofMillis(8200));

    process.setFaults(InjectedFaults.NONE);
    assertConverges(1);
  }

  @Test
  void fallsBackToLeaderWhenOneFollowerIsDeadAndOnePaused() {
    network.runFor(Duration.ofSeconds(1));

    network.findProcess("primary-2").kill();
    network.findProcess("primary-3").pause();
    members.subList(1, 3).clear();
    network.runFor(Duration.ofSeconds(20));

    assertConverges(1);
  }

  @Test
  void leavesFollowerThatStopsApplying() {
    network.runFor(Duration.ofSeconds(1));

    for (GroupMember follower : members.subList(1, 3)) {
      follower.setRole(Mode.UNAVAILABLE, null);
      network.runFor(Duration.ofSeconds(1));
      assertThat(computeLag()).isLessThanOrEqualTo(WRITE_INTERVAL);
      follower.setRole(Mode.FOLLOWER, "primary-1");
    }
  }

  @Test
  void copiesAgainAfterPauseLongerThanBacklog() {
    network.runFor(Duration.ofSeconds(1));

    process.pause();
    network.runFor(Duration.ofSeconds(30));
    process.resume();

    assertConverges(2);
  }

  @Test
  void abortsCopyWhoseSavedRowsExceedMemoryLimit() {
    delayLinks();
    members.forEach(member -> member.setMemoryLimits(0, 10_000));
    network.runFor(Duration.ofSeconds(2));

    IntStream.range(0, KEY_COUNT).forEach(i -> commitWrite());

    // The members have the same data, and only one has a transfer.
    long maxBytes =
        members.stream().mapToLong(GroupMember::estimateMemoryBytes).min().orElseThrow() + 10_000;
    assertThat(members).allMatch(member -> member.estimateMemoryBytes() <= maxBytes);
    network.setLinkBehavior(new LinkBehavior() {});
    assertConverges(2);
  }

  @Test
  void stopsCopyingValuesAtReplyLimit() {
    commitWrite(createPut("large", "x".repeat(1 << 20)));
    assertConverges(1);

    RecordingCallback<List<Answer>> read =
        recordCall(callback -> replica.read(Collections.nCopies(17, Key.of("large")), callback));

    assertThat(read.getErrorCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void fetchesLargeEntryOverSlowLink() {
    network.runFor(Duration.ofSeconds(1));
    writeTimer.cancel();
    network.setLinkBehavior(
        new LinkBehavior() {
          private boolean hasEntries;

          @Override
          public Message transferMessage(Message message) {
            hasEntries =
                message instanceof ReplicationMessage.FetchReply reply
                    && !reply.entries().isEmpty();
            return message;
          }

          @Override
          public long drawDelayNanos(String senderId, String receiverId) {
            long delayMillis = hasEntries ? 10_000 : 1;
            hasEntries = false;
            return Duration.ofMillis(delayMillis).toNanos();
          }
        });

    commitWrite(createPut("large", "x".repeat(1 << 20)));
    network.runFor(Duration.ofMinutes(1));

    assertThat(computeLag()).isZero();
  }

  @Test
  void copiesAgainInNewHistory() {
    network.runFor(Duration.ofSeconds(1));

    historyId = 2;
    members.forEach(member -> member.restoreState(new StoreState()));
    commitWrite();

    assertConverges(2);
  }

  private static Membership createMembership(String... replicaIds) {
    var nodes = new ArrayList<Member>();
    MEMBER_IDS.forEach(id -> nodes.add(new Member(id, Role.PRIMARY_GROUP, id, 1)));
    List.of(replicaIds).forEach(id -> nodes.add(new Member(id, Role.REPLICA, id, 1)));
    return new Membership(0, nodes, 1);
  }

  private void delayLinks() {
    network.setLinkBehavior(
        new LinkBehavior() {
          @Override
          public long drawDelayNanos(String senderId, String receiverId) {
            return Duration.ofMillis(45).toNanos();
          }
        });
  }

  private void commitWrite() {
    commitWrite(createPut("row:" + (writeCount % KEY_COUNT), "value " + writeCount));
  }

  private void commitWrite(Write write) {
    writeCount++;
    LogEntry entry = createEntry(0, historyId, 0, List.of(createTransaction(write)));
    members.forEach(member -> member.applyEntry(entry));
  }

  private Duration computeLag() {
    return WRITE_INTERVAL.multipliedBy(writeCount - replica.getState().position());
  }

  private void assertConverges(int expectedCopyCount) {
    writeTimer.cancel();
    network.runFor(Duration.ofSeconds(2));
    assertThat(readAllRows(replica))
        .usingRecursiveComparison()
        .isEqualTo(readAllRows(members.getFirst()));
    assertThat(process.getMetrics().getCounter("replica_snapshot_copies_total").getCount())
        .isEqualTo(expectedCopyCount);
  }

  private static List<Answer> readAllRows(Database database) {
    List<Key> keys = IntStream.range(0, KEY_COUNT).mapToObj(id -> Key.of("row:" + id)).toList();
    RecordingCallback<List<Answer>> read = recordCall(callback -> database.read(keys, callback));
    return read.getResult();
  }
}
