package dev.fencecache.store.raft;

import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.store.disk.DamagedDataException;
import dev.fencecache.store.disk.LogReader;
import dev.fencecache.store.disk.SnapshotChunkReader;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import dev.fencecache.store.raft.ReplicationChain.Route;
import dev.fencecache.store.replication.TransferTimeout;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's thread that replicates to one follower. Calls overlap, so that the network carries
 * one while the follower syncs another.
 *
 * <p>Unlike the appenders of Ratis, it resumes below the match index when the follower returns with
 * a shorter log, and it announces each new commit index promptly.
 */
final class FollowerAppender extends LogAppenderBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(FollowerAppender.class);
  private static final int REQUEST_BYTES = 800_000;
  private static final int CATCH_UP_REQUEST_BYTES = 400_000;
  private static final int MAX_CALL_COUNT = 48;
  private static final int MAX_BYTES_IN_FLIGHT = 12_000_000;
  private static final int MAX_CATCH_UP_BYTES_IN_FLIGHT = 3_000_000;
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final Duration REPAIR_DELAY = Duration.ofMillis(500);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /**
   * After an append of this size, the next one is expected soon enough to carry the commit index.
   */
  private static final int LARGE_REQUEST_BYTES = 32_000;

  private static final Duration ANNOUNCEMENT_DELAY = Duration.ofMillis(15);

  /** A follower that lacks more committed entries is catching up, and yields to commits. */
  static final int MAX_LAG_ENTRY_COUNT = 48;

  /**
   * What the appenders of all terms share.
   *
   * @param isAppending whether more entries of a group commit follow; a signal comes after the last
   * @param damageHandler is told that the snapshot or a log segment cannot be read
   */
  record Services(
      Clock clock,
      BooleanSupplier isAppending,
      GroupPeers peers,
      StoreDirectory directory,
      Duration callTimeout,
      CatchUpPacer pacer,
      RefillTracker refillTracker,
      StallLog stallLog,
      Metrics metrics,
      Consumer<IOException> damageHandler) {}

  private record Call(
      AppendEntriesRequestProto request,
      Route route,
      CompletableFuture<byte[]> reply,
      long nextIndex,
      long acknowledgedIndexAtSend,
      long commitIndexAtSend) {}

  private final long term;
  private final PeerChannel channel;
  private final PeerChannel otherFollowerChannel;
  private final ReplicationChain chain;
  private final LogReader logReader;
  private final Clock clock;
  private final BooleanSupplier isAppending;
  private final Duration callTimeout;
  private final TransferTimeout transferTimeout = new TransferTimeout();
  private final CatchUpPacer pacer;
  private final RefillTracker refillTracker;
  private final StallLog stallLog;
  private final Metrics metrics;
  private final StoreDirectory directory;
  private final Consumer<IOException> damageHandler;
  private final Deque<Call> calls = new ArrayDeque<>();
  private final Semaphore signals = new Semaphore(0);
  private long announcedCommitIndex = RaftLog.INVALID_LOG_INDEX;
  private long announceAtNanos;
  private Route previousRoute = Route.DIRECT;

  /** Whether the last call succeeded. Until one does, calls are empty and do not overlap. */
  private boolean synchronizedWithFollower = true;

  /** Unlike the match index of Ratis, this falls when the follower has lost entries. */
  private long acknowledgedIndex = RaftLog.INVALID_LOG_INDEX;

  FollowerAppender(
      RaftServer.Division server,
      LeaderState leaderState,
      FollowerInfo follower,
      ReplicationChain chain,
      Services services) {
    super(server, leaderState, follower);
    this.term = server.getInfo().getCurrentTerm();
    this.channel = services.peers.findChannel(follower.getId().toString()).orElseThrow();
    this.otherFollowerChannel = services.peers.getOtherChannel(channel.getPeerId());
    this.chain = chain;
    this.logReader = new LogReader(server.getRaftLog(), services.directory, MAX_LAG_ENTRY_COUNT);
    this.clock = services.clock;
    this.isAppending = services.isAppending;
    this.announceAtNanos = clock.readNanos();
    this.callTimeout = services.callTimeout;
    this.pacer = services.pacer;
    this.refillTracker = services.refillTracker;
    this.stallLog = services.stallLog;
    this.metrics = services.metrics;
    this.directory = services.directory;
    this.damageHandler = services.damageHandler;
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }

  @Override
  public void run() throws InterruptedException, InterruptedIOException {
    try {
      replicateLog();
    } finally {
      refillTracker.endRefill(channel.getPeerId());
    }
  }

  private void replicateLog() throws InterruptedException, InterruptedIOException {
    while (isRunning()) {
      try {
        if (!calls.isEmpty() && calls.getFirst().reply.isDone()) {
          handleReply(calls.removeFirst());
        } else if (!channel.isReachable()) {
          refillTracker.endRefill(channel.getPeerId());
          abandonCalls();
          Thread.sleep(RETRY_DELAY);
        } else {
          sendOrWait();
        }
      } catch (InterruptedIOException e) {
        throw e;
      } catch (DamagedDataException e) {
        damageHandler.accept(e);
        abandonCalls();
        Thread.sleep(REPAIR_DELAY);
      } catch (IOException | IllegalStateException e) {
        // Ratis throws the latter once its log is closed.
        LOGGER.debug("Replication to {} failed", getFollowerId(), e);
        metrics.getCounter("raft_failed_appends_total").increment();
        abandonCalls();
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /** Uses a semaphore because the signal of Ratis is lost if it precedes the wait. */
  @Override
  public void notifyLogAppender() {
    if (!isAppending.getAsBoolean()) {
      sendSignal();
    }
  }

  private void sendSignal() {
    if (signals.availablePermits() == 0) {
      signals.release();
    }
  }

  private void waitForSignal() throws InterruptedException {
    long timeoutMillis = calls.isEmpty() ? getHeartbeatWaitTimeMs() : callTimeout.toMillis();
    if (hasUnsentEntries()) {
      timeoutMillis = POLL_INTERVAL.toMillis();
    } else if (calls.isEmpty() && announcedCommitIndex < getNextIndexToSend() - 1) {
      timeoutMillis = ANNOUNCEMENT_DELAY.toMillis();
    }
    if (signals.tryAcquire(timeoutMillis, TimeUnit.MILLISECONDS)) {
      signals.drainPermits();
    }
  }

  private long getNextIndexToSend() {
    return calls.isEmpty() ? getFollower().getNextIndex() : calls.getLast().nextIndex;
  }

  private void sendOrWait() throws IOException, InterruptedException {
    long commitIndex = getRaftLog().getLastCommittedIndex();
    if (!isCatchingUp()
        && chain.tryStartHedge(channel.getPeerId(), commitIndex, getRaftLog().getNextIndex() - 1)) {
      metrics.getCounter("raft_hedges_total").increment();
      if (calls.stream().anyMatch(call -> call.route == Route.FORWARDED)) {
        calls.clear();
      }
    }
    Route route = chooseRoute(commitIndex);
    if (route != null && isCatchingUp() && !pacer.canSend()) {
      Thread.sleep(POLL_INTERVAL);
    } else if (route != null) {
      sendNextRequest(
          route,
          route == Route.FORWARDED
              ? chain.getForwardableIndex(commitIndex) + 1
              : getRaftLog().getNextIndex());
    } else if (calls.isEmpty()
        && (getHeartbeatWaitTimeMs() <= 0
            || (announcedCommitIndex < Math.min(commitIndex, getNextIndexToSend() - 1)
                && clock.readNanos() - announceAtNanos >= 0))) {
      sendNextRequest(Route.DIRECT, getNextIndexToSend());
    } else {
      waitForSignal();
    }
  }

  /** Returns the route of the next entries, or null if none can be sent now. */
  private @Nullable Route chooseRoute(long commitIndex) {
    if (!hasUnsentEntries()
        || calls.size() >= (synchronizedWithFollower ? MAX_CALL_COUNT : 1)
        || countBytesInFlight()
            >= (isCatchingUp() ? MAX_CATCH_UP_BYTES_IN_FLIGHT : MAX_BYTES_IN_FLIGHT)) {
      return null;
    } else if (!synchronizedWithFollower) {
      return Route.DIRECT;
    }
    return isCatchingUp()
        ? chain.chooseCatchUpRoute(channel.getPeerId(), previousRoute)
        : chain.chooseRoute(channel.getPeerId(), getNextIndexToSend(), commitIndex);
  }

  private boolean hasUnsentEntries() {
    return getNextIndexToSend() < getRaftLog().getNextIndex();
  }

  private long countBytesInFlight() {
    long byteCount = 0;
    for (Call call : calls) {
      byteCount += call.request.getSerializedSize();
    }
    return byteCount;
  }

  /** The only reachable follower is never held back, because every commit needs it. */
  private boolean isCatchingUp() {
    return otherFollowerChannel.isReachable()
        && getRaftLog().getLastCommittedIndex() - getNextIndexToSend() > MAX_LAG_ENTRY_COUNT;
  }

  private void abandonCalls() {
    calls.clear();
    synchronizedWithFollower = false;
  }

  /** Sends the next entries before {@code endIndex}, or a snapshot if they have been purged. */
  private void sendNextRequest(Route route, long endIndex)
      throws IOException, InterruptedException {
    long nextIndex = getNextIndexToSend();
    TermIndex previous = getPrevious(nextIndex);
    boolean purged =
        nextIndex < getRaftLog().getStartIndex()
            || (previous == null && nextIndex > RaftLog.LEAST_VALID_LOG_INDEX);
    if (purged) {
      abandonCalls();
      sendSnapshot();
    } else if (previous == null) {
      // Without a previous entry, an empty request would commit entry 0 of the follower unchecked.
      sendEntries(Route.DIRECT, nextIndex, null, readEntries(nextIndex, nextIndex + 1));
    } else {
      sendEntries(
          route,
          nextIndex,
          previous,
          synchronizedWithFollower ? readEntries(nextIndex, endIndex) : List.of());
    }
  }

  private List<LogEntryProto> readEntries(long startIndex, long endIndex) throws IOException {
    var entries = new ArrayList<LogEntryProto>();
    int maxBytes = isCatchingUp() ? CATCH_UP_REQUEST_BYTES : REQUEST_BYTES;
    long byteCount = 0;

    for (long index = startIndex; index < endIndex; index++) {
      LogEntryProto entry = logReader.readEntry(index);
      if (entry == null) {
        throw new IOException("log index=" + index + " was purged");
      }
      byteCount += entry.getSerializedSize();
      if (byteCount > maxBytes && !entries.isEmpty()) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  private void sendEntries(
      Route route, long startIndex, @Nullable TermIndex previous, List<LogEntryProto> entries)
      throws IOException {
    FollowerInfo follower = getFollower();
    AppendEntriesRequestProto request =
        getLeaderState()
            .newAppendEntriesRequestProto(follower, entries, previous, CallId.getAndIncrement());
    if (!isRunning()) {
      // A successor may already have replaced the entries that were read.
      return;
    }
    follower.updateLastRpcSendTime(entries.isEmpty());
    if (isCatchingUp()) {
      pacer.recordSend(request.getSerializedSize());
    }
    CompletableFuture<byte[]> reply =
        route == Route.DIRECT
            ? channel.startAppend(
                request,
                callTimeout.plusNanos(
                    transferTimeout.computeNanos(
                        countBytesInFlight() + request.getSerializedSize())))
            : otherFollowerChannel.startCall(
                Procedure.FORWARD_APPEND,
                AppendForwarder.encodeWithoutData(request),
                AppendForwarder.CALL_TIMEOUT);
    previousRoute = route;
    if (request.getSerializedSize() >= LARGE_REQUEST_BYTES) {
      announceAtNanos = clock.readNanos() + ANNOUNCEMENT_DELAY.toNanos();
    }
    calls.addLast(
        new Call(
            request,
            route,
            reply,
            startIndex + entries.size(),
            acknowledgedIndex,
            getRaftLog().getLastCommittedIndex()));
    stallLog.recordStage(StallLog.Stage.SENT, startIndex + entries.size() - 1);
    var _ = reply.whenComplete((payload, error) -> sendSignal());
  }

  private void handleReply(Call call) throws IOException {
    FollowerInfo follower = getFollower();
    if (call.route == Route.FORWARDED && call.reply.isCompletedExceptionally()) {
      chain.recordForwardingFailure();
    } else if (!call.reply.isCompletedExceptionally()) {
      transferTimeout.recordSuccess(call.request.getSerializedSize());
    } else if (call.reply.exceptionNow() instanceof TimeoutException) {
      transferTimeout.recordTimeout(call.request.getSerializedSize());
    }
    var reply = AppendEntriesReplyProto.parseFrom(channel.waitForReply(call.reply));
    follower.updateLastRpcResponseTime();
    switch (reply.getResult()) {
      case SUCCESS -> {
        synchronizedWithFollower = true;
        announcedCommitIndex = call.request.getLeaderCommit();
        if (call.request.getEntriesCount() > 0) {
          recordMatch(call.nextIndex - 1);
        }
        if (call.nextIndex > call.commitIndexAtSend) {
          refillTracker.endRefill(channel.getPeerId());
        } else if (call.request.getEntriesCount() > 0) {
          refillTracker.recordAppend(channel.getPeerId());
        }
      }
      case INCONSISTENCY -> handleInconsistency(call, reply);
      default -> throw handleRejection(reply.getTerm(), reply.getResult());
    }
  }

  private void handleInconsistency(Call call, AppendEntriesReplyProto reply) {
    abandonCalls();
    // A follower that has purged the call's previous entry names that entry as its next one.
    long nextIndex = Math.max(reply.getNextIndex(), reply.getFollowerCommit() + 1);
    // A call can overtake an earlier one, so the reply can predate any later acknowledgement.
    if (nextIndex <= call.acknowledgedIndexAtSend) {
      LOGGER.warn(
          "{} acknowledged entries through index={}, but now lacks index={}; refilling it",
          getFollowerId(),
          call.acknowledgedIndexAtSend,
          nextIndex);
      metrics.getCounter("raft_follower_refills_total").increment();
      acknowledgedIndex = RaftLog.INVALID_LOG_INDEX;
    }
    getFollower().setNextIndex(Math.min(nextIndex, getRaftLog().getNextIndex()));
  }

  private void sendSnapshot() throws IOException, InterruptedException {
    TermIndex lastEntry = getSnapshotEntry();
    try (var reader =
        new SnapshotChunkReader(
            directory.resolveSnapshot(lastEntry.getTerm(), lastEntry.getIndex()))) {
      sendChunks(reader, lastEntry);
    } catch (DamagedDataException e) {
      throw lastEntry.equals(getSnapshotEntry())
          ? e
          : new IOException("the snapshot was replaced during its transfer", e);
    }
  }

  private TermIndex getSnapshotEntry() {
    return getServer().getStateMachine().getLatestSnapshot().getTermIndex();
  }

  private void sendChunks(SnapshotChunkReader reader, TermIndex lastEntry)
      throws IOException, InterruptedException {
    String transferId = UUID.randomUUID().toString();
    for (boolean done = false; !done; ) {
      FileChunkProto chunk = reader.readChunk();
      InstallSnapshotRequestProto request = createSnapshotRequest(transferId, lastEntry, chunk);
      while (!pacer.canSend()) {
        Thread.sleep(POLL_INTERVAL);
      }
      pacer.recordSend(request.getSerializedSize());
      if (!isRunning()) {
        return;
      }
      InstallSnapshotReplyProto reply = getServerRpc().installSnapshot(request);
      getFollower().updateLastRpcResponseTime();
      done =
          switch (reply.getResult()) {
            case ALREADY_INSTALLED -> true;
            case SUCCESS -> chunk.getDone();
            default -> throw handleRejection(reply.getTerm(), reply.getResult());
          };
      refillTracker.recordChunk(channel.getPeerId());
    }
    recordMatch(lastEntry.getIndex());
  }

  private InstallSnapshotRequestProto createSnapshotRequest(
      String transferId, TermIndex lastEntry, FileChunkProto chunk) {
    return InstallSnapshotRequestProto.newBuilder()
        .setServerRequest(RatisMember.createRequestHeader(getServer().getId(), getFollowerId()))
        .setLeaderTerm(term)
        .setSnapshotChunk(
            SnapshotChunkProto.newBuilder()
                .setRequestId(transferId)
                .setRequestIndex(chunk.getChunkIndex())
                .setTermIndex(lastEntry.toProto())
                .addFileChunks(chunk)
                .setDone(chunk.getDone()))
        .build();
  }

  private void recordMatch(long index) {
    stallLog.recordStage(StallLog.Stage.ACKNOWLEDGED, index);
    chain.recordMatch(channel.getPeerId(), index);
    acknowledgedIndex = index;
    getFollower().updateMatchIndex(index);
    getFollower().updateNextIndex(index + 1);
    getLeaderState().onFollowerSuccessAppendEntries(getFollower());
  }

  /** Steps down if {@code followerTerm} is newer, and returns the exception to throw. */
  private IOException handleRejection(long followerTerm, Enum<?> result) {
    // The inherited onFollowerTerm takes the server's lock. A step-down holds that lock while it
    // waits for this thread, which blocks votes and appends until its timeout of 5 s.
    getLeaderState().onFollowerTerm(getFollower(), followerTerm);
    return new IOException(getFollowerId() + " replied " + result + " in term=" + followerTerm);
  }
}
