package dev.fencecache.store.state;

import static dev.fencecache.store.Transactions.convertEntry;
import static dev.fencecache.store.Transactions.createDelete;
import static dev.fencecache.store.Transactions.createEntry;
import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.CommitAttempt;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestKind;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateDigestTest {
  private static final long HISTORY_ID = 7;

  @ParameterizedTest
  @ValueSource(longs = {4, 5})
  void refusesLogIndexThatDoesNotRise(long index) {
    var state = new StoreState();
    state.advanceLogIndex(5);

    assertThatThrownBy(() -> state.advanceLogIndex(index)).hasMessageContaining("applied index=5");
  }

  @Test
  void digestDependsOnValuesAndOnWriteCountsOfSlots() {
    Write first = createPut("a", "1");
    Write second = createPut("b", "1");

    assertThat(
            Stream.of(
                createState(first, first, second),
                createState(first, first, createPut("b", "2")),
                createState(second, first, second)))
        .map(StoreState::computeDigest)
        .doesNotHaveDuplicates();
  }

  @Test
  void digestDependsOnForks() {
    Stream<List<LogPosition>> forks =
        Stream.of(
            List.of(),
            List.of(new LogPosition(1, 5)),
            List.of(new LogPosition(1, 6)),
            List.of(new LogPosition(2, 5)));

    assertThat(forks).map(list -> loadState(list).computeDigest()).doesNotHaveDuplicates();
  }

  @Test
  void digestDependsOnEpochsAndOnSummaryOfDroppedIds() {
    long[] fields = createStateWithEpochs(1).requests.encodeFields();
    // elapsedMillis, forgottenThrough, a range of seconds, and a writer's id, epoch and position
    int[] indexes = {0, 1, 3, 4, fields.length - 3, fields.length - 2, fields.length - 1};

    for (int index : indexes) {
      long[] changedFields = fields.clone();
      changedFields[index]++;

      assertThat(loadState(List.of(), changedFields).computeDigest())
          .as("digest with changed index=%d", index)
          .isNotEqualTo(loadState(List.of(), fields).computeDigest());
    }
  }

  @Test
  void snapshotKeepsDigestAfterEpochsAreReplacedAndDropped() {
    StoreState state = createStateWithEpochs(1, 2);
    assertSnapshotKeepsDigest(state);

    applyTimedEntry(state, /* expiredThroughMillis= */ 1_000_000, List.of());

    assertThat(state.getRequestCount(RequestKind.GENERATED)).isZero();
    assertSnapshotKeepsDigest(state);
  }

  @Test
  void snapshotKeepsDigestAfterOverwritesAndTruncation() {
    StoreState state =
        createState(
            createPut("a", "1"),
            createDelete("b"),
            createPut("a", "2".repeat(500)),
            createDelete("c"));
    state.applyEntry(createEntry(0, HISTORY_ID, 2, List.of()), _ -> {});

    assertSnapshotKeepsDigest(state);
  }

  @Test
  void appliesTruncationOfDivergedLeaderWithHigherPosition() {
    StoreState state = createState(createPut("a", "1"));

    state.applyEntry(createEntry(0, HISTORY_ID, 7, List.of()), _ -> {});

    assertThat(state.getOutbox().getTruncatedThrough()).isEqualTo(1);
  }

  private static void assertSnapshotKeepsDigest(StoreState state) {
    Snapshot snapshot = state.openSnapshot(true);
    var loader = new SnapshotLoader(snapshot.readBlock(LogEntry.TARGET_BYTES));

    assertThat(loader.addBlock(snapshot.readBlock(LogEntry.TARGET_BYTES))).isTrue();
    assertThat(loader.getState().computeDigest()).isEqualTo(state.computeDigest());
  }

  private static StoreState loadState(List<LogPosition> forks, long... requestFields) {
    return new StoreState(
        new SnapshotHeader(
            StoreState.createLineage(HISTORY_ID, forks),
            10,
            0,
            0,
            0,
            new long[Key.SLOT_COUNT],
            requestFields,
            new long[0]));
  }

  /** Returns an upgraded state in which one writer has committed in each of {@code epochs}. */
  private static StoreState createStateWithEpochs(long... epochs) {
    StoreState state = createState(createPut("a", "1"));
    for (long epoch : epochs) {
      var attempt =
          new CommitAttempt(9, epoch, new LogPosition(HISTORY_ID, state.getPosition()), null);
      applyTimedEntry(
          state, 0, List.of(createTransaction(createPut("a", "2")).withAttempt(attempt)));
    }
    return state;
  }

  private static void applyTimedEntry(
      StoreState state, long expiredThroughMillis, List<TransactionRequest> transactions) {
    var time = new LogEntry.Time(expiredThroughMillis + 1000, 1_800_000_000_000L);
    var header =
        new LogEntry.Header(
            0, HISTORY_ID, 0, expiredThroughMillis, expiredThroughMillis, 0, 0, time, 0);
    state.applyEntry(
        LogEntry.encode(header, transactions),
        outcome -> assertThat(outcome).isInstanceOf(StoreState.Committed.class));
  }

  /** Returns a state that has committed each of {@code writes} as one transaction. */
  private static StoreState createState(Write... writes) {
    var state = new StoreState();
    state.applyEntry(
        convertEntry(
            createEntry(
                0,
                HISTORY_ID,
                0,
                Stream.of(writes).map(write -> createTransaction(write)).toList()),
            2),
        _ -> {});
    return state;
  }
}
