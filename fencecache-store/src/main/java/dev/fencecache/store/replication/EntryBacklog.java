package dev.fencecache.store.replication;

import dev.fencecache.store.state.AppliedEntry;
import dev.fencecache.store.state.LogEntry;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest applied entry, and as many before it as fit a byte limit.
 *
 * <p>Their bytes are copied into a ring of reused pages. The original arrays would live just long
 * enough to be promoted, and each old-generation collection has to mark every row.
 */
final class EntryBacklog {
  private static final int MAX_PAGE_BYTES = 64_000;

  /** An entry and the local time at which it was applied. */
  record TimedEntry(AppliedEntry entry, long appliedAtNanos) {}

  private record StoredEntry(
      long through,
      BitSet skippedTransactions,
      long appliedAtNanos,
      long offset,
      int length,
      int byteCount) {}

  private final long maxBytes;
  private final int pageBytes;
  private final byte[] @Nullable [] pages;
  private final SequencedMap<Long, StoredEntry> entriesByAfter = new LinkedHashMap<>();
  private @Nullable TimedEntry latest;
  private long byteCount;
  private long endOffset;

  EntryBacklog(long maxBytes) {
    this.maxBytes = maxBytes;
    this.pageBytes = Math.clamp(maxBytes, 1, MAX_PAGE_BYTES);
    this.pages = new byte[Math.toIntExact(Math.ceilDiv(maxBytes, pageBytes))][];
  }

  void addEntry(AppliedEntry entry, long appliedAtNanos) {
    latest = new TimedEntry(entry, appliedAtNanos);
    while (!entriesByAfter.isEmpty() && byteCount + entry.getByteCount() > maxBytes) {
      byteCount -= entriesByAfter.pollFirstEntry().getValue().byteCount;
    }
    if (entry.getByteCount() <= maxBytes) {
      byte[] bytes = entry.entry().bytes();
      entriesByAfter.put(
          entry.after(),
          new StoredEntry(
              entry.through(),
              entry.skippedTransactions(),
              appliedAtNanos,
              endOffset,
              bytes.length,
              entry.getByteCount()));
      copyBytes(bytes, endOffset, /* toPages= */ true);
      endOffset += bytes.length;
      byteCount += entry.getByteCount();
    }
  }

  /** Returns the entry that follows the position {@code after}, if it is retained. */
  @Nullable TimedEntry findEntry(long after) {
    if (latest != null && latest.entry.after() == after) {
      return latest;
    }
    StoredEntry stored = entriesByAfter.get(after);
    if (stored == null) {
      return null;
    }
    byte[] bytes = new byte[stored.length];
    copyBytes(bytes, stored.offset, /* toPages= */ false);
    return new TimedEntry(
        new AppliedEntry(after, stored.through, new LogEntry(bytes), stored.skippedTransactions),
        stored.appliedAtNanos);
  }

  long getByteCount() {
    return byteCount;
  }

  void clear() {
    entriesByAfter.clear();
    latest = null;
    byteCount = 0;
  }

  private void copyBytes(byte[] bytes, long ringOffset, boolean toPages) {
    for (int offset = 0; offset < bytes.length; ) {
      int pageIndex = (int) (((ringOffset + offset) / pageBytes) % pages.length);
      int pageOffset = (int) ((ringOffset + offset) % pageBytes);
      int length = Math.min(bytes.length - offset, pageBytes - pageOffset);
      byte[] page = pages[pageIndex];
      if (page == null) {
        page = new byte[pageBytes];
        pages[pageIndex] = page;
      }
      if (toPages) {
        System.arraycopy(bytes, offset, page, pageOffset, length);
      } else {
        System.arraycopy(page, pageOffset, bytes, offset, length);
      }
      offset += length;
    }
  }
}
