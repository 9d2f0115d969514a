package dev.fencecache.store;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.message.ControlMessage.Failure;
import dev.fencecache.core.message.ControlMessage.ProbeReply;
import dev.fencecache.core.message.ControlMessage.ProbeRequest;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.disk.SnapshotFile.BlockSource;
import dev.fencecache.store.replication.ReplicationMessage.BlockReply;
import dev.fencecache.store.replication.ReplicationMessage.BlockRequest;
import dev.fencecache.store.state.SnapshotBlocks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a snapshot from the running leader. It omits the member list, whose addresses would
 * redirect the cluster that the backup is restored to. Blocks its one calling thread.
 */
public final class SnapshotDownload implements BlockSource, AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private record Call(long id, CompletableFuture<Message> reply) {}

  private final NodeContext context;
  private final String memberId;
  private final CompletableFuture<Connection> connection = new CompletableFuture<>();
  private volatile Call call = new Call(0, new CompletableFuture<>());
  private long transferId;
  private int blockCount;
  private boolean endRead;

  private SnapshotDownload(NodeContext context, Member member) {
    this.context = context;
    this.memberId = member.id();
    context.execute(() -> context.connect(member, new ReplyHandler()));
  }

  /**
   * Connects to the member that answers a probe, so that the snapshot has every write acknowledged
   * before this call. The connection also closes with {@code context}.
   */
  public static SnapshotDownload connectToLeader(NodeContext context, List<Member> members)
      throws IOException, InterruptedException {
    var failures = new ArrayList<String>();
    for (Member member : members) {
      var download = new SnapshotDownload(context, member);
      try {
        download.callMember(ProbeRequest::new, ProbeReply.class);
        return download;
      } catch (IOException e) {
        download.close();
        failures.add(e.getMessage());
      }
    }
    throw new IOException("the primary group has no leader: " + String.join("; ", failures));
  }

  @Override
  public byte @Nullable [] readBlock(long writtenBytes) throws IOException, InterruptedException {
    while (!endRead) {
      byte[] original = fetchBlock();
      if (blockCount == 1) {
        return original;
      }
      byte[] block = SnapshotBlocks.replaceValue(original, Membership.ROW_KEY, this::removeMembers);
      if (block.length > 0) {
        return block;
      }
    }
    return null;
  }

  @Override
  public void close() {
    var _ = connection.thenAcceptAsync(Connection::close, context::execute);
  }

  private byte[] fetchBlock() throws IOException, InterruptedException {
    BlockReply reply =
        callMember(
            callId ->
                new BlockRequest(
                    callId, transferId, blockCount, true, /* includeRequestIds= */ true),
            BlockReply.class);
    transferId = reply.transferId();
    endRead = blockCount++ > 0 && SnapshotBlocks.isLastBlock(reply.block());
    return reply.block();
  }

  /** A restored cluster keeps the uncached prefixes, and takes its members from its own file. */
  private byte @Nullable [] removeMembers(byte[] row) {
    MembershipRow stored = MembershipCodec.decodeRow(row);
    var membership =
        new Membership(stored.membership().version(), List.of(), stored.membership().copyCount());
    return stored.readPolicy().uncachedPrefixes().isEmpty()
        ? null
        : MembershipCodec.encodeRow(new MembershipRow(membership, stored.readPolicy()));
  }

  private <T> T callMember(LongFunction<Message> requestFactory, Class<T> replyType)
      throws IOException, InterruptedException {
    call = new Call(call.id + 1, new CompletableFuture<>());
    Message request = requestFactory.apply(call.id);
    Connection opened = waitForResult(connection);
    context.execute(() -> opened.send(request));
    Message reply = waitForResult(call.reply);
    if (reply instanceof Failure failure) {
      throw new IOException(memberId + " refused: " + failure.error().detail());
    }
    return replyType.cast(reply);
  }

  private <T> T waitForResult(CompletableFuture<T> future)
      throws IOException, InterruptedException {
    try {
      return future.get(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new IOException(
          memberId + " did not answer within " + CALL_TIMEOUT.toSeconds() + " s", e);
    } catch (ExecutionException e) {
      throw new IOException("the connection to " + memberId + " failed", e);
    }
  }

  private final class ReplyHandler implements ConnectionHandler {
    @Override
    public void onOpen(Connection opened) {
      connection.complete(opened);
    }

    @Override
    public void onMessage(Connection source, Message message) {
      Call current = call;
      if (message.callId() == current.id) {
        current.reply.complete(message);
      }
    }

    @Override
    public void onClose(Connection closed) {
      var failure = new IOException("the connection is closed");
      connection.completeExceptionally(failure);
      call.reply.completeExceptionally(failure);
    }
  }
}
