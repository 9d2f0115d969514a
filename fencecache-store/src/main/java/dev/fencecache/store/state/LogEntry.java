package dev.fencecache.store.state;

import dev.fencecache.core.data.CommitAttempt;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.RequestKind;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.outbox.Bytes;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the commit log: a group of transactions, or none for a barrier. The leader's
 * decisions travel in the entry, so applying it depends on no clock and no local setting.
 *
 * <pre>
 * entry       = formatVersion:int8 proposalId:int64 historyId:int64 truncateThrough:int64
 *               generatedIdsThrough:int64 permitsThrough:int64
 *               startPosition:int64 childHistoryId:int64
 *               elapsedMillis:int64 wallMillis:int64 drawCount:int32 transaction*
 * transaction = requestId:16 sha256OfWrites:32
 *               isChosen:1bit hasAttempt:1bit isPermit:1bit isQuery:1bit writeCount:28bits
 *               write* attempt?
 * attempt     = writerId:int64 epoch:int64 startHistoryId:int64 startPosition:int64 predecessorId:16
 * write       = expectedVersion:int64 keyLength:int16 valueLength:int32 key value
 * </pre>
 *
 * <p>In format 1, the transactions follow {@code truncateThrough}, and in format 2 {@code
 * childHistoryId}. Neither has attempts. Format 3 lacks {@code drawCount}. Formats 1 to 3 have ids
 * that applications chose, and no permits or outcome queries.
 *
 * @param bytes the encoded entry; never modified
 */
public record LogEntry(byte[] bytes) {
  static final int REQUEST_ID_BYTES = 16;
  static final int DIGEST_BYTES = 32;

  private static final byte FORMAT_VERSION = 4;
  private static final int PROPOSAL_ID_OFFSET = 1;
  private static final int FORMAT_1_HEADER_BYTES = 25;
  private static final int FORMAT_2_HEADER_BYTES = 57;
  private static final int FORMAT_3_HEADER_BYTES = 73;
  private static final int HEADER_BYTES = 77;
  private static final int ATTEMPT_BYTES = 48;
  private static final int ATTEMPT_FLAG = 1 << 30;
  private static final int PERMIT_FLAG = 1 << 29;
  private static final int QUERY_FLAG = 1 << 28;
  private static final int WRITE_COUNT_MASK = QUERY_FLAG - 1;
  private static final RequestId NO_PREDECESSOR = new RequestId(0, 0);
  private static final int CHOSEN_ID_FLAG = Integer.MIN_VALUE;
  private static final int TRANSACTION_HEADER_BYTES = REQUEST_ID_BYTES + DIGEST_BYTES + 4;
  private static final int WRITE_HEADER_BYTES = 14;

  /** The size of an entry that holds the largest permitted transaction. */
  public static final int MAX_BYTES =
      HEADER_BYTES
          + TRANSACTION_HEADER_BYTES
          + ATTEMPT_BYTES
          + Limits.MAX_TRANSACTION_ROW_COUNT * WRITE_HEADER_BYTES
          + Limits.MAX_TRANSACTION_BYTES;

  /**
   * The size up to which transactions share an entry, and records a block of a snapshot file. ZGC
   * puts arrays over 256 KiB on 32 MiB pages, and committing one can take over 100 ms.
   */
  public static final int TARGET_BYTES = 240_000;

  /**
   * The leader's decisions, which take effect before the entry's transactions.
   *
   * @param proposalId lets the proposer recognize the entry when it is applied
   * @param historyId the proposer's history. A state that has none adopts it
   * @param truncateThrough the position through which outbox records and tombstones are dropped
   * @param generatedIdsThrough the {@link Time#elapsedMillis} through which generated request ids
   *     are dropped; a position if there is no {@code time}
   * @param permitsThrough the same for the outcomes of permits, and of the ids that applications
   *     chose
   * @param startPosition in a leader's first entry, the position to continue from; otherwise 0
   * @param childHistoryId the history that the entry starts, or {@link LogPosition#NO_HISTORY}
   * @param time null in formats 1 and 2
   * @param drawCount the number of permits that are drawn after the transactions
   */
  public record Header(
      long proposalId,
      long historyId,
      long truncateThrough,
      long generatedIdsThrough,
      long permitsThrough,
      long startPosition,
      long childHistoryId,
      @Nullable Time time,
      int drawCount) {
    /** Returns a header that drops no request id and draws no permit. */
    public static Header createUntimed(
        long proposalId,
        long historyId,
        long truncateThrough,
        long startPosition,
        long childHistoryId) {
      return new Header(
          proposalId,
          historyId,
          truncateThrough,
          -1,
          -1,
          startPosition,
          childHistoryId,
          new Time(0, 0),
          0);
    }
  }

  /**
   * The leader's clocks.
   *
   * @param elapsedMillis the monotonic time for which the group has had a leader
   * @param wallMillis used only by the first entry after those of formats 1 and 2
   */
  public record Time(long elapsedMillis, long wallMillis) {}

  /**
   * A transaction whose request id, followed by its digest, is at {@code requestOffset}.
   *
   * @param hasChosenId whether the application chose the id; the kind is then {@code GENERATED}
   */
  public record EncodedTransaction(
      int requestOffset,
      RequestKind kind,
      boolean hasChosenId,
      EncodedWrite[] writes,
      @Nullable CommitAttempt attempt) {}

  /** A write whose value is still in the entry; {@link Row#NO_VALUE} is the length of a delete. */
  public record EncodedWrite(Key key, long expectedVersion, int valueOffset, int valueLength) {}

  public LogEntry {
    Limits.checkRange("entry_bytes", bytes.length, FORMAT_1_HEADER_BYTES, MAX_BYTES);
    UnsupportedFormatException.checkVersion("log entry", bytes[0], FORMAT_VERSION);
    Limits.checkRange("entry_bytes", bytes.length, getHeaderBytes(bytes[0]), MAX_BYTES);
  }

  /** Returns the largest number of bytes that {@code transaction} adds to an entry. */
  public static int computeSize(TransactionRequest transaction) {
    int size = TRANSACTION_HEADER_BYTES + (transaction.attempt() == null ? 0 : ATTEMPT_BYTES);
    for (Write write : transaction.writes()) {
      size += WRITE_HEADER_BYTES + write.getByteCount();
    }
    return size;
  }

  /** Encodes an entry of the current format, whose {@code header} must have a time. */
  public static LogEntry encode(Header header, List<TransactionRequest> transactions) {
    Time time = Objects.requireNonNull(header.time);
    int size = HEADER_BYTES;
    for (TransactionRequest transaction : transactions) {
      size += computeSize(transaction);
    }
    ByteBuffer buffer = ByteBuffer.allocate(size);
    buffer.put(FORMAT_VERSION).putLong(header.proposalId).putLong(header.historyId);
    buffer.putLong(header.truncateThrough);
    buffer.putLong(header.generatedIdsThrough).putLong(header.permitsThrough);
    buffer.putLong(header.startPosition).putLong(header.childHistoryId);
    buffer.putLong(time.elapsedMillis).putLong(time.wallMillis).putInt(header.drawCount);
    MessageDigest digest = createDigest();
    for (TransactionRequest transaction : transactions) {
      buffer.putLong(transaction.requestId().high()).putLong(transaction.requestId().low());
      int digestOffset = buffer.position();
      int writesOffset = digestOffset + DIGEST_BYTES;
      buffer.position(writesOffset).putInt(transaction.writes().size());
      for (Write write : transaction.writes()) {
        encodeWrite(write, buffer);
      }
      digest.update(buffer.array(), writesOffset, buffer.position() - writesOffset);
      buffer.put(digestOffset, digest.digest());
      // The digest excludes the flags and the attempt, which differ in a repeat.
      int flags =
          switch (transaction.kind()) {
            case GENERATED -> 0;
            case PERMIT -> PERMIT_FLAG;
            case OUTCOME_QUERY -> QUERY_FLAG;
          };
      if (transaction.attempt() != null) {
        flags |= ATTEMPT_FLAG;
        encodeAttempt(transaction.attempt(), buffer);
      }
      buffer.putInt(writesOffset, transaction.writes().size() | flags);
    }
    return new LogEntry(buffer.array());
  }

  public long getProposalId() {
    return Bytes.getLong(bytes, PROPOSAL_ID_OFFSET);
  }

  RequestId readRequestId(EncodedTransaction transaction) {
    return RequestTable.readId(bytes, transaction.requestOffset());
  }

  /** Returns whether the entry has a format in which outcome queries exist. */
  boolean canFollowCancellation() {
    return bytes[0] >= 4;
  }

  public Header decodeHeader() {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(PROPOSAL_ID_OFFSET);
    long proposalId = buffer.getLong();
    long historyId = buffer.getLong();
    long truncateThrough = buffer.getLong();
    return bytes[0] == 1
        ? new Header(
            proposalId,
            historyId,
            truncateThrough,
            truncateThrough,
            0,
            0,
            LogPosition.NO_HISTORY,
            null,
            0)
        : new Header(
            proposalId,
            historyId,
            truncateThrough,
            buffer.getLong(),
            buffer.getLong(),
            buffer.getLong(),
            buffer.getLong(),
            bytes[0] == 2 ? null : new Time(buffer.getLong(), buffer.getLong()),
            bytes[0] < 4 ? 0 : buffer.getInt());
  }

  public List<EncodedTransaction> decodeTransactions() {
    var transactions = new ArrayList<EncodedTransaction>();
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(getHeaderBytes(bytes[0]));
    while (buffer.hasRemaining()) {
      int requestOffset = buffer.position();
      buffer.position(requestOffset + REQUEST_ID_BYTES + DIGEST_BYTES);
      int flagAndCount = buffer.getInt();
      int writeCount = flagAndCount & WRITE_COUNT_MASK;
      Limits.checkRange("write_count", writeCount, 1, Limits.MAX_TRANSACTION_ROW_COUNT);
      var writes = new EncodedWrite[writeCount];
      for (int i = 0; i < writeCount; i++) {
        writes[i] = decodeWrite(buffer);
      }
      transactions.add(
          new EncodedTransaction(
              requestOffset,
              decodeKind(flagAndCount),
              (flagAndCount & CHOSEN_ID_FLAG) != 0,
              writes,
              (flagAndCount & ATTEMPT_FLAG) == 0 ? null : decodeAttempt(buffer)));
    }
    return transactions;
  }

  private static RequestKind decodeKind(int flags) {
    if ((flags & PERMIT_FLAG) != 0) {
      return RequestKind.PERMIT;
    }
    return (flags & QUERY_FLAG) != 0 ? RequestKind.OUTCOME_QUERY : RequestKind.GENERATED;
  }

  private static int getHeaderBytes(byte formatVersion) {
    return switch (formatVersion) {
      case 1 -> FORMAT_1_HEADER_BYTES;
      case 2 -> FORMAT_2_HEADER_BYTES;
      case 3 -> FORMAT_3_HEADER_BYTES;
      default -> HEADER_BYTES;
    };
  }

  private static void encodeAttempt(CommitAttempt attempt, ByteBuffer buffer) {
    RequestId predecessorId = Objects.requireNonNullElse(attempt.predecessorId(), NO_PREDECESSOR);
    buffer.putLong(attempt.writerId()).putLong(attempt.epoch());
    buffer.putLong(attempt.start().historyId()).putLong(attempt.start().position());
    buffer.putLong(predecessorId.high()).putLong(predecessorId.low());
  }

  private static CommitAttempt decodeAttempt(ByteBuffer buffer) {
    long writerId = buffer.getLong();
    long epoch = buffer.getLong();
    var start = new LogPosition(buffer.getLong(), buffer.getLong());
    var predecessorId = new RequestId(buffer.getLong(), buffer.getLong());
    return new CommitAttempt(
        writerId, epoch, start, predecessorId.equals(NO_PREDECESSOR) ? null : predecessorId);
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
