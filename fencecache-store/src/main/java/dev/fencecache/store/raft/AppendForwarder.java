package dev.fencecache.store.raft;

import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.disk.LogReader;
import dev.fencecache.store.disk.StoreDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * The head's part of the {@link ReplicationChain}. It receives the leader's request to the other
 * follower with only the term and index of each entry. Those identify an entry in every log, so it
 * can restore the request exactly. Thread-safe.
 */
final class AppendForwarder {
  /** Short, so that the leader sends directly before the tail starts an election. */
  static final Duration CALL_TIMEOUT = Duration.ofMillis(600);

  private static final int MAX_QUEUED_COUNT = 128;
  private static final long HEAD_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  private record Task(byte[] payload, CompletableFuture<byte[]> reply) {}

  private final Clock clock;
  private final GroupPeers peers;

  private final Counter forwardedBytes;
  private final BlockingQueue<Task> tasks = new ArrayBlockingQueue<>(MAX_QUEUED_COUNT);
  private volatile long headUntilNanos;

  AppendForwarder(NodeContext context, GroupPeers peers) {
    this.clock = context.getClock();
    this.peers = peers;

    this.forwardedBytes = context.getMetrics().getCounter("raft_forwarded_bytes_total");
    this.headUntilNanos = clock.readNanos();
  }

  /** Returns the payload of the call that has {@code request} forwarded. */
  static byte[] encodeWithoutData(AppendEntriesRequestProto request) {
    AppendEntriesRequestProto.Builder builder = request.toBuilder().clearEntries();
    for (LogEntryProto entry : request.getEntriesList()) {
      builder.addEntriesBuilder().setTerm(entry.getTerm()).setIndex(entry.getIndex());
    }
    return builder.build().toByteArray();
  }

  /** Returns whether this member is forwarding the newest entries. */
  boolean isHead() {
    return clock.readNanos() - headUntilNanos < 0;
  }

  /** Records that the other follower has forwarded entries to this member. */
  void recordForwardedArrival() {
    headUntilNanos = clock.readNanos();
  }

  /** Returns the other follower's reply to the request that {@code payload} describes. */
  CompletableFuture<byte[]> forwardRequest(byte[] payload) {
    var reply = new CompletableFuture<byte[]>();
    if (!tasks.offer(new Task(payload, reply))) {
      reply.completeExceptionally(new CallRefusedException("the forwarding queue is full"));
    }
    return reply;
  }

  /** Forwards requests on the current thread until it is interrupted. */
  void serveRequests(RaftLog log, StoreDirectory directory) throws InterruptedException {
    var reader = new LogReader(log, directory, FollowerAppender.MAX_LAG_ENTRY_COUNT);
    while (true) {
      Task task = tasks.take();
      try {
        var _ =
            sendRequest(restoreRequest(task.payload, reader), log)
                .thenApply(task.reply::complete)
                .exceptionally(task.reply::completeExceptionally);
      } catch (IOException e) {
        task.reply.completeExceptionally(e);
      }
    }
  }

  private static AppendEntriesRequestProto restoreRequest(byte[] payload, LogReader reader)
      throws IOException {
    var request = AppendEntriesRequestProto.parseFrom(payload);
    AppendEntriesRequestProto.Builder builder = request.toBuilder().clearEntries();
    for (LogEntryProto reference : request.getEntriesList()) {
      LogEntryProto entry = reader.readEntry(reference.getIndex());
      if (entry == null || entry.getTerm() != reference.getTerm()) {
        throw new CallRefusedException(
            "the log has no entry with term=%d, index=%d"
                .formatted(reference.getTerm(), reference.getIndex()));
      }
      builder.addEntries(entry);
    }
    return builder.build();
  }

  private CompletableFuture<byte[]> sendRequest(AppendEntriesRequestProto request, RaftLog log)
      throws IOException {
    if (log.getNextIndex() - request.getPreviousLog().getIndex()
        < FollowerAppender.MAX_LAG_ENTRY_COUNT) {
      headUntilNanos = clock.readNanos() + HEAD_TIMEOUT_NANOS;
    }
    forwardedBytes.add(request.getSerializedSize());
    return peers.getReceiverChannel(request.getServerRequest()).startAppend(request, CALL_TIMEOUT);
  }
}
