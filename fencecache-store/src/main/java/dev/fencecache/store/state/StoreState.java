package dev.fencecache.store.state;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.CommitAttempt;
import dev.fencecache.core.data.CommitRefusals;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.RequestKind;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.outbox.Outbox;
import dev.fencecache.core.outbox.RecordQueue;
import dev.fencecache.store.state.LogEntry.EncodedTransaction;
import dev.fencecache.store.state.LogEntry.EncodedWrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state machine: rows, outbox, request ids and permits, as a deterministic function
 * of the committed log entries. Each committed transaction takes the next position, which is also
 * the version of its rows. Not thread-safe.
 */
public final class StoreState {
  /** What became of one transaction of an entry. */
  public sealed interface Outcome {}

  /** The transaction was applied at a new position. */
  public record Committed(Receipt receipt) implements Outcome {}

  /** An earlier attempt with the same request id and writes had committed. */
  public record Duplicate(Receipt receipt) implements Outcome {}

  /** The transaction changed nothing. */
  public record Rejected(RequestError error) implements Outcome {}

  /** The approximate heap space of one retained request id. */
  public static final int REQUEST_MEMORY_BYTES = RequestTable.MEMORY_BYTES_PER_RECORD;

  /** The log index of a state that precedes the first entry. */
  public static final long NO_INDEX = -1;

  /** Exceeds the number of transactions that a deposed leader can have left uncommitted. */
  private static final long MIN_POSITION_JUMP = 1 << 17;

  private static final long MIN_RANDOM_JUMP_RANGE = 1L << 24;
  private static final long MAX_RANDOM_JUMP_RANGE = 1L << 38;

  final RowTable rows = new RowTable();
  final RequestDeduplicator requests;
  final PermitLedger permits;
  private final Outbox outbox;
  private final List<Snapshot> openSnapshots = new ArrayList<>();
  private Lineage lineage;
  private long position;
  private long logIndex = NO_INDEX;

  // The sum of hashSlot over all writes, and thus a digest of the outbox's slot counts.
  private long slotHashSum;

  // The next write follows this position too. Invariant: within a history, only a write moves the
  // position, so a start entry that never committed cannot raise a fork above a lost write.
  private long reservedPosition;

  // Invariant: a key with no row and no tombstone was last deleted at or before collectedThrough.
  // A lower validFrom for such a key would let a session go back to the deleted value.
  private long collectedThrough;

  /** Postpones truncation: without its tombstone, a deleted row could still be loaded. */
  boolean loading;

  /** Creates the state that precedes the first log entry. */
  public StoreState() {
    this(
        new SnapshotHeader(
            createLineage(LogPosition.NO_HISTORY, List.of()),
            0,
            0,
            0,
            0,
            new long[Key.SLOT_COUNT],
            new long[0],
            new long[0]));
  }

  StoreState(SnapshotHeader header) {
    lineage = header.lineage();
    requests = new RequestDeduplicator(header.requestFields());
    permits = new PermitLedger(header.permitFields());
    position = header.position();
    reservedPosition = header.reservedPosition();
    collectedThrough = header.collectedThrough();
    outbox = new Outbox(header.truncatedThrough(), header.slotCounts());
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      slotHashSum += header.slotCounts()[slot] * hashSlot(slot);
    }
  }

  static Lineage createLineage(long historyId, List<LogPosition> forks) {
    return new Lineage(historyId, forks, /* canRewind= */ false);
  }

  /**
   * Returns the lineage after an entry with {@code header} that follows {@code position}. An entry
   * whose {@code historyId} is its {@code childHistoryId} starts a history without ancestors.
   */
  static Lineage advanceLineage(Lineage lineage, LogEntry.Header header, long position) {
    long childId = header.childHistoryId();
    if (childId == LogPosition.NO_HISTORY) {
      return lineage;
    }
    return childId == header.historyId()
        ? createLineage(childId, List.of())
        : lineage.createChild(childId, position);
  }

  public long getHistoryId() {
    return lineage.historyId();
  }

  public Lineage getLineage() {
    return lineage;
  }

  /** Returns the number of retained outcomes of one kind of request. */
  public long getRequestCount(RequestKind kind) {
    return (kind == RequestKind.PERMIT ? permits.outcomes : requests.generated).getRecordCount();
  }

  /** Returns the number of the last permit that has been drawn, or 0. */
  public long getLastPermitNumber() {
    return permits.getLastDrawnNumber();
  }

  public boolean containsRequest(RequestId id) {
    return requests.containsId(id) || permits.outcomes.containsId(id);
  }

  /** Returns whether an entry of format 3 or later has been applied. */
  public boolean hasFormat3() {
    return requests.hasFormat3();
  }

  /** Returns the highest {@link LogEntry.Time#elapsedMillis} that has been applied. */
  public long getElapsedMillis() {
    return requests.getElapsedMillis();
  }

  public long getPosition() {
    return position;
  }

  /** Returns the argument of the last call of {@link #advanceLogIndex}, or {@link #NO_INDEX}. */
  public long getLogIndex() {
    return logIndex;
  }

  /**
   * Records the log index of the entry that is applied next, or of the snapshot that was loaded.
   *
   * @throws IllegalStateException if the state already includes {@code index}
   */
  public void advanceLogIndex(long index) {
    if (index <= logIndex) {
      throw new IllegalStateException(
          "log index=" + index + " must be above the applied index=" + logIndex);
    }
    logIndex = index;
  }

  /**
   * Returns a hash of the state in constant time. Members compare it at equal log indexes, so its
   * definition is part of the wire protocol.
   */
  public long computeDigest() {
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    for (LogPosition fork : lineage.forks()) {
      hash.putLong(fork.historyId()).putLong(fork.position());
    }
    return hash.putLong(getHistoryId())
        .putLong(position)
        .putLong(reservedPosition)
        .putLong(collectedThrough)
        .putLong(rows.getDigest())
        .putLong(slotHashSum)
        .putLong(requests.computeDigest())
        .putLong(permits.computeDigest())
        .getAsLong();
  }

  public Outbox getOutbox() {
    return outbox;
  }

  /** Returns the number of rows, tombstones included. */
  public long getRowCount() {
    return rows.getRowCount();
  }

  /** Returns the approximate size of a snapshot. */
  public long getByteCount() {
    return rows.getByteCount()
        + outbox.getByteCount()
        + requests.generated.getByteCount()
        + requests.chosen.getByteCount()
        + permits.outcomes.getByteCount();
  }

  /** Returns the approximate heap space of the rows. */
  public long estimateRowMemoryBytes() {
    return rows.estimateMemoryBytes();
  }

  /** Returns the approximate heap space of the state and of its open snapshots. */
  public long estimateMemoryBytes() {
    return estimateRowMemoryBytes()
        + openSnapshots.stream().mapToLong(Snapshot::estimateRetainedBytes).sum()
        + outbox.getByteCount()
        + requests.generated.estimateMemoryBytes()
        + requests.chosen.estimateMemoryBytes()
        + permits.outcomes.estimateMemoryBytes();
  }

  /** Returns whether {@code write} would create a value or lengthen one. */
  public boolean isGrowingWrite(Write write) {
    Row row = rows.findRow(write.key());
    byte[] value = write.value();
    return value != null && (row == null || row.getValueLength() < value.length);
  }

  public Answer readRow(Key key) {
    Row row = rows.findRow(key);
    long validFrom = row == null ? collectedThrough : row.getPosition();
    return row == null || row.isTombstone()
        ? new Answer(getHistoryId(), null, Answer.NO_VERSION, validFrom, position)
        : new Answer(getHistoryId(), row.copyValue(), validFrom, validFrom, position);
  }

  /** Applies a committed entry on a group member, reporting each transaction's outcome in order. */
  public AppliedEntry applyEntry(LogEntry entry, Consumer<Outcome> outcomeHandler) {
    List<EncodedTransaction> transactions = decodeAndPrefetch(entry);
    LogEntry.Header header = entry.decodeHeader();
    if (getHistoryId() == LogPosition.NO_HISTORY) {
      lineage = createLineage(header.historyId(), List.of());
    } else if (!transactions.isEmpty() && lineage.findFork(header.historyId()) == Lineage.NO_FORK) {
      throw new IllegalStateException(
          "the leader has history_id=%d, but the local data has history_id=%d"
              .formatted(header.historyId(), getHistoryId()));
    }
    long after = position;
    applyHeader(header);
    requests.generated.prefetchRequests(entry.bytes(), transactions);
    var skippedTransactions = new BitSet(0);
    for (int i = 0; i < transactions.size(); i++) {
      Outcome outcome = applyTransaction(entry, transactions.get(i));
      if (!(outcome instanceof Committed)) {
        skippedTransactions.set(i);
      }
      outcomeHandler.accept(outcome);
    }
    permits.drawNumbers(header.drawCount());
    return new AppliedEntry(after, position, entry, skippedTransactions);
  }

  /** Repeats the group's decisions on a replica, which keeps no request ids or edit numbers. */
  public void replayEntry(AppliedEntry applied) {
    Limits.checkRange("after", applied.after(), position, position);
    List<EncodedTransaction> transactions = decodeAndPrefetch(applied.entry());
    truncateThrough(applied.entry().decodeHeader().truncateThrough());
    lineage = applied.advanceLineage(lineage);
    // A replica receives no entry that only reserves a position, so it cannot compute a jump.
    // Its snapshot can have a reservation that a restored log lacks.
    reservedPosition = 0;
    int commitCount = transactions.size() - applied.skippedTransactions().cardinality();
    position = Math.max(position, applied.through() - commitCount);
    for (int i = 0; i < transactions.size(); i++) {
      if (!applied.skippedTransactions().get(i)) {
        writeRows(applied.entry(), transactions.get(i).writes(), /* editNumber= */ 0);
      }
    }
    Limits.checkRange("through", applied.through(), position, position);
  }

  /** Captures the current state in time proportional to the slot count, not the row count. */
  public Snapshot openSnapshot(boolean includeRequestIds) {
    var header =
        new SnapshotHeader(
            lineage,
            position,
            reservedPosition,
            collectedThrough,
            outbox.getTruncatedThrough(),
            outbox.copySlotCounts(),
            includeRequestIds ? requests.encodeFields() : new long[0],
            includeRequestIds ? permits.encodeFields() : new long[0]);
    var snapshot =
        new Snapshot(
            header,
            rows,
            outbox.createSnapshot(),
            includeRequestIds ? requests.generated.createSnapshot() : new RecordQueue(),
            includeRequestIds ? requests.chosen.createSnapshot() : new RecordQueue(),
            includeRequestIds ? permits.outcomes.createSnapshot() : new RecordQueue(),
            openSnapshots::remove);
    openSnapshots.add(snapshot);
    return snapshot;
  }

  private void applyHeader(LogEntry.Header header) {
    truncateThrough(header.truncateThrough());
    permits.expireOutcomes(getElapsedMillis(), header.permitsThrough());
    requests.applyHeader(header, position);
    if (header.startPosition() != 0) {
      applyStartEntry(header);
    }
  }

  private void applyStartEntry(LogEntry.Header header) {
    long minPosition = Math.max(position, reservedPosition) + MIN_POSITION_JUMP;
    reservedPosition = Math.max(minPosition, header.startPosition());
    if (header.childHistoryId() != LogPosition.NO_HISTORY) {
      long clockLagMicros = minPosition - header.startPosition();
      if (clockLagMicros > 0) {
        // Only a random distance separates two continuations of one log.
        long range = Math.clamp(clockLagMicros, MIN_RANDOM_JUMP_RANGE, MAX_RANDOM_JUMP_RANGE);
        reservedPosition += Math.floorMod(header.childHistoryId(), range);
      }
      lineage = advanceLineage(lineage, header, position);
      position = reservedPosition;
    }
  }

  private List<EncodedTransaction> decodeAndPrefetch(LogEntry entry) {
    List<EncodedTransaction> transactions = entry.decodeTransactions();
    var keys = new ArrayList<Key>(transactions.size());
    for (EncodedTransaction transaction : transactions) {
      for (EncodedWrite write : transaction.writes()) {
        keys.add(write.key());
      }
    }
    rows.prefetchRows(keys);
    return transactions;
  }

  private Outcome applyTransaction(LogEntry entry, EncodedTransaction transaction) {
    long recordedOutcome =
        transaction.kind() == RequestKind.PERMIT
            ? permits.outcomes.findPosition(entry.bytes(), transaction.requestOffset())
            : requests.findPosition(entry.bytes(), transaction.requestOffset());
    if (recordedOutcome != RequestTable.NOT_FOUND) {
      return repeatOutcome(recordedOutcome, transaction);
    }
    return switch (transaction.kind()) {
      case PERMIT -> applyPermit(entry, transaction);
      case OUTCOME_QUERY ->
          requests.mayHaveDropped(entry.readRequestId(transaction))
              ? new Rejected(CommitRefusals.FORGOTTEN_ID)
              : recordRefusal(entry, transaction, FinalRefusal.CANCELLED);
      default -> {
        RequestError refusal = findAttemptRefusal(entry, transaction);
        yield refusal == null
            ? commitUnlessConflicting(entry, transaction, permits.getLastDrawnNumber())
            : new Rejected(refusal);
      }
    };
  }

  private Outcome repeatOutcome(long recordedOutcome, EncodedTransaction transaction) {
    if (recordedOutcome == RequestTable.DIGEST_MISMATCH) {
      String name = transaction.kind() == RequestKind.PERMIT ? "the permit" : "request_id";
      return new Rejected(
          RequestError.of(
              ErrorCode.INVALID_REQUEST, name + " was already used for different writes"));
    }
    if (recordedOutcome < 0) {
      return new Rejected(FinalRefusal.decode(recordedOutcome).toError());
    }
    return new Duplicate(
        createReceipt(
            recordedOutcome, findSlotSequences(recordedOutcome, transaction.writes().length)));
  }

  private Outcome applyPermit(LogEntry entry, EncodedTransaction transaction) {
    RequestId id = entry.readRequestId(transaction);
    RequestError refusal = permits.findRefusal(id, getHistoryId());
    if (refusal == null) {
      // An outcome releases the successor, so none is recorded before that of the predecessor.
      refusal = findAttemptRefusal(entry, transaction);
    }
    if (refusal != null) {
      return new Rejected(refusal);
    }
    for (EncodedWrite write : transaction.writes()) {
      FinalRefusal laterEdit =
          permits.findLaterEdit(id.low(), write.key(), rows.findRow(write.key()));
      if (laterEdit != null) {
        return recordRefusal(entry, transaction, laterEdit);
      }
    }
    return commitUnlessConflicting(entry, transaction, id.low());
  }

  private @Nullable RequestError findAttemptRefusal(
      LogEntry entry, EncodedTransaction transaction) {
    RequestError refusal = requests.findRefusal(entry, transaction, lineage, position);
    CommitAttempt attempt = transaction.attempt();
    if (refusal != null || attempt == null || attempt.predecessorId() == null) {
      return refusal;
    }
    return containsRequest(attempt.predecessorId()) ? null : CommitRefusals.MISSING_PREDECESSOR;
  }

  private Outcome commitUnlessConflicting(
      LogEntry entry, EncodedTransaction transaction, long editNumber) {
    RequestError conflict = findConflict(transaction.writes());
    if (conflict != null) {
      // Formats 1 and 2 recorded no conflict.
      if (hasFormat3()) {
        recordOutcome(entry, transaction, FinalRefusal.CONFLICT.encode(position));
      }
      return new Rejected(conflict);
    }
    long[] slotSequences = writeRows(entry, transaction.writes(), editNumber);
    recordOutcome(entry, transaction, position);
    requests.recordEpoch(transaction.attempt(), position);
    return new Committed(createReceipt(position, slotSequences));
  }

  private Rejected recordRefusal(
      LogEntry entry, EncodedTransaction transaction, FinalRefusal refusal) {
    recordOutcome(entry, transaction, refusal.encode(position));
    return new Rejected(refusal.toError());
  }

  private void recordOutcome(LogEntry entry, EncodedTransaction transaction, long outcome) {
    RequestTable table =
        transaction.kind() == RequestKind.PERMIT
            ? permits.outcomes
            : requests.getTable(transaction);
    table.addRequest(outcome, entry.bytes(), transaction.requestOffset());
  }

  private long[] findSlotSequences(long commitPosition, int writeCount) {
    return commitPosition <= outbox.getTruncatedThrough()
        ? LongStream.generate(() -> OutboxRecord.UNNUMBERED).limit(writeCount).toArray()
        : outbox.readRecords(commitPosition - 1, 1).stream()
            .mapToLong(OutboxRecord::slotSequence)
            .toArray();
  }

  private @Nullable RequestError findConflict(EncodedWrite[] writes) {
    for (int i = 0; i < writes.length; i++) {
      long expectedVersion = writes[i].expectedVersion();
      if (expectedVersion == Write.ANY_VERSION) {
        continue;
      }
      Row row = rows.findRow(writes[i].key());
      long version = row == null || row.isTombstone() ? Answer.NO_VERSION : row.getPosition();
      if (version != expectedVersion) {
        return RequestError.of(
            ErrorCode.CONFLICT,
            "writes["
                + i
                + "] has expected_version="
                + expectedVersion
                + ", but the row has version="
                + version);
      }
    }
    return null;
  }

  /** Applies {@code writes} at the next position and returns their slot sequences. */
  private long[] writeRows(LogEntry entry, EncodedWrite[] writes, long editNumber) {
    position = Math.max(position, reservedPosition) + 1;
    long[] slotSequences = new long[writes.length];
    for (int i = 0; i < writes.length; i++) {
      EncodedWrite write = writes[i];
      rows.putRow(
          write.key(),
          Row.computeLength(write.key(), editNumber, write.valueLength()),
          row ->
              row.encode(
                  write.key(),
                  position,
                  editNumber,
                  entry.bytes(),
                  write.valueOffset(),
                  write.valueLength()));
      slotHashSum += hashSlot(write.key().getSlot());
      slotSequences[i] =
          outbox.addRecord(position, write.key(), write.valueLength() == Row.NO_VALUE);
    }
    return slotSequences;
  }

  static long hashSlot(int slot) {
    return Hashing.komihash5_0().hashLongToLong(slot);
  }

  private Receipt createReceipt(long commitPosition, long[] slotSequences) {
    long[] versions = new long[slotSequences.length];
    Arrays.fill(versions, commitPosition);
    return new Receipt(getHistoryId(), commitPosition, true, versions, slotSequences);
  }

  private void truncateThrough(long leaderPosition) {
    // The position of a diverged leader can be above that of this state.
    long truncatedPosition = Math.min(leaderPosition, position);
    if (!loading && truncatedPosition > outbox.getTruncatedThrough()) {
      outbox.truncateThrough(truncatedPosition, this::collectTombstone);
    }
  }

  private void collectTombstone(OutboxRecord delete) {
    Row row = rows.findRow(delete.key());
    if (row != null && row.getPosition() == delete.position()) {
      permits.raiseTombstoneFloor(delete.key().getSlot(), row.getEditNumber());
      rows.removeRow(delete.key());
      collectedThrough = delete.position();
    }
  }
}
