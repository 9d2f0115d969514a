package dev.fencecache.core.data;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a value as runs of a base value with new bytes in between. It finds the edits of a row's
 * columns, which keep their order, and gives up on unrelated values within a microsecond or two.
 *
 * <pre>
 * edits: value length | step...
 * step:  literal length | literal | base offset | run length      (2 bytes per number)
 * </pre>
 */
public final class ValueEdits {
  /** The longest base and value. */
  public static final int MAX_VALUE_BYTES = Character.MAX_VALUE;

  private static final int STEP_BYTES = 3 * Character.BYTES;
  private static final int MIN_RUN_BYTES = 12;
  // How far a run is searched for around its expected offset in the base.
  private static final int MAX_SHIFT_BYTES = 48;

  private record Run(int offset, int baseOffset, int length) {}

  private ValueEdits() {}

  /** Returns null if the edits would exceed half of {@code value}. */
  static byte @Nullable [] findEdits(byte[] base, byte[] value) {
    if (Math.max(base.length, value.length) > MAX_VALUE_BYTES || value.length < MIN_RUN_BYTES) {
      return null;
    }
    ByteBuffer edits = ByteBuffer.allocate(value.length / 2).putChar((char) value.length);
    for (int offset = 0, shift = 0; offset < value.length; ) {
      Run run = findRun(base, value, offset, shift);
      int literalLength = run.offset() - offset;
      if (literalLength + STEP_BYTES > edits.remaining()) {
        return null;
      }
      edits.putChar((char) literalLength).put(value, offset, literalLength);
      edits.putChar((char) run.baseOffset()).putChar((char) run.length());
      offset = run.offset() + run.length();
      shift = run.baseOffset() - run.offset();
    }
    return Arrays.copyOf(edits.array(), edits.position());
  }

  /** Returns null if {@code edits} are malformed, or exceed {@code base}. */
  static byte @Nullable [] applyEdits(byte[] base, byte[] edits) {
    try {
      ByteBuffer steps = ByteBuffer.wrap(edits);
      byte[] value = new byte[steps.getChar()];
      int offset = 0;
      while (steps.hasRemaining()) {
        int literalLength = steps.getChar();
        steps.get(value, offset, literalLength);
        int baseOffset = steps.getChar();
        int runLength = steps.getChar();
        System.arraycopy(base, baseOffset, value, offset + literalLength, runLength);
        offset += literalLength + runLength;
      }
      return offset == value.length ? value : null;
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      return null;
    }
  }

  /**
   * Probes at doubling distances from {@code start}, and extends the first match in both
   * directions. Without a match, it returns an empty run at the end of {@code value}.
   *
   * @param shift the previous run's offset in the base, less its offset in the value
   */
  private static Run findRun(byte[] base, byte[] value, int start, int shift) {
    int lastOffset = value.length - MIN_RUN_BYTES;
    for (int distance = 0; ; distance = Math.max(MIN_RUN_BYTES, 2 * distance)) {
      int offset = Math.min(start + distance, lastOffset);
      int baseOffset = offset < start ? -1 : findMatch(base, value, offset, shift);
      if (baseOffset >= 0) {
        while (offset > start && baseOffset > 0 && value[offset - 1] == base[baseOffset - 1]) {
          offset--;
          baseOffset--;
        }
        int length = Arrays.mismatch(value, offset, value.length, base, baseOffset, base.length);
        return new Run(offset, baseOffset, length < 0 ? value.length - offset : length);
      }
      if (offset == lastOffset) {
        return new Run(value.length, 0, 0);
      }
    }
  }

  /** Returns where the base has the value's bytes at {@code offset}, or -1. */
  private static int findMatch(byte[] base, byte[] value, int offset, int shift) {
    // After the last edit, both have the same number of bytes left.
    int finalOffset = offset + base.length - value.length;
    if (isMatch(base, finalOffset, value, offset)
        && !isMatch(base, offset + shift, value, offset)) {
      return finalOffset;
    }
    for (int distance = 0; distance <= MAX_SHIFT_BYTES; distance++) {
      if (isMatch(base, offset + shift + distance, value, offset)) {
        return offset + shift + distance;
      }
      if (isMatch(base, offset + shift - distance, value, offset)) {
        return offset + shift - distance;
      }
    }
    return -1;
  }

  private static boolean isMatch(byte[] base, int baseOffset, byte[] value, int offset) {
    return baseOffset >= 0
        && baseOffset <= base.length - MIN_RUN_BYTES
        && base[baseOffset] == value[offset]
        && Arrays.equals(
            base, baseOffset, baseOffset + MIN_RUN_BYTES, value, offset, offset + MIN_RUN_BYTES);
  }
}
