package dev.fencecache.gateway.command;

import static java.util.Objects.requireNonNullElse;

import dev.fencecache.core.data.Write;
import dev.fencecache.gateway.command.LostReply.Status;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The unconfirmed commits of all connections of a gateway. Confined to the event loop. */
public final class ResendIndex {
  public static final int MAX_WRITE_COUNT = 16_384;

  /** The limit applies separately to unconfirmed commits and to {@code OVERLOADED} replies. */
  public static final int MAX_SAVED_ENTRY_COUNT = 2 * MAX_WRITE_COUNT;

  private static final Duration RETENTION = Duration.ofMinutes(10);

  /** Covers a library's reconnect after a proxy has closed its connection. */
  private static final Duration RETENTION_AFTER_CLOSE = Duration.ofSeconds(5);

  /** An entry for the gateway's next process, with the elapsed part of its retention. */
  public record SavedEntry(LostReply reply, Duration age) {}

  private final Map<Long, Map<ResendDetector, UnconfirmedCommit>> entriesByFingerprint =
      new HashMap<>();
  private final Map<Long, Set<UnconfirmedCommit>> closedEntriesByKeyHash = new HashMap<>();
  private final SequencedSet<UnconfirmedCommit> entries = new LinkedHashSet<>();
  private final OverloadIndex overloads = new OverloadIndex();

  // For each recent commit that a library can have resent, the newest connection that began with
  // it.
  private final SequencedMap<Long, Long> connectionNumbersByFingerprint = new LinkedHashMap<>();
  private long nextConnectionNumber = 1;

  // The values of nextConnectionNumber at the last two calls of expireEntries.
  private long lastSampledConnectionNumber;
  private long minRecentConnectionNumber;

  private int writeCount;
  private Consumer<LostReply> lostReplyListener = reply -> {};

  public void setLostReplyListener(Consumer<LostReply> listener) {
    lostReplyListener = listener;
  }

  /** Applies the report of another gateway. */
  public void addLostReply(LostReply reply) {
    if (reply.status() == Status.CONFIRMED) {
      findEntries(reply.fingerprint()).stream()
          .filter(entry -> entry.requestId.equals(reply.requestId()))
          .toList()
          .forEach(this::removeEntry);
    } else if (reply.status() == Status.LEADING) {
      addLeadingCommit(reply.fingerprint(), allocateConnectionNumber());
    } else {
      addReportedEntry(reply, null);
    }
  }

  public List<SavedEntry> exportEntries(long nowNanos) {
    Stream<SavedEntry> commits =
        entries.stream()
            .map(
                entry ->
                    new SavedEntry(
                        entry.createReport(requireNonNullElse(entry.status, Status.INTERRUPTED)),
                        Duration.ofNanos(
                            nowNanos - requireNonNullElse(entry.firstSampledAtNanos, nowNanos))));
    return Stream.concat(commits, overloads.exportEntries(nowNanos).stream()).toList();
  }

  public void importEntries(List<SavedEntry> savedEntries, long nowNanos) {
    for (SavedEntry saved : savedEntries) {
      if (saved.age().compareTo(getRetention(saved.reply().status())) < 0) {
        addReportedEntry(saved.reply(), nowNanos - saved.age().toNanos());
      }
    }
  }

  private static Duration getRetention(@Nullable Status status) {
    return status == Status.CLOSED ? RETENTION_AFTER_CLOSE : RETENTION;
  }

  private void addReportedEntry(LostReply reply, @Nullable Long firstSampledAtNanos) {
    if (reply.status() == Status.OVERLOADED) {
      overloads.addReportedEntry(reply.requestId(), firstSampledAtNanos);
      return;
    }
    var owner = new ResendDetector(this);
    owner.setPolicy(reply.policy());
    var entry =
        new UnconfirmedCommit(
            owner, reply.fingerprint(), toArray(reply.keyHashes()), reply.requestId());
    // Callers can have connected before the report arrived, so minResenderNumber stays 0.
    entry.minSuccessorNumber = minRecentConnectionNumber;
    entry.expectedVersions = reply.versions().isEmpty() ? null : toArray(reply.versions());
    entry.status = Status.INTERRUPTED;
    addEntry(entry);
    if (reply.status() == Status.CLOSED) {
      markClosed(entry);
    }
    entry.firstSampledAtNanos = firstSampledAtNanos;
  }

  /** Removes the entries that are older than their retention, as sampled by successive calls. */
  public void expireEntries(long nowNanos) {
    minRecentConnectionNumber = lastSampledConnectionNumber;
    lastSampledConnectionNumber = nextConnectionNumber;
    overloads.expireEntries(nowNanos, RETENTION);
    for (UnconfirmedCommit entry : List.copyOf(entries)) {
      Duration retention = getRetention(entry.status);
      if (entry.firstSampledAtNanos == null) {
        entry.firstSampledAtNanos = nowNanos;
      } else if (nowNanos - entry.firstSampledAtNanos >= retention.toNanos()) {
        removeEntry(entry);
      }
    }
  }

  OverloadIndex getOverloads() {
    return overloads;
  }

  /** Tells the other gateways the overtaken commits of a connection that has ended. */
  void reportOverloads(OverloadIndex.Owner owner) {
    owner.takeReports().forEach(lostReplyListener);
  }

  void addLeadingCommit(long fingerprint, long connectionNumber) {
    connectionNumbersByFingerprint.putLast(
        fingerprint,
        Math.max(connectionNumber, connectionNumbersByFingerprint.getOrDefault(fingerprint, 0L)));
    if (connectionNumbersByFingerprint.size() > MAX_WRITE_COUNT) {
      connectionNumbersByFingerprint.pollFirstEntry();
    }
  }

  void reportLeadingCommit(CommitCommand command, ResendPolicy policy) {
    lostReplyListener.accept(
        new LostReply(
            command.getFingerprint(),
            policy,
            command.getTransaction().requestId(),
            List.of(),
            List.of(),
            Status.LEADING));
  }

  boolean hasLeadingCommit(long fingerprint, long minConnectionNumber) {
    return connectionNumbersByFingerprint.getOrDefault(fingerprint, 0L) >= minConnectionNumber;
  }

  long getNextConnectionNumber() {
    return nextConnectionNumber;
  }

  long allocateConnectionNumber() {
    return nextConnectionNumber++;
  }

  Collection<UnconfirmedCommit> findEntries(long fingerprint) {
    return entriesByFingerprint.getOrDefault(fingerprint, Map.of()).values();
  }

  void addLocalEntry(UnconfirmedCommit entry) {
    entry.minResenderNumber = nextConnectionNumber;
    entry.minSuccessorNumber = nextConnectionNumber;
    addEntry(entry);
  }

  void markClosed(UnconfirmedCommit entry) {
    if (entry.status != Status.CLOSED && entries.contains(entry)) {
      entry.status = Status.CLOSED;
      entry.firstSampledAtNanos = null;
      for (long keyHash : entry.keyHashes) {
        closedEntriesByKeyHash.computeIfAbsent(keyHash, _ -> new LinkedHashSet<>(2)).add(entry);
      }
    }
  }

  /** Tells the other gateways that the connection of {@code entry} has ended. */
  void reportEntry(UnconfirmedCommit entry) {
    if (entry.status == null) {
      entry.status = Status.INTERRUPTED;
    }
    lostReplyListener.accept(entry.createReport(entry.status));
  }

  /** Removes {@code entry} from every gateway. */
  void confirmEntry(UnconfirmedCommit entry) {
    if (removeEntry(entry) && entry.status != null) {
      lostReplyListener.accept(entry.createReport(Status.CONFIRMED));
    }
  }

  /**
   * Ends the checks of the keys of {@code successor} in the closed entries of its library. A
   * library that writes a key on a newer connection is not about to resend an earlier write of it.
   */
  void supersedeEntries(UnconfirmedCommit successor) {
    if (closedEntriesByKeyHash.isEmpty()) {
      return;
    }
    var keyHashes = new LinkedHashSet<Long>();
    var candidates = new LinkedHashSet<UnconfirmedCommit>();
    for (long keyHash : successor.keyHashes) {
      keyHashes.add(keyHash);
      candidates.addAll(closedEntriesByKeyHash.getOrDefault(keyHash, Set.of()));
    }
    for (UnconfirmedCommit entry : candidates) {
      if (successor.owner.canSupersede(entry)) {
        removeConditions(entry, keyHashes);
      }
    }
  }

  private void removeConditions(UnconfirmedCommit entry, Set<Long> keyHashes) {
    long[] versions = entry.expectedVersions;
    for (int index = 0; versions != null && index < versions.length; index++) {
      if (keyHashes.contains(entry.keyHashes[index])) {
        versions[index] = Write.ANY_VERSION;
        removeClosedKey(entry, entry.keyHashes[index]);
      }
    }
    if (versions == null
        || LongStream.of(versions).allMatch(version -> version == Write.ANY_VERSION)) {
      confirmEntry(entry);
    }
  }

  private void addEntry(UnconfirmedCommit entry) {
    UnconfirmedCommit previous =
        entriesByFingerprint.getOrDefault(entry.fingerprint, Map.of()).get(entry.owner);
    if (previous != null) {
      removeEntry(previous);
    }
    entriesByFingerprint
        .computeIfAbsent(entry.fingerprint, fingerprint -> new LinkedHashMap<>(2))
        .put(entry.owner, entry);
    entries.add(entry);
    entry.owner.ownEntries.add(entry);
    writeCount += entry.keyHashes.length;
    while (writeCount > MAX_WRITE_COUNT) {
      removeEntry(entries.getFirst());
    }
  }

  private boolean removeEntry(UnconfirmedCommit entry) {
    if (!entries.remove(entry)) {
      return false;
    }
    writeCount -= entry.keyHashes.length;
    entry.owner.ownEntries.remove(entry);
    entriesByFingerprint.computeIfPresent(
        entry.fingerprint,
        (_, owners) -> owners.remove(entry.owner, entry) && owners.isEmpty() ? null : owners);
    if (entry.status == Status.CLOSED) {
      for (long keyHash : entry.keyHashes) {
        removeClosedKey(entry, keyHash);
      }
    }
    return true;
  }

  private void removeClosedKey(UnconfirmedCommit entry, long keyHash) {
    closedEntriesByKeyHash.computeIfPresent(
        keyHash, (_, closed) -> closed.remove(entry) && closed.isEmpty() ? null : closed);
  }

  private static long[] toArray(List<Long> values) {
    return values.stream().mapToLong(Long::longValue).toArray();
  }
}
