package dev.fencecache.simulatedruntime.database;

import static java.util.Objects.requireNonNull;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.CommitRefusals;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.PrefixKeys;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.RequestKind;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The durable state that the instances of a simulated database share: the commit log and the
 * identity of the primary.
 */
public final class SimulatedDatabaseGroup {
  /** How far an inexact position can be ahead of the database. */
  static final int MAX_POSITION_LEAD = 2;

  private final SimulatedNetwork network;
  private final PositionModel model;
  private final RandomGenerator random;
  private final Map<String, SimulatedDatabase> instances = new LinkedHashMap<>();
  private final Map<RequestId, Receipt> receipts = new HashMap<>();
  private final Map<RequestId, List<String>> requestDigests = new HashMap<>();
  private final Map<RequestId, Long> commitPositions = new HashMap<>();
  private final Map<RequestId, RequestError> refusals = new HashMap<>();
  private final SimulatedPermits permits = new SimulatedPermits();
  private final long[] slotCounts = new long[Key.SLOT_COUNT];
  private SimulatedHistory history;
  private Lineage lineage;
  private @Nullable String primaryId;
  private long head;
  // Exceeds head while writes wait for a probe to sequence them.
  private long lastWritePosition;
  private long truncatedThrough;

  public SimulatedDatabaseGroup(
      SimulatedNetwork network, PositionModel model, RandomGenerator random) {
    this.network = network;
    this.model = model;
    this.random = random;
    this.history = new SimulatedHistory(random.nextLong(1, Long.MAX_VALUE));
    this.lineage = Lineage.of(history.getHistoryId());
  }

  /** Opens the instance of the node {@code context}, replacing that of an earlier incarnation. */
  public SimulatedDatabase openInstance(NodeContext context, Role role, double readsPerSecond) {
    var instance = new SimulatedDatabase(context, this, role, readsPerSecond);
    instances.put(context.getNodeId(), instance);
    instance.replicateState();
    return instance;
  }

  public SimulatedHistory getHistory() {
    return history;
  }

  public LogPosition getHead() {
    return new LogPosition(history.getHistoryId(), head);
  }

  public @Nullable String getPrimaryId() {
    return primaryId;
  }

  /** Moves the primary role without losing a commit; null leaves the group without a primary. */
  public void setPrimaryId(@Nullable String newPrimaryId) {
    primaryId = newPrimaryId;
    replicateState();
  }

  /** Starts a history that records its fork at {@code position}, as after a crash or promotion. */
  public void continueHistory(long position) {
    history = history.continueHistory(random.nextLong(1, Long.MAX_VALUE), position);
    lineage = lineage.createChild(history.getHistoryId(), position);
    head = position;
    lastWritePosition = position;
    truncatedThrough = Math.min(truncatedThrough, position);
    commitPositions.values().removeIf(commitPosition -> commitPosition > position);
    refusals.keySet().retainAll(commitPositions.keySet());
    receipts.keySet().retainAll(commitPositions.keySet());
    requestDigests.keySet().retainAll(commitPositions.keySet());
    System.arraycopy(history.countSlotWrites(position), 0, slotCounts, 0, slotCounts.length);
    replicateState();
  }

  /** Starts a history without ancestors that lacks the writes after {@code position}. */
  public void forkHistory(long position) {
    history = history.forkHistory(random.nextLong(1, Long.MAX_VALUE), position);
    head = position;
    lastWritePosition = position;
    truncatedThrough = position;
    receipts.clear();
    refusals.clear();
    requestDigests.clear();
    commitPositions.clear();
    lineage = Lineage.of(history.getHistoryId());
    Arrays.fill(slotCounts, 0);
    replicateState();
  }

  /** Discards the outbox and collects the tombstones through the current position. */
  public void truncateLog() {
    truncatedThrough = head;
  }

  /** Commits {@code writes} unconditionally, as a writer that bypasses the origins does. */
  public Receipt commitWrites(List<Write> writes) {
    return commitWrites(writes, /* permit= */ null);
  }

  private Receipt commitWrites(List<Write> writes, @Nullable Permit permit) {
    permits.recordEdit(permit, writes);
    boolean exact = model == PositionModel.EXACT;
    long position =
        Math.max(lastWritePosition, head + (exact ? 1 : random.nextInt(1, MAX_POSITION_LEAD + 1)));
    long[] versions = new long[writes.size()];
    long[] sequences = new long[writes.size()];
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      if (model != PositionModel.UPPER_BOUND) {
        sequences[index] = ++slotCounts[write.key().getSlot()];
      }
      versions[index] = appendWrite(write, position, sequences[index]);
    }
    if (exact) {
      advanceHead(position);
    } else if (model == PositionModel.UPPER_BOUND || random.nextInt(8) == 0) {
      Arrays.fill(sequences, OutboxRecord.UNNUMBERED);
      position = head + MAX_POSITION_LEAD;
    }
    return new Receipt(history.getHistoryId(), position, exact, versions, sequences);
  }

  /** Commits {@code writes} with a prefix in place of their outbox records. */
  public void commitBulkWrites(List<Write> writes) {
    permits.recordEdit(/* permit= */ null, writes);
    long position = Math.max(head, lastWritePosition) + 1;
    for (Key key : PrefixKeys.createKeys(findCommonPrefix(writes))) {
      appendWrite(new Write(key, null, Write.ANY_VERSION), position, ++slotCounts[key.getSlot()]);
    }
    writes.forEach(write -> appendWrite(write, position, OutboxRecord.UNNUMBERED));
    advanceHead(position);
  }

  /** Returns a position at or after that of every write so far, advancing to it if need be. */
  public LogPosition sequenceWrites() {
    if (model != PositionModel.EXACT) {
      advanceHead(Math.max(head + 1, lastWritePosition));
    }
    return getHead();
  }

  Lineage getLineage() {
    return lineage;
  }

  PositionModel getModel() {
    return model;
  }

  long getTruncatedThrough() {
    return truncatedThrough;
  }

  List<Permit> drawPermits(int count) {
    return permits.drawPermits(history.getHistoryId(), count);
  }

  void commitTransaction(TransactionRequest transaction, Callback<Receipt> callback) {
    RequestId id = transaction.requestId();
    List<String> digest =
        transaction.writes().stream()
            .map(
                write ->
                    write.key()
                        + " "
                        + write.expectedVersion()
                        + " "
                        + Arrays.hashCode(write.value()))
            .toList();
    if (requestDigests.putIfAbsent(id, digest) == null) {
      RequestError refusal = findRefusal(transaction);
      if (refusal == null) {
        receipts.put(id, commitWrites(transaction.writes(), transaction.findPermit()));
      } else {
        refusals.put(id, refusal);
      }
      commitPositions.put(id, lastWritePosition);
    }
    Receipt receipt = receipts.get(id);
    if (!digest.equals(requestDigests.get(id))) {
      callback.onFailure(
          RequestError.of(ErrorCode.INVALID_REQUEST, "requestId was used for other writes"));
    } else if (receipt == null) {
      callback.onFailure(requireNonNull(refusals.get(id)));
    } else {
      callback.onSuccess(receipt);
    }
  }

  private @Nullable RequestError findRefusal(TransactionRequest transaction) {
    if (transaction.kind() == RequestKind.OUTCOME_QUERY) {
      return CommitRefusals.CANCELLED;
    }
    Permit permit = transaction.findPermit();
    RequestError refusal =
        permit == null
            ? null
            : permits.findRefusal(permit, history.getHistoryId(), transaction.writes());
    return refusal != null || transaction.writes().stream().allMatch(this::hasExpectedVersion)
        ? refusal
        : RequestError.of(ErrorCode.CONFLICT, "expectedVersion does not match");
  }

  private static byte[] findCommonPrefix(List<Write> writes) {
    byte[] first = writes.get(0).key().getBytes();
    int length =
        writes.stream()
            .mapToInt(write -> Arrays.mismatch(first, write.key().getBytes()))
            .filter(index -> index >= 0)
            .min()
            .orElse(first.length - 1);
    return Arrays.copyOf(first, length);
  }

  private boolean hasExpectedVersion(Write write) {
    CommittedWrite last = history.findLastWrite(write.key(), Long.MAX_VALUE);
    long version = last == null || last.value() == null ? Answer.NO_VERSION : last.version();
    return write.expectedVersion() == Write.ANY_VERSION || write.expectedVersion() == version;
  }

  private long appendWrite(Write write, long position, long slotSequence) {
    long version =
        model == PositionModel.EXACT ? position : history.getWrites(write.key()).size() + 1L;
    history.addWrite(
        new CommittedWrite(
            write.key(), write.value(), version, position, slotSequence, network.getNowNanos()));
    lastWritePosition = position;
    return version;
  }

  private void advanceHead(long position) {
    head = position;
    replicateState();
  }

  private void replicateState() {
    instances.values().forEach(SimulatedDatabase::replicateState);
  }
}
