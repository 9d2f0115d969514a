package dev.fencecache.store.state;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.core.data.CommitAttempt;
import dev.fencecache.core.data.CommitRefusals;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.store.state.LogEntry.EncodedTransaction;
import java.nio.LongBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state that decides whether an attempt may still commit: the retained request ids,
 * a summary of the dropped ones, and the writers' epochs. While it replays entries of formats 1 and
 * 2, it has only the ids.
 */
final class RequestDeduplicator {
  /** Formats 1 and 2 kept ids for at least 35 s, and allowed a client's clock to be 4 s ahead. */
  private static final long FORMAT_2_MIN_FORGOTTEN_AGE_SECONDS = 31;

  private static final long FORMAT_2_MAX_FORGOTTEN_AGE_SECONDS = 365 * 86_400;

  private record WriterEpoch(long epoch, long position) {}

  final RequestTable generated = new RequestTable();

  /** The ids that applications chose, which the files of formats 2 and 3 can contain. */
  final RequestTable chosen = new RequestTable();

  private final ExpiredIdRanges expiredIdRanges = new ExpiredIdRanges();

  // By writer id, in ascending order of position. Epoch 0 is not stored.
  private final SequencedMap<Long, WriterEpoch> epochs = new LinkedHashMap<>();

  // The sum of hashEpoch over epochs.
  private long epochHashSum;
  private boolean format3;
  private long elapsedMillis;

  // The highest position of a dropped id.
  private long forgottenThrough;

  /** Restores the result of {@link #encodeFields}. */
  RequestDeduplicator(long[] fields) {
    if (fields.length == 0) {
      return;
    }
    LongBuffer in = LongBuffer.wrap(fields);
    format3 = true;
    elapsedMillis = in.get();
    forgottenThrough = in.get();
    expiredIdRanges.decodeRanges(in);
    generated.decodePeriods(in);
    chosen.decodePeriods(in);
    while (in.hasRemaining()) {
      putEpoch(in.get(), new WriterEpoch(in.get(), in.get()));
    }
  }

  /** Returns everything but the ids; nothing before format 3. */
  long[] encodeFields() {
    LongStream.Builder out = LongStream.builder();
    if (format3) {
      out.add(elapsedMillis).add(forgottenThrough);
      expiredIdRanges.encodeRanges(out);
      generated.encodePeriods(out);
      chosen.encodePeriods(out);
      epochs.forEach((writerId, last) -> out.add(writerId).add(last.epoch).add(last.position));
    }
    return out.build().toArray();
  }

  /** Returns a hash of the id counts and of all other fields that {@link #findRefusal} reads. */
  long computeDigest() {
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    expiredIdRanges.encodeRanges(hash::putLong);
    return hash.putBoolean(format3)
        .putLong(elapsedMillis)
        .putLong(forgottenThrough)
        .putLong(epochHashSum)
        .putLong(generated.getRecordCount())
        .putLong(chosen.getRecordCount())
        .getAsLong();
  }

  boolean hasFormat3() {
    return format3;
  }

  long getElapsedMillis() {
    return elapsedMillis;
  }

  RequestTable getTable(EncodedTransaction transaction) {
    return transaction.hasChosenId() ? chosen : generated;
  }

  boolean containsId(RequestId id) {
    return generated.containsId(id) || chosen.containsId(id);
  }

  /** Like {@link RequestTable#findPosition}, in both tables. */
  long findPosition(byte[] source, int offset) {
    long position = generated.findPosition(source, offset);
    return position == RequestTable.NOT_FOUND ? chosen.findPosition(source, offset) : position;
  }

  /** Advances the time and drops the ids that have expired at {@code position}. */
  void applyHeader(LogEntry.Header header, long position) {
    LogEntry.Time time = header.time();
    if (time == null) {
      // A new leader can propose a start entry of format 2 before it has applied one of format 3.
      if (!format3) {
        generated.truncateThrough(header.generatedIdsThrough());
        chosen.truncateThrough(header.permitsThrough());
      }
      return;
    }
    if (!format3 && position > 0) {
      // The earlier formats have no record of what they dropped.
      long wallSecond = time.wallMillis() / 1000;
      forgottenThrough = position;
      expiredIdRanges.addRange(
          wallSecond - FORMAT_2_MAX_FORGOTTEN_AGE_SECONDS,
          wallSecond - FORMAT_2_MIN_FORGOTTEN_AGE_SECONDS);
    }
    format3 = true;
    generated.recordTime(elapsedMillis);
    chosen.recordTime(elapsedMillis);
    elapsedMillis = Math.max(elapsedMillis, time.elapsedMillis());
    generated.expireThrough(header.generatedIdsThrough(), this::recordDroppedId);
    chosen.expireThrough(header.permitsThrough(), this::recordDroppedId);
    // The attempts that these epochs superseded now count as expired.
    while (!epochs.isEmpty() && epochs.firstEntry().getValue().position <= forgottenThrough) {
      removeEpoch(epochs.firstEntry().getKey());
    }
  }

  /** Returns whether the generated {@code id} may have had an outcome that was dropped. */
  boolean mayHaveDropped(RequestId id) {
    return id.getGeneratedSecond() == RequestId.NO_TIME
        ? forgottenThrough > 0
        : hasExpiredSecond(id);
  }

  /**
   * Returns why a transaction with an unknown id may not be applied after {@code position}. The
   * caller checks the predecessor.
   */
  @Nullable RequestError findRefusal(
      LogEntry entry, EncodedTransaction transaction, Lineage lineage, long position) {
    if (transaction.hasChosenId() && hasExpiredSecond(entry.readRequestId(transaction))) {
      return CommitRefusals.FORGOTTEN_ID;
    }
    CommitAttempt attempt = transaction.attempt();
    if (attempt == null) {
      return null;
    }
    long startPosition = attempt.findStartPosition(lineage);
    // While the position has not moved, an attempt meets the same conflict as a dropped one. Only
    // its id can show that it is not one whose cancellation was dropped.
    if (startPosition < forgottenThrough
        && (startPosition < position
            || (entry.canFollowCancellation()
                && hasExpiredSecond(entry.readRequestId(transaction))))) {
      return CommitRefusals.EXPIRED_ATTEMPT;
    }
    return attempt.epoch() < getEpoch(attempt.writerId())
        ? CommitRefusals.SUPERSEDED_ATTEMPT
        : null;
  }

  /** Records that {@code attempt} has committed at {@code position}. */
  void recordEpoch(@Nullable CommitAttempt attempt, long position) {
    if (attempt != null && attempt.epoch() > getEpoch(attempt.writerId())) {
      putEpoch(attempt.writerId(), new WriterEpoch(attempt.epoch(), position));
    }
  }

  private boolean hasExpiredSecond(RequestId id) {
    long second = id.getGeneratedSecond();
    return second != RequestId.NO_TIME && expiredIdRanges.containsSecond(second);
  }

  private void putEpoch(long writerId, WriterEpoch epoch) {
    removeEpoch(writerId);
    epochs.put(writerId, epoch);
    epochHashSum += hashEpoch(writerId, epoch);
  }

  private void removeEpoch(long writerId) {
    WriterEpoch epoch = epochs.remove(writerId);
    if (epoch != null) {
      epochHashSum -= hashEpoch(writerId, epoch);
    }
  }

  private static long hashEpoch(long writerId, WriterEpoch epoch) {
    return Hashing.komihash5_0().hashLongLongLongToLong(writerId, epoch.epoch, epoch.position);
  }

  private long getEpoch(long writerId) {
    WriterEpoch last = epochs.get(writerId);
    return last == null ? 0 : last.epoch;
  }

  private void recordDroppedId(RequestId id, long position) {
    forgottenThrough = Math.max(forgottenThrough, position);
    if (id.getGeneratedSecond() != RequestId.NO_TIME) {
      expiredIdRanges.addSecond(id.getGeneratedSecond());
    }
  }
}
