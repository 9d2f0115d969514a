package dev.fencecache.store.raft;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.MessageRouter;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import dev.fencecache.store.disk.IoMode;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.store.migration.AmbiguousStateException;
import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link GroupMember} on Apache Ratis. After a failure it starts a new {@link MemberRun},
 * which verifies the files and replaces damaged ones. Confined to the event loop, except where
 * stated.
 */
public final class RaftNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);

  /** An error that returns sooner, such as a full disk, is fatal. */
  private static final Duration MIN_RESTART_INTERVAL = Duration.ofMinutes(1);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(20);

  private final NodeContext context;
  private final MemberRun.Services services;
  private final BackgroundTasks supervisor;
  private final Timer heartbeatTimer;
  private long heartbeatDueAtNanos;
  private volatile MemberRun run;

  /**
   * Locks the data directory and starts the member in the background.
   *
   * @param fatalErrorHandler is called once, on any thread, if the member cannot continue
   */
  public RaftNode(
      NodeContext context,
      Membership membership,
      StoreSettings storeSettings,
      RaftSettings settings,
      Consumer<Throwable> fatalErrorHandler) {
    this(
        context,
        membership,
        storeSettings,
        settings,
        settings.directory().toFile()::getUsableSpace,
        new SecureRandom().nextLong(1, Long.MAX_VALUE),
        fatalErrorHandler);
  }

  RaftNode(
      NodeContext context,
      Membership membership,
      StoreSettings storeSettings,
      RaftSettings settings,
      LongSupplier freeBytesSupplier,
      long processId,
      Consumer<Throwable> fatalErrorHandler) {
    this.context = context;
    StoreDirectory directory;
    try {
      directory = new StoreDirectory(settings.directory(), selectSnapshotIoMode(membership));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var pacer = new CatchUpPacer(context.getClock());
    var stallLog = new StallLog(context.getClock(), context.getMetrics());
    var commitLog = new RaftCommitLog(context, pacer, stallLog);
    services =
        new MemberRun.Services(
            context,
            settings,
            membership.getMembers(Role.PRIMARY_GROUP).stream().map(Member::id).toList(),
            directory,
            new DiskBudget(freeBytesSupplier, settings.getLogReserveBytes()),
            GroupPeers.connect(context, membership, processId, this::updateRole),
            new GroupMember(context, storeSettings, commitLog),
            commitLog,
            pacer,
            stallLog);
    services.peers().registerGauges(context.getMetrics());
    context
        .getMetrics()
        .registerGauge(
            "raft_snapshot_blocked", () -> services.diskBudget().isSnapshotBlocked() ? 1 : 0);
    getMember().setSpareDiskSupplier(this::computeSpareDiskBytes);
    getMember().setSnapshotMemoryCheck(this::isSnapshotMemoryExhausted);
    run = new MemberRun(services);
    heartbeatDueAtNanos = context.getClock().readNanos() + getHeartbeatIntervalNanos();
    heartbeatTimer = context.scheduleRepeating(getHeartbeatIntervalNanos(), this::sendHeartbeats);
    supervisor = new BackgroundTasks(fatalErrorHandler);
    supervisor.startTask(services.diskBudget()::pollFreeSpace);
    supervisor.startTask(this::superviseRuns);
  }

  public GroupMember getMember() {
    return services.member();
  }

  /** Returns the Ratis server, or null until it has started. Thread-safe. */
  @Nullable RatisMember getRatis() {
    return run.getRatis();
  }

  RefillTracker getRefillTracker() {
    return run.getRefillTracker();
  }

  GroupPeers getPeers() {
    return services.peers();
  }

  /** Returns a handler that serves members and replicas, and passes the rest to {@code next}. */
  public ConnectionHandler wrapHandler(ConnectionHandler next) {
    return new MessageRouter(
        RaftMessage.class,
        (connection, message) -> run.getRequestHandler().onMessage(connection, message),
        getMember().wrapHandler(next));
  }

  /** Adopts the addresses of the other members. Their ids are fixed. */
  public void updateMembership(Membership membership) {
    for (Member peer : membership.getMembers(Role.PRIMARY_GROUP)) {
      services.peers().findChannel(peer.id()).ifPresent(channel -> channel.updateAddress(peer));
    }
  }

  /** Transfers leadership and stops. Blocks, and needs the event loop to run on another thread. */
  @Override
  public void close() {
    supervisor.close();
    run.transferLeadership();
    run.recordStop();
    context.execute(
        () -> {
          heartbeatTimer.cancel();
          services.peers().channels().forEach(PeerChannel::close);
          updateRole();
        });
    try (var _ = services.directory()) {
      run.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Members that share a host would fill its page cache with three copies of the data. */
  private static IoMode selectSnapshotIoMode(Membership membership) {
    long hostCount =
        membership.getMembers(Role.PRIMARY_GROUP).stream().map(Member::host).distinct().count();
    return hostCount == 1 ? IoMode.DIRECT : IoMode.BUFFERED;
  }

  private long computeSpareDiskBytes() {
    long ownBytes = services.diskBudget().getSpareBytes();
    long majorityBytes = services.peers().computeSpareDiskBytes(ownBytes);
    RatisMember ratis = getRatis();
    return ratis != null && ratis.getStateMachine().isCompactionOverdue()
        ? Math.min(ownBytes, majorityBytes)
        : majorityBytes;
  }

  private boolean isSnapshotMemoryExhausted() {
    RatisMember ratis = getRatis();
    return ratis != null && ratis.getStateMachine().isMemoryExhausted();
  }

  private void superviseRuns() throws IOException, InterruptedException {
    long restartAllowedAtNanos = context.getClock().readNanos();
    while (true) {
      Throwable failure = run.runUntilFailure();
      long nowNanos = context.getClock().readNanos();
      if (failure instanceof DivergedStateException) {
        closeFailedRun();
        LOG.warn(
            "Moved the data to {}; refilling from the leader",
            services.directory().moveDivergedData());
      } else if (failure instanceof RefillRequiredException) {
        LOG.warn("Restarting the member, because {}", failure.getMessage());
        closeFailedRun();
      } else if (failure instanceof Error
          || failure instanceof AmbiguousStateException
          || nowNanos - restartAllowedAtNanos < 0) {
        supervisor.reportFatalError(failure);
        return;
      } else {
        restartAllowedAtNanos = nowNanos + MIN_RESTART_INTERVAL.toNanos();
        LOG.error("Restarting the member after a failure", failure);
        closeFailedRun();
      }
      // The old rows go first, so that the heap never holds two tables.
      context.execute(() -> getMember().restoreState(new StoreState()));
      run = new MemberRun(services);
    }
  }

  private void closeFailedRun() throws IOException, InterruptedException {
    var closed = new CountDownLatch(1);
    supervisor.startTask(
        () -> {
          run.close();
          run.waitUntilClosed();
          closed.countDown();
        });
    if (!closed.await(CLOSE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      throw new IOException("the failed Raft server did not stop within timeout=" + CLOSE_TIMEOUT);
    }
  }

  private long getHeartbeatIntervalNanos() {
    return services.settings().failureTimeout().toNanos()
        / PeerChannel.HEARTBEATS_PER_FAILURE_TIMEOUT;
  }

  private void sendHeartbeats() {
    if (run.isGateOpen()) {
      services.stallLog().checkDuration("event_loop", heartbeatDueAtNanos);
    }
    heartbeatDueAtNanos = context.getClock().readNanos() + getHeartbeatIntervalNanos();
    long spareDiskBytes = services.diskBudget().getSpareBytes();
    services.peers().channels().forEach(channel -> channel.sendHeartbeat(spareDiskBytes));
    updateRole();
  }

  private void updateRole() {
    run.updateRole();
  }
}
