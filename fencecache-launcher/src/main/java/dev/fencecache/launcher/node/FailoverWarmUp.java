package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.store.StoreNode;
import dev.fencecache.transport.NettyRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs commits and a failover in a {@link WarmUpGroup}, so that a follower has linked and compiled
 * a leader's code before it has to lead. journal/store-failover.md has the measurements.
 */
final class FailoverWarmUp implements ConnectionHandler {
  private static final Logger LOG = LoggerFactory.getLogger(FailoverWarmUp.class);

  /** A smaller store, whose size includes its recent writes, has too little load to need it. */
  private static final long MIN_STORE_BYTES = 64L << 20;

  /** The group needs about 100 MiB of heap and direct memory. */
  private static final long GROUP_MEMORY_BYTES = 128L << 20;

  private static final long MIN_HEAP_BYTES = 1L << 30;

  /** Over twice the number of calls after which a store's JVM optimizes a method. */
  private static final int COMMIT_COUNT = 20_000;

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int BATCH_SIZE = 100;
  private static final int ROW_COUNT = 401;
  private static final int DELETE_INTERVAL = 51;
  private static final long PROBE_CALL_ID = 1;
  private static final long SUBSCRIPTION_CALL_ID = 2;
  private static final long FIRST_COMMIT_CALL_ID = 3;

  private final WarmUpGroup group;
  private final AtomicInteger replyCount = new AtomicInteger();
  private final AtomicInteger committedCount = new AtomicInteger();
  private int sentCount;

  private FailoverWarmUp(WarmUpGroup group) {
    this.group = group;
  }

  /** Runs once, when {@code member} follows with enough data. Must be called on its event loop. */
  static void scheduleRun(NodeContext context, StoreNode member, Path directory) {
    if (Runtime.getRuntime().maxMemory() < MIN_HEAP_BYTES) {
      return;
    }
    if (member.getDatabase().getState().mode() != DatabaseState.Mode.FOLLOWER
        || member.getByteCount() < MIN_STORE_BYTES
        || !member.tryReserveMemory(GROUP_MEMORY_BYTES)) {
      context.schedule(CHECK_INTERVAL.toNanos(), () -> scheduleRun(context, member, directory));
      return;
    }
    Thread.ofPlatform()
        .name("failover-warm-up")
        .daemon()
        .uncaughtExceptionHandler((_, e) -> LOG.warn("Abandoned the failover warm-up", e))
        .start(
            () -> {
              try {
                runWarmUp(directory, COMMIT_COUNT);
              } finally {
                context.execute(() -> member.releaseMemory(GROUP_MEMORY_BYTES));
              }
            });
  }

  /** Replaces and then deletes {@code directory}. Returns the number of successful commits. */
  static int runWarmUp(Path directory, int commitCount) {
    LOG.info("Starting the failover warm-up; its disposable group logs elections of its own");
    FileOperations.deleteRecursively(directory);
    try (var group = new WarmUpGroup()) {
      group.startMembers(directory);
      var warmUp = new FailoverWarmUp(group);
      warmUp.commitRows(warmUp.waitForLeader(), commitCount / 4);
      group.isolateLeader();
      Member successor = warmUp.waitForLeader();
      group.healNetwork();
      warmUp.commitRows(successor, commitCount);
      return warmUp.committedCount.get();
    } finally {
      FileOperations.deleteRecursively(directory);
      LOG.info("Ended the failover warm-up");
    }
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    if (message instanceof OriginMessage.CommitReply) {
      committedCount.incrementAndGet();
    }
    if (message.callId() >= FIRST_COMMIT_CALL_ID) {
      replyCount.incrementAndGet();
    }
  }

  private Member waitForLeader() {
    waitUntil(() -> group.findLeader().isPresent());
    return group.findLeader().orElseThrow();
  }

  /** Commits on {@code leader} until {@code totalCount} commits have been sent since the start. */
  private void commitRows(Member leader, int totalCount) {
    NettyRuntime client = group.getClientRuntime();
    Connection connection = client.call(() -> client.connect(leader, this));
    var subscription =
        new StreamMessage.Subscribe(
            SUBSCRIPTION_CALL_ID,
            SlotSet.ALL,
            null,
            /* audit= */ false,
            /* withHeartbeats= */ true);
    client.execute(() -> connection.send(subscription));
    while (sentCount < totalCount) {
      int firstIndex = sentCount;
      client.execute(() -> sendBatch(connection, firstIndex));
      sentCount += BATCH_SIZE;
      waitUntil(() -> replyCount.get() >= sentCount);
    }
  }

  private static void sendBatch(Connection connection, int firstIndex) {
    connection.send(new ControlMessage.ProbeRequest(PROBE_CALL_ID));
    for (int index = firstIndex; index < firstIndex + BATCH_SIZE; index++) {
      // The last commit repeats its predecessor, as a retry after a failover does.
      TransactionRequest transaction =
          createTransaction(Math.min(index, firstIndex + BATCH_SIZE - 2));
      connection.send(new OriginMessage.CommitRequest(FIRST_COMMIT_CALL_ID + index, transaction));
    }
  }

  private static TransactionRequest createTransaction(int index) {
    int rowId = index % ROW_COUNT;
    byte[] value = index % DELETE_INTERVAL == 0 ? null : new byte[rowId];
    return new TransactionRequest(
        new RequestId(1, index),
        List.of(new Write(Key.of("row:" + rowId), value, Write.ANY_VERSION)));
  }

  private static void waitUntil(BooleanSupplier condition) {
    if (!Polling.waitUntil(TIMEOUT, condition)) {
      throw new IllegalStateException("the disposable group stalled for timeout=" + TIMEOUT);
    }
  }
}
