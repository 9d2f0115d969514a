package dev.fencecache.store.raft;

import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/**
 * Sends the calls of Ratis over the cluster transport, which supplies addresses, TLS,
 * authentication and injected faults. {@link RaftRequestHandler} is the receiving side.
 */
final class TransportRpc implements RaftServerRpc, ServerFactory {
  private static final Duration SYNC_POLL_INTERVAL = Duration.ofMillis(1);

  private final GroupPeers peers;
  private final StartupGate gate;
  private final StateVerifier verifier;
  private final StoreDirectory directory;

  private final FollowerAppender.Services services;
  private final Map<RaftPeerId, LogAppender> appenders = new ConcurrentHashMap<>();
  private volatile @Nullable RaftServer raftServer;
  private @Nullable LeaderState leaderState;
  private @Nullable ReplicationChain chain;

  TransportRpc(
      StartupGate gate,
      StateVerifier verifier,
      StoreDirectory directory,
      FollowerAppender.Services services) {
    this.peers = services.peers();
    this.gate = gate;
    this.verifier = verifier;
    this.directory = directory;

    this.services = services;
  }

  /** Makes a leader check for new entries and a new commit index. */
  void notifyAppenders() {
    appenders.values().forEach(LogAppender::notifyLogAppender);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (verifier.isDiverged()) {
      throw new CallRefusedException("a member with a diverged state does not campaign");
    }
    // A candidate votes for itself, so its own gate applies and that vote must be durable.
    gate.checkCandidate(request);
    waitForLogSync(request);
    if (!request.getPreVote()) {
      directory.syncLogDirectory();
    }
    // Ratis ignores a vote from an empty log, so one member could never refill two empty ones. The
    // voter's StartupGate has already compared the candidate's log with those of all members.
    return RequestVoteReplyProto.newBuilder()
        .mergeFrom(callPeer(Procedure.REQUEST_VOTE, request.getServerRequest(), request))
        .setLastEntry(request.getCandidateLastEntry())
        .build();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return AppendEntriesReplyProto.parseFrom(
        callPeer(Procedure.APPEND_ENTRIES, request.getServerRequest(), request));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return InstallSnapshotReplyProto.parseFrom(
        callPeer(Procedure.INSTALL_SNAPSHOT, request.getServerRequest(), request));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        callPeer(Procedure.START_ELECTION, request.getServerRequest(), request));
  }

  @Override
  public synchronized LogAppender newLogAppender(
      RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    if (chain == null || !state.equals(leaderState)) {
      leaderState = state;
      chain = new ReplicationChain(services.clock(), peers::areReachableOnSeparateHosts);
    }
    var appender = new FollowerAppender(server, state, follower, chain, services);
    appenders.put(follower.getId(), appender);
    return appender;
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    raftServer = server;
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new TransportRpcType();
  }

  // The node's transport owns the listener and the connections.

  @Override
  public @Nullable InetSocketAddress getInetSocketAddress() {
    return null;
  }

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> addedPeers) {}

  @Override
  public void handleException(RaftPeerId serverId, Exception e, boolean reconnect) {}

  @Override
  public void close() {}

  /** A member whose log is stalled could win the election, but would commit nothing. */
  private void waitForLogSync(RequestVoteRequestProto request) throws IOException {
    RaftLog log =
        Objects.requireNonNull(raftServer)
            .getDivision(ProtoUtils.toRaftGroupId(request.getServerRequest().getRaftGroupId()))
            .getRaftLog();
    long deadlineNanos = services.clock().readNanos() + services.callTimeout().toNanos();
    long lastIndex = log.getNextIndex() - 1;
    while (log.getFlushIndex() < lastIndex) {
      if (services.clock().readNanos() - deadlineNanos >= 0
          || Thread.currentThread().isInterrupted()) {
        throw new CallRefusedException(
            "a member whose log is stalled at flush_index="
                + log.getFlushIndex()
                + " does not campaign");
      }
      LockSupport.parkNanos(SYNC_POLL_INTERVAL.toNanos());
    }
  }

  private byte[] callPeer(Procedure procedure, RaftRpcRequestProto header, MessageLite request)
      throws IOException {
    return peers
        .getReceiverChannel(header)
        .callProcedure(procedure, request.toByteArray(), services.callTimeout());
  }
}
