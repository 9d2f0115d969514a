package dev.fencecache.store.state;

import static dev.fencecache.store.Transactions.createConditionalPut;
import static dev.fencecache.store.Transactions.createDelete;
import static dev.fencecache.store.Transactions.createEntry;
import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.store.state.StoreState.Committed;
import dev.fencecache.store.state.StoreState.Duplicate;
import dev.fencecache.store.state.StoreState.Outcome;
import dev.fencecache.store.state.StoreState.Rejected;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The permit rule. After each entry, the state is replaced by its own snapshot. */
class PermitLedgerTest {
  private static final long HISTORY_ID = 7;

  private StoreState state = new StoreState();

  @Test
  void laterEditOfOneRowRefusesWholeTransaction() {
    Permit earlier = drawPermit();
    commitEdit(drawPermit(), createPut("b", "later"));

    assertRejected(
        commitEdit(earlier, createPut("a", "earlier"), createPut("b", "earlier")),
        ErrorCode.SUPERSEDED);
    assertThat(state.readRow(Key.of("a")).value()).isNull();
    assertThat(state.readRow(Key.of("b")).value()).asString(UTF_8).isEqualTo("later");
  }

  @Test
  void earlierEditAndOtherRowsRefuseNothing() {
    Permit first = drawPermit();
    Permit second = drawPermit();
    commitEdit(drawPermit(), createPut("other", "third"));

    assertThat(commitEdit(first, createPut("a", "first"))).isInstanceOf(Committed.class);
    assertThat(commitEdit(second, createPut("a", "second"))).isInstanceOf(Committed.class);
    assertThat(commitEdit(first, createPut("a", "first"))).isInstanceOf(Duplicate.class);
    assertThat(state.readRow(Key.of("a")).value()).asString(UTF_8).isEqualTo("second");
  }

  @Test
  void writeWithoutPermitFollowsExactlyThePermitsDrawnBeforeIt() {
    Permit earlier = drawPermit();
    applyTransaction(createTransaction(createPut("a", "plain")));

    assertRejected(commitEdit(earlier, createPut("a", "earlier")), ErrorCode.SUPERSEDED);
    assertThat(commitEdit(drawPermit(), createPut("a", "later"))).isInstanceOf(Committed.class);
  }

  @Test
  void deleteOfAbsentRowRefusesEarlierInsertsAlsoAfterItsCollection() {
    Permit first = drawPermit();
    Permit second = drawPermit();
    commitEdit(drawPermit(), createDelete("a"));

    assertRejected(commitEdit(first, createPut("a", "first")), ErrorCode.SUPERSEDED);
    collectTombstones();
    assertThat(state.getRowCount()).isZero();
    assertRejected(commitEdit(second, createPut("a", "second")), ErrorCode.EXPIRED);
    assertRejected(commitEdit(first, createPut("a", "first")), ErrorCode.SUPERSEDED);
  }

  @Test
  void collectedTombstoneExpiresNoPermitOfOtherSlotsOrFromAfterItsDelete() {
    Permit earlier = drawPermit();
    applyTransaction(createTransaction(createDelete("a")));
    Permit later = drawPermit();
    collectTombstones();

    assertThat(commitEdit(earlier, createPut("b", "earlier"))).isInstanceOf(Committed.class);
    assertThat(commitEdit(later, createPut("a", "later"))).isInstanceOf(Committed.class);
  }

  @Test
  void droppedOutcomeExpiresItsPermitAndNoLaterOne() {
    Permit conflicting = drawPermit();
    Permit later = drawPermit();
    commitEdit(conflicting, createConditionalPut("a", "", 1));
    applyEntry(LogEntry.encode(createHeader(/* permitsThrough= */ 0, 0), List.of()));

    assertRejected(commitEdit(conflicting, createPut("a", "")), ErrorCode.EXPIRED);
    assertThat(commitEdit(later, createPut("a", ""))).isInstanceOf(Committed.class);
  }

  @Test
  void conflictIsFinal() {
    applyTransaction(createTransaction(createPut("a", "owner")));
    Permit delete = drawPermit();
    Permit insert = drawPermit();
    Write write = createConditionalPut("a", "rival", Answer.NO_VERSION);
    assertRejected(commitEdit(insert, write), ErrorCode.CONFLICT);
    commitEdit(delete, createDelete("a"));

    assertRejected(commitEdit(insert, write), ErrorCode.CONFLICT);
  }

  @Test
  void refusesPermitThatIsUndrawnForeignOrUsedForOtherWrites() {
    Permit permit = drawPermit();
    Write write = createPut("a", "1");

    assertRejected(commitEdit(new Permit(HISTORY_ID, 2), write), ErrorCode.INVALID_REQUEST);
    assertRejected(commitEdit(new Permit(HISTORY_ID + 1, 1), write), ErrorCode.EXPIRED);
    assertThat(commitEdit(permit, write)).isInstanceOf(Committed.class);
    assertRejected(commitEdit(permit, createPut("b", "1")), ErrorCode.INVALID_REQUEST);
  }

  @Test
  void editNumberTakesSpaceOnlyOncePermitsAreUsedAndIsNoGrowth() {
    applyTransaction(createTransaction(createPut("a", "1")));
    int plainLength = state.rows.findRow(Key.of("a")).length();
    commitEdit(drawPermit(), createPut("a", "2"));

    assertThat(state.rows.findRow(Key.of("a")).length()).isEqualTo(plainLength + Long.BYTES);
    assertThat(state.isGrowingWrite(createPut("a", "3"))).isFalse();
    assertThat(state.isGrowingWrite(createPut("a", "33"))).isTrue();
  }

  private static void assertRejected(Outcome outcome, ErrorCode expectedCode) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Rejected.class,
            rejected -> assertThat(rejected.error().code()).isEqualTo(expectedCode));
  }

  private static LogEntry.Header createHeader(long permitsThrough, int drawCount) {
    return new LogEntry.Header(
        0, HISTORY_ID, 0, -1, permitsThrough, 0, 0, new LogEntry.Time(0, 0), drawCount);
  }

  private Permit drawPermit() {
    applyEntry(LogEntry.encode(createHeader(-1, /* drawCount= */ 1), List.of()));
    return new Permit(HISTORY_ID, state.getLastPermitNumber());
  }

  private void collectTombstones() {
    applyEntry(createEntry(0, HISTORY_ID, state.getPosition(), List.of()));
  }

  private Outcome commitEdit(Permit permit, Write... writes) {
    return applyTransaction(new TransactionRequest(permit, List.of(writes)));
  }

  private Outcome applyTransaction(TransactionRequest transaction) {
    return applyEntry(createEntry(0, HISTORY_ID, 0, List.of(transaction))).getFirst();
  }

  private List<Outcome> applyEntry(LogEntry entry) {
    var outcomes = new ArrayList<Outcome>();
    state.applyEntry(entry, outcomes::add);
    try (Snapshot snapshot = state.openSnapshot(true)) {
      var loader = new SnapshotLoader(snapshot.readBlock(LogEntry.TARGET_BYTES));
      assertThat(loader.addBlock(snapshot.readBlock(LogEntry.TARGET_BYTES))).isTrue();
      assertThat(loader.getState().computeDigest()).isEqualTo(state.computeDigest());
      state = loader.getState();
    }
    return outcomes;
  }
}
