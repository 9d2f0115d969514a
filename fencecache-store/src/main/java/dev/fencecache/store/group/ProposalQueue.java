package dev.fencecache.store.group;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.store.state.LogEntry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Groups commits, probes and draws into proposals, and decides when each is submitted.
 *
 * <p>Invariant: a call joins only a proposal that has not been submitted. A probe's entry therefore
 * follows every write committed before the probe, and a deposed leader cannot commit that entry.
 * The same holds for a draw.
 */
final class ProposalQueue {
  private static final int MAX_SUBMITTED_COUNT = 8;
  private static final int MAX_PROBES_PER_PROPOSAL = 100_000;
  private static final int MAX_PERMITS_PER_PROPOSAL = 200_000;

  /** The number of transactions in an entry at which the whole group commit window applies. */
  private static final int FULL_WINDOW_TRANSACTION_COUNT = 20;

  private static final int CHECKS_PER_WINDOW = 5;
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(250).toNanos();

  /** Fewer waiting commits indicate a bulk load or a brief stall, and not overload. */
  private static final int MIN_STANDING_COMMIT_COUNT = 2000;

  private final NodeContext context;
  private final StoreSettings settings;
  private final Consumer<Proposal> submitter;
  private final ArrayDeque<Proposal> queued = new ArrayDeque<>();
  private final List<Proposal> submitted = new ArrayList<>();
  private int submittedCount;
  private long queuedBytes;
  private int queuedCommitCount;
  private long nextId;
  private long nextSubmitAtNanos;
  private boolean submitScheduled;

  ProposalQueue(NodeContext context, StoreSettings settings, Consumer<Proposal> submitter) {
    this.context = context;
    this.settings = settings;
    this.submitter = submitter;
    // A random start keeps these ids apart from those of other members and earlier processes.
    this.nextId = context.getRandom().nextLong();
    this.nextSubmitAtNanos = context.getClock().readNanos();
  }

  /** Queues a commit, unless the queue is full. */
  boolean offerCommit(TransactionRequest transaction, Callback<Receipt> callback) {
    if (queuedBytes >= settings.maxQueuedBytes() || hasStandingQueue()) {
      return false;
    }
    int size = LogEntry.computeSize(transaction);
    Proposal proposal = queued.peekLast();
    if (proposal == null
        || (proposal.byteCount > 0 && proposal.byteCount + size > settings.batchBytes())) {
      proposal = addProposal();
    }
    proposal.transactions.add(transaction);
    proposal.commitCallbacks.add(callback);
    proposal.byteCount += size;
    queuedBytes += size;
    queuedCommitCount++;
    scheduleSubmit();
    return true;
  }

  /** Adds a probe to the next proposal, ahead of any backlog of commits, unless that is full. */
  boolean offerProbe(Callback<LogPosition> callback) {
    Proposal proposal = queued.isEmpty() ? addProposal() : queued.getFirst();
    if (proposal.probeCallbacks.size() >= MAX_PROBES_PER_PROPOSAL) {
      return false;
    }
    proposal.probeCallbacks.add(callback);
    scheduleSubmit();
    return true;
  }

  /** Like {@link #offerProbe}, for a draw of {@code count} permits. */
  boolean offerDraw(int count, Callback<List<Permit>> callback) {
    Proposal proposal = queued.isEmpty() ? addProposal() : queued.getFirst();
    if (proposal.getDrawCount() >= MAX_PERMITS_PER_PROPOSAL) {
      return false;
    }
    proposal.addDraw(count, callback);
    scheduleSubmit();
    return true;
  }

  /** Returns the size of the commits that are queued or submitted. */
  long countPendingBytes() {
    long byteCount = queuedBytes;
    for (Proposal proposal : submitted) {
      byteCount += proposal.byteCount;
    }
    return byteCount;
  }

  boolean isEmpty() {
    return queued.isEmpty() && submitted.isEmpty();
  }

  /** Removes and returns the submitted proposal with {@code id}, if there is one. */
  @Nullable Proposal removeSubmitted(long id) {
    for (int i = 0; i < submitted.size(); i++) {
      if (submitted.get(i).id == id) {
        Proposal proposal = submitted.remove(i);
        submittedCount -= proposal.partial ? 0 : 1;
        awaitCommitsOfDraws(proposal);
        scheduleSubmit();
        return proposal;
      }
    }
    return null;
  }

  /**
   * Fails submitted commits with {@code unknownOutcome} and all other calls with {@code refusal}.
   */
  void failAll(RequestError unknownOutcome, RequestError refusal) {
    var submittedProposals = List.copyOf(submitted);
    var queuedProposals = List.copyOf(queued);
    submitted.clear();
    submittedCount = 0;
    queued.clear();
    queuedBytes = 0;
    queuedCommitCount = 0;
    submittedProposals.forEach(proposal -> proposal.failCalls(unknownOutcome, refusal));
    queuedProposals.forEach(proposal -> proposal.failCalls(refusal, refusal));
  }

  /** Returns whether further commits would only make every commit miss its caller's timeout. */
  private boolean hasStandingQueue() {
    return queuedCommitCount >= MIN_STANDING_COMMIT_COUNT && computeWaitNanos() > MAX_WAIT_NANOS;
  }

  /**
   * Each draw is followed by a commit one round trip later. If the next entry left at once, those
   * commits would wait for all of it, and an edit would take four entries' time instead of two
   * (journal/host-gateway.md). A lone writer does not wait.
   */
  private void awaitCommitsOfDraws(Proposal completed) {
    if (completed.getDrawCount() > 1) {
      nextSubmitAtNanos =
          context.getClock().readNanos()
              + settings.groupCommitWindow().toNanos() / CHECKS_PER_WINDOW;
    }
  }

  private Proposal addProposal() {
    queued.addLast(new Proposal(nextId++, context.getClock().readNanos()));
    return queued.getLast();
  }

  private boolean isFirstProposalFull() {
    return queued.size() > 1 || queued.getFirst().byteCount >= settings.batchBytes();
  }

  /**
   * Entries overlap only if the log takes longer than the window, or cannot keep up. Each costs a
   * sync, so the wait grows with their number.
   */
  private boolean canSubmit() {
    if (queued.isEmpty() || submittedCount >= MAX_SUBMITTED_COUNT) {
      return false;
    }
    return submitted.isEmpty()
        || isFirstProposalFull()
        || computeWaitNanos()
            >= settings.groupCommitWindow().toNanos() * Math.max(2, submittedCount) / 2;
  }

  private long computeWaitNanos() {
    return context.getClock().readNanos() - queued.getFirst().createdAtNanos;
  }

  private void scheduleSubmit() {
    if (submitScheduled || !canSubmit()) {
      return;
    }
    submitScheduled = true;
    long delayNanos = nextSubmitAtNanos - context.getClock().readNanos();
    if (delayNanos <= 0 || isFirstProposalFull()) {
      context.execute(this::submitFirstProposal);
    } else {
      long previousBytes = queuedBytes;
      context.schedule(
          Math.min(delayNanos, settings.groupCommitWindow().toNanos() / CHECKS_PER_WINDOW),
          () -> checkArrivals(previousBytes));
    }
  }

  /** Ends the window once no commit arrives: the writers may all be waiting for this proposal. */
  private void checkArrivals(long previousBytes) {
    if (queuedBytes == previousBytes) {
      submitFirstProposal();
    } else {
      submitScheduled = false;
      scheduleSubmit();
    }
  }

  private void submitFirstProposal() {
    submitScheduled = false;
    if (!canSubmit()) {
      return;
    }
    Proposal proposal = queued.removeFirst();
    queuedBytes -= proposal.byteCount;
    queuedCommitCount -= proposal.transactions.size();
    submittedCount++;
    nextSubmitAtNanos = context.getClock().readNanos() + computeWindowNanos(proposal);
    for (Proposal prefix; (prefix = proposal.splitOffPrefix(nextId++)) != null; ) {
      submitEntry(prefix);
    }
    submitEntry(proposal);
    scheduleSubmit();
  }

  private void submitEntry(Proposal proposal) {
    submitted.add(proposal);
    submitter.accept(proposal);
  }

  /**
   * Most of the cost is per entry, so concurrent writers wait for each other. A lone one does not.
   */
  private long computeWindowNanos(Proposal proposal) {
    long concurrency =
        Math.clamp(proposal.transactions.size() - 1L, 0, FULL_WINDOW_TRANSACTION_COUNT);
    return settings.groupCommitWindow().toNanos() * concurrency / FULL_WINDOW_TRANSACTION_COUNT;
  }
}
