package dev.fencecache.store.group;

import dev.fencecache.core.cluster.GatewayRosterRow;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestKind;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.MessageRouter;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.instance.StoreInstance;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.store.replication.ReplicationMessage;
import dev.fencecache.store.replication.ReplicationSource;
import dev.fencecache.store.state.AppliedEntry;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.StoreState;
import dev.fencecache.store.state.StoreState.Duplicate;
import dev.fencecache.store.state.StoreState.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The database instance of a primary group member, over any {@link CommitLog}. While it is the
 * leader, it turns commits, probes and draws of permits into log entries. Confined to the event
 * loop.
 *
 * <p>A leader serves only after its start entry, which moves later writes to the wall clock's
 * microseconds, above the versions of any log that this one replaced. Restored files look like a
 * restart, so the entry also starts a history unless this process has seen the current one in use.
 */
public final class GroupMember extends StoreInstance {
  private static final long START_RETRY_NANOS = Duration.ofMillis(50).toNanos();
  private static final int FULL_RETRY_AFTER_MILLIS = 10_000;
  private static final int COMPACTION_RETRY_AFTER_MILLIS = 100;

  /** The disk space that writes which add data must leave to those which do not. */
  public static final long OVERWRITE_RESERVE_BYTES = 32 * 1024 * 1024;

  /** The spare disk space that the largest transaction needs. */
  public static final long MAX_COMMIT_DISK_BYTES =
      2L * Limits.MAX_TRANSACTION_BYTES + OVERWRITE_RESERVE_BYTES;

  /** Exceeds the disk space that all pending commits can need. */
  private static final long AMPLE_DISK_BYTES = 1L << 30;

  private final NodeContext context;
  private final StoreSettings settings;
  private final CommitLog log;
  private final ProposalQueue proposals;
  private final ReplicationSource replicationSource;
  private final RequestRetention generatedIds = new RequestRetention(RequestKind.GENERATED);
  private final RequestRetention permitOutcomes = new RequestRetention(RequestKind.PERMIT);
  private final LogClock logClock;
  private final Counter entryCount;
  private final Counter duplicateCount;
  private LongPredicate writeLossCheck = _ -> false;
  private LongSupplier spareDiskSupplier = () -> Long.MAX_VALUE;
  private BooleanSupplier snapshotMemoryCheck = () -> false;
  private long maxRowBytes = Long.MAX_VALUE;
  private Mode role = Mode.UNAVAILABLE;
  private @Nullable String leaderId;
  private long confirmedHistoryId = LogPosition.NO_HISTORY;

  // The last history in which a member had diverged, and the highest position of any such member.
  private long divergedHistoryId = LogPosition.NO_HISTORY;
  private long maxDivergedPosition;

  // Whether a start entry has been applied since this member became the leader.
  private boolean started;

  public GroupMember(NodeContext context, StoreSettings settings, CommitLog log) {
    super(context, settings);
    this.context = context;
    this.settings = settings;
    this.log = log;
    this.logClock = new LogClock(context.getClock());
    this.entryCount = context.getMetrics().getCounter("store_log_entries_total");
    this.duplicateCount = context.getMetrics().getCounter("store_duplicate_commits_total");
    this.proposals = new ProposalQueue(context, settings, this::submitProposal);
    this.replicationSource =
        new ReplicationSource(context, settings, this, this::getState, this::getLineage);
  }

  /** Refuses writes that add data once the rows take {@code byteCount} of memory. */
  public void setMaxRowBytes(long byteCount) {
    maxRowBytes = byteCount;
    context.getMetrics().registerGauge("store_row_limit_bytes", () -> (double) byteCount);
    context
        .getMetrics()
        .registerGauge("store_row_bytes", () -> (double) getStoreState().estimateRowMemoryBytes());
  }

  /**
   * Sets the source of the disk space that is left for values. While it is negative, deletes are
   * refused too.
   */
  public void setSpareDiskSupplier(LongSupplier supplier) {
    spareDiskSupplier = supplier;
  }

  /** Sets the test of whether a running snapshot has no memory to save further changed rows. */
  public void setSnapshotMemoryCheck(BooleanSupplier check) {
    snapshotMemoryCheck = check;
  }

  /** Limits the memory of the retained outcomes of generated ids and of permits. */
  public void setMaxRequestBytes(long generatedBytes, long permitBytes) {
    generatedIds.setMaxBytes(generatedBytes);
    permitOutcomes.setMaxBytes(permitBytes);
  }

  @Override
  public boolean canOrderCommits() {
    return true;
  }

  /**
   * Returns whether the state is new, or from files of format 1 or 2 that have not been upgraded.
   */
  public boolean isBeforeUpgrade() {
    return !getStoreState().hasFormat3();
  }

  /** Returns a handler that serves replicas and passes all other messages to {@code next}. */
  public ConnectionHandler wrapHandler(ConnectionHandler next) {
    return new MessageRouter(ReplicationMessage.class, replicationSource, next);
  }

  @Override
  public void commit(TransactionRequest transaction, Callback<Receipt> callback) {
    // The member list and the gateway roster must remain writable in a full store.
    boolean isClusterRow = transaction.writes().stream().allMatch(GroupMember::isClusterRowWrite);
    RequestError refusal = isClusterRow ? null : findRefusal(transaction);
    if (getState().mode() != Mode.PRIMARY) {
      callback.onFailure(createNotPrimaryError());
    } else if (refusal != null) {
      callback.onFailure(refusal);
    } else if (!proposals.offerCommit(transaction, callback)) {
      callback.onFailure(createError(ErrorCode.OVERLOADED, "the commit queue is full"));
    }
  }

  @Override
  public void drawPermits(int count, Callback<List<Permit>> callback) {
    Limits.checkRange("count", count, 1, Permit.MAX_DRAW_COUNT);
    if (getState().mode() != Mode.PRIMARY) {
      callback.onFailure(createNotPrimaryError());
    } else if (!proposals.offerDraw(count, callback)) {
      callback.onFailure(createError(ErrorCode.OVERLOADED, "the queue of permit draws is full"));
    }
  }

  @Override
  public void probe(Callback<LogPosition> callback) {
    if (getState().mode() != Mode.PRIMARY) {
      callback.onFailure(createNotPrimaryError());
    } else if (!proposals.offerProbe(callback)) {
      callback.onFailure(createError(ErrorCode.OVERLOADED, "the probe queue is full"));
    }
  }

  /**
   * Sets what the log believes about this member. Safety does not depend on it.
   *
   * @param newRole {@code PRIMARY}, {@code FOLLOWER} or {@code UNAVAILABLE}
   */
  public void setRole(Mode newRole, @Nullable String newLeaderId) {
    role = newRole;
    leaderId = newLeaderId;
    started &= role == Mode.PRIMARY;
    publishRole();
    if (role != Mode.PRIMARY && !proposals.isEmpty()) {
      proposals.failAll(createUnknownOutcomeError(), createNotPrimaryError());
    }
    proposeStartEntry();
  }

  /**
   * Records that the last applied entry is from a leader that has led since this process started.
   * The history is therefore not that of restored files, and this member may continue it.
   */
  public void confirmHistory() {
    confirmedHistoryId = getHistoryId();
  }

  /**
   * Sets the test of whether committed writes after a log index may have been lost with the disks
   * of both other members. If that holds for the applied index, this member may not continue the
   * history.
   */
  public void setWriteLossCheck(LongPredicate check) {
    writeLossCheck = check;
  }

  /**
   * Records that a member has reached {@code divergedPosition} with another state than the
   * leader's. Caches, replicas and sessions can have its rows, so this member, once it leads,
   * starts a history without ancestors above that position.
   *
   * @return whether such a history has already started
   */
  public boolean recordDivergence(LogPosition divergedPosition) {
    if (!hasAncestor(divergedPosition.historyId())) {
      return started;
    }
    boolean alreadyPending = hasAncestor(divergedHistoryId);
    divergedHistoryId = divergedPosition.historyId();
    maxDivergedPosition = Math.max(maxDivergedPosition, divergedPosition.position());
    if (!alreadyPending) {
      requireStartEntry();
    }
    return false;
  }

  /** Leads a new history from position 0. Only for data that replaces none. */
  void startWithoutLog() {
    long historyId = context.getRandom().nextLong(1, Long.MAX_VALUE);
    applyEntry(
        LogEntry.encode(
            LogEntry.Header.createUntimed(0, historyId, 0, 0, LogPosition.NO_HISTORY), List.of()));
    started = true;
    setRole(Mode.PRIMARY, context.getNodeId());
  }

  /** Sets whether this member forwards entries. Replicas then prefer the other follower. */
  public void setForwarding(boolean forwarding) {
    replicationSource.setFallbackOnly(forwarding);
  }

  /** Applies the committed entry at {@code logIndex}, and returns the new state. */
  public StoreState applyIndexedEntry(long logIndex, LogEntry entry) {
    getStoreState().advanceLogIndex(logIndex);
    applyEntry(entry);
    return getStoreState();
  }

  /** Applies the next committed entry, and answers its callers if this process proposed it. */
  public void applyEntry(LogEntry entry) {
    StoreState state = getStoreState();
    Proposal proposal = proposals.removeSubmitted(entry.getProposalId());
    var outcomes = new ArrayList<Outcome>();
    AppliedEntry applied = state.applyEntry(entry, outcomes::add);
    entryCount.increment();
    if (proposal != null && !started) {
      logClock.startAt(state.getElapsedMillis());
      started = true;
      confirmHistory();
    }
    publishRole();
    replicationSource.addEntry(applied, context.getClock().readNanos());
    if (proposal != null) {
      duplicateCount.add(outcomes.stream().filter(Duplicate.class::isInstance).count());
      proposal.completeCalls(
          outcomes,
          new LogPosition(state.getHistoryId(), applied.through()),
          state.getLastPermitNumber());
    }
  }

  /** Replaces all data with {@code state}, loaded from a snapshot that includes request ids. */
  public void restoreState(StoreState state) {
    replaceStoreState(state);
    replicationSource.clear();
    confirmedHistoryId = LogPosition.NO_HISTORY;
    requireStartEntry();
  }

  @Override
  protected long getBacklogBytes() {
    return replicationSource.getBacklogBytes();
  }

  private @Nullable RequestError findRefusal(TransactionRequest transaction) {
    RequestError idRefusal =
        (transaction.kind() == RequestKind.PERMIT ? permitOutcomes : generatedIds)
            .checkCapacity(getStoreState(), transaction.requestId());
    if (idRefusal != null) {
      return idRefusal;
    }
    RequestError spaceRefusal = checkSpace(transaction);
    return spaceRefusal == null || getStoreState().containsRequest(transaction.requestId())
        ? null
        : spaceRefusal;
  }

  private @Nullable RequestError checkSpace(TransactionRequest transaction) {
    String detail;
    int retryAfterMillis = COMPACTION_RETRY_AFTER_MILLIS;
    long spareDiskBytes = spareDiskSupplier.getAsLong();
    if (getStoreState().estimateRowMemoryBytes() >= maxRowBytes && addsData(transaction)) {
      detail =
          "the store is full at row_bytes=" + maxRowBytes + "; delete rows or raise store_heap";
      retryAfterMillis = FULL_RETRY_AFTER_MILLIS;
    } else if (spareDiskBytes < AMPLE_DISK_BYTES
        && spareDiskBytes < computeRequiredDiskBytes(transaction)) {
      detail =
          "the store's disks are full at spare_bytes="
              + spareDiskBytes
              + "; delete rows or add disk space";
    } else if (snapshotMemoryCheck.getAsBoolean()) {
      detail = "rows change faster than the running snapshot is written; retry or raise store_heap";
    } else {
      return null;
    }
    return new RequestError(ErrorCode.OVERLOADED, detail, retryAfterMillis, null, null);
  }

  /** Added data takes space twice: in the log and in the next snapshot. */
  private long computeRequiredDiskBytes(TransactionRequest transaction) {
    if (transaction.writes().stream().allMatch(write -> write.value() == null)) {
      return 0;
    }
    long logBytes = proposals.countPendingBytes() + LogEntry.computeSize(transaction);
    return addsData(transaction) ? 2 * logBytes + OVERWRITE_RESERVE_BYTES : logBytes;
  }

  private boolean addsData(TransactionRequest transaction) {
    return transaction.kind() != RequestKind.OUTCOME_QUERY
        && transaction.writes().stream().anyMatch(getStoreState()::isGrowingWrite);
  }

  private static boolean isClusterRowWrite(Write write) {
    return write.key().equals(Membership.ROW_KEY) || write.key().equals(GatewayRosterRow.KEY);
  }

  /** Returns whether {@code historyId} is the current history or one of its ancestors. */
  private boolean hasAncestor(long historyId) {
    return historyId != LogPosition.NO_HISTORY
        && getLineage().findFork(historyId) != Lineage.NO_FORK;
  }

  private void requireStartEntry() {
    started = false;
    publishRole();
    proposals.failAll(createUnknownOutcomeError(), createNotPrimaryError());
    proposeStartEntry();
  }

  private void publishRole() {
    publishState(role == Mode.PRIMARY && !started ? Mode.UNAVAILABLE : role, leaderId);
  }

  /** No other call is accepted until the member has started, so the entry has no transactions. */
  private void proposeStartEntry() {
    if (role == Mode.PRIMARY && !started && proposals.isEmpty()) {
      proposals.offerProbe(
          Callback.of(
              position -> {},
              error -> context.schedule(START_RETRY_NANOS, this::proposeStartEntry)));
    }
  }

  private void submitProposal(Proposal proposal) {
    StoreState state = getStoreState();
    boolean continuesHistory =
        started
            || (confirmedHistoryId != LogPosition.NO_HISTORY
                && confirmedHistoryId == getHistoryId()
                && !writeLossCheck.test(state.getLogIndex()));
    long queuedNanos = context.getClock().readNanos() - proposal.createdAtNanos;
    boolean dropsAncestors = !started && hasAncestor(divergedHistoryId);
    long childHistoryId =
        continuesHistory && !dropsAncestors
            ? LogPosition.NO_HISTORY
            : context.getRandom().nextLong(1, Long.MAX_VALUE);
    var time =
        new LogEntry.Time(
            started ? logClock.readElapsedMillis() : 0, context.getClock().readWallMillis());
    var header =
        new LogEntry.Header(
            proposal.id,
            dropsAncestors ? childHistoryId : getHistoryId(),
            planTruncation(proposal),
            generatedIds.findExpiryBound(state, time, queuedNanos),
            permitOutcomes.findExpiryBound(state, time, queuedNanos),
            started
                ? 0
                : Math.max(
                    maxDivergedPosition + 1,
                    TimeUnit.MILLISECONDS.toMicros(context.getClock().readWallMillis())),
            childHistoryId,
            time,
            proposal.getDrawCount());
    log.appendEntry(
        () -> LogEntry.encode(header, proposal.transactions), () -> failProposal(proposal.id));
  }

  /** Truncates faster than the proposal appends, but never enough at once to stall the loop. */
  private long planTruncation(Proposal proposal) {
    int maxRecordCount = Limits.MAX_TRANSACTION_ROW_COUNT;
    for (TransactionRequest transaction : proposal.transactions) {
      maxRecordCount += 2 * transaction.writes().size();
    }
    long expiredPosition = findRetainedPosition(settings.outboxRetention());
    return getStoreState()
        .getOutbox()
        .planTruncation(expiredPosition, settings.maxOutboxBytes(), maxRecordCount);
  }

  private void failProposal(long id) {
    Proposal proposal = proposals.removeSubmitted(id);
    if (proposal != null) {
      context.getMetrics().getCounter("store_failed_proposals_total").increment();
      proposal.failCalls(
          createUnknownOutcomeError(),
          createError(ErrorCode.UNAVAILABLE, "the commit log did not confirm the barrier"));
    }
  }

  private RequestError createUnknownOutcomeError() {
    return createError(
        ErrorCode.INDETERMINATE, "leadership was lost before the log confirmed the transaction");
  }
}
