package dev.fencecache.server.cache.entries;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.KeyFilter;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.data.ValueEdits;
import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import java.lang.foreign.MemorySegment;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds entries, their index and the eviction state in one fixed block of memory.
 *
 * <p>Eviction is S3-FIFO, and its two queues are the memory itself. Once the main ring is full, a
 * new key enters the probation ring and is evicted at its tail unless it was read, so a scan cannot
 * displace the main ring. The main ring's tail is compacted to its head; an entry there is evicted
 * only if the ring is full and the entry was not read recently.
 *
 * <p>A spare entry, such as a second copy or a written value that has no reader, uses only memory
 * that the other entries do not need, and is evicted first. A read makes it an ordinary entry. An
 * outdated entry has that priority too, and only {@link #findBase} returns it.
 *
 * <p>An address is valid until the next call that adds or removes an entry. Not thread-safe.
 */
public final class EntryStore {
  /** The address of an entry that does not exist. */
  public static final long NO_ENTRY = 0;

  /** The cursor that {@link #scanSlot} returns after a slot's last entry. */
  public static final int END_CURSOR = -1;

  /** The highest result of {@link #getReadCount}. */
  public static final int MAX_FREQUENCY = 3;

  public static final long MIN_MEMORY_BYTES = 1024;
  public static final long MAX_MEMORY_BYTES = 1L << EntryIndex.ADDRESS_BITS;

  private static final int GHOST_MEMORY_DIVISOR = 512;
  private static final int PROBATION_MEMORY_DIVISOR = 16;

  // Compaction copies live / (1 - live) bytes per byte written, so above this share it evicts.
  private static final int MAX_LIVE_PERCENT = 90;

  // Bounds the pause of one insertion to a few milliseconds.
  private static final long MAX_COMPACTION_BYTES = 8L << 20;

  private final Records records;
  private final GhostFilter ghostFilter;
  private final RecordRing probationRing;
  private final RecordRing mainRing;
  private final EntryIndex index;
  private final PendingPrefixes pendingPrefixes;
  private final long ghostBytes;
  private final long maxMainLiveBytes;
  private final Counter evictionCounter;
  private final Counter oversizeCounter;
  private final Counter skippedSpareCounter;
  private SlotSet sourcedSlots = SlotSet.of();
  private long entryCount;

  // Includes spare entries that were read, until a tail reaches them: reads run concurrently.
  private long spareBytes;

  /** Creates an empty store in {@code memory}, whose contents can be arbitrary. */
  public EntryStore(MemorySegment memory, Metrics metrics) {
    ghostBytes = memory.byteSize() / GHOST_MEMORY_DIVISOR;
    long mainAddress = ghostBytes + memory.byteSize() / PROBATION_MEMORY_DIVISOR;
    records = new Records(new StoreMemory(memory));
    ghostFilter = new GhostFilter(memory.asSlice(0, ghostBytes));
    probationRing = new RecordRing(records, ghostBytes, mainAddress);
    mainRing = new RecordRing(records, mainAddress, memory.byteSize());
    index = new EntryIndex(records, mainRing);
    pendingPrefixes = new PendingPrefixes(records);
    maxMainLiveBytes = mainRing.getCapacityBytes() * MAX_LIVE_PERCENT / 100;
    evictionCounter = metrics.getCounter("evicted_keys_total");
    oversizeCounter = metrics.getCounter("oversize_entries_total");
    skippedSpareCounter = metrics.getCounter("fills_total", "outcome", "no_memory");
  }

  /**
   * Sets the slots that are filled from another zone. Their entries stay spare while the store is
   * not full, because the eviction of an owner's entry costs a database read.
   */
  public void setSourcedSlots(SlotSet slots) {
    sourcedSlots = slots;
  }

  /** Returns the address of the entry for {@code key}, or {@link #NO_ENTRY}. */
  public long findEntry(Key key) {
    long address = findBase(key);
    return address == NO_ENTRY || isOutdated(address) ? NO_ENTRY : address;
  }

  /** Like {@link #findEntry}, but the entry can be an outdated one. */
  public long findBase(Key key) {
    long address = findRecord(key);
    return address == NO_ENTRY || pendingPrefixes.coversEntry(key.getSlot(), address)
        ? NO_ENTRY
        : address;
  }

  private long findRecord(Key key) {
    int slot = key.getSlot();
    int tag = EntryIndex.computeTag(key.getHash());
    int cellIndex = EntryIndex.NO_CELL;
    while ((cellIndex = index.findCell(slot, tag, cellIndex)) != EntryIndex.NO_CELL) {
      long address = index.getAddress(slot, cellIndex);
      if (records.hasKey(address, key.getBytes())) {
        return address;
      }
    }
    return NO_ENTRY;
  }

  /** Returns the key of an entry whose {@link Key#getHash} is {@code keyHash}. */
  public @Nullable Key findKey(long keyHash) {
    int slot = Key.computeSlot(keyHash);
    int tag = EntryIndex.computeTag(keyHash);
    int cellIndex = EntryIndex.NO_CELL;
    while ((cellIndex = index.findCell(slot, tag, cellIndex)) != EntryIndex.NO_CELL) {
      long address = index.getAddress(slot, cellIndex);
      Key key = records.readKey(address);
      if (key.getHash() == keyHash && isReadable(slot, address)) {
        return key;
      }
    }
    return null;
  }

  public EntryPrefetcher createPrefetcher() {
    return new EntryPrefetcher(records, index);
  }

  public long getValidThrough(long address) {
    return records.getValidThrough(address);
  }

  /** Returns the entry's size, with its key and header. */
  public int getEntryBytes(long address) {
    return records.getSize(address);
  }

  public Key readKey(long address) {
    return records.readKey(address);
  }

  /** Copies the entry into an answer with the given {@code historyId} and {@code validThrough}. */
  public Answer readAnswer(long address, long historyId, long validThrough) {
    return borrowHit(address, 0, historyId, validThrough).toMessage().answer();
  }

  /**
   * Like {@link #readAnswer}, with a view of the value that is valid as long as {@code address}.
   */
  public BorrowedHit borrowHit(long address, long callId, long historyId, long validThrough) {
    return records.borrowHit(address, callId, historyId, validThrough);
  }

  /** Returns whether the entry was read, or was requested and memory is not scarce. */
  public boolean hasReaders(long address) {
    return records.getFrequency(address) > 0 || (!isFull() && !isUnreadSpare(address));
  }

  /** Returns how often the entry was read recently, up to 3. */
  public int getReadCount(long address) {
    return records.getFrequency(address);
  }

  /** Returns how often the key has been refreshed since its last read. */
  public int getUnreadRefreshCount(long address) {
    return records.getFrequency(address) > 0 ? 0 : records.getRefreshCount(address);
  }

  /** Sets the result of {@link #getUnreadRefreshCount} for a new entry. */
  public void setUnreadRefreshCount(long address, int count) {
    records.setRefreshCount(address, count);
  }

  /** Makes a new entry a spare one. In a full store it remains an ordinary one. */
  public void markUnread(long address) {
    if (!isFull() && records.getKind(address) == Records.ENTRY) {
      records.setKind(address, Records.SPARE_ENTRY);
      spareBytes += records.getSize(address);
    }
  }

  /** Counts a read of the entry, which protects it from eviction. */
  public void recordAccess(long address) {
    int frequency = records.getFrequency(address);
    if (frequency < MAX_FREQUENCY) {
      records.setFrequency(address, frequency + 1);
    }
  }

  /**
   * Replaces the entry for {@code key}. Returns false, leaving none, if it does not fit.
   *
   * @param requested whether a reader missed the key on this node. If not, the entry is a spare
   *     one, unless the key was read here before
   */
  public boolean putEntry(Key key, Answer answer, boolean requested) {
    long oldAddress = findRecord(key);
    boolean readBefore =
        (oldAddress == NO_ENTRY || isOutdated(oldAddress))
            ? ghostFilter.mightContainKey(key.getSlot(), EntryIndex.computeTag(key.getHash()))
            : !isUnreadSpare(oldAddress);
    if (oldAddress != NO_ENTRY) {
      removeEntry(oldAddress);
    }
    int slot = key.getSlot();
    boolean spare = staysSpare(slot) || (!requested && !readBefore);
    if (spare && isFull()) {
      skippedSpareCounter.increment();
      return false;
    }
    if (spare && requested) {
      ghostFilter.addKey(slot, EntryIndex.computeTag(key.getHash()));
    }
    int size = Records.computeEntryBytes(key, answer);
    if (size <= mainRing.getCapacityBytes() / 2 && reserveCell(slot)) {
      boolean admitted =
          readBefore
              || (spare ? fitsInMainRing(size) : fitsWithoutSpareEntries(size))
              || size > probationRing.getCapacityBytes() / 2;
      // A written key's new value usually has the size of its old one.
      long address = admitted && fitsInMainRing(size) ? mainRing.reuseRecord(size) : -1;
      if (address < 0) {
        address = admitted ? allocateInMainRing(size) : allocateInProbationRing(size);
      }
      if (address != NO_ENTRY) {
        records.writeEntry(address, spare ? Records.SPARE_ENTRY : Records.ENTRY, key, answer);
        spareBytes += spare ? size : 0;
        index.insertEntry(address);
        entryCount++;
        return true;
      }
      index.releaseCell(slot);
    }
    oversizeCounter.increment();
    return false;
  }

  /**
   * Removes the entry of the key with {@code keyHash} if its {@code validThrough} is below {@code
   * position}. On a hash collision, another key's entry can be removed too.
   */
  public void invalidateEntry(long keyHash, long position) {
    invalidateEntry(keyHash, position, Integer.MAX_VALUE);
  }

  /** Keeps such an entry as an outdated one, if it has had {@code minBaseReadCount} reads. */
  public void invalidateEntry(long keyHash, long position, int minBaseReadCount) {
    int slot = Key.computeSlot(keyHash);
    int tag = EntryIndex.computeTag(keyHash);
    int cellIndex = EntryIndex.NO_CELL;
    while ((cellIndex = index.findCell(slot, tag, cellIndex)) != EntryIndex.NO_CELL) {
      long address = index.getAddress(slot, cellIndex);
      if (records.getValidThrough(address) < position && !isOutdated(address)) {
        if (hasReaders(address)) {
          ghostFilter.addKey(slot, tag);
        }
        if (getReadCount(address) >= minBaseReadCount
            && records.getSize(address) <= ValueEdits.MAX_VALUE_BYTES) {
          markOutdated(address);
        } else {
          removeEntry(address);
          // The removal shifts cells, so the search starts again.
          cellIndex = EntryIndex.NO_CELL;
        }
      }
    }
  }

  /**
   * Hides the slot's entries with {@code prefix} that are not proven through {@code position}. It
   * visits no entry; {@link #sweepPrefixes} frees them.
   */
  public void invalidatePrefix(int slot, byte[] prefix, long position) {
    pendingPrefixes.addPrefix(slot, prefix, position);
  }

  /**
   * Frees the entries that {@link #invalidatePrefix} has hidden, slot by slot, until it has visited
   * {@code maxEntryCount} entries. Returns whether none remains.
   */
  public boolean sweepPrefixes(long maxEntryCount) {
    for (long visitedCount = 0; visitedCount < maxEntryCount; ) {
      int slot = pendingPrefixes.findSlot();
      if (slot == PendingPrefixes.NO_SLOT) {
        return true;
      }
      visitedCount += index.getEntryCount(slot);
      removeEntries(slot, address -> pendingPrefixes.coversEntry(slot, address));
      pendingPrefixes.removeSlot(slot);
    }
    return false;
  }

  /**
   * Removes the slot's entries that can hold a write after {@code position}, and caps the proof of
   * the others there.
   */
  public void rewindSlot(int slot, long position) {
    // A pending prefix's position can be lost too, and would hide the new history's entries.
    sweepPrefixes(Long.MAX_VALUE);
    removeEntries(
        slot,
        address -> {
          records.setValidThrough(address, Math.min(position, records.getValidThrough(address)));
          return records.getValidFrom(address) > position;
        });
  }

  public void clearSlot(int slot) {
    removeEntries(slot, _ -> true);
  }

  private void removeEntries(int slot, LongPredicate condition) {
    for (int cellIndex = 0; cellIndex < index.getCellCount(slot); ) {
      long address = index.getAddress(slot, cellIndex);
      if (address != NO_ENTRY && condition.test(address)) {
        // The removal can shift a later entry into this cell.
        removeEntry(address);
      } else {
        cellIndex++;
      }
    }
    index.freeTableIfEmpty(slot);
  }

  /**
   * Passes the addresses of a slot's entries to {@code visitor} until it returns false. A scan that
   * spans changes to the store can skip or repeat entries.
   *
   * @param cursor 0, or the result of the previous call
   * @return the cursor at which to continue, or {@link #END_CURSOR}
   */
  public int scanSlot(int slot, int cursor, LongPredicate visitor) {
    for (int cellIndex = cursor; cellIndex < index.getCellCount(slot); cellIndex++) {
      long address = index.getAddress(slot, cellIndex);
      if (address != NO_ENTRY && isReadable(slot, address) && !visitor.test(address)) {
        return cellIndex + 1;
      }
    }
    return END_CURSOR;
  }

  /** Adds the slot's keys, including outdated ones. */
  public void addKeys(int slot, KeyFilter filter) {
    index.addTags(slot, filter);
  }

  public long getEntryCount() {
    return entryCount;
  }

  public int getEntryCount(int slot) {
    return index.getEntryCount(slot);
  }

  /** Returns the size of the entries, their index and the eviction state. */
  public long getUsedBytes() {
    return ghostBytes + probationRing.getLiveBytes() + mainRing.getLiveBytes();
  }

  /** Returns about how much of {@link #getUsedBytes} belongs to spare entries. */
  public long getSpareBytes() {
    return spareBytes;
  }

  /** Returns whether the entries that were requested leave no memory for spare ones. */
  public boolean isFull() {
    return computeRequestedBytes() > maxMainLiveBytes;
  }

  private long computeRequestedBytes() {
    return mainRing.getLiveBytes() + probationRing.getLiveBytes() - spareBytes;
  }

  private boolean isUnreadSpare(long address) {
    return isOutdated(address) || (isSpare(address) && records.getFrequency(address) == 0);
  }

  private boolean staysSpare(int slot) {
    return sourcedSlots.contains(slot) && !isFull();
  }

  private boolean isSpare(long address) {
    return records.getKind(address) == Records.SPARE_ENTRY || isOutdated(address);
  }

  private boolean isOutdated(long address) {
    return records.getKind(address) == Records.OUTDATED_ENTRY;
  }

  private boolean isReadable(int slot, long address) {
    return !isOutdated(address) && !pendingPrefixes.coversEntry(slot, address);
  }

  private void markOutdated(long address) {
    spareBytes += isSpare(address) ? 0 : records.getSize(address);
    records.setKind(address, Records.OUTDATED_ENTRY);
    entryCount--;
  }

  private boolean reserveCell(int slot) {
    int cellCount = index.computeRequiredCellCount(slot);
    if (cellCount != index.getCellCount(slot)) {
      long tableAddress = allocateInMainRing(Records.computeTableBytes(cellCount));
      if (tableAddress == NO_ENTRY) {
        return false;
      }
      index.resizeTable(slot, tableAddress, cellCount);
    }
    index.reserveCell(slot);
    return true;
  }

  private boolean fitsInMainRing(int size) {
    return mainRing.getLiveBytes() + size <= maxMainLiveBytes;
  }

  private boolean fitsWithoutSpareEntries(int size) {
    return fitsInMainRing(size) || computeRequestedBytes() + size <= maxMainLiveBytes;
  }

  private long allocateInProbationRing(int size) {
    while (probationRing.getAppendableBytes() < size) {
      long address = probationRing.getTailAddress();
      if (records.isEntry(address)) {
        int tailSize = records.getSize(address);
        boolean promoted = records.getFrequency(address) > 0 || fitsInMainRing(tailSize);
        long newAddress = promoted ? allocateInMainRing(tailSize) : NO_ENTRY;
        if (newAddress == NO_ENTRY) {
          if (!isUnreadSpare(address)) {
            ghostFilter.addKey(records.getSlot(address), records.getTag(address));
          }
          evictEntry(address);
        } else {
          moveRecord(address, newAddress);
        }
      }
      probationRing.removeTail();
    }
    return probationRing.appendRecord(size);
  }

  /** Returns the address for a new record, or {@link #NO_ENTRY} if tables leave too little room. */
  private long allocateInMainRing(int size) {
    compactIncrementally(size);
    long maxScannedBytes = MAX_COMPACTION_BYTES + 2 * mainRing.getCapacityBytes();
    for (long scannedBytes = 0; mainRing.getAppendableBytes() < size; ) {
      if (size > mainRing.getCapacityBytes() || scannedBytes > maxScannedBytes) {
        return NO_ENTRY;
      }
      long address = mainRing.getTailAddress();
      boolean forced = scannedBytes > MAX_COMPACTION_BYTES;
      if (records.isEntry(address) && (forced || !fitsWithoutSpareEntries(size))) {
        int frequency = records.getFrequency(address);
        if (forced || frequency == 0) {
          evictEntry(address);
        } else {
          clearSpareFlag(address);
          records.setFrequency(address, frequency - 1);
        }
      }
      scannedBytes += advanceMainTail(size);
    }
    return mainRing.appendRecord(size);
  }

  /**
   * Keeps part of the unused memory appendable, with work in proportion to {@code size}, so that no
   * single insertion has to move a long run of live records.
   */
  private void compactIncrementally(int size) {
    if (!fitsWithoutSpareEntries(size)) {
      return;
    }
    long targetBytes =
        (mainRing.getCapacityBytes() - Math.min(mainRing.getLiveBytes(), maxMainLiveBytes)) / 3;
    if (mainRing.getAppendableBytes() >= targetBytes) {
      return;
    }
    long budgetBytes =
        Math.min(MAX_COMPACTION_BYTES, size * (mainRing.getCapacityBytes() / targetBytes));
    while (budgetBytes > 0 && mainRing.getAppendableBytes() < targetBytes) {
      budgetBytes -= advanceMainTail(size);
    }
  }

  /**
   * Drops the main ring's oldest record if it is dead, or if it is a spare entry and {@code
   * requiredBytes} do not fit. Otherwise moves it. Returns its size.
   */
  private int advanceMainTail(int requiredBytes) {
    long address = mainRing.getTailAddress();
    int size = records.getSize(address);
    if (records.getKind(address) == Records.TABLE) {
      index.freeTableIfEmpty(records.getSlot(address));
    } else if (isUnreadSpare(address)) {
      if (!fitsInMainRing(requiredBytes)) {
        evictEntry(address);
      }
    } else if (!isSpare(address) || !staysSpare(records.getSlot(address))) {
      clearSpareFlag(address);
    } else if (!fitsInMainRing(requiredBytes)) {
      records.setFrequency(address, records.getFrequency(address) - 1);
    }
    mainRing.removeTail();
    if (records.getKind(address) != Records.DEAD) {
      moveRecord(address, mainRing.appendRecord(size));
    }
    return size;
  }

  private void moveRecord(long oldAddress, long newAddress) {
    records.copyRecord(oldAddress, newAddress);
    index.relocateRecord(oldAddress, newAddress);
  }

  private void evictEntry(long address) {
    evictionCounter.add(isOutdated(address) ? 0 : 1);
    removeEntry(address);
  }

  private void clearSpareFlag(long address) {
    if (records.getKind(address) == Records.SPARE_ENTRY) {
      records.setKind(address, Records.ENTRY);
      spareBytes -= records.getSize(address);
    }
  }

  private void removeEntry(long address) {
    spareBytes -= isSpare(address) ? records.getSize(address) : 0;
    entryCount -= isOutdated(address) ? 0 : 1;
    index.removeEntry(address);
    (mainRing.containsAddress(address) ? mainRing : probationRing).freeRecord(address);
  }
}
