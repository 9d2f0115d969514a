package dev.fencecache.server.cache;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.KeyFilter;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.PrefixKeys;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.data.ValueEdits;
import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.server.cache.entries.EntryPrefetcher;
import dev.fencecache.server.cache.entries.EntryStore;
import dev.fencecache.server.cache.feed.FeedSource;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The entries, fences and streams of one history, and the rules that prove an entry fresh.
 *
 * <p>Invariant: no write to a key has a position in {@code (fence(key), appliedPosition]}. A slot
 * without a stream still stores entries, which prove only their own {@code validThrough}.
 */
final class CacheState implements FeedSource {
  /** The applied position of a slot without a stream. */
  static final long NO_STREAM = -1;

  private final FenceTable fences;
  private final EntryStore entries;
  private final @Nullable SlotStream[] streams = new SlotStream[Key.SLOT_COUNT];
  private final @Nullable SlotSequence[] sequences = new SlotSequence[Key.SLOT_COUNT];
  private final Counter storedFillCounter;
  private final Counter rejectedFillCounter;
  private final Counter redundantFillCounter;
  private final Counter streamRestartCounter;
  private Consumer<OutboxRecord> writeListener = _ -> {};
  private Runnable prefixListener = () -> {};
  private LongToIntFunction minBaseReadCounts = _ -> Integer.MAX_VALUE;
  private long historyId;

  // At or after validFrom and validThrough of every entry.
  private long highestEntryPosition;

  /** Creates an empty state in {@code memory}, which an earlier state must no longer use. */
  CacheState(long historyId, MemorySegment memory, int fenceCapacity, Metrics metrics) {
    this.historyId = historyId;
    long fenceBytes = FenceTable.computeMemoryBytes(fenceCapacity);
    fences = new FenceTable(memory.asSlice(0, fenceBytes), fenceCapacity, metrics);
    entries = new EntryStore(memory.asSlice(fenceBytes), metrics);
    storedFillCounter = metrics.getCounter("fills_total", "outcome", "stored");
    rejectedFillCounter = metrics.getCounter("fills_total", "outcome", "rejected");
    redundantFillCounter = metrics.getCounter("fills_total", "outcome", "redundant");
    streamRestartCounter = metrics.getCounter("slot_stream_restarts_total");
    metrics.registerGauge("memory_spare_bytes", () -> (double) entries.getSpareBytes());
    metrics.registerGauge("fences", fences::getFenceCount);
    metrics.registerGauge("entries", () -> (double) entries.getEntryCount());
    metrics.registerGauge(
        "memory_used_bytes", () -> (double) (fenceBytes + entries.getUsedBytes()));
  }

  @Override
  public long getHistoryId() {
    return historyId;
  }

  /**
   * Moves to the history of {@code lineage}, without whatever depends on a position after the fork.
   *
   * @return false if nothing can be kept; the state must then be discarded
   */
  boolean tryAdoptHistory(Lineage lineage) {
    long highestPosition =
        IntStream.range(0, Key.SLOT_COUNT)
            .mapToLong(this::getAppliedPosition)
            .reduce(Math.max(highestEntryPosition, fences.findHighestFence()), Math::max);
    long retainedPosition =
        lineage.findRetainedPosition(new LogPosition(historyId, highestPosition));
    if (retainedPosition <= 0) {
      return false;
    }
    if (retainedPosition < highestPosition) {
      rewindTo(retainedPosition);
    }
    historyId = lineage.historyId();
    return true;
  }

  private void rewindTo(long position) {
    fences.rewindTo(position);
    highestEntryPosition = position;
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      entries.rewindSlot(slot, position);
      // The new history gives the sequences of lost writes to other writes.
      sequences[slot] = null;
      SlotStream stream = streams[slot];
      if (stream != null) {
        stream.rewindTo(position);
      }
    }
  }

  EntryPrefetcher createPrefetcher() {
    return entries.createPrefetcher();
  }

  long getFence(Key key) {
    return fences.getFence(key.getHash());
  }

  @Override
  public long getAppliedPosition(int slot) {
    SlotStream stream = streams[slot];
    return stream == null ? NO_STREAM : stream.getAppliedPosition();
  }

  SlotSequence getSequence(int slot) {
    SlotSequence sequence = sequences[slot];
    if (sequence == null) {
      sequence = new SlotSequence();
      sequences[slot] = sequence;
    }
    return sequence;
  }

  int getEntryCount(int slot) {
    return entries.getEntryCount(slot);
  }

  void setSourcedSlots(SlotSet slots) {
    entries.setSourcedSlots(slots);
  }

  void addKeys(int slot, KeyFilter filter) {
    entries.addKeys(slot, filter);
  }

  @Override
  public int getEntryBytes(Key key) {
    long address = entries.findEntry(key);
    return address == EntryStore.NO_ENTRY ? 0 : entries.getEntryBytes(address);
  }

  @Override
  public @Nullable Answer readEntry(Key key, long floor) {
    BorrowedHit hit = findHit(0, key, floor);
    return hit == null ? null : hit.toMessage().answer();
  }

  /** Like {@link #readEntry}, as the reply to {@code callId} and without the copy. */
  @Nullable BorrowedHit findHit(long callId, Key key, long floor) {
    long address = entries.findEntry(key);
    if (address == EntryStore.NO_ENTRY) {
      return null;
    }
    long validThrough = computeValidThrough(key.getSlot(), address);
    if (validThrough < floor) {
      return null;
    }
    entries.recordAccess(address);
    return entries.borrowHit(address, callId, historyId, validThrough);
  }

  /**
   * Registers the listener that gets each record before it is applied, unless the stream has passed
   * it.
   */
  void setWriteListener(Consumer<OutboxRecord> listener) {
    writeListener = listener;
  }

  /** Registers the listener that is told when {@link #sweepPrefixes} has work. */
  void setPrefixListener(Runnable listener) {
    prefixListener = listener;
  }

  /** See {@link EntryStore#sweepPrefixes}. */
  boolean sweepPrefixes(long maxEntryCount) {
    return entries.sweepPrefixes(maxEntryCount);
  }

  /** Sets, by a key's hash, the reads after which its invalidated value stays for a delta. */
  void setMinBaseReadCounts(LongToIntFunction readCounts) {
    minBaseReadCounts = readCounts;
  }

  /**
   * Returns the key's entry even if it is outdated, provided that it has had {@code minReadCount}
   * reads. It has only the proof that it was stored with.
   */
  @Nullable Answer readBase(Key key, int minReadCount) {
    long address = entries.findBase(key);
    return address == EntryStore.NO_ENTRY
            || entries.getReadCount(address) < minReadCount
            || entries.getEntryBytes(address) > ValueEdits.MAX_VALUE_BYTES
        ? null
        : entries.readAnswer(address, historyId, entries.getValidThrough(address));
  }

  /**
   * Returns the refresh of {@code key}, or null unless it has an entry of at most {@code maxBytes}
   * that is likely to be read.
   */
  @Nullable Refresh createRefresh(Key key, int maxBytes) {
    long address = entries.findEntry(key);
    return address != EntryStore.NO_ENTRY
            && entries.getEntryBytes(address) <= maxBytes
            && entries.hasReaders(address)
        ? new Refresh(key, entries.getReadCount(address), entries.getUnreadRefreshCount(address))
        : null;
  }

  /**
   * Records that no reader has asked for the entry that {@code refresh} has stored. Once such
   * refreshes have cost as much as a miss, the entry is a spare one, which is not refreshed.
   */
  void recordUnreadRefresh(Refresh refresh) {
    long address = entries.findEntry(refresh.key());
    if (address != EntryStore.NO_ENTRY) {
      int count = Math.min(refresh.unreadCount() + 1, Refresh.REFRESHES_PER_MISS);
      entries.setUnreadRefreshCount(address, count);
      if (count == Refresh.REFRESHES_PER_MISS) {
        entries.markUnread(address);
      }
    }
  }

  /** Returns whether a miss of {@code key} is probably due to eviction, and not to a write. */
  boolean isCapacityMiss(Key key) {
    return entries.isFull() && getFence(key) <= getFenceFloor(key.getSlot());
  }

  /**
   * Offers an authentic answer of this history for storage, and returns whether it was stored.
   *
   * @param requested see {@link EntryStore#putEntry(Key, Answer, boolean)}
   */
  boolean fillEntry(Key key, Answer answer, boolean requested) {
    if (answer.validThrough() < getFence(key)) {
      rejectedFillCounter.increment();
      return false;
    }
    Answer proven = answer.extendThrough(getAppliedPosition(key.getSlot()));
    long address = entries.findEntry(key);
    if (address != EntryStore.NO_ENTRY
        && computeValidThrough(key.getSlot(), address) >= proven.validThrough()) {
      redundantFillCounter.increment();
      return false;
    }
    boolean stored = entries.putEntry(key, proven, requested);
    if (stored) {
      storedFillCounter.increment();
      highestEntryPosition =
          Math.max(highestEntryPosition, Math.max(proven.validFrom(), proven.validThrough()));
    }
    return stored;
  }

  /** Applies a write at or before {@code position} to the key with {@code keyHash}. */
  private void invalidateKey(long keyHash, long position) {
    fences.raiseFence(keyHash, position);
    entries.invalidateEntry(keyHash, position, minBaseReadCounts.applyAsInt(keyHash));
  }

  /** Applies a write that the stream, its writer or the primary reported, in any order. */
  void applyRecord(OutboxRecord record) {
    int slot = record.key().getSlot();
    if (record.position() <= getAppliedPosition(slot)) {
      getSequence(slot).markCompleteThrough(record.slotSequence());
    } else {
      writeListener.accept(record);
      invalidateKey(record.key().getHash(), record.position());
      byte[] prefix = PrefixKeys.findPrefix(record.key());
      if (prefix != null) {
        // Fences are kept by hash, so only the floor can stop older fills of the prefix's keys.
        fences.raiseFenceFloor(slot, record.position());
        entries.invalidatePrefix(slot, prefix, record.position());
        prefixListener.run();
      }
      getSequence(slot).markApplied(record.slotSequence());
    }
  }

  /** Starts a new stream after {@code position}, unless the slot's stream has reached it. */
  void ensureStreamReaches(int slot, long position) {
    if (position > getAppliedPosition(slot)) {
      if (streams[slot] != null) {
        streamRestartCounter.increment();
      }
      streams[slot] = new SlotStream(position);
      fences.raiseFenceFloor(slot, position);
    }
  }

  /** Advances the slot's stream, if any. The caller has applied every write in between. */
  void advanceStream(int slot, long completeThrough) {
    SlotStream stream = streams[slot];
    if (stream != null) {
      stream.advanceThrough(completeThrough);
    }
  }

  /** Drops the slot's entries and ends its stream. Its fences stay. */
  void dropSlot(int slot) {
    streams[slot] = null;
    sequences[slot] = null;
    entries.clearSlot(slot);
  }

  CacheMessage.SlotFences exportFences(long callId, int slot) {
    return new CacheMessage.SlotFences(
        callId,
        fences.getFenceFloor(slot),
        getAppliedPosition(slot),
        getSequence(slot).getCompleteSequence(),
        fences.listFences(slot));
  }

  @Override
  public long getFenceFloor(int slot) {
    return fences.getFenceFloor(slot);
  }

  @Override
  public long getRaisedFenceCount() {
    return fences.getRaisedCount();
  }

  @Override
  public boolean visitFencesAfter(long after, FenceVisitor visitor) {
    return fences.visitFencesAfter(after, visitor);
  }

  @Override
  public @Nullable Key findKey(long keyHash) {
    return entries.findKey(keyHash);
  }

  /** Applies a peer's fences of {@code slot} like a stream batch. */
  void importFences(int slot, CacheMessage.SlotFences source) {
    ensureStreamReaches(slot, source.fenceFloor());
    source.fences().forEach(fence -> invalidateKey(fence.keyHash(), fence.position()));
    advanceStream(slot, source.appliedPosition());
    getSequence(slot).markCompleteThrough(source.completeSequence());
  }

  /** Scans like {@link EntryStore#scanSlot}, without counting the entries as read. */
  int exportEntries(int slot, int cursor, Predicate<CacheMessage.Entry> visitor) {
    return entries.scanSlot(
        slot,
        cursor,
        address -> {
          Answer answer =
              entries.readAnswer(address, historyId, computeValidThrough(slot, address));
          return visitor.test(new CacheMessage.Entry(entries.readKey(address), answer));
        });
  }

  private long computeValidThrough(int slot, long address) {
    SlotStream stream = streams[slot];
    long validThrough = entries.getValidThrough(address);
    return stream == null ? validThrough : stream.extendValidThrough(validThrough);
  }
}
