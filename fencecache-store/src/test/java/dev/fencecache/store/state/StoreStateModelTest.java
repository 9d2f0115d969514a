package dev.fencecache.store.state;

import static dev.fencecache.store.Transactions.createEntry;
import static dev.fencecache.store.Transactions.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.outbox.Outbox;
import dev.fencecache.store.state.StoreState.Committed;
import dev.fencecache.store.state.StoreState.Duplicate;
import dev.fencecache.store.state.StoreState.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the packed structures with plain collections over random histories. */
class StoreStateModelTest {
  private static final int KEY_COUNT = 30_000;
  private static final int TRANSACTIONS_PER_ROUND = 6000;

  private final Map<Key, byte[]> expectedValues = new HashMap<>();
  private final Map<Key, Long> lastWritePositions = new HashMap<>();
  private final List<OutboxRecord> expectedRecords = new ArrayList<>();
  private final long[] expectedSlotCounts = new long[Key.SLOT_COUNT];
  private final List<TransactionRequest> transactions = new ArrayList<>();
  private final List<Receipt> receipts = new ArrayList<>();
  private final StoreState replica = new StoreState();
  private StoreState member = new StoreState();
  private int truncatedThrough;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void memberReplicaAndRestoredSnapshotMatchModel(long seed) {
    var random = new SplittableRandom(seed);
    for (int round = 0; round < 5; round++) {
      applyRandomEntries(random);
      StoreState restored;
      List<AppliedEntry> entries;
      try (Snapshot snapshot = member.openSnapshot(true);
          Snapshot replicaSnapshot = member.openSnapshot(false)) {
        var valuesAtSnapshot = new HashMap<>(expectedValues);
        truncatedThrough += random.nextInt(transactions.size() - truncatedThrough);
        entries = applyRandomEntries(random);
        truncatedThrough = transactions.size() - TRANSACTIONS_PER_ROUND / 2;
        entries.addAll(applyRandomEntries(random));
        assertMatchesModel(loadSnapshot(replicaSnapshot, entries));
        restored = loadSnapshot(snapshot, List.of());
        for (Key key : expectedValues.keySet()) {
          assertThat(restored.readRow(key).value()).isEqualTo(valuesAtSnapshot.get(key));
        }
      }
      entries.forEach(entry -> restored.applyEntry(entry.entry(), outcome -> {}));
      List.of(member, replica, restored).forEach(this::assertMatchesModel);
      member = restored;
    }
  }

  /** Each entry has a new transaction, and a retry of that or an earlier one. */
  private List<AppliedEntry> applyRandomEntries(SplittableRandom random) {
    var entries = new ArrayList<AppliedEntry>();
    for (int i = 0; i < TRANSACTIONS_PER_ROUND; i++) {
      TransactionRequest transaction = createRandomTransaction(random);
      addToModel(transaction);
      int retriedIndex = random.nextInt(truncatedThrough, transactions.size());
      LogEntry entry =
          createEntry(0, 1, truncatedThrough, List.of(transaction, transactions.get(retriedIndex)));
      var outcomes = new ArrayList<Outcome>();
      entries.add(member.applyEntry(entry, outcomes::add));
      replica.replayEntry(entries.getLast());
      receipts.add(((Committed) outcomes.get(0)).receipt());
      Receipt repeated = ((Duplicate) outcomes.get(1)).receipt();
      assertThat(repeated.position()).isEqualTo(retriedIndex + 1L);
      assertThat(repeated.slotSequences()).isEqualTo(receipts.get(retriedIndex).slotSequences());
    }
    return entries;
  }

  private static TransactionRequest createRandomTransaction(SplittableRandom random) {
    var writes = new ArrayList<Write>();
    for (int id : random.ints(random.nextInt(1, 4), 0, KEY_COUNT).distinct().toArray()) {
      byte[] value = new byte[random.nextInt(1 << random.nextInt(12))];
      random.nextBytes(value);
      writes.add(
          new Write(Key.of("row:" + id), random.nextInt(3) == 0 ? null : value, Write.ANY_VERSION));
    }
    return createTransaction(writes.toArray(Write[]::new));
  }

  private void addToModel(TransactionRequest transaction) {
    transactions.add(transaction);
    long position = transactions.size();
    for (Write write : transaction.writes()) {
      Key key = write.key();
      expectedValues.put(key, write.value());
      lastWritePositions.put(key, position);
      expectedRecords.add(new OutboxRecord(position, key, ++expectedSlotCounts[key.getSlot()]));
    }
  }

  private static StoreState loadSnapshot(Snapshot snapshot, List<AppliedEntry> laterEntries) {
    var loader = new SnapshotLoader(snapshot.readBlock(1000));
    var pendingEntries = new ArrayDeque<>(laterEntries);
    while (!loader.addBlock(snapshot.readBlock(1000))) {
      // One entry remains, to make up for the truncation that loading postpones.
      for (int i = 0; i < 200 && loader.canReplayEntries() && pendingEntries.size() > 1; i++) {
        loader.getState().replayEntry(pendingEntries.remove());
      }
    }
    assertThat(snapshot.readBlock(1000)).isNull();
    assertThat(pendingEntries).hasSizeLessThan(2);
    pendingEntries.forEach(loader.getState()::replayEntry);
    return loader.getState();
  }

  private void assertMatchesModel(StoreState state) {
    long expectedRowCount = 0;
    for (Map.Entry<Key, byte[]> expected : expectedValues.entrySet()) {
      long position = lastWritePositions.get(expected.getKey());
      boolean collected = expected.getValue() == null && position <= truncatedThrough;
      Answer answer = state.readRow(expected.getKey());
      assertThat(answer.value()).isEqualTo(expected.getValue());
      assertThat(answer.version()).isEqualTo(expected.getValue() == null ? 0 : position);
      assertThat(answer.validFrom()).isBetween(position, collected ? truncatedThrough : position);
      expectedRowCount += collected ? 0 : 1;
    }
    assertThat(state.getRowCount()).isEqualTo(expectedRowCount);
    assertThat(state.getOutbox().readRecords(truncatedThrough, Integer.MAX_VALUE))
        .isEqualTo(selectRetained(expectedRecords));
    expectedRecords.stream()
        .collect(Collectors.groupingBy(record -> record.key().getSlot()))
        .forEach((slot, records) -> assertSlotRecords(state.getOutbox(), slot, records));
  }

  private void assertSlotRecords(Outbox outbox, int slot, List<OutboxRecord> records) {
    List<OutboxRecord> retained = selectRetained(records);
    int truncatedCount = records.size() - retained.size();
    assertThat(outbox.getSlotCount(slot)).isEqualTo(records.size());
    assertThat(outbox.readSlotRecords(slot, truncatedCount, records.size())).isEqualTo(retained);
    if (!retained.isEmpty()) {
      assertThat(outbox.readSlotRecords(slot, truncatedCount, truncatedCount + 1L))
          .containsExactly(retained.getFirst());
    }
    if (truncatedCount > 0) {
      assertThat(outbox.readSlotRecords(slot, truncatedCount - 1L, records.size())).isNull();
    }
  }

  private List<OutboxRecord> selectRetained(List<OutboxRecord> records) {
    return records.stream().filter(record -> record.position() > truncatedThrough).toList();
  }
}
