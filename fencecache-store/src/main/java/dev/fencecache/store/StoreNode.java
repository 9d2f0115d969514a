package dev.fencecache.store;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.group.InMemoryCommitLog;
import dev.fencecache.store.instance.StoreInstance;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.store.raft.RaftNode;
import dev.fencecache.store.raft.RaftSettings;
import dev.fencecache.store.replication.Replica;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * One instance of the built-in store. Its database is unavailable until the instance is ready.
 *
 * <p>Every method except {@link #close} must be called on the event loop. The transport of group
 * members and replicas needs the messages of {@link StoreCodec}.
 */
public final class StoreNode implements AutoCloseable {
  /** A member also holds request ids, and the rows that change during a snapshot. */
  private static final double MEMBER_RESERVE_SHARE = 0.35;

  private static final double REPLICA_RESERVE_SHARE = 0.15;

  private final StoreInstance database;
  private final UnaryOperator<ConnectionHandler> handlerWrapper;
  private final Consumer<Membership> membershipListener;
  private final Runnable closeAction;

  private StoreNode(
      NodeContext context,
      StoreInstance instance,
      UnaryOperator<ConnectionHandler> handlerWrapper,
      Consumer<Membership> membershipListener,
      Runnable closeAction) {
    instance.registerGauges(context.getMetrics());
    this.database = instance;
    this.handlerWrapper = handlerWrapper;
    this.membershipListener = membershipListener;
    this.closeAction = closeAction;
  }

  /**
   * Starts one of the three members of the primary group of {@code membership}.
   *
   * @param fatalErrorHandler is called once, on any thread, if the member cannot continue, for
   *     example on a full disk; it should end the process
   */
  public static StoreNode startGroupMember(
      NodeContext context,
      Membership membership,
      StoreSettings settings,
      RaftSettings raftSettings,
      Consumer<Throwable> fatalErrorHandler) {
    HeapBudget budget = HeapBudget.ofThisProcess();
    var node =
        new RaftNode(
            context,
            membership,
            budget.limitBuffers(settings),
            raftSettings.withMaxLogEntryCount(budget.computeMaxLogEntryCount()),
            fatalErrorHandler);
    node.getMember()
        .setMemoryLimits(budget.computeMaxMemoryBytes(), budget.computeSnapshotShareBytes());
    node.getMember().setMaxRowBytes(budget.computeMaxRowBytes());
    node.getMember()
        .setMaxRequestBytes(budget.computeGeneratedIdBytes(), budget.computePermitOutcomeBytes());
    budget.startTracking(context, node.getMember(), MEMBER_RESERVE_SHARE);
    return new StoreNode(
        context, node.getMember(), node::wrapHandler, node::updateMembership, node::close);
  }

  /** Starts an asynchronous replica of the primary group of {@code membership}. */
  public static StoreNode startReplica(
      NodeContext context, Membership membership, StoreSettings settings) {
    HeapBudget budget = HeapBudget.ofThisProcess();
    var replica = new Replica(context, budget.limitBuffers(settings));
    budget.startTracking(context, replica, REPLICA_RESERVE_SHARE);
    replica.updateMembership(membership);
    return new StoreNode(
        context,
        replica,
        replica::wrapHandler,
        replica::updateMembership,
        () -> context.execute(replica::close));
  }

  /** Starts a one-member group with no disk and a new history, for applications' tests. */
  public static StoreNode startInMemory(NodeContext context, StoreSettings settings) {
    GroupMember member = InMemoryCommitLog.startMember(context, settings);
    return new StoreNode(context, member, member::wrapHandler, membership -> {}, () -> {});
  }

  public Database getDatabase() {
    return database;
  }

  /** Returns the approximate size of the rows and the outbox. */
  public long getByteCount() {
    return database.getByteCount();
  }

  /** Takes {@code byteCount} out of the heap budget for other work, unless less is spare. */
  public boolean tryReserveMemory(long byteCount) {
    return database.tryReserveMemory(byteCount);
  }

  /** Undoes {@link #tryReserveMemory}. */
  public void releaseMemory(long byteCount) {
    database.releaseMemory(byteCount);
  }

  /** Returns a handler that serves the store's own messages and passes the rest to the origin. */
  public ConnectionHandler wrapHandler(ConnectionHandler origin) {
    return handlerWrapper.apply(origin);
  }

  /** Adopts the addresses of the primary group in {@code membership}. */
  public void updateMembership(Membership membership) {
    membershipListener.accept(membership);
  }

  /**
   * Stops the instance; a leader first transfers its leadership. Must be called off the event loop
   * while that still runs.
   */
  @Override
  public void close() {
    closeAction.run();
  }
}
