package dev.fencecache.gateway.command;

import static java.util.Objects.requireNonNullElse;

import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.gateway.command.ResendIndex.SavedEntry;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The commits with chosen ids that got {@code OVERLOADED}, which the database does not record. One
 * is overtaken once its connection has sent a later write of one of its keys. If a library resends
 * both, it would take effect last, so it must get {@code OVERLOADED} again. Confined to the event
 * loop.
 */
final class OverloadIndex {
  /** One connection's entries, and its writes of their keys. */
  static final class Owner {
    private final long connectionNumber;
    private final Set<Entry> unreportedEntries = new LinkedHashSet<>(0);
    private final Map<Long, KeyCounter> countersByKeyHash = new HashMap<>(0);

    Owner(long connectionNumber) {
      this.connectionNumber = connectionNumber;
    }

    /** Adds {@code difference} to the write count of each key of {@code writes} with an entry. */
    void countWrites(List<Write> writes, int difference) {
      for (int index = 0; !countersByKeyHash.isEmpty() && index < writes.size(); index++) {
        KeyCounter counter = countersByKeyHash.get(writes.get(index).key().getHash());
        if (counter != null) {
          counter.writeCount += difference;
        }
      }
    }

    /** Returns a report of each overtaken entry that no earlier call has returned. */
    List<LostReply> takeReports() {
      List<Entry> overtaken = unreportedEntries.stream().filter(Entry::isOvertaken).toList();
      overtaken.forEach(unreportedEntries::remove);
      return overtaken.stream().map(Entry::createReport).toList();
    }
  }

  private static final class KeyCounter {
    final long keyHash;
    int entryCount;
    long writeCount;

    KeyCounter(long keyHash) {
      this.keyHash = keyHash;
    }
  }

  private static final class Entry {
    final RequestId requestId;

    /** Null if another process reported the entry, which it does only for an overtaken one. */
    final @Nullable Owner owner;

    final List<KeyCounter> counters;
    final long initialWriteCount;
    @Nullable Long firstSampledAtNanos;

    Entry(RequestId requestId, @Nullable Owner owner, List<KeyCounter> counters) {
      this.requestId = requestId;
      this.owner = owner;
      this.counters = counters;
      initialWriteCount = sumWriteCounts();
    }

    boolean isOvertaken() {
      return owner == null || sumWriteCounts() > initialWriteCount;
    }

    int getWeight() {
      return Math.max(1, counters.size());
    }

    LostReply createReport() {
      return new LostReply(
          ResendDetector.NO_FINGERPRINT,
          ResendPolicy.UNKNOWN,
          requestId,
          List.of(),
          List.of(),
          LostReply.Status.OVERLOADED);
    }

    private long sumWriteCounts() {
      return counters.stream().mapToLong(counter -> counter.writeCount).sum();
    }
  }

  private final SequencedMap<RequestId, Entry> entries = new LinkedHashMap<>();
  private int totalWeight;

  void addLocalEntry(Owner owner, TransactionRequest transaction) {
    List<KeyCounter> counters =
        transaction.writes().stream()
            .map(
                write ->
                    owner.countersByKeyHash.computeIfAbsent(write.key().getHash(), KeyCounter::new))
            .toList();
    counters.forEach(counter -> counter.entryCount++);
    var entry = new Entry(transaction.requestId(), owner, counters);
    owner.unreportedEntries.add(entry);
    addEntry(entry);
  }

  void addReportedEntry(RequestId requestId, @Nullable Long firstSampledAtNanos) {
    var entry = new Entry(requestId, null, List.of());
    entry.firstSampledAtNanos = firstSampledAtNanos;
    addEntry(entry);
  }

  /**
   * Removes the entry of {@code requestId}, and returns whether it is overtaken and the connection
   * with {@code connectionNumber} is newer than its own.
   */
  boolean takeOvertakenEntry(RequestId requestId, long connectionNumber) {
    Entry entry = removeEntry(requestId);
    return entry != null
        && entry.isOvertaken()
        && (entry.owner == null || connectionNumber > entry.owner.connectionNumber);
  }

  List<SavedEntry> exportEntries(long nowNanos) {
    return entries.values().stream()
        .filter(Entry::isOvertaken)
        .map(
            entry ->
                new SavedEntry(
                    entry.createReport(),
                    Duration.ofNanos(
                        nowNanos - requireNonNullElse(entry.firstSampledAtNanos, nowNanos))))
        .toList();
  }

  /** Removes the entries that are older than {@code retention}, as sampled by successive calls. */
  void expireEntries(long nowNanos, Duration retention) {
    for (Entry entry : List.copyOf(entries.values())) {
      if (entry.firstSampledAtNanos == null) {
        entry.firstSampledAtNanos = nowNanos;
      } else if (nowNanos - entry.firstSampledAtNanos >= retention.toNanos()) {
        removeEntry(entry.requestId);
      }
    }
  }

  private void addEntry(Entry entry) {
    removeEntry(entry.requestId);
    entries.put(entry.requestId, entry);
    totalWeight += entry.getWeight();
    while (totalWeight > ResendIndex.MAX_WRITE_COUNT) {
      removeEntry(entries.sequencedKeySet().getFirst());
    }
  }

  private @Nullable Entry removeEntry(RequestId requestId) {
    Entry entry = entries.remove(requestId);
    if (entry == null) {
      return null;
    }
    totalWeight -= entry.getWeight();
    if (entry.owner != null) {
      entry.owner.unreportedEntries.remove(entry);
      for (KeyCounter counter : entry.counters) {
        if (--counter.entryCount == 0) {
          entry.owner.countersByKeyHash.remove(counter.keyHash);
        }
      }
    }
    return entry;
  }
}
