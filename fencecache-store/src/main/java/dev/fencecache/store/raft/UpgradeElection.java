package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.disk.UpgradeRecord;
import dev.fencecache.store.disk.UpgradeRecordFile;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import dev.fencecache.store.raft.StateReport.Comparison;
import dev.fencecache.store.state.ConflictLog;
import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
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

  /** A member whose state can be kept. */
  private record Candidate(
      String id, StateReport report, UpgradeRecord upgradeRecord, ConflictLog conflicts) {}

  private final NodeContext context;
  private final GroupPeers peers;
  private final GroupMember member;
  private final UpgradeRecordFile upgradeFile;

  // The preference is not transitive, so each member transfers its leadership at most once.
  private boolean transferred;

  UpgradeElection(
      NodeContext context, GroupPeers peers, GroupMember member, UpgradeRecordFile upgradeFile) {
    this.context = context;
    this.peers = peers;
    this.member = member;
    this.upgradeFile = upgradeFile;
  }

  /** Serves {@link Procedure#GET_UPGRADE_RECORD}. */
  UpgradeRecord getRecord() throws CallRefusedException {
    return upgradeFile
        .findRecord()
        .orElseThrow(() -> new CallRefusedException("the member is starting"));
  }

  /** Serves {@link Procedure#GET_STATE_EVIDENCE}. Must be called on the event loop. */
  byte[] encodeEvidence() {
    return member.getConflictLog().encode();
  }

  /**
   * Returns the digests that peers have of the rows that this member served under an earlier
   * release. One peer is enough: it has a digest, or else those rows. Blocks until it answers.
   */
  Set<Long> fetchRowDigests() throws InterruptedException {
    return GroupPeers.repeatUntilSuccess(
        () -> {
          List<PeerChannel> reachablePeers =
              peers.channels().stream().filter(PeerChannel::isReachable).toList();
          if (reachablePeers.isEmpty()) {
            throw new IOException("both other members are unreachable");
          }
          var digests = new HashSet<Long>();
          for (PeerChannel peer : reachablePeers) {
            if (peer.supportsFormat3()) {
              Optional.ofNullable(fetchRecord(peer).rowDigestsByLeader().get(context.getNodeId()))
                  .ifPresent(digests::add);
            }
          }
          return digests;
        });
  }

  /**
   * Transfers this member's leadership if a peer has another state with better evidence. Returns
   * whether this member may serve. Blocks; the member must propose no entry meanwhile.
   */
  boolean confirmLeader(RatisMember ratis, Supplier<StateReport> reportSupplier)
      throws InterruptedException {
    // The event loop applies the entries of earlier terms before it runs this task.
    var result = new ArrayBlockingQueue<Optional<byte[]>>(1);
    context.execute(
        () ->
            result.add(
                member.canOrderCommits() ? Optional.empty() : Optional.of(encodeEvidence())));
    Optional<ConflictLog> evidence = result.take().map(ByteBuffer::wrap).map(ConflictLog::decode);
    StateReport report = reportSupplier.get();
    if (transferred || evidence.isEmpty() || report.logIndex() == StoreState.NO_INDEX) {
      return true;
    }
    long deadlineNanos = context.getClock().readNanos() + TIMEOUT.toNanos();
    while (ratis.getInfo().isLeader() && context.getClock().readNanos() - deadlineNanos < 0) {
      try {
        String leaderId = selectLeader(ratis, report, evidence.get());
        if (leaderId == null) {
          return false;
        } else if (leaderId.equals(context.getNodeId())) {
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

  /** Returns null while only a disconnected member can have the state that clients have seen. */
  private @Nullable String selectLeader(
      RatisMember ratis, StateReport ownReport, ConflictLog ownConflicts) throws IOException {
    var candidates = new ArrayList<Candidate>();
    candidates.add(new Candidate(context.getNodeId(), ownReport, getRecord(), ownConflicts));
    var records = new ArrayList<>(List.of(getRecord()));
    for (PeerChannel peer : peers.channels()) {
      if (peer.isEarlierRelease() || peer.isDisconnected()) {
        continue;
      }
      UpgradeRecord upgradeRecord = fetchRecord(peer);
      records.add(upgradeRecord);
      StateReport report = StateVerifier.fetchReport(peer);
      if (report.comparison() == Comparison.DIVERGED) {
        continue;
      } else if (report.logIndex() != ownReport.logIndex()) {
        throw new IOException(peer.getPeerId() + " is at log_index=" + report.logIndex());
      }
      byte[] evidence =
          peer.callProcedure(Procedure.GET_STATE_EVIDENCE, new byte[0], GroupPeers.CALL_TIMEOUT);
      candidates.add(
          new Candidate(
              peer.getPeerId(),
              report,
              upgradeRecord,
              ConflictLog.decode(ByteBuffer.wrap(evidence))));
    }
    Candidate selected =
        selectCandidate(candidates, records, findTerm(ratis, ownReport.logIndex()));
    if (isServedStateUnreachable(selected.upgradeRecord)) {
      return null;
    }
    return selected.report.digest() == ownReport.digest() ? context.getNodeId() : selected.id;
  }

  /** A peer of the earlier release can have that state too, and must be able to lead. */
  private boolean isServedStateUnreachable(UpgradeRecord upgradeRecord) {
    return upgradeRecord.rowDigestsByLeader().keySet().stream()
            .flatMap(id -> peers.findChannel(id).stream())
            .anyMatch(PeerChannel::isDisconnected)
        && peers.channels().stream()
            .noneMatch(peer -> peer.isEarlierRelease() && !peer.isDisconnected());
  }

  /**
   * Returns the candidate with the best evidence, or the first of those with equal evidence.
   *
   * @param lastTerm the term of the last applied entry
   */
  private static Candidate selectCandidate(
      List<Candidate> candidates, List<UpgradeRecord> records, long lastTerm) {
    long writeTerm =
        candidates.stream()
            .mapToLong(candidate -> candidate.conflicts.getLastWriteTerm())
            .max()
            .orElseThrow();
    List<String> votes = listLeaderVotes(records, writeTerm, lastTerm);
    Comparator<Candidate> preference =
        Comparator.<Candidate, Boolean>comparing(candidate -> candidate.upgradeRecord.hasDiverged())
            .thenComparing(candidate -> candidate.conflicts.hasUnknownTruncation(writeTerm))
            .thenComparing(
                (first, second) ->
                    Long.signum(first.conflicts.compareConflicts(second.conflicts, 0)))
            .thenComparingInt(candidate -> -Collections.frequency(votes, candidate.id));
    return Collections.min(candidates, preference);
  }

  /**
   * Returns the votes of {@code writeTerm}, whose leader acknowledged the last writes, or else of
   * the last known term through {@code lastTerm}. No leader of a later term has served a client.
   */
  private static List<String> listLeaderVotes(
      List<UpgradeRecord> records, long writeTerm, long lastTerm) {
    var votesByTerm = new TreeMap<Long, List<String>>();
    for (UpgradeRecord upgradeRecord : records) {
      upgradeRecord
          .votesByTerm()
          .forEach((term, id) -> votesByTerm.computeIfAbsent(term, _ -> new ArrayList<>()).add(id));
    }
    Map.Entry<Long, List<String>> votes =
        votesByTerm.floorEntry(votesByTerm.containsKey(writeTerm) ? writeTerm : lastTerm);
    return votes == null ? List.of() : votes.getValue();
  }

  /** Returns the term of the applied entry at {@code logIndex}, which can end the snapshot. */
  private static long findTerm(RatisMember ratis, long logIndex) {
    TermIndex entry = ratis.getLog().getTermIndex(logIndex);
    return entry == null ? ratis.getStateMachine().getLatestSnapshot().getTerm() : entry.getTerm();
  }

  private static UpgradeRecord fetchRecord(PeerChannel peer) throws IOException {
    return UpgradeRecord.decode(
        peer.callProcedure(Procedure.GET_UPGRADE_RECORD, new byte[0], GroupPeers.CALL_TIMEOUT));
  }
}
