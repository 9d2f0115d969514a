package dev.fencecache.store.state;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.outbox.Bytes;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;

/**
 * One entry of the commit log: a group of transactions, or none for a barrier. The leader's
 * decisions travel in the entry, so applying it depends on no clock and no local setting.
 *
 * <pre>
 * entry       = formatVersion:int8 proposalId:int64 historyId:int64 truncateThrough:int64
 *               transaction*
 * transaction = requestId:16 sha256OfWrites:32 writeCount:int32 write*
 * write       = expectedVersion:int64 keyLength:int16 valueLength:int32 key value
 * </pre>
 *
 * @param bytes the encoded entry; never modified
 */
public record LogEntry(byte[] bytes) {
  static final int REQUEST_ID_BYTES = 16;
  static final int DIGEST_BYTES = 32;

  private static final byte FORMAT_VERSION = 1;
  private static final int PROPOSAL_ID_OFFSET = 1;
  private static final int HISTORY_ID_OFFSET = 9;
  private static final int TRUNCATE_THROUGH_OFFSET = 17;
  private static final int HEADER_BYTES = 25;
  private static final int TRANSACTION_HEADER_BYTES = REQUEST_ID_BYTES + DIGEST_BYTES + 4;
  private static final int WRITE_HEADER_BYTES = 14;

  /** The size of an entry that holds the largest permitted transaction. */
  public static final int MAX_BYTES =
      HEADER_BYTES
          + TRANSACTION_HEADER_BYTES
          + Limits.MAX_TRANSACTION_ROW_COUNT * WRITE_HEADER_BYTES
          + Limits.MAX_TRANSACTION_BYTES;

  /**
   * The size up to which transactions share an entry, and records a block of a snapshot file. ZGC
   * puts arrays over 256 KiB on 32 MiB pages, and committing one can take over 100 ms.
   */
  public static final int TARGET_BYTES = 240_000;

  /** A transaction whose request id, followed by its digest, is at {@code requestOffset}. */
  public record EncodedTransaction(int requestOffset, EncodedWrite[] writes) {}

  /** A write whose value is still in the entry; {@link Row#NO_VALUE} is the length of a delete. */
  public record EncodedWrite(Key key, long expectedVersion, int valueOffset, int valueLength) {}

  public LogEntry {
    Limits.checkRange("entry_bytes", bytes.length, HEADER_BYTES, MAX_BYTES);
    UnsupportedFormatException.checkVersion("log entry", bytes[0], FORMAT_VERSION);
  }

  /** Returns the number of bytes that {@code transaction} adds to an entry. */
  public static int computeSize(Transaction transaction) {
    int size = TRANSACTION_HEADER_BYTES;
    for (Write write : transaction.writes()) {
      size += WRITE_HEADER_BYTES + write.getByteCount();
    }
    return size;
  }

  /**
   * Encodes an entry.
   *
   * @param proposalId lets the proposer recognize the entry when it is applied
   * @param historyId becomes the database's history id if this is the first entry of the log
   * @param truncateThrough the position through which outbox records, request ids and tombstones
   *     are dropped, before the transactions are applied
   */
  public static LogEntry encode(
      long proposalId, long historyId, long truncateThrough, List<Transaction> transactions) {
    int size = HEADER_BYTES;
    for (Transaction transaction : transactions) {
      size += computeSize(transaction);
    }
    ByteBuffer buffer = ByteBuffer.allocate(size);
    buffer.put(FORMAT_VERSION).putLong(proposalId).putLong(historyId).putLong(truncateThrough);
    MessageDigest digest = createDigest();
    for (Transaction transaction : transactions) {
      buffer.putLong(transaction.requestId().high()).putLong(transaction.requestId().low());
      int digestOffset = buffer.position();
      int writesOffset = digestOffset + DIGEST_BYTES;
      buffer.position(writesOffset).putInt(transaction.writes().size());
      for (Write write : transaction.writes()) {
        encodeWrite(write, buffer);
      }
      digest.update(buffer.array(), writesOffset, buffer.position() - writesOffset);
      buffer.put(digestOffset, digest.digest());
    }
    return new LogEntry(buffer.array());
  }

  public long getProposalId() {
    return Bytes.getLong(bytes, PROPOSAL_ID_OFFSET);
  }

  long getHistoryId() {
    return Bytes.getLong(bytes, HISTORY_ID_OFFSET);
  }

  long getTruncateThrough() {
    return Bytes.getLong(bytes, TRUNCATE_THROUGH_OFFSET);
  }

  public List<EncodedTransaction> decodeTransactions() {
    var transactions = new ArrayList<EncodedTransaction>();
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(HEADER_BYTES);
    while (buffer.hasRemaining()) {
      int requestOffset = buffer.position();
      buffer.position(requestOffset + REQUEST_ID_BYTES + DIGEST_BYTES);
      int writeCount = buffer.getInt();
      Limits.checkRange("write_count", writeCount, 1, Limits.MAX_TRANSACTION_ROW_COUNT);
      var writes = new EncodedWrite[writeCount];
      for (int i = 0; i < writeCount; i++) {
        writes[i] = decodeWrite(buffer);
      }
      transactions.add(new EncodedTransaction(requestOffset, writes));
    }
    return transactions;
  }

  private static void encodeWrite(Write write, ByteBuffer buffer) {
    byte[] key = write.key().getBytes();
    byte[] value = write.value();
    buffer.putLong(write.expectedVersion()).putShort((short) key.length);
    buffer.putInt(value == null ? Row.NO_VALUE : value.length).put(key);
    if (value != null) {
      buffer.put(value);
    }
  }

  private static EncodedWrite decodeWrite(ByteBuffer buffer) {
    long expectedVersion = buffer.getLong();
    byte[] key = new byte[Short.toUnsignedInt(buffer.getShort())];
    int valueLength = buffer.getInt();
    Limits.checkRange("value_bytes", valueLength, Row.NO_VALUE, Limits.MAX_VALUE_BYTES);
    int valueOffset = buffer.get(key).position();
    buffer.position(valueOffset + Math.max(0, valueLength));
    return new EncodedWrite(Key.wrap(key), expectedVersion, valueOffset, valueLength);
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the Java platform requires SHA-256", e);
    }
  }
}
