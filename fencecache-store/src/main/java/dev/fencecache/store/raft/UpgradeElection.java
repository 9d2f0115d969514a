package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import dev.fencecache.store.raft.StateReport.Comparison;
import dev.fencecache.store.state.ConflictLog;
import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the first leader of members that start on the files of an earlier release. Their states
 * can differ, and the leader's replaces the others, so it must be the one that clients have seen.
 */
final class UpgradeElection {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeElection.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  /** Bounds the wait for a member that is reachable and cannot apply the log or lead. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** What indicates that clients have seen a member's state. */
  private record Evidence(long candidateTerm, ConflictLog conflicts) {
    static Evidence decode(byte[] payload) {
      ByteBuffer buffer = ByteBuffer.wrap(payload);
      return new Evidence(buffer.getLong(), ConflictLog.decode(buffer));
    }

    boolean isPreferredTo(Evidence other) {
      long difference = conflicts.compareConflicts(other.conflicts, 0);
      return difference == 0 ? candidateTerm > other.candidateTerm : difference < 0;
    }
  }

  private final NodeContext context;
  private final GroupPeers peers;
  private final GroupMember member;
  private volatile long candidateTerm;

  // The preference is not transitive, so each member transfers its leadership at most once.
  private boolean transferred;

  UpgradeElection(NodeContext context, GroupPeers peers, GroupMember member) {
    this.context = context;
    this.peers = peers;
    this.member = member;
  }

  /** Sets the member's last term before this start if it voted for itself in it, or else 0. */
  void setCandidateTerm(long term) {
    candidateTerm = term;
  }

  /** Serves {@link Procedure#GET_STATE_EVIDENCE}. Must be called on the event loop. */
  byte[] encodeEvidence() {
    byte[] conflicts = member.getConflictLog().encode();
    return ByteBuffer.allocate(Long.BYTES + conflicts.length)
        .putLong(candidateTerm)
        .put(conflicts)
        .array();
  }

  /**
   * Transfers this member's leadership if a peer has another state with better evidence. Returns
   * whether this member still leads. Blocks; the member must propose no entry meanwhile.
   */
  boolean confirmLeader(RatisMember ratis, Supplier<StateReport> reportSupplier)
      throws InterruptedException {
    // The event loop applies the entries of earlier terms before it runs this task.
    var result = new ArrayBlockingQueue<Optional<byte[]>>(1);
    context.execute(
        () ->
            result.add(
                member.canOrderCommits() ? Optional.empty() : Optional.of(encodeEvidence())));
    Optional<Evidence> evidence = result.take().map(Evidence::decode);
    StateReport report = reportSupplier.get();
    if (transferred || evidence.isEmpty() || report.logIndex() == StoreState.NO_INDEX) {
      return true;
    }
    long deadlineNanos = context.getClock().readNanos() + TIMEOUT.toNanos();
    while (ratis.getInfo().isLeader() && context.getClock().readNanos() - deadlineNanos < 0) {
      try {
        String leaderId = selectLeader(report, evidence.get());
        if (leaderId.equals(context.getNodeId())) {
          break;
        }
        LOG.warn("Transferring leadership to {}, whose state the earlier release served", leaderId);
        transferred = ratis.transferLeadership(leaderId, GroupPeers.CALL_TIMEOUT);
      } catch (IOException e) {
        LOG.trace("Cannot compare the members' states", e);
      }
      Thread.sleep(RETRY_DELAY);
    }
    return ratis.getInfo().isLeader();
  }

  private String selectLeader(StateReport ownReport, Evidence ownEvidence) throws IOException {
    String leaderId = context.getNodeId();
    Evidence bestEvidence = ownEvidence;
    for (PeerChannel peer : peers.channels()) {
      if (peer.isEarlierRelease() || peer.isDisconnected()) {
        continue;
      }
      StateReport report = StateVerifier.fetchReport(peer);
      if (report.comparison() == Comparison.DIVERGED) {
        continue;
      } else if (report.logIndex() != ownReport.logIndex()) {
        throw new IOException(peer.getPeerId() + " is at log_index=" + report.logIndex());
      }
      Evidence evidence =
          Evidence.decode(
              peer.callProcedure(
                  Procedure.GET_STATE_EVIDENCE, new byte[0], GroupPeers.CALL_TIMEOUT));
      if (evidence.isPreferredTo(bestEvidence)) {
        bestEvidence = evidence;
        leaderId = report.digest() == ownReport.digest() ? context.getNodeId() : peer.getPeerId();
      }
    }
    return leaderId;
  }
}
