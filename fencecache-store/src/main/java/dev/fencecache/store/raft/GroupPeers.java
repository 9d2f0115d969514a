package dev.fencecache.store.raft;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.NodeContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The channels to the other two members of the primary group.
 *
 * @param processId the random id that identifies this process on them
 */
record GroupPeers(long processId, List<PeerChannel> channels) {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(GroupPeers.class);
  private static final int GROUP_SIZE = 3;
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final int ATTEMPTS_PER_WARNING = 500;

  /** A step of a member's start that needs another member. */
  interface Attempt<T> {
    T run() throws IOException;
  }

  /** Starts to connect. Must be called on the event loop. */
  static GroupPeers connect(
      NodeContext context, Membership membership, long processId, Runnable disconnectListener) {
    List<Member> members = membership.getMembers(Role.PRIMARY_GROUP);
    List<Member> peers =
        members.stream().filter(member -> !member.id().equals(context.getNodeId())).toList();
    if (members.size() != GROUP_SIZE || peers.size() != GROUP_SIZE - 1) {
      throw new IllegalArgumentException(
          "the primary group must have %d members including node_id=%s, but has %s"
              .formatted(
                  GROUP_SIZE, context.getNodeId(), members.stream().map(Member::id).toList()));
    }
    return new GroupPeers(
        processId,
        peers.stream()
            .map(peer -> new PeerChannel(context, processId, peer, disconnectListener))
            .toList());
  }

  void registerGauges(Metrics metrics) {
    for (PeerChannel channel : channels) {
      metrics.registerGauge(
          "raft_peer_disconnected",
          () -> channel.isDisconnected() ? 1 : 0,
          "peer",
          channel.getPeerId());
    }
  }

  Optional<PeerChannel> findChannel(@Nullable String peerId) {
    for (PeerChannel channel : channels) {
      if (channel.getPeerId().equals(peerId)) {
        return Optional.of(channel);
      }
    }
    return Optional.empty();
  }

  /** Returns the channel to the peer that is not {@code peerId}. */
  PeerChannel getOtherChannel(String peerId) {
    return channels.getFirst().getPeerId().equals(peerId)
        ? channels.getLast()
        : channels.getFirst();
  }

  PeerChannel getReceiverChannel(RaftRpcRequestProto header) throws IOException {
    String peerId = header.getReplyId().toStringUtf8();
    return findChannel(peerId)
        .orElseThrow(() -> new IOException("node_id=" + peerId + " is not in the primary group"));
  }

  boolean isReachable(@Nullable String peerId) {
    return findChannel(peerId).filter(PeerChannel::isReachable).isPresent();
  }

  /**
   * Returns the spare disk space that a majority has. One full disk thus stops only its own member.
   * Must be called on the event loop.
   */
  long computeSpareDiskBytes(long ownBytes) {
    PeerChannel first = channels.getFirst();
    PeerChannel second = channels.getLast();
    if (!first.isReachable() || !second.isReachable()) {
      return Math.min(ownBytes, (first.isReachable() ? first : second).getSpareDiskBytes());
    }
    long firstBytes = first.getSpareDiskBytes();
    long secondBytes = second.getSpareDiskBytes();
    return Math.clamp(
        ownBytes, Math.min(firstBytes, secondBytes), Math.max(firstBytes, secondBytes));
  }

  boolean isAnyReachable() {
    return channels.stream().anyMatch(PeerChannel::isReachable);
  }

  /** Returns whether both peers are reachable, and a copy to each would cross a network. */
  boolean areReachableOnSeparateHosts() {
    PeerChannel first = channels.getFirst();
    PeerChannel second = channels.getLast();
    return first.isReachable() && second.isReachable() && !first.getHost().equals(second.getHost());
  }

  /** Blocks until each peer has reported a status that meets {@code condition}. */
  List<MemberStatus> waitForStatuses(Predicate<MemberStatus> condition)
      throws InterruptedException {
    var statuses = new ArrayList<MemberStatus>();
    for (PeerChannel channel : channels) {
      statuses.add(repeatUntilSuccess(() -> fetchStatus(channel, condition)));
    }
    return statuses;
  }

  /** Returns the result of the first attempt that does not fail. */
  static <T> T repeatUntilSuccess(Attempt<T> attempt) throws InterruptedException {
    for (long attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.run();
      } catch (IOException e) {
        if (attemptCount % ATTEMPTS_PER_WARNING == 0) {
          LOG.warn("Waiting to join the primary group: {}", e.getMessage());
        }
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private static MemberStatus fetchStatus(PeerChannel channel, Predicate<MemberStatus> condition)
      throws IOException {
    MemberStatus status = channel.fetchStatus(CALL_TIMEOUT);
    if (!condition.test(status)) {
      throw new IOException(channel.getPeerId() + " reports " + status);
    }
    return status;
  }
}
