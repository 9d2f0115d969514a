package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.failover.ReplicationSnapshot.Failure;
import dev.fencecache.postgres.failover.ReplicationStatus.ClientKind;
import dev.fencecache.postgres.failover.ReplicationStatus.Receiver;
import dev.fencecache.postgres.failover.ReplicationStatus.Sender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the WAL senders that serve no listed instance. PostgreSQL gives the two ends of a
 * replication connection no common identifier, so this compares their counts: a sender that appears
 * without a listed receiver belongs to an {@link UnlistedStandby}. Confined to the event loop.
 */
final class StandbyMatcher {
  /** A base backup's connection is not recognizable before its command has started. */
  private static final Duration CLASSIFICATION_TIME = Duration.ofSeconds(1);

  private record SenderHistory(long firstSeenNanos, ClientKind kind) {}

  private Map<String, SenderHistory> historiesBySenderId = Map.of();

  /** The last snapshot in which every sender was accounted for. */
  private @Nullable ReplicationSnapshot baseline;

  private Map<String, Failure> previousFailures = Map.of();
  private final Map<String, Receiver> lastReceiversByNodeId = new HashMap<>();
  private Set<String> recordedSenderIds = Set.of();

  /** The records that were created while a guarded one with their name was disconnected. */
  private final Set<String> reconnectionIds = new HashSet<>();

  /** Returns {@code records} as updated by {@code snapshot}, which covers every listed instance. */
  List<UnlistedStandby> matchStandbys(
      StandbyRecords records, Set<String> guardedIds, ReplicationSnapshot snapshot, long nowNanos) {
    var standbys = new ArrayList<>(records.standbys());
    if (!collectRecordedIds(standbys).equals(recordedSenderIds)) {
      // The last result was not stored, or a restore has replaced it.
      baseline = null;
    }
    Set<String> unclassifiedIds = collectSenderIds(ClientKind.UNKNOWN);
    classifySenders(snapshot, nowNanos);
    Set<String> backupIds = collectSenderIds(ClientKind.BACKUP);
    List<Sender> senders =
        snapshot.listSenders().stream().filter(sender -> !backupIds.contains(sender.id())).toList();
    unclassifiedIds.removeAll(collectIds(senders));
    standbys.removeIf(
        standby -> standby.isConnected() && unclassifiedIds.containsAll(standby.senderIds()));

    int surplusCount = senders.size() - snapshot.listReceivers().size();
    removeEndedSenders(standbys, collectIds(senders), snapshot, surplusCount);
    removeListedStandbys(standbys, senders, snapshot, surplusCount);
    if (countProvenSurplus(senders, snapshot) > countConnected(standbys)) {
      baseline = null;
    }
    if (addNewSenders(standbys, senders, snapshot, surplusCount, records)) {
      baseline = snapshot;
    }
    removeInterruptedReconnections(standbys, records, guardedIds);
    // One unguarded record for each name bounds their number while a standby reconnects repeatedly.
    // A new connection replaces one guarded record, which therefore must stand for one standby.
    var disconnectedNames = new HashSet<String>();
    standbys.removeIf(
        standby ->
            !standby.isConnected()
                && !(records.isCandidate(standby)
                    && (guardedIds.contains(standby.id())
                        || disconnectedNames.add(standby.name()))));
    recordedSenderIds = collectRecordedIds(standbys);
    previousFailures = snapshot.failures();
    snapshot
        .statuses()
        .forEach(
            (nodeId, status) -> {
              if (status.receiver() != null) {
                lastReceiversByNodeId.put(nodeId, status.receiver());
              }
            });
    return List.copyOf(standbys);
  }

  /** The guarded record still stands for a standby that disconnects before it has caught up. */
  private void removeInterruptedReconnections(
      List<UnlistedStandby> standbys, StandbyRecords records, Set<String> guardedIds) {
    List<String> storedIds = records.standbys().stream().map(UnlistedStandby::id).toList();
    Set<String> guardedNames =
        standbys.stream()
            .filter(standby -> guardedIds.contains(standby.id()))
            .filter(standby -> !standby.isConnected() && records.isCandidate(standby))
            .map(UnlistedStandby::name)
            .collect(Collectors.toSet());
    Set<String> unguardedIds =
        standbys.stream()
            .filter(standby -> guardedNames.contains(standby.name()))
            .map(UnlistedStandby::id)
            .filter(id -> !guardedIds.contains(id))
            .collect(Collectors.toSet());
    reconnectionIds.retainAll(unguardedIds);
    unguardedIds.stream().filter(id -> !storedIds.contains(id)).forEach(reconnectionIds::add);
    standbys.removeIf(standby -> !standby.isConnected() && reconnectionIds.contains(standby.id()));
  }

  private void classifySenders(ReplicationSnapshot snapshot, long nowNanos) {
    var histories = new HashMap<String, SenderHistory>();
    for (Sender sender : snapshot.listSenders()) {
      SenderHistory history =
          historiesBySenderId.getOrDefault(sender.id(), new SenderHistory(nowNanos, sender.kind()));
      if (history.kind == ClientKind.UNKNOWN) {
        boolean isOld = nowNanos - history.firstSeenNanos >= CLASSIFICATION_TIME.toNanos();
        history =
            new SenderHistory(history.firstSeenNanos, isOld ? ClientKind.STANDBY : sender.kind());
      }
      histories.put(sender.id(), history);
    }
    historiesBySenderId = histories;
  }

  private Set<String> collectSenderIds(ClientKind kind) {
    return historiesBySenderId.entrySet().stream()
        .filter(entry -> entry.getValue().kind == kind)
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /**
   * A standby that may have used an ended sender stays connected only if no sender is missing. A
   * new sender without a listed receiver replaces none. While a listed receiver cannot be counted,
   * the standby keeps the ended sender, so that its checks fail.
   */
  private void removeEndedSenders(
      List<UnlistedStandby> standbys,
      Set<String> senderIds,
      ReplicationSnapshot snapshot,
      int surplusCount) {
    Set<String> knownIds = collectKnownIds();
    long newSurplusCount =
        senderIds.stream().filter(id -> !knownIds.contains(id)).count()
            - countNewReceivers(snapshot, knownIds);
    boolean isSenderMissing =
        surplusCount - Math.max(0, newSurplusCount) < countConnected(standbys);
    standbys.replaceAll(
        standby -> {
          var remainingIds = new HashSet<>(standby.senderIds());
          boolean hasEndedSender = remainingIds.retainAll(senderIds);
          if (hasEndedSender && (isSenderMissing || remainingIds.isEmpty())) {
            return standby.withSenderIds(Set.of());
          }
          return snapshot.hasAllReceivers() ? standby.withSenderIds(remainingIds) : standby;
        });
  }

  /** Removes the records of instances that were unreachable or not yet listed when recorded. */
  private void removeListedStandbys(
      List<UnlistedStandby> standbys,
      List<Sender> senders,
      ReplicationSnapshot snapshot,
      int surplusCount) {
    for (Receiver receiver :
        baseline == null
            ? snapshot.listReceivers()
            : snapshot.listReceivers(baseline.failures().keySet())) {
      Set<String> senderIds = collectIds(senders.stream().filter(receiver::mayBeClientOf).toList());
      List<UnlistedStandby> matches =
          standbys.stream()
              .filter(standby -> !Collections.disjoint(standby.senderIds(), senderIds))
              .toList();
      if (!matches.isEmpty() && surplusCount < countConnected(standbys)) {
        // Any of the matches may be the listed instance, so the others inherit all their senders.
        Set<String> mergedIds =
            matches.stream()
                .flatMap(standby -> standby.senderIds().stream())
                .collect(Collectors.toSet());
        standbys.remove(matches.getLast());
        standbys.replaceAll(
            standby -> matches.contains(standby) ? standby.withSenderIds(mergedIds) : standby);
      }
    }
  }

  /**
   * Returns how many more senders have had new WAL acknowledged since the baseline than there were
   * listed receivers. It reveals a sender that was attributed to a receiver in cascade behind it.
   */
  private long countProvenSurplus(List<Sender> senders, ReplicationSnapshot snapshot) {
    if (baseline == null || !baseline.hasAllReceivers() || !snapshot.hasAllReceivers()) {
      return 0;
    }
    Map<String, Long> sentLsnsBySenderId =
        baseline.listSenders().stream()
            .filter(sender -> sender.sentLsn() != ReplicationStatus.HIDDEN_LSN)
            .collect(Collectors.toMap(Sender::id, Sender::sentLsn));
    return senders.stream()
            .filter(
                sender ->
                    sender.acknowledgedLsn()
                        > sentLsnsBySenderId.getOrDefault(sender.id(), Long.MAX_VALUE))
            .count()
        - baseline.listReceivers().size();
  }

  /** Returns false if a new sender may belong to a listed instance that does not answer yet. */
  private boolean addNewSenders(
      List<UnlistedStandby> standbys,
      List<Sender> senders,
      ReplicationSnapshot snapshot,
      int surplusCount,
      StandbyRecords records) {
    Set<String> knownIds = collectKnownIds();
    List<Sender> newSenders =
        senders.stream()
            .filter(sender -> !knownIds.contains(sender.id()))
            .filter(
                sender ->
                    standbys.stream()
                        .noneMatch(standby -> standby.senderIds().equals(Set.of(sender.id()))))
            .toList();
    List<Receiver> receivers = snapshot.listReceivers();
    // The first count ignores a sender that outlives its listed receiver. The second ignores a
    // sender whose listed receiver was seen first.
    long unmatchedCount =
        Math.min(
            newSenders.size() - countNewReceivers(snapshot, knownIds),
            surplusCount - countConnected(standbys));
    long undecidedCount =
        snapshot.failures().entrySet().stream()
            .filter(entry -> isUndecided(entry.getKey(), entry.getValue(), newSenders))
            .count();
    Set<String> ambiguousIds =
        collectIds(
            newSenders.stream()
                .filter(
                    sender ->
                        undecidedCount > 0
                            || receivers.stream()
                                .anyMatch(receiver -> receiver.mayBeClientOf(sender)))
                .toList());
    // Any ambiguous sender may be the unlisted one, so a record gets an unpromotable name last.
    // It gets that of a disconnected record first, because it can replace only one with its name.
    Set<String> disconnectedNames =
        standbys.stream()
            .filter(standby -> !standby.isConnected())
            .map(UnlistedStandby::name)
            .collect(Collectors.toSet());
    newSenders.stream()
        .sorted(
            Comparator.comparing((Sender sender) -> ambiguousIds.contains(sender.id()))
                .thenComparing(sender -> records.unpromotableNames().contains(sender.name()))
                .thenComparing(sender -> !disconnectedNames.contains(sender.name())))
        .limit(Math.max(0, unmatchedCount - undecidedCount))
        .forEach(
            sender ->
                standbys.add(
                    UnlistedStandby.createCandidate(
                        sender.name(),
                        ambiguousIds.contains(sender.id()) ? ambiguousIds : Set.of(sender.id()),
                        // The id of a record that this scan removes would inherit its exclusion.
                        Stream.concat(records.standbys().stream(), standbys.stream()).toList(),
                        snapshot)));
    return unmatchedCount <= 0 || undecidedCount == 0;
  }

  /** An instance that stays unreachable or starting must not hide every later standby. */
  private boolean isUndecided(String nodeId, Failure failure, List<Sender> newSenders) {
    Receiver lastReceiver = lastReceiversByNodeId.get(nodeId);
    return switch (failure) {
      case STOPPED -> false;
      case STARTING ->
          lastReceiver == null || newSenders.stream().anyMatch(lastReceiver::hasNameOf);
      case UNREACHABLE -> previousFailures.get(nodeId) != Failure.UNREACHABLE;
    };
  }

  private Set<String> collectKnownIds() {
    return baseline == null ? Set.of() : baseline.collectProcessIds();
  }

  private static long countNewReceivers(ReplicationSnapshot snapshot, Set<String> knownIds) {
    return snapshot.listReceivers().stream()
        .filter(receiver -> !knownIds.contains(receiver.id()))
        .count();
  }

  private static long countConnected(List<UnlistedStandby> standbys) {
    return standbys.stream().filter(UnlistedStandby::isConnected).count();
  }

  private static Set<String> collectRecordedIds(List<UnlistedStandby> standbys) {
    return standbys.stream()
        .flatMap(standby -> standby.senderIds().stream())
        .collect(Collectors.toSet());
  }

  private static Set<String> collectIds(List<Sender> senders) {
    return senders.stream().map(Sender::id).collect(Collectors.toSet());
  }
}
