package dev.fencecache.store.state;

import static dev.fencecache.store.state.LogEntry.DIGEST_BYTES;
import static dev.fencecache.store.state.LogEntry.REQUEST_ID_BYTES;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.outbox.Bytes;
import dev.fencecache.core.outbox.RecordQueue;
import dev.fencecache.store.state.LogEntry.EncodedTransaction;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;

/**
 * The request id and digest of recent transactions, for deduplication.
 *
 * <pre>position:int64 requestId:16 digest:32</pre>
 *
 * <p>The position of a {@link FinalRefusal} is negative.
 *
 * <p>The index is a set of linear-probing shards. An element holds 32 bits of the hash and the low
 * 32 bits of a record index. Elements of truncated records are dropped when their shard is rebuilt.
 */
final class RequestTable {
  /** Result of {@link #findPosition}: no retained transaction has the request id. */
  static final long NOT_FOUND = 0;

  /** Result of {@link #findPosition}: the request id was used for other writes. */
  static final long DIGEST_MISMATCH = Long.MIN_VALUE;

  private static final int ID_OFFSET = Long.BYTES;
  private static final int RECORD_BYTES = ID_OFFSET + REQUEST_ID_BYTES + DIGEST_BYTES;
  private static final int SHARD_COUNT = 1024;
  private static final int INDEX_BYTES_PER_RECORD = 28;
  static final int MEMORY_BYTES_PER_RECORD = RECORD_BYTES + INDEX_BYTES_PER_RECORD;
  private static final long EMPTY = 0;
  private static final long PERIOD_MILLIS = 1000;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** Consecutive records that were added by {@code endMillis} of the log's elapsed time. */
  private record Period(long endMillis, long endIndex) {}

  private final RecordQueue records = new RecordQueue();
  private final ArrayDeque<Period> periods = new ArrayDeque<>();
  private final long[][] shards = new long[SHARD_COUNT][2];
  private final int[] shardSizes = new int[SHARD_COUNT];
  private final byte[] buffer = new byte[RECORD_BYTES];

  /** Keeps the compiler from removing the loads that prefetch. */
  private final long[] prefetchResult = new long[1];

  /** Loads the index elements of {@code transactions} into the processor's cache, all at once. */
  void prefetchRequests(byte[] source, List<EncodedTransaction> transactions) {
    long[] hashes = new long[transactions.size()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = hashRequestId(source, transactions.get(i).requestOffset());
    }
    long elementSum = 0;
    for (long hash : hashes) {
      long[] shard = shards[computeShardIndex(hash)];
      elementSum += shard[getTag(hash) & (shard.length - 1)];
    }
    prefetchResult[0] = elementSum;
  }

  /** Returns the recorded position of the request whose id and digest start at {@code offset}. */
  long findPosition(byte[] source, int offset) {
    long hash = hashRequestId(source, offset);
    long[] shard = shards[computeShardIndex(hash)];
    int mask = shard.length - 1;
    for (int i = getTag(hash) & mask; shard[i] != EMPTY; i = (i + 1) & mask) {
      long index = computeRecordIndex(shard[i]);
      if (getTag(shard[i]) == getTag(hash)
          && index < records.getEndIndex()
          && matchesRecord(index, source, offset, REQUEST_ID_BYTES)) {
        return matchesRecord(index, source, offset, REQUEST_ID_BYTES + DIGEST_BYTES)
            ? records.getPosition(index)
            : DIGEST_MISMATCH;
      }
    }
    return NOT_FOUND;
  }

  static RequestId readId(byte[] source, int offset) {
    return new RequestId(Bytes.getLong(source, offset), Bytes.getLong(source, offset + Long.BYTES));
  }

  boolean containsId(RequestId id) {
    byte[] request = new byte[REQUEST_ID_BYTES + DIGEST_BYTES];
    Bytes.putLong(request, 0, id.high());
    Bytes.putLong(request, Long.BYTES, id.low());
    return findPosition(request, 0) != NOT_FOUND;
  }

  /** Records that the request whose id and digest start at {@code offset} has an outcome. */
  void addRequest(long position, byte[] source, int offset) {
    Bytes.putLong(buffer, 0, position);
    System.arraycopy(source, offset, buffer, ID_OFFSET, REQUEST_ID_BYTES + DIGEST_BYTES);
    addRecord(buffer, 0);
  }

  void addRecord(byte[] source, int offset) {
    long hash = hashRequestId(source, offset + ID_OFFSET);
    long element = ((long) getTag(hash) << Integer.SIZE) | (records.getEndIndex() & 0xFFFF_FFFFL);
    records.addRecord(source, offset, RECORD_BYTES);
    int shardIndex = computeShardIndex(hash);
    insertElement(shards[shardIndex], element);
    if (++shardSizes[shardIndex] * 4L > shards[shardIndex].length * 3L) {
      rebuildShard(shardIndex);
    }
  }

  /** Only for formats 1 and 2, whose positions ascend because they record no conflict. */
  void truncateThrough(long position) {
    records.removeBefore(records.findIndexAfter(position));
  }

  /** Assigns {@code elapsedMillis}, rounded up, to the records that have no time yet. */
  void recordTime(long elapsedMillis) {
    Period last = periods.peekLast();
    if (records.getEndIndex() == (last == null ? records.getStartIndex() : last.endIndex)) {
      return;
    }
    long endMillis = Math.ceilDiv(elapsedMillis, PERIOD_MILLIS) * PERIOD_MILLIS;
    if (last != null && last.endMillis == endMillis) {
      periods.removeLast();
    }
    periods.add(new Period(endMillis, records.getEndIndex()));
  }

  /** Drops the records through {@code elapsedMillis}, and reports the id and position of each. */
  void expireThrough(long elapsedMillis, ObjLongConsumer<RequestId> listener) {
    while (!periods.isEmpty() && periods.getFirst().endMillis <= elapsedMillis) {
      long endIndex = periods.removeFirst().endIndex;
      for (long index = records.getStartIndex(); index < endIndex; index++) {
        listener.accept(
            readId(records.getArray(index), records.getOffset(index) + ID_OFFSET),
            FinalRefusal.decodePosition(records.getPosition(index)));
      }
      records.removeBefore(endIndex);
    }
  }

  void encodePeriods(LongConsumer out) {
    out.accept(periods.size());
    for (Period period : periods) {
      out.accept(period.endMillis);
      out.accept(period.endIndex - records.getStartIndex());
    }
  }

  /** Restores the periods of an empty table, whose records are added next. */
  void decodePeriods(LongBuffer in) {
    for (long count = in.get(); count > 0; count--) {
      periods.add(new Period(in.get(), in.get()));
    }
  }

  long getRecordCount() {
    return records.getEndIndex() - records.getStartIndex();
  }

  long getByteCount() {
    return records.getByteCount();
  }

  /** Returns the approximate heap space of the records and the index. */
  long estimateMemoryBytes() {
    return getRecordCount() * MEMORY_BYTES_PER_RECORD;
  }

  RecordQueue createSnapshot() {
    return records.createSnapshot();
  }

  private void rebuildShard(int shardIndex) {
    long[] elements = shards[shardIndex];
    int size = 0;
    for (long element : elements) {
      if (element != EMPTY && computeRecordIndex(element) < records.getEndIndex()) {
        elements[size++] = element;
      }
    }
    long[] shard = new long[Integer.highestOneBit(size) * 4];
    for (int i = 0; i < size; i++) {
      insertElement(shard, elements[i]);
    }
    shards[shardIndex] = shard;
    shardSizes[shardIndex] = size;
  }

  private boolean matchesRecord(long index, byte[] source, int offset, int length) {
    int start = records.getOffset(index) + ID_OFFSET;
    return Arrays.equals(
        records.getArray(index), start, start + length, source, offset, offset + length);
  }

  /** Returns the element's record index, which is past the end if the record was truncated. */
  private long computeRecordIndex(long element) {
    return records.getStartIndex() + ((element - records.getStartIndex()) & 0xFFFF_FFFFL);
  }

  private static void insertElement(long[] shard, long element) {
    int mask = shard.length - 1;
    int i = getTag(element) & mask;
    while (shard[i] != EMPTY) {
      i = (i + 1) & mask;
    }
    shard[i] = element;
  }

  /** Returns a hash with its highest bit set, so that no element equals {@link #EMPTY}. */
  private static long hashRequestId(byte[] source, int offset) {
    return HASHER.hashBytesToLong(source, offset, REQUEST_ID_BYTES) | Long.MIN_VALUE;
  }

  private static int getTag(long hashOrElement) {
    return (int) (hashOrElement >>> Integer.SIZE);
  }

  private static int computeShardIndex(long hash) {
    return (int) (hash & (SHARD_COUNT - 1));
  }
}
