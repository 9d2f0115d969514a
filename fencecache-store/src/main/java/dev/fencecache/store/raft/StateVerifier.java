package dev.fencecache.store.raft;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.SnapshotDownload;
import dev.fencecache.store.disk.UpgradeRecordFile;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import dev.fencecache.store.raft.StateReport.Comparison;
import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ArrayBlockingQueue;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a follower's state with the leader's at the same log index. A follower answers no read
 * until its loaded state has passed one comparison. Thread-safe.
 *
 * <p>The log of a diverged member is intact, so it still votes and acknowledges entries, but does
 * not campaign. It discards its data once the other two members form a majority without it.
 */
final class StateVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(StateVerifier.class);
  private static final int MAX_DIGEST_COUNT = 4096;
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);
  private static final Duration COMPARISON_INTERVAL = Duration.ofMillis(500);

  private record Digests(long state, long rows) {}

  private final NodeContext context;
  private final GroupPeers peers;
  private final GroupMember member;
  private final UpgradeRecordFile upgradeFile;
  private final Runnable fileRewriter;
  private final UpgradeElection election;
  private final SequencedMap<Long, Digests> digestsByIndex = new LinkedHashMap<>();
  private volatile Comparison comparison = Comparison.PENDING;

  /**
   * Creates a verifier.
   *
   * @param fileRewriter replaces this member's snapshot and log with its state in memory
   */
  StateVerifier(
      NodeContext context,
      GroupPeers peers,
      GroupMember member,
      UpgradeRecordFile upgradeFile,
      Runnable fileRewriter) {
    this.context = context;
    this.peers = peers;
    this.member = member;
    this.upgradeFile = upgradeFile;
    this.fileRewriter = fileRewriter;
    this.election = new UpgradeElection(context, peers, member, upgradeFile);
  }

  UpgradeElection getElection() {
    return election;
  }

  /** Returns whether the member may serve as the leader. Must be called on the event loop. */
  boolean canLead() {
    return member.canOrderCommits() ? !isDiverged() : isVerified();
  }

  boolean isVerified() {
    return comparison == Comparison.EQUAL;
  }

  boolean isDiverged() {
    return comparison == Comparison.DIVERGED;
  }

  synchronized void recordDigest(StoreState state) {
    digestsByIndex.put(
        state.getLogIndex(), new Digests(state.computeDigest(), state.getRowDigest()));
    if (digestsByIndex.size() > MAX_DIGEST_COUNT) {
      digestsByIndex.pollFirstEntry();
    }
  }

  /** Requires a new comparison, because {@code state} has replaced the member's data. */
  synchronized void recordRestoredState(StoreState state) {
    digestsByIndex.clear();
    recordDigest(state);
    if (isVerified()) {
      comparison = Comparison.PENDING;
    }
  }

  /** Serves {@link Procedure#GET_STATE_REPORT}. */
  synchronized StateReport getReport() {
    Map.Entry<Long, Digests> last = digestsByIndex.lastEntry();
    return last == null
        ? new StateReport(StoreState.NO_INDEX, 0, comparison)
        : new StateReport(last.getKey(), last.getValue().state, comparison);
  }

  /** Serves {@link Procedure#REPORT_DIVERGENCE}. Must be called on the event loop. */
  byte[] handleDivergenceReport(byte[] payload) throws CallRefusedException {
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    if (!member.recordDivergence(new LogPosition(buffer.getLong(), buffer.getLong()))) {
      throw new CallRefusedException("the history without ancestors has not started");
    }
    // The caller is refilled from this member's files, which must yield the state in memory.
    fileRewriter.run();
    return new byte[0];
  }

  /** Compares states until the current thread is interrupted or the data must be discarded. */
  void verifyState(RatisMember ratis) throws DivergedStateException, InterruptedException {
    while (true) {
      try {
        compareWithLeader(ratis);
      } catch (IOException e) {
        LOG.trace("Cannot compare the state with the leader's", e);
      }
      if (isDiverged()) {
        resolveDivergence(ratis);
      }
      Thread.sleep(isVerified() ? COMPARISON_INTERVAL : RETRY_DELAY);
    }
  }

  private void compareWithLeader(RatisMember ratis) throws IOException, InterruptedException {
    if (ratis.getInfo().isLeaderReady()) {
      if (isVerified() || election.confirmLeader(ratis, this::getReport)) {
        comparison = Comparison.EQUAL;
      }
      return;
    }
    PeerChannel leader = getLeaderChannel(ratis);
    if (leader.isEarlierRelease()) {
      if (!isVerified()) {
        compareRows(ratis, leader);
      }
      return;
    }
    StateReport expected = fetchReport(leader);
    if (expected.comparison() == Comparison.PENDING) {
      // The leader may still transfer its leadership to this member.
      return;
    }
    waitForLogIndex(ratis, expected.logIndex(), /* maxTerm= */ Long.MAX_VALUE);
    synchronized (this) {
      Digests digests = digestsByIndex.get(expected.logIndex());
      if (digests != null) {
        comparison = digests.state == expected.digest() ? Comparison.EQUAL : Comparison.DIVERGED;
      }
    }
  }

  /**
   * An earlier release has no digest, so this reads its rows. Its snapshot has no log index either,
   * but lies between a probe before it and the leader's last entry after it.
   */
  private void compareRows(RatisMember ratis, PeerChannel leader)
      throws IOException, InterruptedException {
    long minIndex = waitForLeaderLog(ratis, leader);
    try (var download = SnapshotDownload.connectToLeader(context, List.of(leader.getMember()))) {
      download.openSnapshot();
      waitForLeaderLog(ratis, leader);
      List<Long> ownDigests = listRowDigests(minIndex);
      long leaderDigest = download.computeRowDigest();
      if (ownDigests.contains(leaderDigest)) {
        comparison = Comparison.EQUAL;
      } else {
        try {
          upgradeFile.saveRowDigest(leader.getPeerId(), leaderDigest);
        } finally {
          comparison = Comparison.DIVERGED;
        }
      }
    }
  }

  /** Returns the retained row digests, and throws unless they go back to {@code minIndex}. */
  private synchronized List<Long> listRowDigests(long minIndex) throws IOException {
    if (digestsByIndex.firstEntry().getKey() > minIndex) {
      throw new IOException("the digest at log_index=" + minIndex + " is no longer retained");
    }
    return digestsByIndex.values().stream().map(Digests::rows).toList();
  }

  /** Waits until this member has applied the leader's current last entry, and returns its index. */
  private long waitForLeaderLog(RatisMember ratis, PeerChannel leader)
      throws IOException, InterruptedException {
    MemberStatus status = leader.fetchStatus(GroupPeers.CALL_TIMEOUT);
    long logIndex = status.lastEntry().getIndex();
    waitForLogIndex(ratis, logIndex, status.term());
    return logIndex;
  }

  /** Fails after {@code maxTerm}, because a later leader can discard an uncommitted entry. */
  private void waitForLogIndex(RatisMember ratis, long logIndex, long maxTerm)
      throws IOException, InterruptedException {
    while (getReport().logIndex() < logIndex) {
      if (ratis.getInfo().isLeader()) {
        throw new IOException("this member leads before it has reached log_index=" + logIndex);
      } else if (ratis.getInfo().getCurrentTerm() > maxTerm) {
        throw new IOException("term=" + maxTerm + " has ended before log_index=" + logIndex);
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  /** Returns only if no member can replace this member's state. */
  private void resolveDivergence(RatisMember ratis)
      throws DivergedStateException, InterruptedException {
    var failure = new DivergedStateException(getReport().logIndex());
    LOG.error(
        "Answering no read until the leader has refilled this member: {}", failure.getMessage());
    context.getMetrics().getCounter("raft_diverged_states_total").increment();
    LogPosition position = stopAnswering();
    byte[] payload =
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(position.historyId())
            .putLong(position.position())
            .array();
    if (GroupPeers.repeatUntilSuccess(() -> requestRefill(ratis, payload))) {
      throw failure;
    }
    LOG.warn("Keeping the state, because no other member with a complete log can campaign");
    comparison = Comparison.PENDING;
  }

  /** Returns the last position at which the member can have answered a read. */
  private LogPosition stopAnswering() throws InterruptedException {
    var result = new ArrayBlockingQueue<LogPosition>(1);
    context.execute(
        () -> {
          member.setRole(Mode.UNAVAILABLE, null);
          var position =
              new LogPosition(member.getState().historyId(), member.getState().position());
          member.recordDivergence(position);
          result.add(position);
        });
    return result.take();
  }

  /**
   * Returns true if the data can be discarded now, and false if the group needs this member as its
   * leader. Otherwise throws.
   */
  private boolean requestRefill(RatisMember ratis, byte[] payload) throws IOException {
    if (ratis.getInfo().isLeader()
        || (!peers.isReachable(ratis.getLeaderId()) && !canPeerLead(ratis.getLastEntry()))) {
      return false;
    }
    PeerChannel leader = getLeaderChannel(ratis);
    if (leader.isEarlierRelease()) {
      throw new IOException(
          "the state differs from that of %s; upgrade the other follower, and then that leader"
              .formatted(leader.getPeerId()));
    }
    PeerChannel follower = peers.getOtherChannel(leader.getPeerId());
    Comparison other = fetchComparison(follower);
    // Of two diverged followers, the one with the lower id is refilled first.
    if (other == Comparison.PENDING
        || (other == Comparison.DIVERGED
            && follower.getPeerId().compareTo(context.getNodeId()) < 0)) {
      throw new IOException(follower.getPeerId() + " reports comparison=" + other);
    }
    leader.callProcedure(Procedure.REPORT_DIVERGENCE, payload, GroupPeers.CALL_TIMEOUT);
    return true;
  }

  private boolean canPeerLead(TermIndex minLastEntry) throws IOException {
    for (PeerChannel peer : peers.channels()) {
      if (fetchComparison(peer) != Comparison.DIVERGED
          && peer.fetchStatus(GroupPeers.CALL_TIMEOUT).lastEntry().compareTo(minLastEntry) >= 0) {
        return true;
      }
    }
    return false;
  }

  private PeerChannel getLeaderChannel(RatisMember ratis) throws IOException {
    return peers
        .findChannel(ratis.getLeaderId())
        .orElseThrow(() -> new IOException("no other member leads"));
  }

  private static Comparison fetchComparison(PeerChannel peer) throws IOException {
    return peer.isEarlierRelease() && peer.isReachable()
        ? Comparison.EQUAL
        : fetchReport(peer).comparison();
  }

  static StateReport fetchReport(PeerChannel peer) throws IOException {
    return StateReport.decode(
        peer.callProcedure(Procedure.GET_STATE_REPORT, new byte[0], GroupPeers.CALL_TIMEOUT));
  }
}
