package dev.fencecache.store.raft;

import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.disk.SnapshotFile;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands committed entries and installed snapshots from the threads of Ratis to the event loop. */
final class MemberStateMachine extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberStateMachine.class);

  /** Bounds the memory and the duration of one event loop iteration during a replay. */
  private static final int MAX_QUEUED_TASK_COUNT = 16;

  /** Receives events on the threads of Ratis, and must not block. */
  interface Listener {
    void onCommit();

    void onLeaderChange();
  }

  private final NodeContext context;
  private final GroupMember member;
  private final StateVerifier verifier;
  private final StoreDirectory directory;
  private final long segmentBytes;
  private final SnapshotStorage storage;
  private final LogCompactor compactor;
  private final BackgroundTasks tasks;
  private final StallLog stallLog;
  private final Listener listener;
  private final Semaphore taskPermits = new Semaphore(MAX_QUEUED_TASK_COUNT);

  // The last term whose first entry, which is a start entry, has committed.
  private volatile long startedTerm;

  MemberStateMachine(
      NodeContext context,
      RaftSettings settings,
      GroupMember member,
      StateVerifier verifier,
      StoreDirectory directory,
      DiskBudget diskBudget,
      RefillTracker refillTracker,
      long replayedBytes,
      BackgroundTasks tasks,
      StallLog stallLog,
      Listener listener)
      throws IOException {
    this.context = context;
    this.member = member;
    this.verifier = verifier;
    this.directory = directory;
    this.segmentBytes = settings.getSegmentBytes();
    this.storage = new SnapshotStorage(directory);
    this.compactor =
        new LogCompactor(
            context, settings, directory, diskBudget, refillTracker, storage, tasks, replayedBytes);
    this.tasks = tasks;
    this.stallLog = stallLog;
    this.listener = listener;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    getLifeCycle()
        .startAndTransition(
            () -> super.initialize(server, groupId, raftStorage), IOException.class);
    SnapshotInfo snapshot = storage.getLatestSnapshot();
    if (snapshot != null) {
      setLastAppliedTermIndex(snapshot.getTermIndex());
    }
  }

  @Override
  public SnapshotStorage getStateMachineStorage() {
    return storage;
  }

  /**
   * Refuses an entry that was proposed in an earlier term: its writes would take the positions of
   * overwritten ones. Ratis holds the server's lock, so the term cannot change.
   */
  @Override
  public TransactionContext preAppendTransaction(TransactionContext transaction)
      throws IOException {
    long term = getDivision().getInfo().getCurrentTerm();
    if (term != startedTerm) {
      byte[] bytes = transaction.getClientRequest().getMessage().getContent().toByteArray();
      if (new LogEntry(bytes).decodeHeader().startPosition() == 0) {
        throw new StateMachineException(
            "term=" + term + " has no committed start entry", /* leaderShouldStepDown= */ false);
      }
    }
    return transaction;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto proto = transaction.getLogEntry();
    startedTerm = proto.getTerm();
    byte[] bytes = proto.getStateMachineLogEntry().getLogData().toByteArray();
    RaftServer.Division division = getDivision();
    stallLog.recordStage(StallLog.Stage.COMMITTED, proto.getIndex());
    // No leader is known while the log is replayed at start. Ratis raises the term before it sets
    // the leader.
    boolean isFromCurrentLeader =
        division.getInfo().getLeaderId() != null
            && division.getInfo().getCurrentTerm() == proto.getTerm();
    runOnEventLoop(
        () -> {
          verifier.recordDigest(member.applyIndexedEntry(proto.getIndex(), new LogEntry(bytes)));
          if (isFromCurrentLeader) {
            member.confirmHistory();
          }
          compactor.recordEntry(proto, member, division);
          stallLog.finishTrace(proto.getIndex());
        });
    if (proto.getIndex() >= division.getRaftLog().getLastCommittedIndex()) {
      listener.onCommit();
    }
    updateLastAppliedTermIndex(proto.getTerm(), proto.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /**
   * Called on the log's thread, before it syncs the entries through {@code lastIndex}. Ratis
   * flushes before it closes a segment, so these entries are all in the open one.
   */
  @Override
  public CompletableFuture<Void> flush(long lastIndex) {
    stallLog.recordStage(StallLog.Stage.SYNC_STARTED, lastIndex);
    try {
      for (long index = getDivision().getRaftLog().getFlushIndex() + 1;
          index <= lastIndex;
          index++) {
        directory.prepareNewSegment(index, segmentBytes);
      }
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Called once the last chunk of the leader's snapshot has been written. */
  @Override
  public void pause() {
    try {
      storage.beginInstall();
    } catch (IOException e) {
      tasks.reportFatalError(e);
      throw new UncheckedIOException(e);
    }
    getLifeCycle().transition(LifeCycle.State.PAUSING);
    getLifeCycle().transition(LifeCycle.State.PAUSED);
  }

  /** Loads the snapshot that the leader has installed. */
  @Override
  public void reinitialize() throws IOException {
    storage.completeInstall();
    // The old rows go first, so that the heap never holds two tables.
    restoreState(new StoreState(), null);
    SnapshotFile file = directory.findLatestSnapshot().orElseThrow();
    TermIndex lastEntry = TermIndex.valueOf(file.term(), file.index());
    restoreState(file.readState(member::setLoadingBytes), lastEntry);
    context.getMetrics().getCounter("raft_installed_snapshots_total").increment();
    getLifeCycle().startAndTransition(() -> setLastAppliedTermIndex(lastEntry));
  }

  /** Replaces the member's data with {@code state}, which is as of {@code lastEntry}. */
  void restoreState(StoreState state, @Nullable TermIndex lastEntry) {
    runOnEventLoop(
        () -> {
          verifier.recordRestoredState(state);
          member.setRole(Mode.UNAVAILABLE, null);
          member.restoreState(state);
          compactor.setLastEntry(lastEntry);
        });
  }

  /** See {@link LogCompactor#isMemoryExhausted}. */
  boolean isMemoryExhausted() {
    return compactor.isMemoryExhausted();
  }

  /** See {@link LogCompactor#isCompactionOverdue}. */
  boolean isCompactionOverdue() {
    return compactor.isCompactionOverdue();
  }

  /** Starts to replace the snapshot and the closed log segments with a new snapshot. */
  void rewriteFiles() {
    RaftServer.Division division = getDivision();
    runOnEventLoop(() -> compactor.rewriteFiles(member, division));
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId memberId, RaftPeerId leaderId) {
    listener.onLeaderChange();
  }

  @Override
  public void notifyLeaderReady() {
    LOGGER.info("Accepting commits in term={}", getDivision().getInfo().getCurrentTerm());
    listener.onLeaderChange();
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    tasks.reportFatalError(cause);
  }

  RaftServer.Division getDivision() {
    try {
      return getServer().join().getDivision(getGroupId());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runOnEventLoop(Runnable task) {
    if (tasks.isStopping()) {
      return;
    }
    taskPermits.acquireUninterruptibly();
    context.execute(
        () -> {
          try {
            if (!tasks.isStopping()) {
              task.run();
            }
          } catch (RuntimeException | Error e) {
            // The entry may be half applied, so no further read may see the data.
            member.restoreState(new StoreState());
            tasks.reportFatalError(e);
          } finally {
            taskPermits.release();
          }
        });
  }
}
