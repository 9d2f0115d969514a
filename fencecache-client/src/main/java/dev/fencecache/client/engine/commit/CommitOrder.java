package dev.fencecache.client.engine.commit;

import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.core.data.CommitAttempt;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.RequestKind;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Orders one client's commits. A commit waits for its predecessors in progress, and the epoch lets
 * the database refuse the attempts of those that ended without an outcome. Confined to the event
 * loop.
 */
public final class CommitOrder {
  /** A record's generated methods would keep the client's class loader softly reachable. */
  private record SessionKey(SessionState session, Key key) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof SessionKey that
          && session.equals(that.session)
          && key.equals(that.key);
    }

    @Override
    public int hashCode() {
      return 31 * session.hashCode() + key.hashCode();
    }
  }

  /** A commit, until it and all its predecessors have finished. */
  static final class Entry {
    private final SessionState session;
    private final TransactionRequest transaction;
    private final CommitOptions options;
    private final Set<Entry> predecessors = new LinkedHashSet<>();
    private final List<Entry> successors = new ArrayList<>();
    private @Nullable Runnable resumeAction;
    private long maxEpoch;
    private boolean inFlight;
    private boolean finished;

    private Entry(SessionState session, TransactionRequest transaction, CommitOptions options) {
      this.session = session;
      this.transaction = transaction;
      this.options = options;
    }
  }

  private final Map<SessionKey, ArrayDeque<Entry>> entriesByKey = new HashMap<>();
  private final Map<RequestId, Entry> entriesById = new HashMap<>();
  private final NodeContext context;
  private final long createdAtNanos;
  private long writerId;
  private long epoch;
  private volatile boolean databaseOrdersCommits;

  public CommitOrder(NodeContext context) {
    this.context = context;
    this.createdAtNanos = context.getClock().readNanos();
  }

  Entry addCommit(SessionState session, TransactionRequest transaction, CommitOptions options) {
    var entry = new Entry(session, transaction, options);
    // A query waits for the call that it repeats, which it would otherwise cancel.
    Entry named =
        entriesById.get(
            transaction.kind() == RequestKind.OUTCOME_QUERY
                ? transaction.requestId()
                : options.predecessorId());
    if (named != null) {
      entry.predecessors.add(named);
    }
    entriesById.put(transaction.requestId(), entry);
    for (Write write : transaction.writes()) {
      ArrayDeque<Entry> entries =
          entriesByKey.computeIfAbsent(
              new SessionKey(session, write.key()), key -> new ArrayDeque<>(1));
      for (Iterator<Entry> iterator = entries.descendingIterator(); iterator.hasNext(); ) {
        Entry earlier = iterator.next();
        if (earlier.options.ordersKeys()) {
          entry.predecessors.add(earlier);
          break;
        } else if (earlier.options.abandonmentCheck().getAsBoolean()) {
          entry.predecessors.add(earlier);
        }
      }
      entries.add(entry);
    }
    entry.predecessors.forEach(predecessor -> predecessor.successors.add(entry));
    return entry;
  }

  /** Returns the next attempt, or null if the commit must wait until {@code resumeAction} runs. */
  @Nullable CommitAttempt tryStartAttempt(
      Entry entry, LogPosition start, long deadlineNanos, Runnable resumeAction) {
    RequestId predecessorId = null;
    for (Entry predecessor : entry.predecessors) {

      if (predecessorId != null
          || !databaseOrdersCommits
          || !predecessor.inFlight
          || !canChain(predecessor.transaction.kind(), entry.transaction.kind())) {
        entry.resumeAction = resumeAction;
        return null;
      }
      predecessorId = predecessor.transaction.requestId();
    }
    if (writerId == 0) {
      writerId = drawWriterId();
    }
    entry.inFlight = true;
    entry.successors.forEach(CommitOrder::resumeCommit);
    // Commits time out in the order of their deadlines, so a timeout supersedes none in progress.
    entry.maxEpoch = Math.max(epoch, TimeUnit.NANOSECONDS.toMicros(deadlineNanos - createdAtNanos));
    return new CommitAttempt(writerId, epoch, start, predecessorId).withMaxEpoch(entry.maxEpoch);
  }

  /**
   * A predecessor can have its outcome from an earlier call, which proves nothing about the commits
   * before it. A successor with a permit needs no such proof, because its number orders it.
   */
  private static boolean canChain(RequestKind predecessor, RequestKind successor) {
    return switch (predecessor) {
      case GENERATED -> successor != RequestKind.OUTCOME_QUERY;
      case PERMIT -> successor == RequestKind.PERMIT;
      case OUTCOME_QUERY -> false;
    };
  }

  void recordFailedAttempt(Entry entry) {
    entry.inFlight = false;
  }

  /** Makes later attempts supersede those of {@code entry}. */
  void raiseEpoch(Entry entry) {
    epoch = Math.max(epoch, entry.maxEpoch) + 1;
  }

  /** Clones of a JVM snapshot share a writer id, so the epoch of one can supersede the other's. */
  void recordSupersededAttempt(CommitAttempt attempt) {
    if (attempt.writerId() == writerId && attempt.epoch() == epoch) {
      writerId = drawWriterId();
    }
  }

  public boolean canPipelineCommits() {
    return databaseOrdersCommits;
  }

  void setDatabaseOrdersCommits(boolean value) {
    databaseOrdersCommits = value;
  }

  void finishCommit(Entry entry) {
    entry.finished = true;
    entry.inFlight = false;
    var removable = new ArrayDeque<Entry>(1);
    if (entry.predecessors.isEmpty()) {
      removable.add(entry);
    }
    while (!removable.isEmpty()) {
      Entry removed = removable.remove();
      removeEntry(removed);
      for (Entry successor : removed.successors) {
        successor.predecessors.remove(removed);
        if (!successor.finished) {
          resumeCommit(successor);
        } else if (successor.predecessors.isEmpty()) {
          removable.add(successor);
        }
      }
    }
  }

  private long drawWriterId() {
    return context.getRandom().nextLong() ^ context.getClock().readNanos();
  }

  private void removeEntry(Entry entry) {
    entriesById.remove(entry.transaction.requestId(), entry);
    for (Write write : entry.transaction.writes()) {
      entriesByKey.computeIfPresent(
          new SessionKey(entry.session, write.key()),
          (key, entries) -> entries.remove(entry) && entries.isEmpty() ? null : entries);
    }
  }

  private static void resumeCommit(Entry entry) {
    Runnable action = entry.resumeAction;
    entry.resumeAction = null;
    if (action != null) {
      action.run();
    }
  }
}
