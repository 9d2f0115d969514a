package dev.fencecache.core.data;

import org.jspecify.annotations.Nullable;

/**
 * The result of a durable commit. The arrays are parallel to the transaction's writes.
 *
 * @param position at or after the commit's own position
 * @param exact whether {@code position} is the commit's own and no later transaction writes these
 *     keys at it; only then may the written values be offered as fills
 * @param versions the version of each write, deletes included
 * @param slotSequences the {@link OutboxRecord#slotSequence} of each write
 * @param indirectKeyHashes has the hash of each other key that the commit wrote, through a view,
 *     trigger or cascade, and of each view key that can show a written row, for which {@link
 *     Key#computePrefixHash} may stand; null if that can be any key
 * @param indirectPosition from which those keys reflect the commit; at or after {@code position}
 */
public record Receipt(
    long historyId,
    long position,
    boolean exact,
    long[] versions,
    long[] slotSequences,
    long @Nullable [] indirectKeyHashes,
    long indirectPosition) {
  public static final int MAX_INDIRECT_KEY_COUNT = 1000;
  private static final long[] NO_KEY_HASHES = new long[0];

  /** Creates the receipt of a commit that wrote only its transaction's keys. */
  public Receipt(
      long historyId, long position, boolean exact, long[] versions, long[] slotSequences) {
    this(historyId, position, exact, versions, slotSequences, NO_KEY_HASHES);
  }

  /** Creates the receipt of a commit whose indirect keys are written together with its rows. */
  public Receipt(
      long historyId,
      long position,
      boolean exact,
      long[] versions,
      long[] slotSequences,
      long @Nullable [] indirectKeyHashes) {
    this(historyId, position, exact, versions, slotSequences, indirectKeyHashes, position);
  }

  public Receipt withIndirectPosition(long laterPosition) {
    return new Receipt(
        historyId, position, exact, versions, slotSequences, indirectKeyHashes, laterPosition);
  }

  /** Returns the invalidation for {@code write}, the transaction's write at {@code index}. */
  public OutboxRecord toRecord(int index, Write write) {
    return new OutboxRecord(position, write.key(), slotSequences[index]);
  }

  /** Returns the row that {@code write}, at {@code index}, produced. Requires {@code exact}. */
  public Answer toAnswer(int index, Write write) {
    if (!exact) {
      throw new IllegalStateException(
          "the inexact receipt with position=" + position + " proves no answer");
    }
    long version = write.value() == null ? Answer.NO_VERSION : versions[index];
    return new Answer(historyId, write.value(), version, position, position);
  }
}
