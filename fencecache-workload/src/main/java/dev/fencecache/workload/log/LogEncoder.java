package dev.fencecache.workload.log;

import dev.fencecache.workload.log.LogRecord.AuditBatch;
import dev.fencecache.workload.log.LogRecord.ClientStart;
import dev.fencecache.workload.log.LogRecord.Operation;
import dev.fencecache.workload.log.LogRecord.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes log records as zigzag varints, about 25 bytes for a read of one key. End times and
 * history ids are deltas from the previous record, and restart from 0 at a {@link ClientStart}.
 * Logs are temporary files that only the same build reads. Not thread-safe.
 */
public final class LogEncoder {
  static final int CLIENT_START = 0;
  static final int AUDIT_BATCH = 1;
  static final int READ = 2;
  static final int WRITE = 3;
  static final List<Outcome> OUTCOMES = List.of(Outcome.values());
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes = new byte[4096];
  private int length;
  private long previousEndMicros;
  private long previousHistoryId;

  /** Returns the encoding of {@code record}, valid until the next call. */
  public ByteBuffer encodeRecord(LogRecord record) {
    length = 0;
    switch (record) {
      case ClientStart() -> {
        writeNumber(CLIENT_START);
        previousEndMicros = 0;
        previousHistoryId = 0;
      }
      case Operation operation -> writeOperation(operation);
      case AuditBatch batch -> writeAuditBatch(batch);
    }
    return ByteBuffer.wrap(bytes, 0, length);
  }

  private void writeOperation(Operation operation) {
    writeNumber(operation.write() ? WRITE : READ);
    writeNumber(OUTCOMES.indexOf(operation.outcome()));
    writeNumber(operation.streamIndex());
    writeNumber(operation.sessionIndex());
    writeNumber(operation.endMicros() - previousEndMicros);
    previousEndMicros = operation.endMicros();
    writeNumber(operation.endMicros() - operation.startMicros());
    writeNumber(operation.startMicros() - operation.scheduledMicros());
    writeNumber(operation.keyCount());
    writeNumber(operation.rows().size());
    for (Row row : operation.rows()) {
      writeNumber(row.id());
      writeNumber(row.valueHash());
      writeNumber(row.historyId() - previousHistoryId);
      previousHistoryId = row.historyId();
      writeNumber(row.version());
    }
  }

  private void writeAuditBatch(AuditBatch batch) {
    writeNumber(AUDIT_BATCH);
    writeNumber(batch.observedMicros());
    writeNumber(batch.historyId());
    writeNumber(batch.after());
    writeNumber(batch.completeThrough());
    writeNumber(batch.ids().length);
    for (int index = 0; index < batch.ids().length; index++) {
      writeNumber(batch.ids()[index]);
      writeNumber(batch.positions()[index] - batch.after());
    }
  }

  private void writeNumber(long value) {
    if (length + MAX_VARINT_BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    long remaining = (value << 1) ^ (value >> 63);
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      bytes[length++] = (byte) (remaining | 0x80);
    }
    bytes[length++] = (byte) remaining;
  }
}
