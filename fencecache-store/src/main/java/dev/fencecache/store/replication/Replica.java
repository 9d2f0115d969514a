package dev.fencecache.store.replication;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.message.ControlMessage.Failure;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.MessageRouter;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.instance.StoreInstance;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.store.replication.ReplicationMessage.BlockReply;
import dev.fencecache.store.replication.ReplicationMessage.BlockRequest;
import dev.fencecache.store.replication.ReplicationMessage.FetchReply;
import dev.fencecache.store.replication.ReplicationMessage.FetchRequest;
import dev.fencecache.store.state.AppliedEntry;
import dev.fencecache.store.state.SnapshotLoader;
import dev.fencecache.store.state.StoreState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous replica. It applies committed entries in order, and has no disk: at start, or
 * when its position is no longer in the members' backlogs, it copies a snapshot.
 *
 * <p>During the copy it also fetches and applies the entries that follow the snapshot, ahead of the
 * blocks. The copy can thus take longer than any backlog or buffer lasts. Confined to the event
 * loop.
 */
public final class Replica extends StoreInstance {
  private static final long LAG_RECHECK_NANOS = Duration.ofMillis(50).toNanos();

  /** Grows with the depth, so that only the children of a slow replica turn to the members. */
  private static final long MAX_PARENT_LAG_NANOS_PER_LEVEL = Duration.ofSeconds(2).toNanos();

  /** One member's backlog can be short because it has just installed a snapshot. */
  private static final int REFUSALS_BEFORE_COPY = 2;

  /** Work that is due once the injected lag has passed since {@code committedAtNanos}. */
  private record Update(long committedAtNanos, int byteCount, Runnable action) {}

  private final NodeContext context;
  private final StoreSettings settings;
  private final SourceSelector source;
  private final ReplicationSource childSource;
  private final Deque<Update> updates = new ArrayDeque<>();
  private long bufferedBytes;
  private boolean applyScheduled;
  private int refusalCount;
  private boolean hasChildren;
  private long maxParentLagNanos;
  private long fetchedAsOfNanos;

  /** The position through which data was received; null until a snapshot copy has begun. */
  private @Nullable LogPosition fetchedThrough;

  private Lineage fetchedLineage = Lineage.NONE;
  private @Nullable SnapshotCopy copy;

  public Replica(NodeContext context, StoreSettings settings) {
    super(context, settings);
    this.context = context;
    this.settings = settings;
    this.source = new SourceSelector(context, new SourceListener());
    this.childSource =
        new ReplicationSource(context, settings, this, this::getFetchedState, () -> fetchedLineage);
  }

  /** Follows the primary group of {@code membership}. The first call starts the replica. */
  public void updateMembership(Membership membership) {
    ReplicaTree tree = ReplicaTree.locateReplica(membership, context.getNodeId());
    hasChildren = tree.hasChildren();
    maxParentLagNanos = (tree.depth() + 1L) * MAX_PARENT_LAG_NANOS_PER_LEVEL;
    source.updateMembership(membership, tree);
    sendNextRequest();
  }

  /** Returns a handler that serves other replicas and passes all else to {@code next}. */
  public ConnectionHandler wrapHandler(ConnectionHandler next) {
    return new MessageRouter(FetchRequest.class, childSource, next);
  }

  /** Stops following. */
  public void close() {
    source.close();
  }

  @Override
  public void commit(TransactionRequest transaction, Callback<Receipt> callback) {
    callback.onFailure(createNotPrimaryError());
  }

  @Override
  public void drawPermits(int count, Callback<List<Permit>> callback) {
    callback.onFailure(createNotPrimaryError());
  }

  @Override
  public void probe(Callback<LogPosition> callback) {
    callback.onFailure(createNotPrimaryError());
  }

  @Override
  protected long getBacklogBytes() {
    return childSource.getBacklogBytes();
  }

  /** Children get entries on arrival, so a delay in applying them does not add up. */
  private DatabaseState getFetchedState() {
    LogPosition fetched = fetchedThrough;
    if (fetched == null
        || !hasChildren
        || context.getClock().readNanos() - fetchedAsOfNanos > maxParentLagNanos) {
      return new DatabaseState(Mode.UNAVAILABLE, LogPosition.NO_HISTORY, 0, null);
    }
    return new DatabaseState(Mode.REPLICA, fetched.historyId(), fetched.position(), null);
  }

  private void sendNextRequest() {
    if (!source.isIdle()) {
      return;
    }
    LogPosition after = fetchedThrough;
    SnapshotCopy current = copy;
    boolean allowPrimary = source.isPrimaryAllowed();
    boolean canFetch = bufferedBytes < settings.replicaBufferBytes();
    if (after == null) {
      source.sendRequest(callId -> new BlockRequest(callId, 0, 0, allowPrimary, false), false);
    } else if (current != null && !(canFetch && after.position() < current.sourcePosition)) {
      source.sendRequest(
          callId -> new BlockRequest(callId, current.transferId, current.blockCount, true, false),
          true);
    } else if (canFetch) {
      boolean copying = current != null;
      source.sendRequest(
          callId -> new FetchRequest(callId, after, allowPrimary || copying), copying);
    }
  }

  private void handleBlock(BlockReply reply) {
    if (copy == null) {
      context.getMetrics().getCounter("replica_snapshot_copies_total").increment();
      copy = new SnapshotCopy(reply, context.getClock().readNanos());
      StoreState state = copy.loader.getState();
      fetchedLineage = state.getLineage();
      fetchedThrough = new LogPosition(state.getHistoryId(), state.getPosition());
      return;
    }
    copy.blockCount++;
    copy.sourcePosition = reply.sourcePosition();
    StoreState state = copy.loader.getState();
    setLoadingBytes(state.estimateMemoryBytes());
    if (copy.loader.addBlock(reply.block())) {
      updates.addFirst(new Update(copy.startedAtNanos, 0, () -> replaceStoreState(state)));
      copy = null;
      applyUpdates();
    }
  }

  private void handleEntries(FetchReply reply) {
    refusalCount = 0;
    long committedAtNanos =
        context.getClock().readNanos() - Duration.ofMillis(reply.ageMillis()).toNanos();
    fetchedAsOfNanos = committedAtNanos;
    for (AppliedEntry entry : reply.entries()) {
      updates.add(new Update(committedAtNanos, entry.getByteCount(), () -> replayEntry(entry)));
      bufferedBytes += entry.getByteCount();
      fetchedLineage = entry.advanceLineage(fetchedLineage);
      fetchedThrough = new LogPosition(fetchedLineage.historyId(), entry.through());
      if (hasChildren) {
        childSource.addEntry(entry, committedAtNanos);
      }
    }
    if (bufferedBytes < settings.batchBytes()) {
      applyUpdates();
    } else {
      // The next request leaves first, so that its reply travels while this one is applied.
      scheduleUpdates(1);
    }
  }

  private void replayEntry(AppliedEntry entry) {
    (copy == null ? getStoreState() : copy.loader.getState()).replayEntry(entry);
  }

  private void handleRefusal(RequestError error) {
    LogPosition sourcePosition = error.sourcePosition();
    // A source in an ancestor of this history has yet to apply the fork.
    boolean diverged =
        error.code() == ErrorCode.HISTORY_MISMATCH
            && (sourcePosition == null || !fetchedLineage.containsPosition(sourcePosition));
    if ((error.code() == ErrorCode.TRUNCATED || diverged)
        && ++refusalCount >= REFUSALS_BEFORE_COPY) {
      discardData();
    }
  }

  /** Drops all data before a snapshot copy, so that the heap never holds two tables. */
  private void discardData() {
    refusalCount = 0;
    fetchedThrough = null;
    copy = null;
    updates.clear();
    childSource.clear();
    bufferedBytes = 0;
    replaceStoreState(new StoreState());
    publishState(Mode.UNAVAILABLE, null);
  }

  /** Applies the updates that are due, a batch per task so that reads are served in between. */
  private void applyUpdates() {
    if ((copy != null && !copy.loader.canReplayEntries()) || applyScheduled || updates.isEmpty()) {
      return;
    }
    long startedAtNanos = context.getClock().readNanos();
    long firstCommittedAtNanos = updates.element().committedAtNanos;
    long cutoffNanos =
        startedAtNanos - Duration.ofMillis(context.getFaults().replicaLagMillis()).toNanos();
    long appliedBytes = 0;
    while (!updates.isEmpty()
        && updates.element().committedAtNanos - cutoffNanos <= 0
        && appliedBytes < settings.batchBytes()) {
      Update update = updates.remove();
      update.action.run();
      appliedBytes += update.byteCount;
    }
    bufferedBytes -= appliedBytes;
    if (!updates.isEmpty()) {
      long nextCommittedAtNanos = updates.element().committedAtNanos;
      // A backlog gets a third of the processor, provided that it then still drains fast.
      long pauseNanos =
          Math.min(
              2 * (context.getClock().readNanos() - startedAtNanos),
              (nextCommittedAtNanos - firstCommittedAtNanos) / 8);
      scheduleUpdates(
          Math.clamp(
              Math.max(pauseNanos, nextCommittedAtNanos - cutoffNanos), 1, LAG_RECHECK_NANOS));
    }
    if (copy == null) {
      publishState(Mode.REPLICA, null);
    }
  }

  private void scheduleUpdates(long delayNanos) {
    if (!applyScheduled) {
      applyScheduled = true;
      context.schedule(
          delayNanos,
          () -> {
            applyScheduled = false;
            applyUpdates();
            sendNextRequest();
          });
    }
  }

  private final class SourceListener implements SourceSelector.Listener {
    @Override
    public void onReply(Message message) {
      switch (message) {
        case FetchReply reply -> handleEntries(reply);
        case BlockReply reply -> handleBlock(reply);
        case Failure failure -> handleRefusal(failure.error());
        default -> {}
      }
    }

    @Override
    public void onSourceChange() {
      if (copy != null) {
        context.getMetrics().getCounter("replica_aborted_copies_total").increment();
        discardData();
      }
    }

    @Override
    public void onIdle() {
      sendNextRequest();
    }
  }

  /** A snapshot copy in progress. */
  private static final class SnapshotCopy {
    final long transferId;
    final SnapshotLoader loader;
    final long startedAtNanos;
    int blockCount = 1;
    long sourcePosition;

    SnapshotCopy(BlockReply firstReply, long startedAtNanos) {
      this.transferId = firstReply.transferId();
      this.loader = new SnapshotLoader(firstReply.block());
      this.startedAtNanos = startedAtNanos;
    }
  }
}
