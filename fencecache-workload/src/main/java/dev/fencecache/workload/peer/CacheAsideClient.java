package dev.fencecache.workload.peer;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.workload.database.DatabaseClient;
import dev.fencecache.workload.database.RequestFailedException;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.ResultHandler;
import dev.fencecache.workload.generator.SystemClient;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.peer.CacheProtocol.Lookup;
import dev.fencecache.workload.traffic.KeyFormat;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.ValueFormat;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A conventional cache-aside application. Keys are sharded by rendezvous hashing and "not found" is
 * cached. Concurrent misses of one process share a read of a random replica, which falls back to
 * the primary. A cache server that is down counts as a miss. A write commits, deletes its keys and
 * only then returns. Thread-safe.
 */
final class CacheAsideClient implements SystemClient {
  private static final LogPosition NO_FLOOR = new LogPosition(LogPosition.NO_HISTORY, 0);
  private static final long MIN_LEASE_WAIT_NANOS = 500_000;
  private static final long MAX_LEASE_WAIT_NANOS = 16_000_000;
  private static final int ENTRY_HEADER_BYTES = 2 * Long.BYTES;

  private final NettyRuntime runtime;
  private final DatabaseClient database;
  private final List<Member> replicas;
  private final KeyFormat keyFormat;
  private final ValueFormat valueFormat;
  private final Duration timeout;
  private final Placement placement;
  private final CacheServers servers;
  private final Map<Key, CompletableFuture<byte[]>> loads = new ConcurrentHashMap<>();
  private final Counter localHitCounter;
  private final Counter hitCounter;
  private final Counter missCounter;
  private final Counter originAnswerCounter;

  CacheAsideClient(
      NettyRuntime runtime,
      DatabaseClient database,
      CacheServers servers,
      List<Member> cacheServers,
      Workload workload) {
    this.runtime = runtime;
    this.database = database;
    this.replicas = database.getReplicas();
    this.servers = servers;
    this.keyFormat = new KeyFormat(workload.keyspace().keyFormat());
    this.valueFormat = ValueFormat.selectFormat(workload.keyspace());
    this.timeout = workload.getTimeout();
    this.placement = Placement.of(new Membership(0, cacheServers, 1));
    localHitCounter = runtime.getMetrics().getCounter("reads_total", "result", "near_hit");
    hitCounter = runtime.getMetrics().getCounter("reads_total", "result", "hit");
    missCounter = runtime.getMetrics().getCounter("reads_total", "result", "miss");
    originAnswerCounter = runtime.getMetrics().getCounter("returned_origin_answers_total");
  }

  @Override
  public void readKeys(Request.Read read, ResultHandler handler) {
    long deadlineNanos = runtime.readNanos() + timeout.toNanos();
    servers
        .getExecutor()
        .execute(
            () -> {
              var collector = new AnswerCollector(read.ids().length, handler);
              for (int id : read.ids()) {
                var _ =
                    readEntry(Key.of(keyFormat.formatKey(id)), MIN_LEASE_WAIT_NANOS, deadlineNanos)
                        .thenApply(entry -> decodeEntry(id, entry))
                        .whenComplete(collector::addAnswer);
              }
            });
  }

  @Override
  public void commitTransaction(Request.Commit commit, ResultHandler handler) {
    List<Write> writes =
        commit.rows().stream()
            .map(
                row ->
                    new Write(
                        Key.of(keyFormat.formatKey(row.id())),
                        row.createValue(valueFormat),
                        Write.ANY_VERSION))
            .toList();
    var _ =
        database
            .commitWrites(writes, timeout)
            .whenComplete(
                (receipt, error) -> {
                  // A failed commit may have taken effect, so its keys are deleted too.
                  var _ = deleteKeys(writes).thenRun(() -> reportCommit(commit, receipt, handler));
                });
  }

  private static void reportCommit(
      Request.Commit commit, @Nullable Receipt receipt, ResultHandler handler) {
    if (receipt == null) {
      handler.onResult(Outcome.OUTCOME_UNKNOWN, List.of());
    } else {
      handler.onResult(
          Outcome.OK,
          Row.fromReceipt(commit, receipt.historyId(), index -> receipt.versions()[index]));
    }
  }

  private CompletableFuture<?> deleteKeys(List<Write> writes) {
    // Later reads of this process must not share a load that began before the commit.
    writes.forEach(write -> loads.keySet().remove(write.key()));
    return CompletableFuture.allOf(
        writes.stream()
            .map(write -> servers.deleteKey(findServerIndex(write.key()), write.key()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<byte[]> readEntry(Key key, long leaseWaitNanos, long deadlineNanos) {
    return servers
        .lookUpKey(findServerIndex(key), key)
        .thenCompose(
            lookup ->
                switch (lookup) {
                  case Lookup.Hit(byte[] entry, boolean local) -> {
                    (local ? localHitCounter : hitCounter).increment();
                    yield CompletableFuture.completedFuture(entry);
                  }
                  case Lookup.Miss miss -> loadEntry(key, miss);
                  case Lookup.Leased() -> retryLookup(key, leaseWaitNanos, deadlineNanos);
                });
  }

  private CompletableFuture<byte[]> retryLookup(Key key, long waitNanos, long deadlineNanos) {
    if (runtime.readNanos() + waitNanos - deadlineNanos > 0) {
      return CompletableFuture.failedFuture(new TimeoutException("the lease was not released"));
    }
    var nextWait = new CompletableFuture<Long>();
    runtime.schedule(
        waitNanos, () -> nextWait.complete(Math.min(MAX_LEASE_WAIT_NANOS, 2 * waitNanos)));
    return nextWait.thenCompose(nextWaitNanos -> readEntry(key, nextWaitNanos, deadlineNanos));
  }

  private CompletableFuture<byte[]> loadEntry(Key key, Lookup.Miss miss) {
    missCounter.increment();
    CompletableFuture<byte[]> shared = loads.get(key);
    // A lease's holder must read after the grant, or it could fill a value that a write replaced.
    if (shared != null && !miss.holdsLease()) {
      return shared;
    }
    CompletableFuture<byte[]> load =
        replicas.isEmpty()
            ? readOrigin(database.getPrimary(), key)
            : readOrigin(replicas.get(ThreadLocalRandom.current().nextInt(replicas.size())), key)
                .exceptionallyCompose(error -> readOrigin(database.getPrimary(), key));
    loads.put(key, load);
    return load.whenComplete(
        (entry, error) -> {
          loads.remove(key, load);
          originAnswerCounter.add(error == null ? 1 : 0);
          miss.filler().accept(entry);
        });
  }

  private CompletableFuture<byte[]> readOrigin(Member origin, Key key) {
    return database
        .readKeys(origin, List.of(key), NO_FLOOR, timeout.dividedBy(2))
        .thenApply(
            reply -> encodeEntry(Objects.requireNonNull(reply.answers().getFirst()).answer()));
  }

  private int findServerIndex(Key key) {
    return placement.getNodeIndex(key.getSlot(), 0);
  }

  private static byte[] encodeEntry(Answer answer) {
    return encodeEntry(
        answer.historyId(),
        answer.version(),
        Objects.requireNonNullElse(answer.value(), new byte[0]));
  }

  static byte[] encodeEntry(long historyId, long version, byte[] value) {
    return ByteBuffer.allocate(ENTRY_HEADER_BYTES + value.length)
        .putLong(historyId)
        .putLong(version)
        .put(value)
        .array();
  }

  private Row decodeEntry(int id, byte[] entry) {
    ByteBuffer buffer = ByteBuffer.wrap(entry);
    long historyId = buffer.getLong();
    long version = buffer.getLong();
    return new Row(
        id,
        valueFormat.computeValueHash(id, version == Answer.NO_VERSION ? null : buffer),
        historyId,
        version);
  }

  /** Reports a request once each of its keys has an answer or an error. */
  private static final class AnswerCollector {
    private final List<Row> rows = new ArrayList<>();
    private final ResultHandler handler;
    private int remainingCount;
    private Outcome outcome = Outcome.OK;

    AnswerCollector(int keyCount, ResultHandler handler) {
      this.remainingCount = keyCount;
      this.handler = handler;
    }

    synchronized void addAnswer(Row row, @Nullable Throwable error) {
      if (error == null) {
        rows.add(row);
      } else {
        outcome =
            RequestFailedException.extractError(error).code() == ErrorCode.OVERLOADED
                ? Outcome.OVERLOADED
                : Outcome.UNAVAILABLE;
      }
      if (--remainingCount == 0) {
        handler.onResult(outcome, rows);
      }
    }
  }
}
