package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.PrefixKeys;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.outbox.Outbox;
import dev.fencecache.postgres.jdbc.Row;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable batches of one history, in the memory of the primary's origin. It numbers each slot's
 * writes, which SQL cannot do because it does not know the key hash. The numbering is a function of
 * the checkpoint and the batches, so a restarted origin repeats it.
 *
 * <p>A large batch is loaded in several queries, so that probes need not wait for it. Until then
 * the outbox ends before the head. Confined to the event loop.
 */
final class BatchLog {
  private static final int MAX_INDEXED_WRITE_COUNT = 100_000;

  /**
   * How far the log is loaded.
   *
   * @param lastWrite where {@code fencecache.read_pages} resumes; empty at the end of a batch
   */
  record Cursor(long position, String lastWrite) {
    boolean isBetweenBatches() {
      return lastWrite.isEmpty();
    }
  }

  /**
   * The writes at one position.
   *
   * @param writeIds parallel to {@code keys}
   * @param prefixes every key with one of them counts as written
   * @param causes parallel to {@code prefixes}
   */
  record Page(
      Cursor end, List<Key> keys, long[] writeIds, List<String> prefixes, List<String> causes) {
    /** Decodes a row of {@code fencecache.read_pages}. */
    static Page decodeRow(Row row) {
      return new Page(
          new Cursor(
              row.getLong("page_position"),
              row.isNull("next_cursor") ? "" : row.getString("next_cursor")),
          row.getStrings("keys").stream().map(Key::of).toList(),
          row.getLongs("write_ids"),
          row.getStrings("prefixes"),
          row.getStrings("causes"));
    }
  }

  /**
   * Where one write is in the log.
   *
   * @param isLast whether no later write to its key can have this position
   */
  record SequencedWrite(long position, long slotSequence, boolean isLast) {}

  /** Concurrent writes to different keys can have the same id. */
  private record IndexKey(Key key, long writeId) {}

  private final LinkedHashMap<IndexKey, SequencedWrite> writesById = new LinkedHashMap<>();
  private final FrequentKeys frequentKeys = new FrequentKeys();
  private final Lineage lineage;
  private final Outbox outbox;
  private LogPosition head;
  private Cursor cursor;
  private long lastPrefixPosition;

  BatchLog(Lineage lineage, long checkpointPosition, long[] slotCounts) {
    this.lineage = lineage;
    this.head = new LogPosition(lineage.historyId(), checkpointPosition);
    this.cursor = new Cursor(checkpointPosition, "");
    this.outbox = new Outbox(checkpointPosition, Arrays.copyOf(slotCounts, Key.SLOT_COUNT));
  }

  Lineage getLineage() {
    return lineage;
  }

  /** Returns the position of the last durable batch. */
  LogPosition getHead() {
    return head;
  }

  /** Returns the last position at which all keys with some prefix count as written, or 0. */
  long getLastPrefixPosition() {
    return lastPrefixPosition;
  }

  Cursor getCursor() {
    return cursor;
  }

  /** Returns whether the cursor has reached the head. */
  boolean isLoaded() {
    return cursor.position >= head.position();
  }

  /** Returns the records from the checkpoint through {@link #getCursor}. */
  Outbox getOutbox() {
    return outbox;
  }

  FrequentKeys getFrequentKeys() {
    return frequentKeys;
  }

  /** Returns null while a batch is partly loaded. */
  @Nullable SlotCounts createCheckpoint() {
    return cursor.isBetweenBatches()
        ? new SlotCounts(head.historyId(), cursor.position, SlotSet.ALL, outbox.copySlotCounts())
        : null;
  }

  /** Returns null for a write that is unsequenced, old or in a large batch. */
  @Nullable SequencedWrite findWrite(Key key, long writeId) {
    return writesById.get(new IndexKey(key, writeId));
  }

  /**
   * Returns {@code answer} with the key's fence as its {@code validFrom}, if that is lower. An
   * absent row has no version, so only this tells a reader that it has stayed absent between two
   * reads.
   */
  Answer lowerValidFrom(Key key, Answer answer) {
    if (answer.historyId() != head.historyId() || answer.validFrom() > cursor.position) {
      return answer;
    }
    long validFrom = Math.min(answer.validFrom(), outbox.findFence(key, 0));
    return new Answer(
        answer.historyId(), answer.value(), answer.version(), validFrom, answer.validThrough());
  }

  void advanceHead(long position) {
    head = new LogPosition(head.historyId(), Math.max(head.position(), position));
  }

  void appendPage(Page page) {
    long position = page.end.position;
    boolean isWholeBatch = cursor.isBetweenBatches() && page.end.isBetweenBatches();
    // Each prefix but the last has its own position, unless schema format 3 wrote the batch.
    int earlyPrefixCount =
        Math.clamp(page.prefixes.size() - 1, 0, Math.toIntExact(position - cursor.position - 1));
    for (int index = 0; index < earlyPrefixCount; index++) {
      addPrefixRecords(position - earlyPrefixCount + index, page.prefixes.get(index));
    }
    var lastIds = new HashMap<Key, Long>();
    if (isWholeBatch && page.prefixes.isEmpty()) {
      for (int index = 0; index < page.keys.size(); index++) {
        lastIds.merge(page.keys.get(index), page.writeIds[index], Math::max);
      }
    }
    for (int index = 0; index < page.keys.size(); index++) {
      Key key = page.keys.get(index);
      long writeId = page.writeIds[index];
      long slotSequence = outbox.addRecord(position, key, false);
      frequentKeys.countWrite(key);
      if (isWholeBatch) {
        writesById.put(
            new IndexKey(key, writeId),
            new SequencedWrite(position, slotSequence, lastIds.getOrDefault(key, 0L) == writeId));
      }
    }
    for (String prefix : page.prefixes.subList(earlyPrefixCount, page.prefixes.size())) {
      addPrefixRecords(position, prefix);
    }
    while (writesById.size() > MAX_INDEXED_WRITE_COUNT) {
      writesById.pollFirstEntry();
    }
    cursor = page.end;
    advanceHead(position);
  }

  private void addPrefixRecords(long position, String prefix) {
    lastPrefixPosition = position;
    PrefixKeys.createKeys(prefix.getBytes(UTF_8))
        .forEach(key -> outbox.addRecord(position, key, false));
  }
}
