package dev.fencecache.workload.database;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.LogFileWriter;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.log.RunClock;
import dev.fencecache.workload.traffic.StreamSchedule;
import dev.fencecache.workload.traffic.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows back from the database after a run, so that the checker can find lost writes. All
 * origins share the work, each within its read capacity and at or after the primary's final
 * position.
 */
public final class FinalStateReader {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(45);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final double BATCHES_PER_SECOND = 25;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final Workload workload;
  private final Table table;
  private final DatabaseClient database;
  private final RunClock clock;
  private final LogFileWriter log;
  private final Queue<Integer> pendingIds = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unreadCount = new AtomicInteger();

  public FinalStateReader(
      Workload workload, DatabaseClient database, RunClock clock, LogFileWriter log) {
    this.workload = workload;
    this.table = new Table(workload);
    this.database = database;
    this.clock = clock;
    this.log = log;
  }

  /** Reads the rows that the clients were scheduled to write, and returns how many stay unread. */
  public int readWrittenRows(List<Integer> clientIndexes, LogPosition floor) {
    BitSet ids =
        StreamSchedule.streamCommits(workload, clientIndexes)
            .collect(
                BitSet::new,
                (set, commit) -> commit.rows().forEach(row -> set.set(row.id())),
                BitSet::or);
    ids.stream().forEach(pendingIds::add);
    unreadCount.set(ids.cardinality());
    Workload.Topology topology = workload.topology();
    double capacityShare = (double) clientIndexes.size() / topology.clientCount();
    // After a promotion, one origin can be the only one in the current history.
    double singleOriginSeconds =
        ids.cardinality() / (topology.primaryReadsPerSecond() * capacityShare);
    long deadlineNanos =
        System.nanoTime() + TIME_LIMIT.toNanos() + (long) (1e9 * singleOriginSeconds);
    Member primary = database.getPrimary();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Stream.concat(Stream.of(primary), database.getReplicas().stream())
          .distinct()
          .map(
              origin -> {
                double capacity =
                    origin.equals(primary)
                        ? topology.primaryReadsPerSecond()
                        : topology.replicaReadsPerSecond();
                return CompletableFuture.runAsync(
                    () -> readFromOrigin(origin, capacity * capacityShare, floor, deadlineNanos),
                    executor);
              })
          .toList()
          .forEach(CompletableFuture::join);
    }
    return unreadCount.get();
  }

  private void readFromOrigin(
      Member origin, double readsPerSecond, LogPosition floor, long deadlineNanos) {
    int maxBatchSize =
        Math.clamp(
            MAX_BATCH_BYTES / (1L + workload.findMaxValueSize()), 1, Limits.MAX_READ_KEY_COUNT);
    int batchSize = Math.clamp(Math.round(readsPerSecond / BATCHES_PER_SECOND), 1, maxBatchSize);
    while (unreadCount.get() > 0 && System.nanoTime() - deadlineNanos < 0) {
      long nextBatchNanos = System.nanoTime() + (long) (1e9 * batchSize / readsPerSecond);
      List<Integer> ids =
          Stream.generate(pendingIds::poll).limit(batchSize).takeWhile(Objects::nonNull).toList();
      if (!ids.isEmpty()) {
        readBatch(origin, ids, floor);
      }
      Polling.sleep(
          Duration.ofNanos(
              Math.clamp(nextBatchNanos - System.nanoTime(), 1_000_000, 1_000_000_000)));
    }
  }

  private void readBatch(Member origin, List<Integer> ids, LogPosition floor) {
    long startMicros = clock.readMicros();
    List<Key> keys = ids.stream().map(id -> Key.of(table.getKeyFormat().formatKey(id))).toList();
    List<@Nullable SignedAnswer> answers;
    try {
      answers = database.readKeys(origin, keys, floor, REQUEST_TIMEOUT).join().answers();
    } catch (CompletionException e) {
      pendingIds.addAll(ids);
      // Lets another origin take these rows.
      Polling.sleep(Duration.ofMillis(100));
      return;
    }
    var rows = new ArrayList<LogRecord.Row>();
    for (int index = 0; index < ids.size(); index++) {
      SignedAnswer signed = answers.get(index);
      if (signed == null) {
        pendingIds.add(ids.get(index));
      } else {
        rows.add(LogRecord.Row.fromAnswer(table.getValueFormat(), ids.get(index), signed.answer()));
      }
    }
    log.appendRecord(
        new LogRecord.Operation(
            false,
            Outcome.OK,
            LogRecord.NO_STREAM,
            LogRecord.NO_SESSION,
            startMicros,
            startMicros,
            clock.readMicros(),
            ids.size(),
            rows));
    unreadCount.addAndGet(-rows.size());
  }
}
