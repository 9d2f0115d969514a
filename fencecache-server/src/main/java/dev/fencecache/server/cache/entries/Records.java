package dev.fencecache.server.cache.entries;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.BorrowedHit;

/**
 * The layout of the records in the store's memory. An address is an offset into that memory.
 *
 * <pre>
 * header: size (4) | kind (1) | frequency (1) | slot (2)
 * entry:  header | tag (4) | key length (2) | version, validFrom, validThrough (8 each)
 *         | refresh count (1) | key | value
 * table:  header | cells (8 each)
 * </pre>
 */
record Records(StoreMemory memory) {
  static final byte DEAD = 0;
  static final byte ENTRY = 1;
  static final byte TABLE = 2;

  /** An entry that no reader had requested from this node when it was stored. */
  static final byte SPARE_ENTRY = 3;

  /** An invalidated entry, which is kept as the base of a delta and answers no read. */
  static final byte OUTDATED_ENTRY = 4;

  private static final int KIND_OFFSET = 4;
  private static final int FREQUENCY_OFFSET = 5;
  private static final int SLOT_OFFSET = 6;
  private static final int HEADER_BYTES = 8;
  private static final int TAG_OFFSET = 8;
  private static final int KEY_LENGTH_OFFSET = 12;
  private static final int VERSION_OFFSET = 14;
  private static final int VALID_FROM_OFFSET = 22;
  private static final int VALID_THROUGH_OFFSET = 30;
  private static final int REFRESH_COUNT_OFFSET = 38;
  private static final int KEY_OFFSET = 39;

  static int computeEntryBytes(Key key, Answer answer) {
    byte[] value = answer.value();
    return KEY_OFFSET + key.getBytes().length + (value == null ? 0 : value.length);
  }

  static int computeTableBytes(int cellCount) {
    return HEADER_BYTES + cellCount * Long.BYTES;
  }

  static long computeCellAddress(long tableAddress, int index) {
    return tableAddress + HEADER_BYTES + (long) index * Long.BYTES;
  }

  void writeEntry(long address, byte kind, Key key, Answer answer) {
    byte[] keyBytes = key.getBytes();
    byte[] value = answer.value();
    writeHeader(address, computeEntryBytes(key, answer), kind, key.getSlot());
    memory.setInt(address + TAG_OFFSET, EntryIndex.computeTag(key.getHash()));
    memory.setShort(address + KEY_LENGTH_OFFSET, (short) keyBytes.length);
    memory.setLong(address + VERSION_OFFSET, answer.version());
    memory.setLong(address + VALID_FROM_OFFSET, answer.validFrom());
    memory.setLong(address + VALID_THROUGH_OFFSET, answer.validThrough());
    setRefreshCount(address, 0);
    memory.setBytes(address + KEY_OFFSET, keyBytes);
    if (value != null) {
      long valueAddress = address + KEY_OFFSET + keyBytes.length;
      memory.setBytes(valueAddress, value);
    }
  }

  void writeEmptyTable(long address, int slot, int cellCount) {
    writeHeader(address, computeTableBytes(cellCount), TABLE, slot);
    memory.clearBytes(address + HEADER_BYTES, (long) cellCount * Long.BYTES);
  }

  long getCell(long tableAddress, int index) {
    return memory.getLong(computeCellAddress(tableAddress, index));
  }

  void setCell(long tableAddress, int index, long cell) {
    memory.setLong(computeCellAddress(tableAddress, index), cell);
  }

  /** Copies a record. The source and the target can overlap. */
  void copyRecord(long sourceAddress, long targetAddress) {
    memory.copyBytes(sourceAddress, targetAddress, getSize(sourceAddress));
  }

  int getSize(long address) {
    return memory.getInt(address);
  }

  byte getKind(long address) {
    return memory.getByte(address + KIND_OFFSET);
  }

  boolean isEntry(long address) {
    byte kind = getKind(address);
    return kind != DEAD && kind != TABLE;
  }

  void setKind(long address, byte kind) {
    memory.setByte(address + KIND_OFFSET, kind);
  }

  int getFrequency(long address) {
    return memory.getByte(address + FREQUENCY_OFFSET);
  }

  void setFrequency(long address, int frequency) {
    memory.setByte(address + FREQUENCY_OFFSET, (byte) frequency);
  }

  int getRefreshCount(long address) {
    return memory.getByte(address + REFRESH_COUNT_OFFSET);
  }

  void setRefreshCount(long address, int count) {
    memory.setByte(address + REFRESH_COUNT_OFFSET, (byte) count);
  }

  int getSlot(long address) {
    return memory.getShort(address + SLOT_OFFSET);
  }

  int getTag(long address) {
    return memory.getInt(address + TAG_OFFSET);
  }

  long getValidFrom(long address) {
    return memory.getLong(address + VALID_FROM_OFFSET);
  }

  void setValidThrough(long address, long position) {
    memory.setLong(address + VALID_THROUGH_OFFSET, position);
  }

  long getValidThrough(long address) {
    return memory.getLong(address + VALID_THROUGH_OFFSET);
  }

  boolean hasKey(long address, byte[] keyBytes) {
    return getKeyLength(address) == keyBytes.length
        && memory.matchesBytes(address + KEY_OFFSET, keyBytes);
  }

  byte getKeyByte(long address, int index) {
    return memory.getByte(address + KEY_OFFSET + index);
  }

  Key readKey(long address) {
    return Key.wrap(memory.getBytes(address + KEY_OFFSET, getKeyLength(address)));
  }

  BorrowedHit borrowHit(long address, long callId, long historyId, long validThrough) {
    long version = memory.getLong(address + VERSION_OFFSET);
    long validFrom = memory.getLong(address + VALID_FROM_OFFSET);
    int valueOffset = KEY_OFFSET + getKeyLength(address);
    long valueAddress = address + valueOffset;
    return new BorrowedHit(
        callId,
        historyId,
        version,
        validFrom,
        validThrough,
        version == Answer.NO_VERSION ? null : memory.getWindow(valueAddress),
        memory.getOffset(valueAddress),
        getSize(address) - valueOffset);
  }

  int getKeyLength(long address) {
    return memory.getShort(address + KEY_LENGTH_OFFSET);
  }

  private void writeHeader(long address, int size, byte kind, int slot) {
    memory.setInt(address, size);
    memory.setByte(address + KIND_OFFSET, kind);
    setFrequency(address, 0);
    memory.setShort(address + SLOT_OFFSET, (short) slot);
  }
}
