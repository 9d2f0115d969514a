package dev.fencecache.store.group;

import static dev.fencecache.store.RecordingCallback.recordCall;
import static dev.fencecache.store.Transactions.createDelete;
import static dev.fencecache.store.Transactions.createEntry;
import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.store.RecordingCallback;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.Snapshot;
import dev.fencecache.store.state.SnapshotLoader;
import dev.fencecache.store.state.StoreState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupMemberTest {
  private static final Key KEY = Key.of("key");
  private static final Duration WINDOW = Duration.ofMillis(5);
  private static final StoreSettings SETTINGS =
      new StoreSettings(100, Duration.ofSeconds(60), 10_000, WINDOW, 1000, 5000, 5000, 5000);

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedProcess process = network.startProcess("primary-1");
  private final Queue<LogEntry> uncommittedEntries = new ArrayDeque<>();
  private final GroupMember member =
      new GroupMember(process, SETTINGS, (encoder, _) -> uncommittedEntries.add(encoder.get()));

  @BeforeEach
  void becomePrimary() {
    member.startWithoutLog();
    network.runFor(WINDOW);
  }

  @Test
  void concurrentCallsShareOneEntryAndWaitForIt() {
    var first = startCommit();
    var second = startCommit();
    RecordingCallback<LogPosition> probe = recordCall(member::probe);
    network.runFor(WINDOW);

    assertThat(uncommittedEntries).hasSize(1);
    assertThat(first.isDone() || probe.isDone()).isFalse();
    assertThat(readKeys(1).getResult().getFirst().value()).isNull();

    commitEntries();

    assertThat(first.getResult().position()).isEqualTo(1);
    assertThat(second.getResult().position()).isEqualTo(2);
    assertThat(probe.getResult().position()).isEqualTo(2);
  }

  @Test
  void windowLastsOnlyWhileCommitsKeepArriving() {
    for (int i = 0; i < 12; i++) {
      startCommit();
    }
    Duration step = WINDOW.dividedBy(10);
    network.runFor(step);
    member.applyEntry(uncommittedEntries.remove());

    startCommit();
    network.runFor(step);
    assertThat(uncommittedEntries).isEmpty();

    network.runFor(step);
    assertThat(uncommittedEntries).hasSize(1);
  }

  @Test
  void probeDoesNotJoinEntrySubmittedBeforeIt() {
    startCommit();
    network.runFor(WINDOW);
    RecordingCallback<LogPosition> probe = recordCall(member::probe);

    member.applyEntry(uncommittedEntries.remove());

    assertThat(probe.isDone()).isFalse();
  }

  @Test
  void entryOfAnotherLeaderAnswersNoCall() {
    var commit = startCommit();
    network.runFor(WINDOW);

    member.applyEntry(createEntry(0, member.getState().historyId(), 0, List.of()));

    assertThat(commit.isDone()).isFalse();
  }

  @Test
  void onlySubmittedCommitsAreIndeterminateAfterLeadershipLoss() {
    var submitted = startCommit();
    network.runFor(WINDOW);
    var queued = startCommit();
    RecordingCallback<LogPosition> probe = recordCall(member::probe);

    member.setRole(Mode.FOLLOWER, "primary-2");
    network.runFor(WINDOW);

    assertThat(submitted.getErrorCode()).isEqualTo(ErrorCode.INDETERMINATE);
    assertThat(queued.getErrorCode()).isEqualTo(ErrorCode.NOT_PRIMARY);
    assertThat(probe.getErrorCode()).isEqualTo(ErrorCode.NOT_PRIMARY);
    assertThat(uncommittedEntries).hasSize(1);
  }

  @Test
  void fullQueueRefusesCommitsButProbeGoesFirst() {
    var commits = Stream.generate(this::startCommit).limit(100).toList();
    RecordingCallback<LogPosition> probe = recordCall(member::probe);

    network.runFor(WINDOW);
    member.applyEntry(uncommittedEntries.remove());

    assertThat(commits.getLast().getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(commits.get(50).isDone()).isFalse();
    assertThat(probe.hasSucceeded()).isTrue();
  }

  @Test
  void rowsAndSlotRecordsShareReadCapacity() {
    startCommit();
    commitEntries();

    assertThat(readKeys(9).getResult()).hasSize(9);
    assertThat(readSlotRecords(0, 1).getResult()).containsExactly(new OutboxRecord(1, KEY, 1));
    assertThat(readKeys(2).getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(readOutbox(0).getResult().records()).hasSize(1);
    assertThat(process.getMetrics().getCounter("database_reads_total").getCount()).isEqualTo(10);
    assertThat(process.getMetrics().getCounter("over_capacity_reads_total").getCount())
        .isEqualTo(2);
  }

  @Test
  void slotCountsAdvanceAtMostTenTimesPerSecond() {
    long distinctCount =
        Stream.generate(
                () -> {
                  startCommit();
                  commitEntries();
                  SlotCounts counts = recordCall(member::readSlotCounts).getResult();
                  assertThat(counts.counts()[KEY.getSlot()]).isEqualTo(counts.position());
                  return counts.position();
                })
            .limit(Duration.ofSeconds(1).dividedBy(WINDOW))
            .distinct()
            .count();

    assertThat(distinctCount).isBetween(10L, 12L);
  }

  @Test
  void outboxReportsRangesOutsideRetention() {
    for (int second = 0; second < 100; second++) {
      startCommit();
      commitEntries();
      network.runFor(Duration.ofSeconds(1));
    }
    RecordingCallback<LogPosition> replayPosition =
        recordCall(callback -> member.findReplayPosition(Duration.ofSeconds(30), callback));

    assertThat(replayPosition.getResult().position()).isEqualTo(71);
    assertThat(readOutbox(39).getErrorCode()).isEqualTo(ErrorCode.TRUNCATED);
    assertThat(readOutbox(40).getResult().completeThrough()).isEqualTo(100);
    assertThat(readOutbox(101).getErrorCode()).isEqualTo(ErrorCode.BEHIND);
    assertThat(readSlotRecords(39, 41).getErrorCode()).isEqualTo(ErrorCode.TRUNCATED);
    assertThat(readSlotRecords(99, 101).getErrorCode()).isEqualTo(ErrorCode.BEHIND);
  }

  @Test
  void byteLimitShortensRetention() {
    for (int i = 0; i < 1000; i++) {
      startCommit();
      commitEntries();
    }

    assertThat(readOutbox(500).getErrorCode()).isEqualTo(ErrorCode.TRUNCATED);
    assertThat(readOutbox(600).getResult().completeThrough()).isEqualTo(1000);
  }

  @Test
  void pendingCommitsCountAgainstSpareDiskSpace() {
    startCommit(createPut("key", "x".repeat(100)));
    commitEntries();
    member.setSpareDiskSupplier(() -> 240);

    var insert = startCommit(createPut("other", ""));
    var firstOverwrite = startCommit(createPut("key", "y".repeat(100)));
    var secondOverwrite = startCommit(createPut("key", "z".repeat(100)));
    var delete = startCommit(createDelete("key"));
    commitEntries();

    assertThat(insert.getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(firstOverwrite.hasSucceeded()).isTrue();
    assertThat(secondOverwrite.getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(delete.hasSucceeded()).isTrue();
  }

  @Test
  void reservesOnlySpareMemory() {
    member.setMemoryLimits(member.estimateMemoryBytes() + 1500, 0);

    assertThat(member.tryReserveMemory(1000)).isTrue();
    assertThat(member.tryReserveMemory(1000)).isFalse();
    member.releaseMemory(1000);
    assertThat(member.tryReserveMemory(1000)).isTrue();
  }

  @Test
  void fullStoreRefusesOnlyWritesThatAddData() {
    member.setMaxRowBytes(1);
    startCommit();
    commitEntries();

    var insert = startCommit(createPut("other", ""));
    var longerValue = startCommit(createPut("key", "longer value"));
    var sameLength = startCommit(createPut("key", "VALUE"));
    var delete = startCommit(createDelete("key"));
    commitEntries();

    assertThat(insert.getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(longerValue.getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(sameLength.getResult().position()).isEqualTo(2);
    assertThat(delete.getResult().position()).isEqualTo(3);
  }

  @Test
  void permitCommitsOnceForTenMinutes() {
    Permit permit = drawPermit();
    var first = startPermitCommit(permit);
    commitEntries();
    commitPeriodically(RequestRetention.MAX_RETENTION.minusSeconds(5));
    var repeat = startPermitCommit(permit);
    commitEntries();

    assertThat(readOutbox(0).getErrorCode()).isEqualTo(ErrorCode.TRUNCATED);
    assertThat(repeat.getResult().versions()).isEqualTo(first.getResult().versions());
    assertThat(readKeys(1).getResult().getFirst().value()).asString(UTF_8).isEqualTo("value");
  }

  @Test
  void concurrentDrawsShareOneEntry() {
    var first = startDraw(2);
    var second = startDraw(3);
    network.runFor(WINDOW);
    assertThat(uncommittedEntries).hasSize(1);
    assertThat(first.isDone()).isFalse();

    commitEntries();

    assertThat(first.getResult()).map(Permit::number).containsExactly(1L, 2L);
    assertThat(second.getResult()).map(Permit::number).containsExactly(3L, 4L, 5L);
  }

  @Test
  void deposedLeaderDrawsNoPermit() {
    var draw = startDraw(1);
    network.runFor(WINDOW);

    member.setRole(Mode.FOLLOWER, "primary-2");
    commitEntries();

    assertThat(draw.getErrorCode()).isEqualTo(ErrorCode.NOT_PRIMARY);
  }

  @Test
  void generatedIdCommitsOnceForTenMinutesWhileMemorySuffices() {
    var transaction = createTransaction(createPut("key", "generated"));
    member.commit(transaction, new RecordingCallback<>());
    commitPeriodically(RequestRetention.MAX_RETENTION.minusSeconds(5));

    RecordingCallback<Receipt> repeat =
        recordCall(callback -> member.commit(transaction, callback));
    commitEntries();

    assertThat(repeat.getResult().position()).isEqualTo(1);
  }

  @Test
  void generatedIdsExpireEarlyEnoughToStayBelowTheirLimit() {
    member.setMaxRequestBytes(12L * StoreState.REQUEST_MEMORY_BYTES, Long.MAX_VALUE);

    commitPeriodically(Duration.ofSeconds(500));

    assertThat(member.getState().position()).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"30, true", "300, false"})
  void repeatOfGeneratedIdNeverCommitsAgainInBusyStore(int ageSeconds, boolean isKept) {
    member.setMaxRequestBytes(24L * StoreState.REQUEST_MEMORY_BYTES, Long.MAX_VALUE);
    commitPeriodically(Duration.ofSeconds(100));
    long nowMillis = process.getClock().readWallMillis();
    RequestId committedId = RequestId.createTimestamped(1, (byte) 0, nowMillis);
    RequestId undeliveredId = RequestId.createTimestamped(2, (byte) 0, nowMillis);
    var transaction = new TransactionRequest(committedId, List.of(createPut("key", "first")));
    member.commit(transaction, new RecordingCallback<>());
    commitPeriodically(Duration.ofSeconds(ageSeconds));

    var repeat = startOutcomeQuery(committedId);
    commitEntries();
    assertThat(readKeys(1).getResult().getFirst().value()).asString(UTF_8).isEqualTo("value");
    var undelivered = startOutcomeQuery(undeliveredId);
    commitEntries();

    assertThat(repeat.hasSucceeded()).isEqualTo(isKept);
    assertThat(undelivered.getErrorCode())
        .isEqualTo(isKept ? ErrorCode.CANCELLED : ErrorCode.INDETERMINATE);
    if (!isKept) {
      assertThat(repeat.getErrorCode()).isEqualTo(ErrorCode.INDETERMINATE);
    }
  }

  @Test
  void queuedRepeatCommitsOnceAfterLongPause() {
    Permit permit = drawPermit();
    startPermitCommit(permit);
    commitEntries();

    var repeat = startPermitCommit(permit);
    process.pause();
    network.runFor(Duration.ofHours(1));
    process.resume();
    commitEntries();

    assertThat(repeat.getResult().position()).isEqualTo(1);
  }

  @Test
  void limitOfPermitOutcomesRefusesOnlyNewPermitsAndOnlyBriefly() {
    member.setMaxRequestBytes(Long.MAX_VALUE, StoreState.REQUEST_MEMORY_BYTES);
    Permit first = drawPermit();
    startPermitCommit(first);
    commitEntries();

    var excess = startPermitCommit(drawPermit());
    var repeat = startPermitCommit(first);
    var generated = startCommit();
    commitPeriodically(Duration.ofSeconds(5));
    var later = startPermitCommit(drawPermit());
    commitEntries();

    assertThat(excess.getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(repeat.getResult().position()).isEqualTo(1);
    assertThat(generated.hasSucceeded()).isTrue();
    assertThat(later.hasSucceeded()).isTrue();
  }

  @Test
  void generatedIdOutlivesOutboxThatReachedItsByteLimit() {
    var transaction =
        new TransactionRequest(new RequestId(-1, 1), List.of(createPut("key", "first")));
    member.commit(transaction, new RecordingCallback<>());
    for (int i = 0; i < 1000; i++) {
      startCommit();
      commitEntries();
    }

    var repeat = startOutcomeQuery(transaction.requestId());
    commitEntries();

    assertThat(repeat.getResult().position()).isEqualTo(1);
  }

  @Test
  void leaderOfRestoredSnapshotServesOnlyInNewHistoryAndKeepsOutcomes() {
    Permit permit = drawPermit();
    startPermitCommit(permit);
    commitEntries();
    var before = new LogPosition(member.getState().historyId(), 1);
    for (int i = 0; i < 2; i++) {
      try (Snapshot snapshot = member.openSnapshot(true)) {
        var loader = new SnapshotLoader(snapshot.readBlock(100_000));
        assertThat(loader.addBlock(snapshot.readBlock(100_000))).isTrue();
        member.restoreState(loader.getState());
      }
      assertThat(startCommit().getErrorCode()).isEqualTo(ErrorCode.NOT_PRIMARY);
      commitEntries();
    }

    var repeat = startPermitCommit(permit);
    commitEntries();

    assertThat(member.getLineage().forks()).hasSize(2).endsWith(before);
    assertThat(repeat.getResult().position()).isEqualTo(1);
  }

  @Test
  void refusesCommitsBehindStandingQueue() {
    var submitted = new ArrayList<TransactionRequest>();
    var queue =
        new ProposalQueue(
            process,
            StoreSettings.withReadCapacity(1),
            proposal -> submitted.addAll(proposal.transactions));
    var transaction = createTransaction(createPut("key", "value"));
    int acceptedCount = 0;

    while (queue.offerCommit(transaction, new RecordingCallback<>())) {
      acceptedCount++;
      network.runFor(Duration.ofNanos(50_000));
    }

    assertThat(Duration.ofNanos(50_000L * (acceptedCount - submitted.size())))
        .isBetween(Duration.ofMillis(250), Duration.ofMillis(260));
  }

  @Test
  void entriesOverlapOnlyWhenLogIsSlowerThanWindow() {
    startCommit();
    network.runFor(WINDOW);
    startCommit();
    network.runFor(WINDOW.dividedBy(2));
    startCommit();
    network.runFor(WINDOW.dividedBy(2));
    assertThat(uncommittedEntries).hasSize(1);

    startCommit();
    network.runFor(WINDOW);

    assertThat(uncommittedEntries).hasSize(2);
  }

  @Test
  void splitsLargeGroupCommitIntoEntriesAndAnswersEachCallOnce() {
    var largeMember =
        new GroupMember(
            process,
            StoreSettings.withReadCapacity(100),
            (encoder, _) -> uncommittedEntries.add(encoder.get()));
    largeMember.startWithoutLog();
    var commits = new ArrayList<RecordingCallback<Receipt>>();
    for (int valueBytes : List.of(100_000, 100_000, 100_000, 300_000, 10, 10)) {
      Write write = createPut("key", "x".repeat(valueBytes));
      commits.add(recordCall(callback -> largeMember.commit(createTransaction(write), callback)));
    }
    RecordingCallback<LogPosition> probe = recordCall(largeMember::probe);
    network.runFor(WINDOW);

    assertThat(uncommittedEntries)
        .map(entry -> entry.decodeTransactions().size())
        .containsExactly(2, 1, 1, 2);
    uncommittedEntries.forEach(largeMember::applyEntry);
    assertThat(commits)
        .map(commit -> commit.getResult().position())
        .containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    assertThat(probe.getResult().position()).isEqualTo(2);
  }

  private void commitEntries() {
    network.runFor(WINDOW);
    while (!uncommittedEntries.isEmpty()) {
      member.applyEntry(uncommittedEntries.remove());
    }
  }

  private void commitPeriodically(Duration duration) {
    for (int second = 0; second < duration.toSeconds(); second += 5) {
      startCommit();
      commitEntries();
      network.runFor(Duration.ofSeconds(5));
    }
  }

  private RecordingCallback<List<Permit>> startDraw(int count) {
    return recordCall(callback -> member.drawPermits(count, callback));
  }

  private Permit drawPermit() {
    var draw = startDraw(1);
    commitEntries();
    return draw.getResult().getFirst();
  }

  private RecordingCallback<Receipt> startPermitCommit(Permit permit) {
    var transaction = new TransactionRequest(permit, List.of(createPut("key", "first")));
    return recordCall(callback -> member.commit(transaction, callback));
  }

  private RecordingCallback<Receipt> startOutcomeQuery(RequestId id) {
    var query = new TransactionRequest(id, List.of(createPut("key", "first"))).toOutcomeQuery();
    return recordCall(callback -> member.commit(query, callback));
  }

  private RecordingCallback<Receipt> startCommit() {
    return startCommit(createPut("key", "value"));
  }

  private RecordingCallback<Receipt> startCommit(Write write) {
    return recordCall(callback -> member.commit(createTransaction(write), callback));
  }

  private RecordingCallback<List<Answer>> readKeys(int count) {
    return recordCall(callback -> member.read(Collections.nCopies(count, KEY), callback));
  }

  private RecordingCallback<OutboxBatch> readOutbox(long after) {
    var position = new LogPosition(member.getState().historyId(), after);
    return recordCall(callback -> member.readOutbox(position, 1000, callback));
  }

  private RecordingCallback<List<OutboxRecord>> readSlotRecords(long after, long through) {
    long historyId = member.getState().historyId();
    return recordCall(
        callback -> member.readSlotRecords(historyId, KEY.getSlot(), after, through, callback));
  }
}
