package dev.fencecache.store.replication;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.message.ControlMessage.Failure;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import dev.fencecache.store.instance.StoreInstance;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.store.replication.ReplicationMessage.BlockReply;
import dev.fencecache.store.replication.ReplicationMessage.BlockRequest;
import dev.fencecache.store.replication.ReplicationMessage.FetchReply;
import dev.fencecache.store.replication.ReplicationMessage.FetchRequest;
import dev.fencecache.store.replication.ReplicationMessage.ReplySize;
import dev.fencecache.store.state.AppliedEntry;
import dev.fencecache.store.state.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;

/**
 * Serves recent entries and snapshots of an instance to replicas. Each replica has at most one
 * waiting poll and one open snapshot, and both expire. Confined to the event loop.
 */
public final class ReplicationSource implements ConnectionHandler {
  private static final long POLL_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();
  private static final long TRANSFER_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long EXTENDED_TRANSFER_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  /** Makes the round trip a small part of a fetch, so that a replica keeps up with a bulk load. */
  private static final long BATCHES_PER_REPLY = 4;

  private record Poll(Connection connection, FetchRequest request, Timer timeout) {}

  private record Transfer(long id, Snapshot snapshot, int nextBlockIndex, Timer timeout) {}

  private final NodeContext context;
  private final StoreSettings settings;
  private final StoreInstance instance;
  private final Supplier<DatabaseState> stateSupplier;
  private final Supplier<Lineage> lineageSupplier;
  private final EntryBacklog backlog;
  private final Map<String, Poll> pollsByReplica = new LinkedHashMap<>();
  private final SequencedMap<String, Transfer> transfersByReplica = new LinkedHashMap<>();

  private boolean fallbackOnly;

  /** Creates a source whose suppliers describe the instance as of the last added entry. */
  public ReplicationSource(
      NodeContext context,
      StoreSettings settings,
      StoreInstance instance,
      Supplier<DatabaseState> stateSupplier,
      Supplier<Lineage> lineageSupplier) {
    this.context = context;
    this.settings = settings;
    this.instance = instance;
    this.stateSupplier = stateSupplier;
    this.lineageSupplier = lineageSupplier;
    this.backlog = new EntryBacklog(settings.backlogBytes());
  }

  /** Adds the next committed entry, and answers the polls that wait for it. */
  public void addEntry(AppliedEntry entry, long committedAtNanos) {
    limitTransferMemory();
    if (entry.through() == entry.after()) {
      return;
    }
    backlog.addEntry(entry, committedAtNanos);
    for (Poll poll : List.copyOf(pollsByReplica.values())) {
      if (poll.request.after().position() < entry.through()) {
        completePoll(poll.connection.getPeerId());
      }
    }
  }

  /** Sets whether this source, like the leader, serves only replicas that no other would. */
  public void setFallbackOnly(boolean value) {
    fallbackOnly = value;
  }

  public long getBacklogBytes() {
    return backlog.getByteCount();
  }

  /** Drops the backlog and the open snapshots, after the instance's data was replaced. */
  public void clear() {
    backlog.clear();
    List.copyOf(transfersByReplica.keySet()).forEach(this::closeTransfer);
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    switch (message) {
      case FetchRequest request -> handleFetch(connection, request);
      case BlockRequest request -> connection.send(readBlock(connection.getPeerId(), request));
      default -> connection.close();
    }
  }

  private void handleFetch(Connection connection, FetchRequest request) {
    String replicaId = connection.getPeerId();
    completePoll(replicaId);
    DatabaseState state = stateSupplier.get();
    if (canServe(request.allowPrimary())
        && request.after().historyId() == state.historyId()
        && request.after().position() >= state.position()) {
      Timer timeout = context.schedule(POLL_TIMEOUT_NANOS, () -> completePoll(replicaId));
      pollsByReplica.put(replicaId, new Poll(connection, request, timeout));
    } else {
      sendEntries(connection, request);
    }
  }

  private void completePoll(String replicaId) {
    Poll poll = pollsByReplica.remove(replicaId);
    if (poll != null) {
      poll.timeout.cancel();
      sendEntries(poll.connection, poll.request);
    }
  }

  private void sendEntries(Connection connection, FetchRequest request) {
    Message reply = readEntries(request);
    if (reply instanceof FetchReply fetched) {
      long byteCount = fetched.entries().stream().mapToLong(AppliedEntry::getByteCount).sum();
      if (byteCount > TransferTimeout.SMALL_MESSAGE_BYTES) {
        connection.send(new ReplySize(request.callId(), byteCount));
        extendTransfer(connection.getPeerId());
      }
    }
    connection.send(reply);
  }

  /** A replica that copies asks for its next block only once a large reply has arrived. */
  private void extendTransfer(String replicaId) {
    transfersByReplica.computeIfPresent(
        replicaId,
        (_, transfer) -> {
          transfer.timeout.cancel();
          Timer timeout =
              context.schedule(EXTENDED_TRANSFER_TIMEOUT_NANOS, () -> closeTransfer(replicaId));
          return new Transfer(transfer.id, transfer.snapshot, transfer.nextBlockIndex, timeout);
        });
  }

  private Message readEntries(FetchRequest request) {
    DatabaseState state = stateSupplier.get();
    long after = request.after().position();
    if (!canServe(request.allowPrimary())) {
      return createFailure(request, ErrorCode.UNAVAILABLE);
    } else if (!lineageSupplier.get().containsPosition(request.after())) {
      return createFailure(request, ErrorCode.HISTORY_MISMATCH);
    } else if (after > state.position()) {
      return createFailure(request, ErrorCode.BEHIND);
    }
    var entries = new ArrayList<AppliedEntry>();
    long byteCount = 0;
    long ageNanos = 0;
    while (after < state.position() && byteCount < BATCHES_PER_REPLY * settings.batchBytes()) {
      EntryBacklog.TimedEntry next = backlog.findEntry(after);
      if (next == null) {
        return createFailure(request, ErrorCode.TRUNCATED);
      }
      byteCount += next.entry().getByteCount();

      entries.add(next.entry());
      after = next.entry().through();

      ageNanos = context.getClock().readNanos() - next.appliedAtNanos();
    }
    return new FetchReply(request.callId(), Duration.ofNanos(ageNanos).toMillis(), entries);
  }

  private Message readBlock(String replicaId, BlockRequest request) {
    Transfer transfer = transfersByReplica.get(replicaId);
    Snapshot snapshot;
    if (transfer != null
        && transfer.id == request.transferId()
        && transfer.nextBlockIndex == request.blockIndex()) {
      transfer.timeout.cancel();
      snapshot = transfer.snapshot;
    } else if (request.blockIndex() == 0 && canServe(request.allowPrimary())) {
      closeTransfer(replicaId);
      snapshot = instance.openSnapshot(request.includeRequestIds());
    } else {
      return createFailure(request, ErrorCode.UNAVAILABLE);
    }
    // The source assigns the id, so that a duplicated first request cannot splice two snapshots.
    long id = request.blockIndex() == 0 ? context.getRandom().nextLong() : request.transferId();
    Timer timeout = context.schedule(TRANSFER_TIMEOUT_NANOS, () -> closeTransfer(replicaId));
    transfersByReplica.put(
        replicaId, new Transfer(id, snapshot, request.blockIndex() + 1, timeout));
    byte[] block = snapshot.readBlock(settings.batchBytes());
    return block == null
        ? createFailure(request, ErrorCode.INVALID_REQUEST)
        : new BlockReply(request.callId(), id, stateSupplier.get().position(), block);
  }

  /** Closes the newest transfers first, so that their retries cannot starve the oldest. */
  private void limitTransferMemory() {
    while (!transfersByReplica.isEmpty()
        && instance.isMemoryLow()
        && estimateTransferBytes() > instance.getSnapshotShareBytes()) {
      closeTransfer(transfersByReplica.lastEntry().getKey());
    }
  }

  private long estimateTransferBytes() {
    return transfersByReplica.values().stream()
        .mapToLong(transfer -> transfer.snapshot.estimateRetainedBytes())
        .sum();
  }

  private void closeTransfer(String replicaId) {
    Transfer transfer = transfersByReplica.remove(replicaId);
    if (transfer != null) {
      transfer.timeout.cancel();
      transfer.snapshot.close();
    }
  }

  private boolean canServe(boolean allowPrimary) {
    Mode mode = stateSupplier.get().mode();
    return mode != Mode.UNAVAILABLE && (allowPrimary || (mode != Mode.PRIMARY && !fallbackOnly));
  }

  private Failure createFailure(Message request, ErrorCode code) {
    DatabaseState state = stateSupplier.get();
    String detail = "the source has mode=" + state.mode() + " and position=" + state.position();
    return new Failure(
        request.callId(),
        new RequestError(
            code, detail, 0, null, new LogPosition(state.historyId(), state.position())));
  }
}
