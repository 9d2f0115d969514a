package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.NodeContext;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the leader without waiting for an election timeout. It only starts ordinary Raft
 * elections, so a wrong decision costs time and nothing else.
 *
 * <p>When both followers have lost the leader, the one with the longer log, or else the lower id,
 * campaigns at once. There is then no split vote.
 */
final class FailoverAgent {
  private static final Logger LOG = LoggerFactory.getLogger(FailoverAgent.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(1);
  private static final Duration GATE_POLL_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_BACKOFF_FACTOR = 20;
  private static final int MAX_STALLED_CHECK_COUNT = 3;
  private static final int SAMPLES_PER_PING = 20;

  private final NodeContext context;
  private final GroupPeers peers;
  private final Duration failureTimeout;
  private final Semaphore leaderLostSignals = new Semaphore(0);

  FailoverAgent(NodeContext context, GroupPeers peers, RaftSettings settings) {
    this.context = context;
    this.peers = peers;
    this.failureTimeout = settings.failureTimeout();
  }

  /** Thread-safe. */
  void signalLeaderLost() {
    leaderLostSignals.release();
  }

  /** Campaigns after a start of the whole group, if all three gates open at about the same time. */
  void electFirstLeader(RatisMember ratis, GuardedProtocol protocol) throws InterruptedException {
    PeerChannel first = peers.channels().getFirst();
    long deadlineNanos = context.getClock().readNanos() + failureTimeout.toNanos();
    try {
      while (ratis.getLeaderId() == null && context.getClock().readNanos() - deadlineNanos < 0) {
        if (canCampaign(ratis, first) && canCampaign(ratis, peers.channels().getLast())) {
          protocol.replaceLeader(first.getPeerId());
          return;
        }
        Thread.sleep(GATE_POLL_INTERVAL);
      }
    } catch (IOException e) {
      LOG.debug("Leaving the first election to the timeouts of Ratis", e);
    }
  }

  /** Replaces each leader that becomes unreachable, until the current thread is interrupted. */
  void replaceLostLeaders(RatisMember ratis, GuardedProtocol protocol) throws InterruptedException {
    while (true) {
      leaderLostSignals.acquire();
      String leaderId = ratis.getLeaderId();
      for (int backoffFactor = 1;
          leaderId != null && ratis.getInfo().isFollower() && !peers.isReachable(leaderId);
          backoffFactor = Math.min(MAX_BACKOFF_FACTOR, backoffFactor + 1)) {
        tryToCampaign(ratis, protocol, leaderId);
        Thread.sleep(MIN_RETRY_DELAY.multipliedBy(backoffFactor));
        leaderId = ratis.getLeaderId();
      }
      leaderLostSignals.drainPermits();
    }
  }

  /**
   * Gives up leadership whenever this member's disk stalls while both followers' disks work, until
   * the current thread is interrupted. Ratis commits nothing that the leader has not synced.
   */
  void resignOnDiskStalls(RatisMember ratis) throws InterruptedException {
    long previousFlushIndex = ratis.getLog().getFlushIndex();
    int stalledCheckCount = 0;
    while (true) {
      Thread.sleep(failureTimeout);
      long flushIndex = ratis.getLog().getFlushIndex();
      boolean stalled = flushIndex == previousFlushIndex && areFollowersAhead(ratis, flushIndex);
      previousFlushIndex = flushIndex;
      stalledCheckCount = stalled ? stalledCheckCount + 1 : 0;
      // The message follows the transfer, because writing it can block on the same disk.
      if (stalledCheckCount >= MAX_STALLED_CHECK_COUNT
          && (tryTransferLeadership(ratis, _ -> true) || tryStepDown(ratis, flushIndex))) {
        LOG.warn("Gave up leadership because the log is stalled at flush_index={}", flushIndex);
      }
    }
  }

  /**
   * Gives up leadership whenever this member stays slow while a follower is not, until the current
   * thread is interrupted.
   */
  void resignOnDelays(RatisMember ratis, DelayMonitor monitor) throws InterruptedException {
    var benchmark = new ProcessorBenchmark(context.getClock());
    for (long sampleCount = 0; ; sampleCount++) {
      if (sampleCount % SAMPLES_PER_PING == 0) {
        peers.channels().forEach(channel -> measureRoundTrip(channel, monitor));
        monitor.recordBenchmark(benchmark.measureNanos());
      }
      long flushIndex = ratis.getLog().getFlushIndex();
      long startedAtNanos = context.getClock().readNanos();
      Thread.sleep(DelayMonitor.SAMPLE_INTERVAL);
      boolean hasWindowEnded =
          monitor.recordSample(
              context.getClock().readNanos() - startedAtNanos,
              flushIndex == ratis.getLog().getFlushIndex() && areFollowersAhead(ratis, flushIndex));
      long commitIndex = ratis.getLog().getLastCommittedIndex();
      if (hasWindowEnded
          && monitor.isSlow()
          && tryTransferLeadership(
              ratis,
              status ->
                  monitor.isFasterSuccessor(status.delay())
                      && status.lastEntry().getIndex() >= commitIndex)) {
        LOG.warn("Gave up leadership because this member's process, disk or network stays slow");
        monitor.recordResignation();
      }
    }
  }

  /** If this member leads, hands leadership to the follower with the longest log. Blocks. */
  void transferLeadership(RatisMember ratis) {
    tryTransferLeadership(ratis, _ -> true);
  }

  private void measureRoundTrip(PeerChannel channel, DelayMonitor monitor) {
    long sentAtNanos = context.getClock().readNanos();
    var _ =
        channel
            .startCall(RaftMessage.Procedure.PING, new byte[0], GroupPeers.CALL_TIMEOUT)
            .thenRun(() -> monitor.recordRoundTrip(context.getClock().readNanos() - sentAtNanos));
  }

  private static boolean areFollowersAhead(RatisMember ratis, long flushIndex) {
    long[] matchIndexes = ratis.getInfo().getFollowerMatchIndices();
    return matchIndexes != null
        && Arrays.stream(matchIndexes).allMatch(index -> index > flushIndex);
  }

  /** Returns whether this member has found a successor and no longer leads. */
  private boolean tryTransferLeadership(
      RatisMember ratis, Predicate<MemberStatus> successorFilter) {
    if (!ratis.getInfo().isLeader()) {
      return false;
    }
    Map<String, TermIndex> lastEntries = new HashMap<>();
    for (PeerChannel channel : peers.channels()) {
      try {
        MemberStatus status = channel.fetchStatus(failureTimeout);
        if (successorFilter.test(status)) {
          lastEntries.put(channel.getPeerId(), status.lastEntry());
        }
      } catch (IOException e) {
        LOG.info("{} cannot take over: {}", channel.getPeerId(), e.toString());
      }
    }
    var successorId = lastEntries.keySet().stream().max(Comparator.comparing(lastEntries::get));
    try {
      if (successorId.isPresent()
          && ratis.transferLeadership(successorId.get(), failureTimeout.multipliedBy(5))) {
        LOG.info("Transferred leadership to {}", successorId.get());
      }
    } catch (IOException e) {
      LOG.warn("Leadership transfer failed; the followers will hold an election", e);
    }
    return successorId.isPresent() && !ratis.getInfo().isLeader();
  }

  /**
   * Leaves the election to the followers' timeouts if the log is still at {@code flushIndex}. Ratis
   * refuses a transfer before the first commit of a term. Returns whether this member stepped down.
   */
  private boolean tryStepDown(RatisMember ratis, long flushIndex) {
    try {
      return ratis.getLog().getFlushIndex() == flushIndex
          && ratis.transferLeadership(/* successorId= */ null, failureTimeout.multipliedBy(5));
    } catch (IOException e) {
      LOG.warn("Cannot step down with a stalled log at flush_index={}", flushIndex, e);
      return false;
    }
  }

  /** Returns whether the peer would vote for this member, and would not campaign itself. */
  private boolean canCampaign(RatisMember ratis, PeerChannel peer) throws IOException {
    MemberStatus status = peer.fetchStatus(failureTimeout);
    int logOrder = ratis.getLastEntry().compareTo(status.lastEntry());
    boolean preferred =
        logOrder > 0 || (logOrder == 0 && context.getNodeId().compareTo(peer.getPeerId()) < 0);
    return preferred
        && status.gateOpen()
        && !status.hasLeader()
        && status.term() <= ratis.getInfo().getCurrentTerm();
  }

  private void tryToCampaign(RatisMember ratis, GuardedProtocol protocol, String leaderId) {
    PeerChannel otherFollower = peers.getOtherChannel(leaderId);
    try {
      if (canCampaign(ratis, otherFollower) && protocol.replaceLeader(leaderId)) {
        LOG.info("Starting an election because {} is unreachable", leaderId);
        context.getMetrics().getCounter("raft_fast_elections_total").increment();
      }
    } catch (IOException e) {
      LOG.debug("Cannot confirm that {} has failed", leaderId, e);
    }
  }
}
