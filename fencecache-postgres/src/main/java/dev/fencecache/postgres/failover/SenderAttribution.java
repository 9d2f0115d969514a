package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.failover.Observation.Reply;
import dev.fencecache.postgres.failover.WalStreams.Interval;
import dev.fencecache.postgres.failover.WalStreams.Receiver;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Proves which WAL senders of one server belong to listed standbys ({@code model/standbys.pml}). It
 * does no I/O, and is confined to the event loop.
 *
 * <p>The two ends of a connection share no identifier. But if a standby has received, on one
 * connection, a message from before a scan of the senders and one from after it, then its sender is
 * in that scan. If that holds for as many unattributed receivers as the scan has unattributed
 * senders, each of those senders is a listed standby's. A sender never changes its client, so the
 * result stays valid while the standby is silent.
 */
final class SenderAttribution {
  /** A standby's messages can be delayed by this many polls. */
  private static final int MAX_SCAN_COUNT = 64;

  private record Scan(Interval interval, Set<String> senderIds) {}

  /** {@code sendTimes} spans the messages that polls have shown, and is null before the first. */
  private record Link(String receiverId, @Nullable Interval sendTimes) {}

  private final ArrayDeque<Scan> scans = new ArrayDeque<>();
  private final Map<String, Link> linksByNodeId = new HashMap<>();

  // Invariant: a receiver stays here as long as its sender is in a scan. Otherwise it could account
  // for a second sender.
  private final Map<String, Set<String>> receiverIdsBySenderId = new HashMap<>();

  private Set<String> unattributedSenderIds = Set.of();
  private long unattributedSinceNanos;

  /** Handles a poll of the sending server. */
  void onSenders(Reply reply) {
    WalStreams streams = reply.status().streams();
    Set<String> senderIds = findUnattributed(streams.senderIds());
    if (unattributedSenderIds.stream().noneMatch(senderIds::contains)) {
      unattributedSinceNanos = reply.startedAt().nanos();
    }
    unattributedSenderIds = senderIds;
    if (senderIds.isEmpty()) {
      scans.clear();
    } else if (streams.scanInterval() != null) {
      scans.addLast(new Scan(streams.scanInterval(), streams.senderIds()));
      if (scans.size() > MAX_SCAN_COUNT) {
        scans.removeFirst();
      }
    }
    receiverIdsBySenderId
        .keySet()
        .removeIf(
            id ->
                !streams.senderIds().contains(id)
                    && scans.stream().noneMatch(scan -> scan.senderIds.contains(id)));
    attributeSenders();
  }

  /**
   * Handles a poll of a listed standby.
   *
   * @param receiver null unless the standby has answered that it streams from the sending server
   */
  void onReceiver(String nodeId, @Nullable Receiver receiver) {
    Link previous = linksByNodeId.remove(nodeId);
    if (receiver == null || hasSender(receiver)) {
      return;
    }
    Interval known =
        previous != null && previous.receiverId.equals(receiver.id()) ? previous.sendTimes : null;
    Long sendMicros = receiver.lastSendMicros();
    Interval sendTimes =
        sendMicros == null
            ? known
            : new Interval(known == null ? sendMicros : known.startMicros(), sendMicros);
    linksByNodeId.put(nodeId, new Link(receiver.id(), sendTimes));
    attributeSenders();
  }

  /** Withdraws each proof that counted a standby which is no longer listed. */
  void forgetStandby(String nodeId, @Nullable Receiver lastReceiver) {
    linksByNodeId.remove(nodeId);
    if (lastReceiver != null) {
      receiverIdsBySenderId.values().removeIf(ids -> ids.contains(lastReceiver.id()));
    }
  }

  /** Returns whether a sender that can be that of {@code receiver} is attributed and still runs. */
  boolean hasSender(Receiver receiver) {
    return receiverIdsBySenderId.values().stream().anyMatch(ids -> ids.contains(receiver.id()));
  }

  /** Returns whether each of {@code senderIds} is proven to be a listed standby's. */
  boolean areAttributed(Set<String> senderIds) {
    return receiverIdsBySenderId.keySet().containsAll(senderIds);
  }

  boolean hasUnattributedSender() {
    return !unattributedSenderIds.isEmpty();
  }

  /** Returns the start of the poll since which a sender has been unattributed. */
  long getUnattributedSinceNanos() {
    return unattributedSinceNanos;
  }

  /** Returns whether only further messages are missing for a proof. */
  boolean needsMessages() {
    return hasUnattributedSender() && unattributedSenderIds.size() <= linksByNodeId.size();
  }

  private void attributeSenders() {
    for (Scan scan : scans) {
      Set<String> senderIds = findUnattributed(scan.senderIds);
      Set<String> receiverIds =
          linksByNodeId.values().stream()
              .filter(link -> link.sendTimes != null && link.sendTimes.contains(scan.interval))
              .map(Link::receiverId)
              .collect(Collectors.toSet());
      if (!senderIds.isEmpty() && senderIds.size() == receiverIds.size()) {
        senderIds.forEach(id -> receiverIdsBySenderId.put(id, receiverIds));
        unattributedSenderIds = findUnattributed(unattributedSenderIds);
        linksByNodeId.values().removeIf(link -> receiverIds.contains(link.receiverId));
      }
    }
  }

  private Set<String> findUnattributed(Set<String> senderIds) {
    return senderIds.stream()
        .filter(id -> !receiverIdsBySenderId.containsKey(id))
        .collect(Collectors.toSet());
  }
}
