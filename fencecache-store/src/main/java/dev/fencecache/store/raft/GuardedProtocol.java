package dev.fencecache.store.raft;

import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.raft.RaftMessage.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Passes the calls of other members to Ratis, with the checks that Ratis lacks.
 *
 * <p>Calls run one at a time. Ratis checks a leader's term and appends its entries in separate
 * steps; a vote or another append in between would let the old leader commit an entry that the new
 * leader does not have.
 */
final class GuardedProtocol {
  private static final Duration SYNC_POLL_INTERVAL = Duration.ofMillis(1);
  private static final int MAX_SYNC_POLL_COUNT = 1000;
  private static final int MAX_MEMORY_POLL_COUNT = 100;

  private record ChunkId(String transferId, int index) {}

  private final RatisMember ratis;
  private final StartupGate gate;
  private final DelayMonitor delayMonitor;
  private final GroupPeers peers;
  private final StoreDirectory directory;
  private final Clock clock;
  private final Metrics metrics;
  private volatile long appendedAtNanos;
  private volatile long leaderCommitIndex = Long.MAX_VALUE;
  private @Nullable ChunkId nextChunk;

  GuardedProtocol(
      RatisMember ratis,
      StartupGate gate,
      DelayMonitor delayMonitor,
      GroupPeers peers,
      StoreDirectory directory,
      Clock clock,
      Metrics metrics) {
    this.ratis = ratis;
    this.gate = gate;
    this.delayMonitor = delayMonitor;
    this.peers = peers;
    this.directory = directory;
    this.clock = clock;
    this.metrics = metrics;
    this.appendedAtNanos = clock.readNanos();
  }

  /** Returns whether an append, even an empty one, succeeded within {@code maxAge}. Thread-safe. */
  boolean hasAppendedWithin(Duration maxAge) {
    return clock.readNanos() - appendedAtNanos <= maxAge.toNanos();
  }

  /** Returns the commit index that a leader last reported, or the maximum if none. Thread-safe. */
  long getLeaderCommitIndex() {
    return leaderCommitIndex;
  }

  /**
   * Returns the payload of the reply, or throws if the call is refused.
   *
   * @param append replaces the payload of {@code request} if that is an append
   */
  synchronized byte[] handleRequest(Request request, @Nullable AppendEntriesRequestProto append)
      throws IOException, InterruptedException {
    byte[] payload = request.payload();
    return switch (request.procedure()) {
      case GET_STATUS -> getStatus().encode();
      case REQUEST_VOTE -> requestVote(RequestVoteRequestProto.parseFrom(payload)).toByteArray();
      case APPEND_ENTRIES -> appendEntries(Objects.requireNonNull(append)).toByteArray();
      case INSTALL_SNAPSHOT ->
          installSnapshot(InstallSnapshotRequestProto.parseFrom(payload)).toByteArray();
      case FORWARD_APPEND,
          EXCHANGE_STARTS,
          GET_STATE_REPORT,
          REPORT_DIVERGENCE,
          RECORD_STOP,
          CLAIM_STOP_RECORD,
          PING ->
          throw new IllegalArgumentException(
              "Ratis does not serve procedure=" + request.procedure());
      case START_ELECTION ->
          startElection(StartLeaderElectionRequestProto.parseFrom(payload)).toByteArray();
    };
  }

  /** Makes this member a candidate, once no append is in progress. */
  synchronized boolean replaceLeader(String leaderId) throws IOException {
    return startElection(ratis.createElectionRequest(leaderId)).getServerReply().getSuccess();
  }

  private MemberStatus getStatus() throws IOException, InterruptedException {
    // A leader replicates an entry before its own sync, so unsynced entries count. The wait keeps a
    // power loss from leaving the caller with a floor that no log reaches.
    TermIndex lastEntry = ratis.getLastEntry();
    if (!lastEntry.equals(MemberStatus.NO_ENTRY)) {
      waitUntilSynced(lastEntry.getIndex());
    }
    boolean hasLeader = ratis.getInfo().isLeader() || peers.isReachable(ratis.getLeaderId());
    return new MemberStatus(
        ratis.getInfo().getCurrentTerm(),
        lastEntry,
        hasLeader,
        gate.isOpen(),
        gate.areStartsExchanged(),
        delayMonitor.computeReportedDelay());
  }

  private RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    gate.checkCandidate(request);
    RequestVoteReplyProto reply = ratis.getProtocol().requestVote(request);
    if (!request.getPreVote()) {
      directory.syncLogDirectory();
    }
    return reply;
  }

  private AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException, InterruptedException {
    gate.checkLeader(request.getLeaderTerm());
    leaderCommitIndex =
        request.getCommitInfosList().stream()
            .mapToLong(CommitInfoProto::getCommitIndex)
            .max()
            .orElse(request.getLeaderCommit());
    if (request.getEntriesCount() > 0) {
      waitForSnapshotMemory();
    }
    AppendEntriesReplyProto reply = ratis.appendEntries(removeCommittedEntries(request));
    if (reply.getResult() != AppendResult.SUCCESS) {
      return reply;
    }
    // Ratis acknowledges entries that it already had without waiting for their sync.
    waitUntilSynced(reply.getMatchIndex());
    long term = ratis.getInfo().getCurrentTerm();
    if (term != request.getLeaderTerm()) {
      metrics.getCounter("raft_withdrawn_acknowledgements_total").increment();
      return reply.toBuilder().setResult(AppendResult.NOT_LEADER).setTerm(term).build();
    }
    appendedAtNanos = clock.readNanos();
    return reply;
  }

  /** Ratis rejects an append that repeats a committed entry, as a hedged one often does. */
  private AppendEntriesRequestProto removeCommittedEntries(AppendEntriesRequestProto request) {
    List<LogEntryProto> entries = request.getEntriesList();
    int committedCount =
        entries.isEmpty()
            ? 0
            : Math.clamp(
                ratis.getLog().getLastCommittedIndex() - entries.getFirst().getIndex() + 1,
                0,
                entries.size());
    if (committedCount == 0) {
      return request;
    }
    TermIndex previous = TermIndex.valueOf(entries.get(committedCount - 1));
    return ratis.getLog().contains(previous)
        ? request.toBuilder()
            .setPreviousLog(previous.toProto())
            .clearEntries()
            .addAllEntries(entries.subList(committedCount, entries.size()))
            .build()
        : request;
  }

  private InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    gate.checkLeader(request.getLeaderTerm());
    if (ratis.getStateMachine().getLifeCycleState() != LifeCycle.State.RUNNING) {
      throw new CallRefusedException("the previous snapshot is still being loaded");
    }
    leaderCommitIndex = Long.MAX_VALUE;
    SnapshotChunkProto chunk = request.getSnapshotChunk();
    if (chunk.getRequestIndex() == 0) {
      directory.deleteReceivedFiles();
    } else if (!new ChunkId(chunk.getRequestId(), chunk.getRequestIndex()).equals(nextChunk)) {
      // Ratis would throw an IOException, which is fatal.
      throw new CallRefusedException(
          "chunk_index=" + chunk.getRequestIndex() + " continues no snapshot transfer");
    }
    if (chunk.getDone()) {
      truncateConflictingEntries(TermIndex.valueOf(chunk.getTermIndex()));
    }
    InstallSnapshotReplyProto reply = ratis.getProtocol().installSnapshot(request);
    nextChunk =
        reply.getResult() == InstallSnapshotResult.SUCCESS
            ? new ChunkId(chunk.getRequestId(), chunk.getRequestIndex() + 1)
            : null;
    directory.syncReceivedFiles();
    // The log may be empty now, so the next vote must already see the snapshot as the last entry.
    ratis.getStateMachine().getStateMachineStorage().completeInstall();
    return reply;
  }

  /**
   * Ratis keeps a segment that ends after an installed snapshot, even if it conflicts with it. As a
   * leader, the member would send the overwritten entries below the snapshot as committed ones.
   */
  private void truncateConflictingEntries(TermIndex snapshotEntry) throws IOException {
    TermIndex ownEntry = ratis.getLog().getTermIndex(snapshotEntry.getIndex());
    if (ownEntry != null && !ownEntry.equals(snapshotEntry)) {
      if (ratis.getInfo().isLeader()) {
        // Until it steps down, a deposed leader would append other entries at the same indexes.
        throw new CallRefusedException(
            "this member still leads in term=" + ratis.getInfo().getCurrentTerm());
      }
      IOUtils.getFromFuture(ratis.getLog().truncate(snapshotEntry.getIndex()), () -> "truncation");
      // Ratis ignores an IOException from the truncation, and then keeps its flush index.
      if (ratis.getLog().getFlushIndex() >= snapshotEntry.getIndex()) {
        throw new IOException("cannot truncate the log at index=" + snapshotEntry.getIndex());
      }
    }
  }

  private StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request)
      throws IOException {
    gate.checkLeader(request.getLeaderLastEntry().getTerm());
    return ratis.getProtocol().startLeaderElection(request);
  }

  /** Entries must wait outside the log, because Ratis keeps unapplied ones in the heap. */
  private void waitForSnapshotMemory() throws IOException, InterruptedException {
    for (int pollCount = 0; ratis.getStateMachine().isMemoryExhausted(); pollCount++) {
      if (pollCount == MAX_MEMORY_POLL_COUNT) {
        throw new CallRefusedException("the running snapshot is at its memory limit");
      }
      Thread.sleep(SYNC_POLL_INTERVAL);
    }
  }

  private void waitUntilSynced(long index) throws IOException, InterruptedException {
    for (int pollCount = 0; ratis.getLog().getFlushIndex() < index; pollCount++) {
      if (pollCount == MAX_SYNC_POLL_COUNT) {
        throw new CallRefusedException("log index=" + index + " is not synced yet");
      }
      Thread.sleep(SYNC_POLL_INTERVAL);
    }
  }
}
