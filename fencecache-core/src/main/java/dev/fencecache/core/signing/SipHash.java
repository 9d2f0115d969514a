package dev.fencecache.core.signing;

import dev.fencecache.core.data.Signature;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * SipHash-2-4 with a 128-bit result (Aumasson and Bernstein), for messages of whole little-endian
 * words. The JDK's HMAC is several times slower without the optimizing compiler, which cache nodes
 * on a crowded host do not run (journal/wake-up-cost.md). Not thread-safe.
 */
final class SipHash {
  private static final int COMPRESSION_ROUND_COUNT = 2;
  private static final int FINALIZATION_ROUND_COUNT = 4;

  private final long firstKey;
  private final long secondKey;
  private long v0;
  private long v1;
  private long v2;
  private long v3;
  private long byteCount;

  /** Creates a function whose key is the first 16 bytes of {@code key}. */
  SipHash(byte[] key) {
    ByteBuffer words = ByteBuffer.wrap(key).order(ByteOrder.LITTLE_ENDIAN);
    firstKey = words.getLong();
    secondKey = words.getLong();
  }

  void startMessage() {
    v0 = firstKey ^ 0x736f6d6570736575L;
    v1 = secondKey ^ 0x646f72616e646f6dL ^ 0xee;
    v2 = firstKey ^ 0x6c7967656e657261L;
    v3 = secondKey ^ 0x7465646279746573L;
    byteCount = 0;
  }

  void addWord(long word) {
    v3 ^= word;
    runRounds(COMPRESSION_ROUND_COUNT);
    v0 ^= word;
    byteCount += Long.BYTES;
  }

  /** Adds {@code bytes} and zeros up to a whole word, so the caller must add their length too. */
  void addPaddedBytes(byte[] bytes) {
    int tailIndex = bytes.length & -Long.BYTES;
    addWords(bytes, tailIndex);
    if (tailIndex < bytes.length) {
      long word = 0;
      for (int index = bytes.length - 1; index >= tailIndex; index--) {
        word = (word << Byte.SIZE) | Byte.toUnsignedLong(bytes[index]);
      }
      addWord(word);
    }
  }

  Signature finishMessage() {
    addWord(byteCount << 56);
    v2 ^= 0xee;
    runRounds(FINALIZATION_ROUND_COUNT);
    long firstWord = v0 ^ v1 ^ v2 ^ v3;
    v1 ^= 0xdd;
    runRounds(FINALIZATION_ROUND_COUNT);
    return new Signature(firstWord, v0 ^ v1 ^ v2 ^ v3);
  }

  /** Repeats {@link #addWord} with the state in registers. */
  private void addWords(byte[] bytes, int length) {
    ByteBuffer words = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    long a = v0;
    long b = v1;
    long c = v2;
    long d = v3;
    for (int index = 0; index < length; index += Long.BYTES) {
      long word = words.getLong(index);
      d ^= word;
      for (int round = 0; round < COMPRESSION_ROUND_COUNT; round++) {
        a += b;
        c += d;
        b = Long.rotateLeft(b, 13) ^ a;
        d = Long.rotateLeft(d, 16) ^ c;
        a = Long.rotateLeft(a, 32) + d;
        c += b;
        b = Long.rotateLeft(b, 17) ^ c;
        d = Long.rotateLeft(d, 21) ^ a;
        c = Long.rotateLeft(c, 32);
      }
      a ^= word;
    }
    v0 = a;
    v1 = b;
    v2 = c;
    v3 = d;
    byteCount += length;
  }

  private void runRounds(int roundCount) {
    long a = v0;
    long b = v1;
    long c = v2;
    long d = v3;
    for (int round = 0; round < roundCount; round++) {
      a += b;
      c += d;
      b = Long.rotateLeft(b, 13) ^ a;
      d = Long.rotateLeft(d, 16) ^ c;
      a = Long.rotateLeft(a, 32) + d;
      c += b;
      b = Long.rotateLeft(b, 17) ^ c;
      d = Long.rotateLeft(d, 21) ^ a;
      c = Long.rotateLeft(c, 32);
    }
    v0 = a;
    v1 = b;
    v2 = c;
    v3 = d;
  }
}
