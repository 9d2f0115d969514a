package dev.fencecache.store.raft;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.MessageRouter;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import dev.fencecache.store.disk.DamagedDataException;
import dev.fencecache.store.disk.DataDirectory;
import dev.fencecache.store.disk.IoMode;
import dev.fencecache.store.disk.RecoveryPlan;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.instance.StoreSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link GroupMember} on Apache Ratis: starts and stops the parts, and keeps the member's
 * role current. Confined to the event loop, except where stated.
 */
public final class RaftNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);

  /** A follower that is further behind is catching up, and replicas use another member. */
  private static final int MAX_FOLLOWER_LAG_ENTRY_COUNT = 100;

  private record Running(RatisMember ratis, GuardedProtocol protocol) {}

  private final NodeContext context;
  private final RaftSettings settings;
  private final List<String> memberIds;
  private final DataDirectory directory;
  private final BackgroundTasks tasks;
  private final GroupPeers peers;
  private final StartupGate gate = new StartupGate();
  private final StallLog stallLog;
  private final RaftCommitLog commitLog;
  private final GroupMember member;
  private final AppendForwarder forwarder;
  private final RaftRequestHandler requestHandler;
  private final FailoverAgent failoverAgent;
  private final TransportRpc rpc;
  private final Timer heartbeatTimer;
  private long heartbeatDueAtNanos;
  private volatile @Nullable Running running;

  /**
   * Locks the data directory and starts the member in the background.
   *
   * @param fatalErrorHandler is called once, on any thread, if the member cannot continue
   */
  public RaftNode(
      NodeContext context,
      ClusterView view,
      StoreSettings storeSettings,
      RaftSettings settings,
      Consumer<Throwable> fatalErrorHandler) {
    this.context = context;
    this.settings = settings;
    try {
      directory = new DataDirectory(settings.directory(), selectSnapshotIoMode(view));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    memberIds = view.getMembers(Role.PRIMARY_GROUP).stream().map(Member::id).toList();
    tasks = new BackgroundTasks(fatalErrorHandler);
    peers = GroupPeers.connect(context, view, this::updateRole);
    var pacer = new CatchUpPacer(context.getClock());
    stallLog = new StallLog(context.getClock(), context.getMetrics());
    commitLog = new RaftCommitLog(context, pacer, stallLog);
    member = new GroupMember(context, storeSettings, commitLog);
    forwarder = new AppendForwarder(context, peers);
    requestHandler = new RaftRequestHandler(context, peers, forwarder, stallLog);
    failoverAgent = new FailoverAgent(context, peers, settings);
    rpc =
        new TransportRpc(
            gate,
            directory,
            new FollowerAppender.Services(
                context.getClock(),
                commitLog::isAppending,
                peers,
                directory,
                settings.getCallTimeout(),
                pacer,
                stallLog,
                context.getMetrics()));
    context.getMetrics().registerGauge("raft_startup_gate_open", () -> gate.isOpen() ? 1 : 0);
    heartbeatDueAtNanos = context.getClock().readNanos() + getHeartbeatIntervalNanos();
    heartbeatTimer = context.scheduleRepeating(getHeartbeatIntervalNanos(), this::sendHeartbeats);
    // The entries that Ratis applies refill the backlog, so that replicas need no new copy.
    tasks.startTask(() -> startServing(recoverMember(storeSettings.backlogBytes() / 2)));
  }

  public GroupMember getMember() {
    return member;
  }

  /** Returns the Ratis server, or null until it has started. Thread-safe. */
  @Nullable RatisMember getRatis() {
    Running current = running;
    return current == null ? null : current.ratis;
  }

  /** Returns a handler that serves members and replicas, and passes the rest to {@code next}. */
  public ConnectionHandler wrapHandler(ConnectionHandler next) {
    return new MessageRouter(RaftMessage.class, requestHandler, member.wrapHandler(next));
  }

  /** Adopts the addresses of the other members. Their ids are fixed. */
  public void updateView(ClusterView view) {
    for (Member peer : view.getMembers(Role.PRIMARY_GROUP)) {
      peers.findChannel(peer.id()).ifPresent(channel -> channel.updateAddress(peer));
    }
  }

  /** Transfers leadership and stops. Blocks, and needs the event loop to run on another thread. */
  @Override
  public void close() {
    RatisMember beforeStop = getRatis();
    if (beforeStop != null && !tasks.isStopping()) {
      failoverAgent.transferLeadership(beforeStop);
    }
    context.execute(
        () -> {
          heartbeatTimer.cancel();
          peers.channels().forEach(PeerChannel::close);
          updateRole();
        });
    tasks.close();
    RatisMember ratis = getRatis();
    try (directory) {
      if (ratis != null) {
        ratis.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Members that share a host would fill its page cache with three copies of the data. */
  private static IoMode selectSnapshotIoMode(ClusterView view) {
    long hostCount =
        view.getMembers(Role.PRIMARY_GROUP).stream().map(Member::host).distinct().count();
    return hostCount == 1 ? IoMode.DIRECT : IoMode.BUFFERED;
  }

  private void startServing(RatisMember ratis) throws IOException {
    var protocol = new GuardedProtocol(ratis, gate, peers, directory, context.getMetrics());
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
    tasks.startTask(() -> commitLog.submitEntries(ratis, rpc::notifyAppenders));
    tasks.startTask(() -> failoverAgent.resignOnDiskStalls(ratis));
    tasks.startTask(
        () -> {
          gate.open(peers.waitForStatuses(status -> true));
          failoverAgent.replaceLostLeaders(ratis, protocol);
        });
  }

  private RatisMember recoverMember(long tailBytes) throws IOException, InterruptedException {
    try {
      return startRatis(directory.planRecovery(tailBytes));
    } catch (DamagedDataException e) {
      // A damaged member reports no status, so two of them wait here and neither discards its data.
      LOG.error("{}. Waiting until both other members report data of their own", e.getMessage());
      peers.waitForStatuses(status -> !status.lastEntry().equals(MemberStatus.NO_ENTRY));
      LOG.warn("Moved the data to {}; refilling from the leader", directory.moveDamagedData());
      return startRatis(directory.planRecovery(tailBytes));
    }
  }

  /** Loads the state on another thread while Ratis indexes the log. */
  private RatisMember startRatis(RecoveryPlan plan) throws IOException, InterruptedException {
    var state = new FutureTask<>(() -> plan.loadState(member::setLoadingBytes));
    tasks.startTask(state::run);
    var stateMachine =
        new MemberStateMachine(
            context,
            settings,
            member,
            directory,
            plan.getReplayedBytes(),
            tasks,
            stallLog,
            new RatisListener());
    stateMachine.getStateMachineStorage().setReplayedIndex(plan.findLastReplayedIndex());
    var ratis =
        new RatisMember(
            context.getNodeId(),
            memberIds,
            RatisProperties.create(settings, directory),
            rpc,
            stateMachine);
    stateMachine.getStateMachineStorage().setReplayedIndex(OptionalLong.empty());
    try {
      stateMachine.restoreState(state.get());
      return ratis;
    } catch (ExecutionException e) {
      ratis.close();
      throw IOUtils.toIOException(e);
    } catch (InterruptedException e) {
      ratis.close();
      throw e;
    }
  }

  private long getHeartbeatIntervalNanos() {
    return settings.failureTimeout().toNanos() / PeerChannel.HEARTBEATS_PER_FAILURE_TIMEOUT;
  }

  private void sendHeartbeats() {
    if (gate.isOpen()) {
      stallLog.checkDuration("event_loop", heartbeatDueAtNanos);
    }
    heartbeatDueAtNanos = context.getClock().readNanos() + getHeartbeatIntervalNanos();
    if (!tasks.isStopping()) {
      peers.channels().forEach(PeerChannel::sendHeartbeat);
    }
    member.setForwarding(forwarder.isHead());
    updateRole();
  }

  private void updateRole() {
    Running current = running;
    if (current == null || tasks.isStopping()) {
      member.setRole(Mode.UNAVAILABLE, null);
      return;
    }
    DivisionInfo info = current.ratis.getInfo();
    String leaderId = current.ratis.getLeaderId();
    if (!info.isAlive() || !current.ratis.getLog().isOpened()) {
      tasks.reportFatalError(new IOException("the Raft server has stopped after an error"));
    } else if (info.isLeaderReady() && peers.isAnyReachable()) {
      member.setRole(Mode.PRIMARY, context.getNodeId());
    } else if (peers.isReachable(leaderId)) {
      boolean caughtUp =
          info.getLastAppliedIndex()
              >= current.protocol.getLeaderCommitIndex() - MAX_FOLLOWER_LAG_ENTRY_COUNT;
      member.setRole(caughtUp ? Mode.FOLLOWER : Mode.UNAVAILABLE, leaderId);
    } else {
      member.setRole(Mode.UNAVAILABLE, null);
      if (gate.isOpen()) {
        failoverAgent.signalLeaderLost();
      }
    }
  }

  private final class RatisListener implements MemberStateMachine.Listener {
    @Override
    public void onCommit() {
      rpc.notifyAppenders();
    }

    @Override
    public void onLeaderChange() {
      context.execute(RaftNode.this::updateRole);
    }
  }
}
