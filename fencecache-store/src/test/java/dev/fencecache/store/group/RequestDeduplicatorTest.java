package dev.fencecache.store.group;

import static dev.fencecache.store.RecordingCallback.recordCall;
import static dev.fencecache.store.Transactions.createConditionalPut;
import static dev.fencecache.store.Transactions.createDelete;
import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.GatewayRosterRow;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.CommitAttempt;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.store.RecordingCallback;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.store.state.Snapshot;
import dev.fencecache.store.state.SnapshotLoader;
import dev.fencecache.store.state.StoreState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each decision is taken by a state that was loaded from a snapshot, as after a restart. */
class RequestDeduplicatorTest {
  private static final Duration RETENTION = RequestRetention.MAX_RETENTION;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedProcess process = network.startProcess("primary-1");
  private final GroupMember member =
      InMemoryCommitLog.startMember(process, StoreSettings.withReadCapacity(100));

  @Test
  void repeatGetsConflictOfFirstAttempt() {
    commitWrite(createPut("key", "owner"));
    var insert = createTransaction(createConditionalPut("key", "rival", Answer.NO_VERSION));
    assertThat(commitTransaction(insert).getErrorCode()).isEqualTo(ErrorCode.CONFLICT);
    commitWrite(createDelete("key"));
    reloadSnapshot();

    assertThat(commitTransaction(insert).getErrorCode()).isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void refusesAttemptThatArrivesAfterItsIdWasDropped() {
    TransactionRequest delayed = createAttempt(0, null);
    commitTransaction(delayed);
    advanceTime(RETENTION.plusSeconds(2));
    reloadSnapshot();

    assertThat(commitTransaction(delayed).getErrorCode()).isEqualTo(ErrorCode.TRUNCATED);
    assertThat(commitTransaction(createAttempt(0, null)).hasSucceeded()).isTrue();
  }

  @Test
  void acceptsAttemptAfterConflictExpiredInIdleStore() {
    commitWrite(createConditionalPut("key", "value", 7));
    advanceTime(RETENTION.plusSeconds(2));

    assertThat(commitTransaction(createAttempt(0, null)).hasSucceeded()).isTrue();
  }

  @Test
  void refusesLowerEpochWithoutUsingUpItsId() {
    TransactionRequest abandoned = createAttempt(0, null);
    TransactionRequest later = createAttempt(1, null);
    commitTransaction(later);
    reloadSnapshot();

    assertThat(commitTransaction(abandoned).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(commitTransaction(abandoned.withAttempt(later.attempt())).hasSucceeded()).isTrue();
  }

  @Test
  void appliesAttemptOnlyAfterItsPredecessor() {
    TransactionRequest first = createAttempt(0, null);
    TransactionRequest second = createAttempt(0, first.requestId());

    assertThat(commitTransaction(second).getErrorCode()).isEqualTo(ErrorCode.BEHIND);
    commitTransaction(first);
    assertThat(commitTransaction(second).hasSucceeded()).isTrue();
  }

  @Test
  void refusesRepeatOfDroppedGeneratedIdWithAnyClientClock() {
    long nowMillis = process.getClock().readWallMillis();
    var repeats = new ArrayList<TransactionRequest>();
    for (int day = 0; day < 40; day++) {
      repeats.add(createRepeat(nowMillis + (100 + day) * DAY_MILLIS));
      repeats.add(createRepeat(nowMillis - (100 + day) * DAY_MILLIS));
    }
    repeats.forEach(
        repeat -> commitTransaction(new TransactionRequest(repeat.requestId(), repeat.writes())));
    advanceTime(RETENTION.plusSeconds(2));
    reloadSnapshot();

    assertThat(repeats)
        .map(repeat -> commitTransaction(repeat).getErrorCode())
        .containsOnly(ErrorCode.INDETERMINATE);
    assertThat(commitTransaction(createRepeat(nowMillis)).getErrorCode())
        .isEqualTo(ErrorCode.CANCELLED);
  }

  @Test
  void restartDoesNotPostponeExpiry() {
    TransactionRequest edit = createEdit(drawPermit(), createPut("key", "value"));
    commitTransaction(edit);
    advanceTime(RETENTION.minusSeconds(2));
    reloadSnapshot();

    assertThat(commitTransaction(edit).hasSucceeded()).isTrue();
    advanceTime(Duration.ofSeconds(4));
    assertThat(commitTransaction(edit).getErrorCode()).isEqualTo(ErrorCode.EXPIRED);
  }

  @Test
  void cancelledIdNeverCommits() {
    RequestId id = RequestId.createTimestamped(1, (byte) 0, process.getClock().readWallMillis());
    TransactionRequest delayed =
        new TransactionRequest(id, List.of(createPut("key", "value")))
            .withAttempt(createAttempt(0, null).attempt());

    assertThat(commitTransaction(delayed.toOutcomeQuery()).getErrorCode())
        .isEqualTo(ErrorCode.CANCELLED);
    assertThat(commitTransaction(delayed).getErrorCode()).isEqualTo(ErrorCode.CANCELLED);
    // The record is dropped while the position stays that of the attempt's start.
    advanceTime(RETENTION.plusSeconds(2));
    assertThat(commitTransaction(delayed).getErrorCode()).isEqualTo(ErrorCode.TRUNCATED);
  }

  @Test
  void permitFromBeforeRestoreNeverCommits() {
    Permit earlier = drawPermit();
    reloadSnapshot();

    assertThat(commitTransaction(createEdit(earlier, createPut("key", "old"))).getErrorCode())
        .isEqualTo(ErrorCode.EXPIRED);
    assertThat(commitTransaction(createEdit(drawPermit(), createPut("key", "new"))).hasSucceeded())
        .isTrue();
  }

  @Test
  void appliesPermitOnlyAfterItsPredecessor() {
    TransactionRequest first = createEdit(drawPermit(), createPut("key", "first"));
    TransactionRequest second =
        createEdit(drawPermit(), createPut("key", "second"))
            .withAttempt(createAttempt(0, first.requestId()).attempt());

    assertThat(commitTransaction(second).getErrorCode()).isEqualTo(ErrorCode.BEHIND);
    assertThat(commitTransaction(first).hasSucceeded()).isTrue();
    assertThat(commitTransaction(second).hasSucceeded()).isTrue();
  }

  @Test
  void smallTableOfOutcomesRefusesNoFreshPermit() {
    // The outcomes of 5 s fill the table, as 25,000 a second do with a heap of 160 MiB.
    member.setMaxRequestBytes(Long.MAX_VALUE, 125L * StoreState.REQUEST_MEMORY_BYTES);

    for (int index = 0; index < 2000; index++) {
      commitTransaction(createEdit(drawPermit(), createPut("key", "value"))).getResult();
    }

    assertThat(member.getState().position()).isEqualTo(2000);
  }

  @Test
  void fullStoreAcceptsMemberListAndGatewayRoster() {
    member.setMaxRowBytes(1);
    member.setMaxRequestBytes(StoreState.REQUEST_MEMORY_BYTES, 0);
    commitWrite(createPut("key", "value"));

    assertThat(List.of(Membership.ROW_KEY, GatewayRosterRow.KEY))
        .allMatch(
            key -> commitWrite(new Write(key, new byte[1], Write.ANY_VERSION)).hasSucceeded());
  }

  private static TransactionRequest createRepeat(long wallMillis) {
    return new TransactionRequest(
            RequestId.createTimestamped(1, (byte) 0, wallMillis),
            List.of(createPut("key", "value")))
        .toOutcomeQuery();
  }

  private static TransactionRequest createEdit(Permit permit, Write write) {
    return new TransactionRequest(permit, List.of(write));
  }

  private Permit drawPermit() {
    RecordingCallback<List<Permit>> draw = recordCall(callback -> member.drawPermits(1, callback));
    network.runFor(Duration.ofMillis(20));
    return draw.getResult().getFirst();
  }

  private TransactionRequest createAttempt(long epoch, RequestId predecessorId) {
    var start = new LogPosition(member.getState().historyId(), member.getState().position());
    return createTransaction(createPut("key", "value"))
        .withAttempt(new CommitAttempt(1, epoch, start, predecessorId));
  }

  private RecordingCallback<Receipt> commitWrite(Write write) {
    return commitTransaction(createTransaction(write));
  }

  private RecordingCallback<Receipt> commitTransaction(TransactionRequest transaction) {
    RecordingCallback<Receipt> call = recordCall(callback -> member.commit(transaction, callback));
    network.runFor(Duration.ofMillis(20));
    return call;
  }

  /** Ends with a probe, whose entry drops the expired ids. */
  private void advanceTime(Duration duration) {
    network.runFor(duration);
    member.probe(new RecordingCallback<>());
    network.runFor(Duration.ofMillis(20));
  }

  private void reloadSnapshot() {
    try (Snapshot snapshot = member.openSnapshot(true)) {
      byte[] header = snapshot.readBlock(100_000);
      var loader = new SnapshotLoader(header);
      assertThat(loader.addBlock(snapshot.readBlock(100_000))).isTrue();
      member.restoreState(loader.getState());
      network.runFor(Duration.ofMillis(20));
    }
  }
}
