package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage.CommitReply;
import dev.fencecache.core.message.OriginMessage.CommitRequest;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.core.signing.Signer;
import dev.fencecache.server.origin.Origin;
import dev.fencecache.server.origin.OriginSettings;
import dev.fencecache.store.StoreNode;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Commits synthetic rows to a disposable in-memory store, on a thread of its own and with no
 * socket, so that a member has compiled the commit path before it has to lead.
 * journal/store-performance.md has the measurements.
 */
final class CommitWarmUp implements Connection {
  static final int COMMIT_COUNT = 80_000;
  private static final int BATCH_SIZE = 200;
  private static final int ROW_COUNT = 2000;
  private static final int DELETE_INTERVAL = 51;
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(5);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** A smaller store, whose size includes its recent writes, has too little load to need it. */
  private static final long MIN_STORE_BYTES = 64L << 20;

  private static final int BUFFER_BYTES = 1 << 20;

  /** Keeps the run within a few megabytes, which the member's heap budget does not count. */
  private static final StoreSettings SETTINGS =
      new StoreSettings(
          1,
          Duration.ofSeconds(1),
          BUFFER_BYTES,
          BATCH_INTERVAL,
          BUFFER_BYTES,
          16L * BUFFER_BYTES,
          BUFFER_BYTES,
          BUFFER_BYTES);

  private final NettyRuntime runtime =
      new NettyRuntime("warm-up", TransportSettings.createDefault());
  private final MessageCodec codec = new MessageCodec();
  private final ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer();
  private final CompletableFuture<Integer> result = new CompletableFuture<>();
  private int sentCount;
  private int replyCount;
  private int committedCount;

  private CommitWarmUp() {}

  /** Runs once, when {@code store} has grown enough. Must be called on its event loop. */
  static void scheduleRun(NodeContext context, StoreNode store) {
    if (store.getByteCount() >= MIN_STORE_BYTES) {
      var _ = startRun();
    } else {
      context.schedule(CHECK_INTERVAL.toNanos(), () -> scheduleRun(context, store));
    }
  }

  /** Returns the number of successful commits, once the run's thread has ended. */
  static CompletableFuture<Integer> startRun() {
    var warmUp = new CommitWarmUp();
    warmUp.runtime.execute(warmUp::startOrigin);
    return warmUp.result.whenCompleteAsync(
        (_, _) -> {
          warmUp.runtime.close();
          warmUp.buffer.release();
        });
  }

  @Override
  public void send(Message reply) {
    codec.encodeMessage(reply, buffer.clear());
    committedCount += reply instanceof CommitReply ? 1 : 0;
    if (++replyCount == COMMIT_COUNT) {
      close();
    }
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void close() {
    result.complete(committedCount);
  }

  @Override
  public String getPeerId() {
    return runtime.getNodeId();
  }

  @Override
  public boolean hasPermission(Permission permission) {
    return permission == Permission.COMMIT;
  }

  private void startOrigin() {
    Database database = StoreNode.startInMemory(runtime, SETTINGS).getDatabase();
    var origin =
        new Origin(
            runtime,
            new ClusterView(0, List.of(), 1, List.of()),
            database,
            new Signer(new byte[Signer.SECRET_BYTES]),
            OriginSettings.DEFAULTS);
    awaitPrimary(database, origin);
  }

  private void awaitPrimary(Database database, Origin origin) {
    if (database.getState().mode() == DatabaseState.Mode.PRIMARY) {
      scheduleBatch(origin);
    } else {
      runtime.schedule(BATCH_INTERVAL.toNanos(), () -> awaitPrimary(database, origin));
    }
  }

  private void scheduleBatch(Origin origin) {
    if (sentCount < COMMIT_COUNT) {
      runtime.schedule(
          BATCH_INTERVAL.toNanos(),
          () -> {
            for (int count = 0; count < BATCH_SIZE; count++) {
              sendCommit(origin, ++sentCount);
            }
            scheduleBatch(origin);
          });
    }
  }

  private void sendCommit(Origin origin, int number) {
    int rowId = number % ROW_COUNT;
    byte[] value = number % DELETE_INTERVAL == 0 ? null : new byte[rowId];
    var write = new Write(Key.of("row:" + rowId), value, Write.ANY_VERSION);
    var request =
        new CommitRequest(number, new Transaction(new RequestId(1, number), List.of(write)));
    codec.encodeMessage(request, buffer.clear());
    origin.onMessage(this, codec.decodeMessage(buffer));
  }
}
