package dev.fencecache.store.raft;

import static dev.fencecache.store.Transactions.createEntry;
import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.store.RecordingCallback;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import dev.fencecache.store.state.LogEntry;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverIT {
  private static final String APPEND_INJECTION_POINT = "RaftServerImpl.appendEntries.logComplete";
  private static final String LOG_WORKER_INJECTION_POINT = "SegmentedRaftLogWorker.runWorker";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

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

  @Test
  void replicatesLargestTransaction() {
    int rowBytes = Limits.MAX_TRANSACTION_BYTES / Limits.MAX_TRANSACTION_ROW_COUNT;
    int remainder = Limits.MAX_TRANSACTION_BYTES % Limits.MAX_TRANSACTION_ROW_COUNT;
    Write[] writes =
        IntStream.range(0, Limits.MAX_TRANSACTION_ROW_COUNT)
            .mapToObj(
                i ->
                    createPut(
                        "%04d".formatted(i), "x".repeat(rowBytes - 4 + (i == 0 ? remainder : 0))))
            .toArray(Write[]::new);

    Receipt receipt = group.commitTransaction(createTransaction(writes));

    for (String id : TestGroup.IDS) {
      assertThat(group.readAt(id, receipt.position(), "9999").value()).hasSize(rowBytes - 4);
    }
  }

  @Test
  void successorReturnsFirstReceiptForRetriedTransaction() {
    TransactionRequest transaction = createTransaction(createPut("key", "first"));
    Receipt first = group.commitTransaction(transaction);
    Receipt second = group.commitValue("key", "second");

    group.stopMember(group.waitForLeader());

    assertThat(group.commitTransaction(transaction)).usingRecursiveComparison().isEqualTo(first);
    assertThat(group.readAt(group.waitForLeader(), second.position(), "key").value())
        .asString(UTF_8)
        .isEqualTo("second");
  }

  @Test
  void isolatedLeaderAnswersNoProbeAndAcknowledgesNoCommit() {
    String leaderId = group.waitForLeader();

    group.isolateMember(leaderId);
    RecordingCallback<Receipt> commit = startCommit(leaderId, "isolated");
    RecordingCallback<LogPosition> probe = group.startCall(leaderId, Database::probe);
    Receipt receipt = group.commitValue("key", "majority");
    group.healNetwork();
    group.waitUntil(() -> commit.isDone() && probe.isDone());

    assertThat(probe.getErrorCode()).isIn(ErrorCode.NOT_PRIMARY, ErrorCode.UNAVAILABLE);
    assertThat(commit.getErrorCode()).isIn(ErrorCode.INDETERMINATE, ErrorCode.NOT_PRIMARY);
    assertThat(group.readAt(leaderId, receipt.position(), "key").value())
        .asString(UTF_8)
        .isEqualTo("majority");
  }

  /** A step-down holds the server's lock, and with it all votes, until the appenders have ended. */
  @Test
  void deposedLeaderHandlesRejectionsWithoutServerLock() {
    String leaderId = group.waitForLeader();
    Receipt receipt;
    synchronized (group.getServerLock(leaderId)) {
      group.isolateMember(leaderId);
      group.waitUntil(() -> !group.findPrimaries().contains(leaderId));
      receipt = group.commitValue("key", "successor");
      long failedCount = group.getCount(leaderId, "raft_failed_appends_total");

      // The old leader's calls are rejected, and the lock keeps it from stepping down.
      group.healNetwork();
      group.waitUntil(
          () -> group.getCount(leaderId, "raft_failed_appends_total") > failedCount + 10);
    }

    group.stopMember(group.waitForLeader());
    Receipt last = group.commitValue("key", "last");
    assertThat(last.position()).isGreaterThan(receipt.position());
    assertThat(last.slotSequences()).containsExactly(receipt.slotSequences()[0] + 1);
  }

  /** An entry can wait in a queue while its proposer is deposed and elected again. */
  @Test
  void noWritePrecedesStartEntryOfTerm() throws IOException {
    Receipt receipt = group.commitValue("key", "first");
    String leaderId = group.waitForLeader();
    List<String> followerIds = TestGroup.listOthers(leaderId);
    LogEntry entry =
        createEntry(
            0, receipt.historyId(), 0, List.of(createTransaction(createPut("key", "delayed"))));
    var committed = new AtomicBoolean();
    long deadlineNanos = System.nanoTime() + CALL_TIMEOUT.toNanos();

    group.isolateMember(leaderId);
    while (!committed.get() && System.nanoTime() - deadlineNanos < 0) {
      for (String id : followerIds) {
        var _ =
            group
                .getRatis(id)
                .submitEntry(entry)
                .thenAccept(reply -> committed.compareAndSet(false, reply.isSuccess()));
      }
      LockSupport.parkNanos(100_000);
    }

    assertThat(group.readAt(followerIds.getFirst(), receipt.position() + 1, "key").version())
        .isGreaterThan(receipt.position() + 1);
  }

  /** A vote between a follower's term check and its reply is how Ratis loses a write. */
  @Test
  void followerAnswersNoVoteRequestWhileAppendIsInProgress() throws Exception {
    String leaderId = group.waitForLeader();
    String followerId = TestGroup.listOthers(leaderId).get(0);
    String candidateId = TestGroup.listOthers(leaderId).get(1);
    PeerChannel channel = group.openChannel(candidateId, followerId);
    MemberStatus status = channel.fetchStatus(CALL_TIMEOUT);
    var appendStalled = new AtomicBoolean();
    var appendResumed = new CompletableFuture<Boolean>();
    CodeInjectionForTesting.put(
        APPEND_INJECTION_POINT,
        (localId, remoteId, arguments) ->
            localId.toString().equals(followerId)
                && !appendStalled.getAndSet(true)
                && appendResumed.join());
    var vote =
        new FutureTask<>(
            () ->
                channel.callProcedure(
                    Procedure.REQUEST_VOTE, encodeVoteRequest(candidateId, status), CALL_TIMEOUT));
    Receipt receipt;
    try {
      group.waitUntil(appendStalled::get);
      receipt = group.commitValue("key", "acknowledged");
      Thread.ofPlatform().start(vote);
      assertThat(TestGroup.pollCondition(vote::isDone, Duration.ofMillis(500))).isFalse();
    } finally {
      appendResumed.complete(true);
      CodeInjectionForTesting.remove(APPEND_INJECTION_POINT);
    }

    assertThat(RequestVoteReplyProto.parseFrom(vote.get()).getTerm()).isGreaterThan(status.term());
    for (String id : TestGroup.IDS) {
      assertThat(group.readAt(id, receipt.position(), "key").value())
          .asString(UTF_8)
          .isEqualTo("acknowledged");
    }
  }

  /** The process's output can be a file on the stalled disk. */
  @Test
  void leaderThatStallsBeforeFirstCommitResignsBeforeItLogsAndIsNotElectedAgain()
      throws IOException {
    group.assertEveryMemberHas(group.commitValue("key", "value"), "value");
    for (int attemptCount = 1; !tryStallNewLeader(); attemptCount++) {
      assertThat(attemptCount).as("attempts to elect a stalled member").isLessThan(10);
    }
  }

  /**
   * Elects a member whose log is stalled, and checks that it resigns. Returns false after an
   * unplanned election, because that member can then neither follow nor lead.
   */
  private boolean tryStallNewLeader() throws IOException {
    String leaderId = group.waitForLeader();
    String stalledId = TestGroup.listOthers(leaderId).getFirst();
    group.stopMember(stalledId);
    var stalledMember = new CompletableFuture<RatisMember>();
    var loggedAsLeader = new CompletableFuture<Boolean>();
    var diskResumed = new CompletableFuture<Boolean>();
    var resignationCount = new AtomicInteger();
    PrintStream standardError = System.err;
    System.setErr(
        new PrintStream(standardError) {
          @Override
          public void println(@Nullable String line) {
            if (line != null && line.contains("the log is stalled") && stalledMember.isDone()) {
              loggedAsLeader.complete(stalledMember.join().getInfo().isLeader());
              // This makes the stalled member the first candidate.
              if (resignationCount.incrementAndGet() == 1) {
                startElection(stalledMember.join(), leaderId);
              }
            }
            standardError.println(line);
          }
        });
    // The log's thread passes this point once, when its member starts.
    CodeInjectionForTesting.put(LOG_WORKER_INJECTION_POINT, (_, _, _) -> diskResumed.join());
    try {
      group.startMember(stalledId);
      group.waitUntil(() -> group.getRatis(stalledId) != null);
      stalledMember.complete(group.getRatis(stalledId));
      boolean resigned =
          TestGroup.pollCondition(
                  () -> group.getState(stalledId).mode() == Mode.FOLLOWER, Duration.ofSeconds(10))
              && group.getRatis(leaderId).transferLeadership(stalledId, Duration.ofSeconds(2))
              && waitForResignation(stalledMember.join(), loggedAsLeader);
      if (resigned) {
        assertThat(loggedAsLeader.join()).isFalse();
        group.commitValue("key", "later");
        assertThat(resignationCount).as("resignations of the stalled member").hasValue(1);
      }
      return resigned;
    } finally {
      diskResumed.complete(true);
      CodeInjectionForTesting.remove(LOG_WORKER_INJECTION_POINT);
      System.setErr(standardError);
    }
  }

  private static void startElection(RatisMember member, String leaderId) {
    try {
      member.getProtocol().startLeaderElection(member.createElectionRequest(leaderId));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns false if {@code leader} was deposed before it had detected its stall. */
  private boolean waitForResignation(RatisMember leader, CompletableFuture<Boolean> stallLogged) {
    group.waitUntil(() -> !leader.getInfo().isLeader());
    return TestGroup.pollCondition(stallLogged::isDone, Duration.ofSeconds(5));
  }

  private static byte[] encodeVoteRequest(String candidateId, MemberStatus voterStatus) {
    var groupId =
        RaftGroupIdProto.newBuilder()
            .setId(RaftGroupId.valueOf(StoreDirectory.GROUP_ID).toByteString());
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(RaftPeerId.valueOf(candidateId).toByteString())
                .setRaftGroupId(groupId))
        .setCandidateTerm(voterStatus.term() + 1)
        .setCandidateLastEntry(voterStatus.lastEntry().toProto())
        .build()
        .toByteArray();
  }

  private RecordingCallback<Receipt> startCommit(String id, String value) {
    TransactionRequest transaction = createTransaction(createPut("key", value));
    return group.startCall(id, (database, callback) -> database.commit(transaction, callback));
  }
}
