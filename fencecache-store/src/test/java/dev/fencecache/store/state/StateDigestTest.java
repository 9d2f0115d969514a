package dev.fencecache.store.state;

import static dev.fencecache.store.Transactions.createDelete;
import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
  void snapshotKeepsDigestAfterOverwritesAndTruncation() {
    StoreState state =
        createState(
            createPut("a", "1"),
            createDelete("b"),
            createPut("a", "2".repeat(500)),
            createDelete("c"));
    state.applyEntry(LogEntry.encode(0, HISTORY_ID, 2, List.of()), _ -> {});

    Snapshot snapshot = state.openSnapshot(true);
    var loader = new SnapshotLoader(snapshot.readBlock(LogEntry.TARGET_BYTES));

    assertThat(loader.addBlock(snapshot.readBlock(LogEntry.TARGET_BYTES))).isTrue();
    assertThat(loader.getState().computeDigest()).isEqualTo(state.computeDigest());
  }

  @Test
  void appliesTruncationOfDivergedLeaderWithHigherPosition() {
    StoreState state = createState(createPut("a", "1"));

    state.applyEntry(LogEntry.encode(0, HISTORY_ID, 7, List.of()), _ -> {});

    assertThat(state.getOutbox().getTruncatedThrough()).isEqualTo(1);
  }

  /** Returns a state that has committed each of {@code writes} as one transaction. */
  private static StoreState createState(Write... writes) {
    var state = new StoreState();
    state.applyEntry(
        LogEntry.encode(
            0, HISTORY_ID, 0, Stream.of(writes).map(write -> createTransaction(write)).toList()),
        _ -> {});
    return state;
  }
}
