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
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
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
  private static final Duration RETENTION = Limits.CHOSEN_REQUEST_ID_RETENTION;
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
    assertThat(commitTransaction(createRepeat(nowMillis)).hasSucceeded()).isTrue();
  }

  @Test
  void restartDoesNotPostponeExpiry() {
    member.setMaxRequestBytes(Long.MAX_VALUE, StoreState.REQUEST_MEMORY_BYTES);
    List<Write> writes = List.of(createPut("key", "value"));
    commitTransaction(
        new TransactionRequest(new RequestId(-1, 1), writes, /* callerChosenId= */ true));
    advanceTime(RETENTION.minusSeconds(2));
    reloadSnapshot();
    var next = new TransactionRequest(new RequestId(-1, 2), writes, /* callerChosenId= */ true);

    assertThat(commitTransaction(next).getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    advanceTime(Duration.ofSeconds(4));
    assertThat(commitTransaction(next).hasSucceeded()).isTrue();
  }

  @Test
  void writesFormat2UntilAllMembersReadFormat3AndKeepsItsIds() {
    member.setFormat3Check(() -> false);
    TransactionRequest transaction = createAttempt(0, null);
    long position = commitTransaction(transaction).getResult().position();
    assertThat(reloadSnapshot()).isEqualTo(2);

    member.setFormat3Check(() -> true);
    advanceTime(Duration.ofSeconds(1));
    member.setFormat3Check(() -> false);

    assertThat(reloadSnapshot()).isEqualTo(3);
    assertThat(commitTransaction(transaction).getResult().position()).isEqualTo(position);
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
        List.of(createPut("key", "value")),
        /* callerChosenId= */ true);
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

  /** Returns the snapshot's format version. */
  private int reloadSnapshot() {
    try (Snapshot snapshot = member.openSnapshot(true)) {
      byte[] header = snapshot.readBlock(100_000);
      var loader = new SnapshotLoader(header);
      assertThat(loader.addBlock(snapshot.readBlock(100_000))).isTrue();
      member.restoreState(loader.getState());
      network.runFor(Duration.ofMillis(20));
      return header[0];
    }
  }
}
