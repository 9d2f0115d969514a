package dev.fencecache.cli.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.transport.NettyRuntime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Performs single steps of the cluster protocol, so that a test decides when, and whether, the next
 * one happens. It also shows what a node holds, without the client's freshness rule. One thread
 * calls it.
 */
final class ProtocolClient implements ConnectionHandler, AutoCloseable {
  private record Call(long id, String nodeId, CompletableFuture<Message> reply) {}

  private final NettyRuntime runtime;
  private final Membership membership;
  private final Placement placement;
  // Confined to the event loop.
  private final Map<Member, Connection> connections = new HashMap<>();
  private final long historyId;
  private volatile Call call = new Call(0, "", new CompletableFuture<>());

  ProtocolClient(Deployment deployment) {
    runtime =
        new NettyRuntime("protocol-client", deployment.createTransportSettings(Permission.COMMIT));
    membership = deployment.config().toMembership();
    placement = Placement.of(membership);
    historyId = probePrimary().historyId();
  }

  /** Returns the cache node that holds {@code key}. */
  Member findOwner(Key key) {
    return placement.getOwner(key.getSlot());
  }

  LogPosition probePrimary() {
    return callRole(
            Role.PRIMARY_GROUP, ControlMessage.ProbeRequest::new, ControlMessage.ProbeReply.class)
        .position();
  }

  /** Commits without telling any cache node, and returns the position. */
  long commitWrites(List<Write> writes) {
    var transaction = new TransactionRequest(new RequestId(historyId, call.id), writes);
    return callRole(
            Role.PRIMARY_GROUP,
            callId -> new OriginMessage.CommitRequest(callId, transaction),
            OriginMessage.CommitReply.class)
        .receipt()
        .position();
  }

  /** Like {@link #commitWrites}. */
  long commitState(TrackedRow row, String state) {
    return row.writeState(
        state, value -> commitWrites(List.of(new Write(row.key, value, Write.ANY_VERSION))));
  }

  /** Reads the row from an origin of {@code role} that has reached {@code floor}. */
  SignedAnswer readDatabase(Role role, TrackedRow row, long floor) {
    return callRole(
            role,
            callId ->
                new OriginMessage.ReadRequest(
                    callId,
                    List.of(row.key),
                    new LogPosition(historyId, floor),
                    OriginMessage.ReadPriority.HIGH,
                    /* maxWaitMillis= */ 100,
                    /* withProbe= */ false),
            OriginMessage.ReadReply.class)
        .answers()
        .getFirst();
  }

  /** Takes a lease on the uncached row and reads it. Returns the fill without sending it. */
  CacheMessage.Fill prepareFill(TrackedRow row) {
    var grant =
        (CacheMessage.LeaseGrant)
            callUntil(
                List.of(findOwner(row.key)),
                callId -> new CacheMessage.Get(callId, row.key, historyId, 0),
                CacheMessage.LeaseGrant.class::isInstance);
    return new CacheMessage.Fill(
        row.key, grant.leaseId(), readDatabase(Role.PRIMARY_GROUP, row, grant.leaseFloor()));
  }

  /** Sends {@code fill} ahead of any later call to the same node. */
  void sendFill(CacheMessage.Fill fill) {
    sendMessage(findOwner(fill.key()), fill);
  }

  /** Returns the entry that the row's cache node holds, however stale. */
  Optional<Answer> findEntry(TrackedRow row) {
    Message reply =
        callUntil(
            List.of(findOwner(row.key)),
            callId ->
                new CacheMessage.Get(
                    callId, row.key, historyId, 0, Limits.MAX_VALUE_BYTES, /* hitOnly= */ true),
            message ->
                message instanceof CacheMessage.Hit
                    || (message instanceof ControlMessage.Failure failure
                        && failure.error().code() == ErrorCode.BEHIND));
    return reply instanceof CacheMessage.Hit hit ? Optional.of(hit.answer()) : Optional.empty();
  }

  /** Returns the state of {@link #findEntry}. */
  Optional<String> findCachedState(TrackedRow row) {
    return findEntry(row).map(answer -> TrackedRow.decodeState(answer.value()));
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    Call currentCall = call;
    if (message.callId() == currentCall.id) {
      currentCall.reply.complete(message);
    }
  }

  @Override
  public void onClose(Connection connection) {
    connections.values().remove(connection);
    Call currentCall = call;
    if (connection.getPeerId().equals(currentCall.nodeId)) {
      currentCall.reply.complete(null);
    }
  }

  @Override
  public void close() {
    runtime.close();
  }

  private <T> T callRole(Role role, LongFunction<Message> requestFactory, Class<T> replyType) {
    return replyType.cast(
        callUntil(membership.getMembers(role), requestFactory, replyType::isInstance));
  }

  /** Calls {@code members} in turn until a reply meets {@code condition}. */
  private Message callUntil(
      List<Member> members, LongFunction<Message> requestFactory, Predicate<Message> condition) {
    boolean succeeded =
        Polling.waitUntil(
            ScenarioCluster.TIMEOUT,
            () ->
                members.stream()
                    .map(member -> callMember(member, requestFactory))
                    .anyMatch(condition));
    assertThat(succeeded)
        .as("request=%s with last_reply=%s", requestFactory.apply(0).getClass(), call.reply.join())
        .isTrue();
    return call.reply.join();
  }

  /** Returns null if there is no reply. */
  private Message callMember(Member member, LongFunction<Message> requestFactory) {
    call = new Call(call.id + 1, member.id(), new CompletableFuture<>());
    sendMessage(member, requestFactory.apply(call.id));
    return call.reply.completeOnTimeout(null, 10, TimeUnit.SECONDS).join();
  }

  private void sendMessage(Member member, Message message) {
    runtime.execute(
        () ->
            connections.computeIfAbsent(member, _ -> runtime.connect(member, this)).send(message));
  }
}
