package dev.fencecache.store.raft;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.migration.AmbiguousStateException;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import dev.fencecache.store.raft.StateReport.Comparison;
import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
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

  private final NodeContext context;
  private final GroupPeers peers;
  private final GroupMember member;
  private final Runnable fileRewriter;
  private final SequencedMap<Long, Long> digestsByIndex = new LinkedHashMap<>();
  private volatile Comparison comparison = Comparison.PENDING;

  /**
   * Creates a verifier.
   *
   * @param fileRewriter replaces this member's snapshot and log with its state in memory
   */
  StateVerifier(NodeContext context, GroupPeers peers, GroupMember member, Runnable fileRewriter) {
    this.context = context;
    this.peers = peers;
    this.member = member;
    this.fileRewriter = fileRewriter;
  }

  /** Returns whether the member may serve as the leader. Must be called on the event loop. */
  boolean canLead() {
    return member.isBeforeUpgrade() ? isVerified() : !isDiverged();
  }

  boolean isVerified() {
    return comparison == Comparison.EQUAL;
  }

  boolean isDiverged() {
    return comparison == Comparison.DIVERGED;
  }

  synchronized void recordDigest(StoreState state) {
    digestsByIndex.put(state.getLogIndex(), state.computeDigest());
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
    Map.Entry<Long, Long> last = digestsByIndex.lastEntry();
    return last == null
        ? new StateReport(StoreState.NO_INDEX, 0, comparison)
        : new StateReport(last.getKey(), last.getValue(), comparison);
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
  void verifyState(RatisMember ratis)
      throws DivergedStateException, AmbiguousStateException, InterruptedException {
    while (true) {
      try {
        compareWithLeader(ratis);
      } catch (AmbiguousStateException e) {
        throw e;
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
      if (!isVerified()) {
        checkUpgrade(ratis);
        comparison = Comparison.EQUAL;
      }
      return;
    }
    PeerChannel leader = getLeaderChannel(ratis);
    StateReport expected = fetchReport(leader);
    if (expected.comparison() == Comparison.PENDING) {
      // The leader may still refuse the upgrade.
      return;
    }
    waitForLogIndex(ratis, expected.logIndex());
    synchronized (this) {
      Long digest = digestsByIndex.get(expected.logIndex());
      if (digest != null) {
        comparison = digest == expected.digest() ? Comparison.EQUAL : Comparison.DIVERGED;
      }
    }
  }

  /**
   * Members can differ in files of formats 1 and 2, and the leader's state would replace the
   * others. So on such files this throws unless both peers have the leader's state. The leader must
   * propose no entry meanwhile.
   */
  private void checkUpgrade(RatisMember ratis) throws IOException, InterruptedException {
    // The event loop applies the entries of earlier terms before it runs this task.
    var isBeforeUpgrade = new ArrayBlockingQueue<Boolean>(1);
    context.execute(() -> isBeforeUpgrade.add(member.isBeforeUpgrade()));
    if (!isBeforeUpgrade.take() || getReport().logIndex() == StoreState.NO_INDEX) {
      return;
    }
    StateReport own = getReport();
    for (PeerChannel peer : peers.channels()) {
      StateReport other = fetchReport(peer);
      if (other.digest() == own.digest()) {
        continue;
      }
      // A peer of a later leader can be ahead of this member.
      if (other.logIndex() < own.logIndex()
          || !ratis.getInfo().isLeaderReady()
          || other.comparison() == Comparison.EQUAL) {
        throw new IOException(peer.getPeerId() + " is at log_index=" + other.logIndex());
      }
      throw new AmbiguousStateException(
          "the members %s and %s have different states at log_index=%d"
              .formatted(context.getNodeId(), peer.getPeerId(), own.logIndex()));
    }
  }

  private void waitForLogIndex(RatisMember ratis, long logIndex)
      throws IOException, InterruptedException {
    while (getReport().logIndex() < logIndex) {
      if (ratis.getInfo().isLeader()) {
        throw new IOException("this member leads before it has reached log_index=" + logIndex);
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
    PeerChannel follower = peers.getOtherChannel(leader.getPeerId());
    Comparison other = fetchReport(follower).comparison();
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
      if (fetchReport(peer).comparison() != Comparison.DIVERGED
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

  private static StateReport fetchReport(PeerChannel peer) throws IOException {
    return StateReport.decode(
        peer.callProcedure(Procedure.GET_STATE_REPORT, new byte[0], GroupPeers.CALL_TIMEOUT));
  }
}
