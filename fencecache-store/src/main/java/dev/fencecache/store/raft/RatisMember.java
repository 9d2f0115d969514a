package dev.fencecache.store.raft;

import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.state.LogEntry;
import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** The running Ratis server, reduced to the operations that the store uses. Thread-safe. */
final class RatisMember implements Closeable {
  private static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(StoreDirectory.GROUP_ID);

  private final RaftServer server;
  private final RaftServer.Division division;
  private final MemberStateMachine stateMachine;
  private final ClientId clientId = ClientId.randomId();

  /** Opens the log and starts the server. Ratis knows members by id only, never by address. */
  RatisMember(
      String nodeId,
      List<String> memberIds,
      RaftProperties properties,
      TransportRpc rpc,
      MemberStateMachine stateMachine)
      throws IOException {
    List<RaftPeer> peers =
        memberIds.stream().map(id -> RaftPeer.newBuilder().setId(id).build()).toList();
    this.stateMachine = stateMachine;
    this.server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(nodeId))
            .setGroup(RaftGroup.valueOf(GROUP_ID, peers))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(properties)
            .setParameters(TransportRpcType.createParameters(rpc))
            .setStateMachine(stateMachine)
            .build();
    server.start();
    this.division = server.getDivision(GROUP_ID);
  }

  static RaftRpcRequestProto createRequestHeader(RaftPeerId senderId, RaftPeerId receiverId) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(senderId.toByteString())
        .setReplyId(receiverId.toByteString())
        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(GROUP_ID.toByteString()))
        .build();
  }

  RaftServerProtocol getProtocol() {
    return server;
  }

  DivisionInfo getInfo() {
    return division.getInfo();
  }

  RaftLog getLog() {
    return division.getRaftLog();
  }

  MemberStateMachine getStateMachine() {
    return stateMachine;
  }

  @Nullable String getLeaderId() {
    RaftPeerId leaderId = getInfo().getLeaderId();
    return leaderId == null ? null : leaderId.toString();
  }

  /** Returns the last entry of the log, synced or not, or else that of the snapshot. */
  TermIndex getLastEntry() {
    TermIndex lastEntry = getLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    if (snapshot != null && (lastEntry == null || lastEntry.getIndex() < snapshot.getIndex())) {
      return snapshot.getTermIndex();
    }
    return lastEntry == null ? MemberStatus.NO_ENTRY : lastEntry;
  }

  /** Appends {@code entry} if this member is the leader. Can block on the server's lock. */
  CompletableFuture<RaftClientReply> submitEntry(LogEntry entry) throws IOException {
    // The division takes the request on this thread; the server would pass it through two pools.
    return ((RaftClientAsynchronousProtocol) division)
        .submitClientRequestAsync(
            RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(GROUP_ID)
                .setCallId(CallId.getAndIncrement())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry.bytes())))
                .build());
  }

  /**
   * Serves an append. Unlike that of {@link #getProtocol}, its wait can be interrupted: after a
   * failed truncation, Ratis closes itself and never completes the call.
   */
  AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
    return IOUtils.getFromFuture(
        ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(request), () -> "append");
  }

  /** Returns the request with which {@code leaderId} would transfer leadership to this member. */
  StartLeaderElectionRequestProto createElectionRequest(String leaderId) {
    return StartLeaderElectionRequestProto.newBuilder()
        .setServerRequest(createRequestHeader(RaftPeerId.valueOf(leaderId), server.getId()))
        .setLeaderLastEntry(getLastEntry().toProto())
        .build();
  }

  /**
   * Blocks until {@code successorId} leads or the transfer has failed. If it is null, this member
   * only steps down.
   */
  boolean transferLeadership(@Nullable String successorId, Duration timeout) throws IOException {
    return server
        .transferLeadership(
            new TransferLeadershipRequest(
                clientId,
                server.getId(),
                GROUP_ID,
                CallId.getAndIncrement(),
                successorId == null ? null : RaftPeerId.valueOf(successorId),
                timeout.toMillis()))
        .isSuccess();
  }

  @Override
  public void close() throws IOException {
    try (server) {
      stopCacheEviction();
    }
  }

  /**
   * Ratis joins its eviction thread while it holds the log's write lock. That deadlocks if a new
   * segment has just woken the thread, which needs the same lock.
   */
  private void stopCacheEviction() {
    try {
      Field field = getLog().getClass().getDeclaredField("cacheEviction");
      field.setAccessible(true);
      ((AwaitToRun) field.get(getLog())).close();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the Ratis log has no field=cacheEviction", e);
    }
  }
}
