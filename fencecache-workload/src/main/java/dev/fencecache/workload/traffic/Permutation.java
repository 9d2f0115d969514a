package dev.fencecache.workload.traffic;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * A seeded shuffle of {@code 0..size-1} in constant memory: a Feistel network with cycle walking.
 * Every load generator needs the shuffle, and an array would take 120 MB for 30 million rows.
 */
final class Permutation {
  private static final int ROUND_COUNT = 4;

  private final int size;
  private final int halfBitCount;
  private final long halfMask;
  private final Hasher64 hasher;

  Permutation(int size, long seed) {
    this.size = size;
    halfBitCount = (Integer.SIZE - Integer.numberOfLeadingZeros(size) + 1) / 2;
    halfMask = (1L << halfBitCount) - 1;
    hasher = Hashing.komihash5_0(seed);
  }

  int mapForward(int value) {
    return applyRounds(value, 0, 1);
  }

  int mapBackward(int value) {
    return applyRounds(value, ROUND_COUNT - 1, -1);
  }

  private int applyRounds(int input, int firstRound, int direction) {
    long value = input;
    do {
      long left = value >>> halfBitCount;
      long right = value & halfMask;
      for (int step = 0; step < ROUND_COUNT; step++) {
        long round = firstRound + (long) step * direction;
        long mixed = left ^ (hasher.hashLongToLong(right * ROUND_COUNT + round) & halfMask);
        left = right;
        right = mixed;
      }
      value = (right << halfBitCount) | left;
    } while (value >= size);
    return (int) value;
  }
}
