package dev.fencecache.client.engine.commit;

import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.runtime.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The commits that ended with an unknown outcome, which their callers may repeat. Confined to the
 * event loop.
 */
final class UnresolvedCommits {
  private static final int MAX_KEY_COUNT = 16_384;

  /** A record's generated methods would keep the client's class loader softly reachable. */
  private record CallerKey(SessionState session, long callerId, long keyHash) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof CallerKey that
          && session.equals(that.session)
          && callerId == that.callerId
          && keyHash == that.keyHash;
    }

    @Override
    public int hashCode() {
      return 31 * session.hashCode() + Long.hashCode(keyHash + callerId);
    }
  }

  private static final class Entry {
    final RequestId requestId;
    final long sequence;
    final Set<CallerKey> keys = new LinkedHashSet<>();
    long expiresAtNanos;

    Entry(RequestId requestId, long sequence) {
      this.requestId = requestId;
      this.sequence = sequence;
    }
  }

  private final Clock clock;

  // In ascending order of expiresAtNanos.
  private final Map<RequestId, Entry> entriesById = new LinkedHashMap<>();
  private final Map<CallerKey, Set<Entry>> entriesByKey = new HashMap<>();
  private long lastSequence;
  private int keyCount;

  UnresolvedCommits(Clock clock) {
    this.clock = clock;
  }

  /** Returns a call's rank in the order of calls. A repeat has the rank of its first call. */
  long assignSequence(RequestId requestId) {
    evictEntries();
    Entry entry = entriesById.get(requestId);
    return entry == null ? ++lastSequence : entry.sequence;
  }

  void addCommit(SessionState session, long callerId, Transaction transaction, long sequence) {
    Entry entry = entriesById.remove(transaction.requestId());
    if (entry == null) {
      entry = new Entry(transaction.requestId(), sequence);
    }
    for (Write write : transaction.writes()) {
      var key = new CallerKey(session, callerId, write.key().getHash());
      // A write that expects a version conflicts with every later write of its key.
      if (write.expectedVersion() <= Answer.NO_VERSION && entry.keys.add(key)) {
        entriesByKey.computeIfAbsent(key, absentKey -> new LinkedHashSet<>(2)).add(entry);
        keyCount++;
      }
    }
    if (!entry.keys.isEmpty()) {
      entry.expiresAtNanos = clock.readNanos() + Limits.CHOSEN_REQUEST_ID_RETENTION.toNanos();
      entriesById.put(entry.requestId, entry);
      evictEntries();
    }
  }

  void removeCommit(RequestId requestId) {
    Entry entry = entriesById.remove(requestId);
    if (entry != null) {
      keyCount -= entry.keys.size();
      for (CallerKey key : entry.keys) {
        entriesByKey.computeIfPresent(
            key, (sameKey, entries) -> entries.remove(entry) && entries.isEmpty() ? null : entries);
      }
    }
  }

  /**
   * Returns the ids of up to {@code maxCount} commits of the caller that precede {@code sequence}
   * and share a key with {@code transaction}.
   */
  List<RequestId> listPredecessors(
      SessionState session, long callerId, Transaction transaction, long sequence, int maxCount) {
    if (entriesById.isEmpty()) {
      return List.of();
    }
    // A repeat also follows the predecessors of its first call, which can be another caller's.
    Entry repeated = entriesById.get(transaction.requestId());
    var keys = new ArrayList<CallerKey>(repeated == null ? Set.of() : repeated.keys);
    for (Write write : transaction.writes()) {
      keys.add(new CallerKey(session, callerId, write.key().getHash()));
      keys.add(new CallerKey(session, CommitOptions.SESSION_CALLER_ID, write.key().getHash()));
    }
    return keys.stream()
        .flatMap(key -> entriesByKey.getOrDefault(key, Set.of()).stream())
        .filter(entry -> entry.sequence < sequence && !entry.equals(repeated))
        .distinct()
        .limit(maxCount)
        .map(entry -> entry.requestId)
        .toList();
  }

  private void evictEntries() {
    while (!entriesById.isEmpty()) {
      Entry oldest = entriesById.values().iterator().next();
      if (keyCount <= MAX_KEY_COUNT && clock.readNanos() - oldest.expiresAtNanos < 0) {
        return;
      }
      removeCommit(oldest.requestId);
    }
  }
}
