package dev.fencecache.workload.log;

import dev.fencecache.workload.log.LogRecord.AuditBatch;
import dev.fencecache.workload.log.LogRecord.ClientStart;
import dev.fencecache.workload.log.LogRecord.Operation;
import dev.fencecache.workload.log.LogRecord.Row;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.function.Consumer;

/** Streams the records that a {@link LogEncoder} wrote, in constant memory. */
public final class LogReader {
  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private int offset;
  private int limit;
  private long endMicros;
  private long historyId;

  private LogReader(InputStream input) {
    this.input = input;
  }

  public static void readRecords(Path file, Consumer<LogRecord> consumer) {
    try (InputStream input = Files.newInputStream(file)) {
      var reader = new LogReader(input);
      while (reader.hasByte()) {
        consumer.accept(reader.readRecord());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the log " + file + ": " + e, e);
    }
  }

  private LogRecord readRecord() throws IOException {
    int type = readInt();
    return switch (type) {
      case LogEncoder.CLIENT_START -> {
        endMicros = 0;
        historyId = 0;
        yield new ClientStart();
      }
      case LogEncoder.AUDIT_BATCH -> readAuditBatch();
      case LogEncoder.READ, LogEncoder.WRITE -> readOperation(type == LogEncoder.WRITE);
      default -> throw new IOException("unknown record type " + type);
    };
  }

  private Operation readOperation(boolean write) throws IOException {
    Outcome outcome = LogEncoder.OUTCOMES.get(readInt());
    int streamIndex = readInt();
    int sessionIndex = readInt();
    endMicros += readLong();
    long startMicros = endMicros - readLong();
    long scheduledMicros = startMicros - readLong();
    int keyCount = readInt();
    int rowCount = readInt();
    var rows = new ArrayList<Row>(rowCount);
    for (int index = 0; index < rowCount; index++) {
      int id = readInt();
      long valueHash = readLong();
      historyId += readLong();
      rows.add(new Row(id, valueHash, historyId, readLong()));
    }
    return new Operation(
        write,
        outcome,
        streamIndex,
        sessionIndex,
        scheduledMicros,
        startMicros,
        endMicros,
        keyCount,
        rows);
  }

  private AuditBatch readAuditBatch() throws IOException {
    long observedMicros = readLong();
    long batchHistoryId = readLong();
    long after = readLong();
    long completeThrough = readLong();
    int[] ids = new int[readInt()];
    long[] positions = new long[ids.length];
    for (int index = 0; index < ids.length; index++) {
      ids[index] = readInt();
      positions[index] = after + readLong();
    }
    return new AuditBatch(observedMicros, batchHistoryId, after, completeThrough, ids, positions);
  }

  private int readInt() throws IOException {
    return Math.toIntExact(readLong());
  }

  private long readLong() throws IOException {
    long value = 0;
    for (int shift = 0; hasByte(); shift += 7) {
      byte next = buffer[offset++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (value >>> 1) ^ -(value & 1);
      }
    }
    throw new EOFException("the last record is incomplete");
  }

  private boolean hasByte() throws IOException {
    if (offset == limit) {
      offset = 0;
      limit = Math.max(0, input.read(buffer));
    }
    return offset < limit;
  }
}
