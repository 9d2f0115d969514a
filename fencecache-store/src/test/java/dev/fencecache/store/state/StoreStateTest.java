package dev.fencecache.store.state;

import static dev.fencecache.store.Transactions.createConditionalPut;
import static dev.fencecache.store.Transactions.createDelete;
import static dev.fencecache.store.Transactions.createEntry;
import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.store.state.StoreState.Committed;
import dev.fencecache.store.state.StoreState.Outcome;
import dev.fencecache.store.state.StoreState.Rejected;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreStateTest {
  private static final long HISTORY_ID = 7;
  private static final Key KEY = Key.of("a");

  private final StoreState state = new StoreState();

  @Test
  void conflictInOneWriteRejectsWholeTransaction() {
    applyWrites(createPut("a", "1"));

    Outcome outcome = applyWrites(createPut("b", "2"), createConditionalPut("a", "2", 9));

    assertThat(((Rejected) outcome).error().code()).isEqualTo(ErrorCode.CONFLICT);
    assertThat(state.readRow(Key.of("b")).value()).isNull();
    assertThat(state.getPosition()).isEqualTo(1);
  }

  @Test
  void versionRisesAcrossDeleteAndConditionalCreate() {
    applyWrites(createPut("a", "1"));
    applyWrites(createDelete("a"));

    assertThat(applyWrites(createConditionalPut("a", "", 2))).isInstanceOf(Rejected.class);
    assertThat(applyWrites(createConditionalPut("a", "", Answer.NO_VERSION)))
        .isInstanceOf(Committed.class);
    assertThat(state.readRow(KEY).version()).isEqualTo(3);
    assertThat(state.readRow(KEY).value()).isEmpty();
  }

  @Test
  void collectedTombstoneKeepsValidFrom() {
    applyWrites(createPut("a", "1"));
    applyWrites(createDelete("a"));
    applyWrites(createPut("b", "1"));

    state.applyEntry(createEntry(0, HISTORY_ID, 3, List.of()), outcome -> {});

    assertThat(state.getRowCount()).isEqualTo(1);
    assertThat(state.readRow(KEY)).isEqualTo(new Answer(HISTORY_ID, null, Answer.NO_VERSION, 2, 3));
  }

  @Test
  void rejectsRequestIdReusedWithOtherWrites() {
    TransactionRequest first = createTransaction(createPut("a", "1"));
    applyTransaction(first);

    Outcome outcome =
        applyTransaction(new TransactionRequest(first.requestId(), List.of(createPut("a", "2"))));

    assertThat(((Rejected) outcome).error().code()).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(state.readRow(KEY).value()).asString(UTF_8).isEqualTo("1");
  }

  @Test
  void outboxNeverSplitsPosition() {
    applyWrites(createPut("a", ""), createPut("b", ""));
    applyWrites(createPut("a", ""), createPut("b", ""));

    for (int maxRecordCount = 1; maxRecordCount < 4; maxRecordCount++) {
      assertThat(state.getOutbox().readRecords(0, maxRecordCount))
          .extracting(OutboxRecord::position)
          .containsExactly(1L, 1L);
    }
    assertThat(state.getOutbox().readRecords(0, 4)).hasSize(4);
  }

  @Test
  void refusesEntryOfAnotherHistory() {
    applyWrites(createPut("a", "1"));
    var entry = createEntry(0, HISTORY_ID + 1, 0, List.of(createTransaction(createDelete("a"))));

    assertThatThrownBy(() -> state.applyEntry(entry, outcome -> {}))
        .hasMessageContaining("history_id");
  }

  @Test
  void refusesEntryOfLaterFormatVersion() {
    byte[] bytes = createEntry(0, HISTORY_ID, 0, List.of()).bytes().clone();
    bytes[0] = 5;

    assertThatThrownBy(() -> new LogEntry(bytes)).hasMessageContaining("format_version=5");
  }

  private Outcome applyWrites(Write... writes) {
    return applyTransaction(createTransaction(writes));
  }

  private Outcome applyTransaction(TransactionRequest transaction) {
    var outcomes = new ArrayList<Outcome>();
    state.applyEntry(createEntry(0, HISTORY_ID, 0, List.of(transaction)), outcomes::add);
    return outcomes.getFirst();
  }
}
