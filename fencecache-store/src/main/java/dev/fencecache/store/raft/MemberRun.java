package dev.fencecache.store.raft;

import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.disk.DamagedDataException;
import dev.fencecache.store.disk.RecoveryPlan;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.migration.ShiftedStateRecovery;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.LongConsumer;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a member's Ratis server, from the verification of its files until it fails or is
 * closed. To the other members, a new run is the same as a new process. Thread-safe.
 */
final class MemberRun implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(MemberRun.class);

  /** A follower that is further behind is catching up, and replicas use another member. */
  private static final int MAX_FOLLOWER_LAG_ENTRY_COUNT = 100;

  private static final Duration CLOSE_POLL_INTERVAL = Duration.ofMillis(20);

  /** What the runs of one process share. */
  record Services(
      NodeContext context,
      RaftSettings settings,
      List<String> memberIds,
      StoreDirectory directory,
      DiskBudget diskBudget,
      GroupPeers peers,
      GroupMember member,
      RaftCommitLog commitLog,
      CatchUpPacer pacer,
      StallLog stallLog) {}

  private record Running(RatisMember ratis, GuardedProtocol protocol) {}

  private final Services services;
  private final NodeContext context;
  private final StoreDirectory directory;
  private final GroupPeers peers;
  private final GroupMember member;
  private final BlockingQueue<Throwable> failures = new ArrayBlockingQueue<>(1);
  private final BackgroundTasks tasks = new BackgroundTasks(failures::add);
  private final StartupGate gate = new StartupGate();
  private final PeerRestartTracker restartTracker = new PeerRestartTracker();
  private final DelayMonitor delayMonitor = new DelayMonitor();
  private final DirectoryGuard directoryGuard;
  private final SpaceReclaimer spaceReclaimer;
  private final RefillTracker refillTracker;
  private final StopRecords stopRecords;
  private final StateVerifier verifier;
  private final AppendForwarder forwarder;
  private final RaftRequestHandler requestHandler;
  private final FailoverAgent failoverAgent;
  private final TransportRpc rpc;
  private volatile @Nullable Running running;
  private volatile boolean stopRecordClaimed;

  // The last term in which this member was published as the leader.
  private long leadingTerm;

  MemberRun(Services services) {
    this.services = services;
    context = services.context;
    directory = services.directory;
    peers = services.peers;
    member = services.member;
    directoryGuard =
        new DirectoryGuard(
            context.getNodeId(), services.memberIds, peers, directory, this::handlePeerStart);
    spaceReclaimer = new SpaceReclaimer(services, directoryGuard);
    refillTracker = new RefillTracker(context.getClock());
    stopRecords = new StopRecords(peers, directory);
    verifier = new StateVerifier(context, peers, member, () -> tasks.startTask(this::rewriteFiles));
    forwarder = new AppendForwarder(context, peers);
    requestHandler =
        new RaftRequestHandler(
            context, peers, directoryGuard, stopRecords, verifier, forwarder, services.stallLog);
    failoverAgent = new FailoverAgent(context, peers, services.settings);
    rpc =
        new TransportRpc(
            gate,
            verifier,
            directory,
            new FollowerAppender.Services(
                context.getClock(),
                services.commitLog::isAppending,
                peers,
                directory,
                services.settings.getCallTimeout(),
                services.pacer,
                refillTracker,
                services.stallLog,
                context.getMetrics(),
                this::handleDamagedFile));
  }

  /** Starts the member, and blocks until it fails. Returns the cause. */
  Throwable runUntilFailure() throws InterruptedException {
    context.getMetrics().registerGauge("raft_startup_gate_open", () -> gate.isOpen() ? 1 : 0);
    context.execute(() -> member.setWriteLossCheck(restartTracker::mayHaveLostWrites));
    tasks.startTask(requestHandler::serveExchangeCalls);
    tasks.startTask(() -> startServing(recoverMember()));
    return failures.take();
  }

  RaftRequestHandler getRequestHandler() {
    return requestHandler;
  }

  /** Returns the Ratis server, or null until it has started. */
  @Nullable RatisMember getRatis() {
    Running current = running;
    return current == null ? null : current.ratis;
  }

  RefillTracker getRefillTracker() {
    return refillTracker;
  }

  boolean isGateOpen() {
    return gate.isOpen();
  }

  /** Publishes the server's role. Must be called on the event loop. */
  void updateRole() {
    member.setForwarding(forwarder.isHead());
    Running current = running;
    if (current == null || tasks.isStopping()) {
      member.setRole(Mode.UNAVAILABLE, null);
      return;
    }
    DivisionInfo info = current.ratis.getInfo();
    String leaderId = current.ratis.getLeaderId();
    if (!info.isAlive() || !current.ratis.getLog().isOpened()) {
      tasks.reportFatalError(new IOException("the Raft server has stopped after an error"));
    } else if (info.isLeaderReady() && verifier.canLead() && peers.isAnyReachable()) {
      long term = info.getCurrentTerm();
      if (term != leadingTerm) {
        // Each term needs a start entry, even if the event loop missed the end of the last one.
        leadingTerm = term;
        member.setRole(Mode.UNAVAILABLE, null);
      }
      member.setRole(Mode.PRIMARY, context.getNodeId());
    } else if (peers.isReachable(leaderId)) {
      boolean caughtUp =
          info.getLastAppliedIndex()
                  >= current.protocol.getLeaderCommitIndex() - MAX_FOLLOWER_LAG_ENTRY_COUNT
              // The commit index stops with the appends, for example on a stalled disk.
              && current.protocol.hasAppendedWithin(services.settings.getCallTimeout());
      member.setRole(
          caughtUp && verifier.isVerified() ? Mode.FOLLOWER : Mode.UNAVAILABLE, leaderId);
    } else {
      member.setRole(Mode.UNAVAILABLE, null);
      if (gate.isOpen()) {
        failoverAgent.signalLeaderLost();
      }
    }
  }

  /** If this member leads, hands leadership to another. Blocks. */
  void transferLeadership() {
    RatisMember ratis = getRatis();
    if (ratis != null && !tasks.isStopping()) {
      failoverAgent.transferLeadership(ratis);
    }
  }

  /**
   * If only one peer is reachable, closes the run and leaves a stop record with it. A record would
   * lose what only memory holds, so the gate and the peers' restarts must no longer matter. Blocks.
   */
  void recordStop() {
    PeerChannel holder = stopRecords.findHolder().orElse(null);
    if (holder == null || tasks.isStopping()) {
      return;
    }
    tasks.close();
    if (canLeaveStopRecord()) {
      try {
        close();
        stopRecords.sendRecord(holder);
      } catch (IOException e) {
        LOG.warn("The next start may have to wait for both other members: {}", e.toString());
      }
    }
  }

  @Override
  public void close() throws IOException {
    tasks.close();
    context.execute(this::updateRole);
    RatisMember ratis = getRatis();
    if (ratis != null) {
      ratis.close();
    }
  }

  /** Waits until Ratis has released its files. After some errors it closes itself concurrently. */
  void waitUntilClosed() throws InterruptedException {
    RatisMember ratis = getRatis();
    while (ratis != null && ratis.getInfo().getLifeCycleState() != LifeCycle.State.CLOSED) {
      Thread.sleep(CLOSE_POLL_INTERVAL);
    }
  }

  private boolean canLeaveStopRecord() {
    RatisMember ratis = getRatis();
    if (ratis == null) {
      // The member has taken part in nothing since the stop whose record it has claimed.
      return stopRecordClaimed;
    }
    DivisionInfo info = ratis.getInfo();
    // Closing Ratis discards the entries that it has yet to write. An applied entry is synced.
    TermIndex appliedEntry = ratis.getStateMachine().getLastAppliedTermIndex();
    return info.isAlive()
        && (stopRecordClaimed || gate.isFloorReached(info.getCurrentTerm(), appliedEntry))
        && restartTracker.countRestartedPeers(info.getLastAppliedIndex()) == 0;
  }

  private void handlePeerStart(String peerId) {
    stopRecords.dropRecord(peerId);
    RatisMember ratis = getRatis();
    if (ratis != null && gate.isOpen()) {
      LongConsumer boundSetter = restartTracker.recordRestart(peerId);
      PeerChannel third = peers.getOtherChannel(peerId);
      tasks.startTask(
          () -> {
            MemberStatus status =
                GroupPeers.repeatUntilSuccess(() -> third.fetchStatus(GroupPeers.CALL_TIMEOUT));
            boundSetter.accept(
                Math.max(status.lastEntry().getIndex(), ratis.getLastEntry().getIndex()));
          });
    }
  }

  private RatisMember recoverMember() throws IOException, InterruptedException {
    try {
      directoryGuard.loadStartRecord();
      return startRatis();
    } catch (DamagedDataException e) {
      stopRecordClaimed = false;
      // A damaged member reports no status, so two of them wait here and neither discards its data.
      LOG.error("{}. Waiting until both other members report data of their own", e.getMessage());
      context.getMetrics().getCounter("raft_damaged_files_total").increment();
      directoryGuard.clearStartRecord();
      peers.waitForStatuses(status -> !status.lastEntry().equals(MemberStatus.NO_ENTRY));
      discardData();
      return startRatis();
    }
  }

  private void discardData() throws IOException {
    directoryGuard.clearStartRecord();
    LOG.warn("Moved the data to {}; refilling from the leader", directory.moveDamagedData());
  }

  private void deleteData() throws IOException {
    directoryGuard.clearStartRecord();
    directory.deleteData();
    LOG.warn("Deleted the files, which left no space for a snapshot; refilling from the leader");
    context.getMetrics().getCounter("raft_disk_refills_total").increment();
  }

  /** Loads the state on another thread while the other members answer and Ratis indexes the log. */
  private RatisMember startRatis() throws IOException, InterruptedException {
    RecoveryPlan plan = ShiftedStateRecovery.planRecovery(directory, member::setLoadingBytes);
    var state = new FutureTask<>(() -> plan.loadState(member::setLoadingBytes));
    tasks.startTask(state::run);
    stopRecordClaimed = stopRecords.tryClaimRecord();
    if (!stopRecordClaimed && spaceReclaimer.shouldDeleteData(plan)) {
      state.cancel(true);
      deleteData();
      return startRatis();
    }
    if (!stopRecordClaimed && !directoryGuard.tryAdmitDirectory()) {
      state.cancel(true);
      discardData();
      return startRatis();
    }
    var stateMachine =
        new MemberStateMachine(
            context,
            services.settings,
            member,
            verifier,
            directory,
            services.diskBudget,
            refillTracker,
            plan.getReplayedBytes(),
            tasks,
            services.stallLog,
            new RatisListener());
    OptionalLong replayedIndex = plan.findLastReplayedIndex();
    SnapshotStorage storage = stateMachine.getStateMachineStorage();
    storage.setReplayedIndex(replayedIndex);
    var ratis =
        new RatisMember(
            context.getNodeId(),
            services.memberIds,
            RatisProperties.create(services.settings, directory),
            rpc,
            stateMachine);
    storage.setReplayedIndex(OptionalLong.empty());
    try {
      stateMachine.restoreState(
          state.get(),
          replayedIndex.isPresent()
              ? ratis.getLog().getTermIndex(replayedIndex.getAsLong())
              : storage.findLastEntry());
      return ratis;
    } catch (ExecutionException e) {
      ratis.close();
      throw IOUtils.toIOException(e);
    } catch (InterruptedException e) {
      ratis.close();
      throw e;
    }
  }

  private void startServing(RatisMember ratis) throws IOException {
    var protocol =
        new GuardedProtocol(
            ratis, gate, delayMonitor, peers, directory, context.getClock(), context.getMetrics());
    running = new Running(ratis, protocol);
    directory.deleteTemporaryFiles();
    directory.syncParentDirectories();
    // The previous process may have created the open segment and not synced its name.
    directory.syncLogDirectory();
    context
        .getMetrics()
        .registerGauge("raft_term", () -> (double) ratis.getInfo().getCurrentTerm());
    tasks.startTask(() -> requestHandler.serveCalls(protocol, ratis.getLog()));
    tasks.startTask(() -> forwarder.serveRequests(ratis.getLog(), directory));
    tasks.startTask(() -> services.commitLog.submitEntries(ratis, rpc::notifyAppenders));
    tasks.startTask(() -> verifier.verifyState(ratis));
    tasks.startTask(() -> spaceReclaimer.monitorSpace(ratis, failoverAgent));
    tasks.startTask(() -> failoverAgent.resignOnDiskStalls(ratis));
    tasks.startTask(() -> failoverAgent.resignOnDelays(ratis, delayMonitor));
    tasks.startTask(
        () -> {
          openGate(ratis);
          failoverAgent.electFirstLeader(ratis, protocol);
          failoverAgent.replaceLostLeaders(ratis, protocol);
        });
  }

  private void openGate(RatisMember ratis) throws IOException, InterruptedException {
    if (stopRecordClaimed) {
      LOG.info("Joining without the third member, because the files are those of the last stop");
      // The gate opens first, so that restartTracker sees each start that is recorded.
      gate.resume(ratis.getInfo().getCurrentTerm(), ratis.getLastEntry());
      directoryGuard.resumePreviousStart();
    } else {
      directoryGuard.exchangeStarts();
      gate.markStartsExchanged();
      // This member must not elect one that has yet to record the third member's restart.
      gate.open(peers.waitForStatuses(MemberStatus::startsExchanged));
    }
  }

  private void handleDamagedFile(IOException damage) {
    LOG.error("{}. Replacing the snapshot and the log from memory", damage.getMessage());
    context.getMetrics().getCounter("raft_damaged_files_total").increment();
    rewriteFiles();
  }

  /** Replaces the files of a running member from its state in memory. Can block. */
  private void rewriteFiles() {
    RatisMember ratis = getRatis();
    if (ratis != null) {
      ratis.getStateMachine().rewriteFiles();
    }
  }

  private final class RatisListener implements MemberStateMachine.Listener {
    @Override
    public void onCommit() {
      rpc.notifyAppenders();
    }

    @Override
    public void onLeaderChange() {
      context.execute(MemberRun.this::updateRole);
    }
  }
}
