package dev.fencecache.store.group;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.Transaction;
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
import org.jspecify.annotations.Nullable;

/**
 * The database instance of a primary group member, over any {@link CommitLog}. While it is the
 * leader, it turns commits and probes into log entries. Confined to the event loop.
 */
public final class GroupMember extends StoreInstance {
  private static final long HISTORY_RETRY_NANOS = Duration.ofMillis(50).toNanos();

  private final NodeContext context;
  private final StoreSettings settings;
  private final CommitLog log;
  private final ProposalQueue proposals;
  private final ReplicationSource replicationSource;
  private final Counter entryCount;
  private final Counter duplicateCount;
  private long maxRowBytes = Long.MAX_VALUE;
  private Mode role = Mode.UNAVAILABLE;
  private @Nullable String leaderId;

  public GroupMember(NodeContext context, StoreSettings settings, CommitLog log) {
    super(context, settings);
    this.context = context;
    this.settings = settings;
    this.log = log;
    this.entryCount = context.getMetrics().getCounter("store_log_entries_total");
    this.duplicateCount = context.getMetrics().getCounter("store_duplicate_commits_total");
    this.proposals = new ProposalQueue(context, settings, this::submitProposal);
    this.replicationSource = new ReplicationSource(context, settings, this, this::getState);
  }

  /** Refuses writes that add data once the rows take {@code byteCount} of memory. */
  public void setMaxRowBytes(long byteCount) {
    maxRowBytes = byteCount;
    context.getMetrics().registerGauge("store_row_limit_bytes", () -> (double) byteCount);
    context
        .getMetrics()
        .registerGauge("store_row_bytes", () -> (double) getStoreState().estimateRowMemoryBytes());
  }

  /** Returns a handler that serves replicas and passes all other messages to {@code next}. */
  public ConnectionHandler wrapHandler(ConnectionHandler next) {
    return new MessageRouter(ReplicationMessage.class, replicationSource, next);
  }

  @Override
  public void commit(Transaction transaction, Callback<Receipt> callback) {
    if (getState().mode() != Mode.PRIMARY) {
      callback.onFailure(createNotPrimaryError());
    } else if (getStoreState().estimateRowMemoryBytes() >= maxRowBytes
        && transaction.writes().stream().anyMatch(getStoreState()::isGrowingWrite)) {
      callback.onFailure(
          createError(
              ErrorCode.OVERLOADED,
              "the store is full at row_bytes="
                  + maxRowBytes
                  + "; delete rows or raise store_heap"));
    } else if (!proposals.offerCommit(transaction, callback)) {
      callback.onFailure(createError(ErrorCode.OVERLOADED, "the commit queue is full"));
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
    publishState(role, leaderId);
    if (role != Mode.PRIMARY && !proposals.isEmpty()) {
      proposals.failAll(createUnknownOutcomeError(), createNotPrimaryError());
    }
    startHistory();
  }

  /** Sets whether this member forwards entries. Replicas then prefer the other follower. */
  public void setForwarding(boolean forwarding) {
    replicationSource.setFallbackOnly(forwarding);
  }

  /** Applies the next committed entry, and answers its callers if this process proposed it. */
  public void applyEntry(LogEntry entry) {
    StoreState state = getStoreState();
    Proposal proposal = proposals.removeSubmitted(entry.getProposalId());
    var outcomes = new ArrayList<Outcome>();
    AppliedEntry applied = state.applyEntry(entry, outcomes::add);
    entryCount.increment();
    publishState(role, leaderId);
    replicationSource.addEntry(applied, context.getClock().readNanos());
    if (proposal != null) {
      duplicateCount.add(outcomes.stream().filter(Duplicate.class::isInstance).count());
      proposal.completeCalls(outcomes, new LogPosition(state.getHistoryId(), applied.through()));
    }
  }

  /** Replaces all data with {@code state}, loaded from a snapshot that includes request ids. */
  public void restoreState(StoreState state) {
    replaceStoreState(state);
    replicationSource.clear();
    publishState(role, leaderId);
    proposals.failAll(createUnknownOutcomeError(), createNotPrimaryError());
  }

  @Override
  protected long getBacklogBytes() {
    return replicationSource.getBacklogBytes();
  }

  /** Commits a first entry, which assigns the history id, if this member leads an empty log. */
  private void startHistory() {
    if (role == Mode.PRIMARY
        && getStoreState().getHistoryId() == LogPosition.NO_HISTORY
        && proposals.isEmpty()) {
      proposals.offerProbe(
          Callback.of(
              position -> {}, error -> context.schedule(HISTORY_RETRY_NANOS, this::startHistory)));
    }
  }

  private void submitProposal(Proposal proposal) {
    long historyId =
        getStoreState().getHistoryId() == LogPosition.NO_HISTORY
            ? context.getRandom().nextLong(1, Long.MAX_VALUE)
            : getStoreState().getHistoryId();
    long truncateThrough = planTruncation(proposal);
    log.appendEntry(
        () -> LogEntry.encode(proposal.id, historyId, truncateThrough, proposal.transactions),
        () -> failProposal(proposal.id));
  }

  /** Truncates faster than the proposal appends, but never enough at once to stall the loop. */
  private long planTruncation(Proposal proposal) {
    int maxRecordCount = Limits.MAX_TRANSACTION_ROW_COUNT;
    for (Transaction transaction : proposal.transactions) {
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
