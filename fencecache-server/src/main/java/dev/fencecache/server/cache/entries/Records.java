package dev.fencecache.server.cache.entries;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.BorrowedHit;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * The layout of the records in the store's memory. An address is an offset into that memory.
 *
 * <pre>
 * header: size (4) | kind (1) | frequency (1) | slot (2)
 * entry:  header | tag (4) | key length (2) | version, validFrom, validThrough (8 each) | key | value
 * table:  header | cells (8 each)
 * </pre>
 */
record Records(MemorySegment memory) {
  static final byte DEAD = 0;
  static final byte ENTRY = 1;
  static final byte TABLE = 2;

  private static final int KIND_OFFSET = 4;
  private static final int FREQUENCY_OFFSET = 5;
  private static final int SLOT_OFFSET = 6;
  private static final int HEADER_BYTES = 8;
  private static final int TAG_OFFSET = 8;
  private static final int KEY_LENGTH_OFFSET = 12;
  private static final int VERSION_OFFSET = 14;
  private static final int VALID_FROM_OFFSET = 22;
  private static final int VALID_THROUGH_OFFSET = 30;
  private static final int KEY_OFFSET = 38;

  static int computeEntryBytes(Key key, Answer answer) {
    byte[] value = answer.value();
    return KEY_OFFSET + key.getBytes().length + (value == null ? 0 : value.length);
  }

  static int computeTableBytes(int cellCount) {
    return HEADER_BYTES + cellCount * Long.BYTES;
  }

  void writeEntry(long address, Key key, Answer answer) {
    byte[] keyBytes = key.getBytes();
    byte[] value = answer.value();
    writeHeader(address, computeEntryBytes(key, answer), ENTRY, key.getSlot());
    memory.set(JAVA_INT_UNALIGNED, address + TAG_OFFSET, EntryIndex.computeTag(key.getHash()));
    memory.set(JAVA_SHORT_UNALIGNED, address + KEY_LENGTH_OFFSET, (short) keyBytes.length);
    memory.set(JAVA_LONG_UNALIGNED, address + VERSION_OFFSET, answer.version());
    memory.set(JAVA_LONG_UNALIGNED, address + VALID_FROM_OFFSET, answer.validFrom());
    memory.set(JAVA_LONG_UNALIGNED, address + VALID_THROUGH_OFFSET, answer.validThrough());
    MemorySegment.copy(keyBytes, 0, memory, JAVA_BYTE, address + KEY_OFFSET, keyBytes.length);
    if (value != null) {
      long valueAddress = address + KEY_OFFSET + keyBytes.length;
      MemorySegment.copy(value, 0, memory, JAVA_BYTE, valueAddress, value.length);
    }
  }

  void writeEmptyTable(long address, int slot, int cellCount) {
    writeHeader(address, computeTableBytes(cellCount), TABLE, slot);
    memory.asSlice(address + HEADER_BYTES, (long) cellCount * Long.BYTES).fill((byte) 0);
  }

  long getCell(long tableAddress, int index) {
    return memory.get(JAVA_LONG_UNALIGNED, tableAddress + HEADER_BYTES + (long) index * Long.BYTES);
  }

  void setCell(long tableAddress, int index, long cell) {
    memory.set(JAVA_LONG_UNALIGNED, tableAddress + HEADER_BYTES + (long) index * Long.BYTES, cell);
  }

  /** Copies a record. The source and the target can overlap. */
  void copyRecord(long sourceAddress, long targetAddress) {
    MemorySegment.copy(memory, sourceAddress, memory, targetAddress, getSize(sourceAddress));
  }

  int getSize(long address) {
    return memory.get(JAVA_INT_UNALIGNED, address);
  }

  byte readByte(long address) {
    return memory.get(JAVA_BYTE, address);
  }

  byte getKind(long address) {
    return memory.get(JAVA_BYTE, address + KIND_OFFSET);
  }

  void markDead(long address) {
    memory.set(JAVA_BYTE, address + KIND_OFFSET, DEAD);
  }

  int getFrequency(long address) {
    return memory.get(JAVA_BYTE, address + FREQUENCY_OFFSET);
  }

  void setFrequency(long address, int frequency) {
    memory.set(JAVA_BYTE, address + FREQUENCY_OFFSET, (byte) frequency);
  }

  int getSlot(long address) {
    return memory.get(JAVA_SHORT_UNALIGNED, address + SLOT_OFFSET);
  }

  int getTag(long address) {
    return memory.get(JAVA_INT_UNALIGNED, address + TAG_OFFSET);
  }

  long getValidThrough(long address) {
    return memory.get(JAVA_LONG_UNALIGNED, address + VALID_THROUGH_OFFSET);
  }

  boolean hasKey(long address, byte[] keyBytes) {
    long start = address + KEY_OFFSET;
    long end = start + getKeyLength(address);
    MemorySegment expected = MemorySegment.ofArray(keyBytes);
    return MemorySegment.mismatch(memory, start, end, expected, 0, keyBytes.length) < 0;
  }

  Key readKey(long address) {
    return Key.wrap(readBytes(address + KEY_OFFSET, getKeyLength(address)));
  }

  BorrowedHit borrowHit(long address, long callId, long historyId, long validThrough) {
    long version = memory.get(JAVA_LONG_UNALIGNED, address + VERSION_OFFSET);
    long validFrom = memory.get(JAVA_LONG_UNALIGNED, address + VALID_FROM_OFFSET);
    int valueOffset = KEY_OFFSET + getKeyLength(address);
    ByteBuffer value =
        version == Answer.NO_VERSION
            ? null
            : memory.asSlice(address + valueOffset, getSize(address) - valueOffset).asByteBuffer();
    return new BorrowedHit(callId, historyId, version, validFrom, validThrough, value);
  }

  private int getKeyLength(long address) {
    return memory.get(JAVA_SHORT_UNALIGNED, address + KEY_LENGTH_OFFSET);
  }

  private byte[] readBytes(long address, int length) {
    var bytes = new byte[length];
    MemorySegment.copy(memory, JAVA_BYTE, address, bytes, 0, length);
    return bytes;
  }

  private void writeHeader(long address, int size, byte kind, int slot) {
    memory.set(JAVA_INT_UNALIGNED, address, size);
    memory.set(JAVA_BYTE, address + KIND_OFFSET, kind);
    setFrequency(address, 0);
    memory.set(JAVA_SHORT_UNALIGNED, address + SLOT_OFFSET, (short) slot);
  }
}
