package dev.fencecache.workload.postgres;

import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.LogFileWriter;
import dev.fencecache.workload.log.LogReader;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.LogRecord.Operation;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.postgres.OutboxCopy.BaseVersion;
import dev.fencecache.workload.postgres.OutboxCopy.Receipt;
import dev.fencecache.workload.traffic.KeyFormat;
import dev.fencecache.workload.traffic.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the receipt ids in one machine's client logs with the versions that the {@link
 * OutboxCopy} gives. The checker then reads the same logs as if the writers had queried them.
 */
public final class ReceiptResolver {
  private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(5);

  private final JdbcUrl url;
  private final KeyFormat keyFormat;
  private final BaseVersion baseVersion;

  /** Must be called before the first write, and once the database has a history. */
  ReceiptResolver(Workload workload, JdbcUrl url) throws SQLException {
    this.url = url;
    keyFormat = new KeyFormat(workload.keyspace().keyFormat());
    try (Connection connection = url.openConnection(SOCKET_TIMEOUT)) {
      baseVersion = OutboxCopy.queryBaseVersion(connection, keyFormat);
    }
  }

  /** Returns a resolver unless the writers of {@code workload} query their own versions. */
  public static Optional<ReceiptResolver> createResolver(Workload workload, Deployment deployment) {
    if (!OutboxCopy.supportsWorkload(workload)) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new ReceiptResolver(
              workload, new JdbcUrl(SqlWriter.readPrimaryUrl(deployment.secrets()))));
    } catch (SQLException e) {
      throw new IllegalStateException("the base version could not be read: " + e.getMessage(), e);
    }
  }

  /** Returns a negative number, which no version is. Random ids need no state across restarts. */
  static long createReceiptId() {
    return ThreadLocalRandom.current().nextLong(Long.MIN_VALUE, 0);
  }

  /** Returns the rows that a client logs for {@code commit}, with the id as their version. */
  static List<Row> createUnresolvedRows(Request.Commit commit, long receiptId) {
    return Row.fromReceipt(commit, 0, _ -> receiptId);
  }

  /**
   * Rewrites the complete {@code clientLogs}. If a write's version cannot be determined, it gets
   * none, and {@code problems} gets the reason.
   */
  public void resolveReceipts(List<Path> clientLogs, List<String> problems) {
    long[] receiptIds =
        clientLogs.parallelStream().flatMapToLong(ReceiptResolver::streamReceiptIds).toArray();
    if (receiptIds.length == 0) {
      return;
    }
    Map<Long, Receipt> receiptsById = queryReceipts(receiptIds, problems);
    var unresolvedCount = new LongAdder();
    clientLogs.parallelStream().forEach(file -> rewriteLog(file, receiptsById, unresolvedCount));
    if (unresolvedCount.sum() > 0) {
      problems.add(unresolvedCount + " acknowledged SQL writes have no version from the outbox");
    }
  }

  private Map<Long, Receipt> queryReceipts(long[] receiptIds, List<String> problems) {
    try (Connection connection = url.openConnection(SOCKET_TIMEOUT)) {
      BaseVersion finalBaseVersion = OutboxCopy.queryBaseVersion(connection, keyFormat);
      if (finalBaseVersion.equals(baseVersion)) {
        return OutboxCopy.queryReceipts(connection, keyFormat, receiptIds);
      }
      problems.add(
          "the database changed from %s to %s without a fault of the primary"
              .formatted(baseVersion, finalBaseVersion));
    } catch (SQLException e) {
      problems.add("the versions of the SQL writes could not be read: " + e.getMessage());
    }
    return Map.of();
  }

  private static LongStream streamReceiptIds(Path file) {
    LongStream.Builder receiptIds = LongStream.builder();
    LogReader.readRecords(
        file,
        record -> {
          if (record instanceof Operation operation && hasReceipt(operation)) {
            receiptIds.add(getReceiptId(operation));
          }
        });
    return receiptIds.build();
  }

  private void rewriteLog(Path file, Map<Long, Receipt> receiptsById, LongAdder unresolvedCount) {
    Path resolvedFile = file.resolveSibling(file.getFileName() + ".resolved");
    try {
      try (var writer = new LogFileWriter(resolvedFile)) {
        LogReader.readRecords(
            file,
            record ->
                writer.appendRecord(
                    record instanceof Operation write && hasReceipt(write)
                        ? resolveWrite(
                            write, receiptsById.get(getReceiptId(write)), unresolvedCount)
                        : record));
      }
      Files.move(resolvedFile, file, StandardCopyOption.REPLACE_EXISTING);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot rewrite the log " + file + ": " + e, e);
    }
  }

  private Operation resolveWrite(
      Operation write, @Nullable Receipt receipt, LongAdder unresolvedCount) {
    var versionsById = new HashMap<Integer, Long>();
    for (int index = 0; receipt != null && index < receipt.ids().length; index++) {
      versionsById.put(
          receipt.ids()[index], baseVersion.version() + receipt.relativeVersions()[index]);
    }
    List<Row> rows =
        write.rows().stream()
            .map(
                row ->
                    new Row(
                        row.id(),
                        row.valueHash(),
                        baseVersion.historyId(),
                        versionsById.getOrDefault(row.id(), LogRecord.NO_VERSION)))
            .toList();
    unresolvedCount.add(rows.stream().filter(row -> row.version() == LogRecord.NO_VERSION).count());
    return write.withRows(rows);
  }

  private static boolean hasReceipt(Operation operation) {
    return operation.write() && !operation.rows().isEmpty();
  }

  private static long getReceiptId(Operation write) {
    return write.rows().getFirst().version();
  }
}
