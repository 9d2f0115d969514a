package dev.fencecache.server.cache.entries;

import java.lang.foreign.MemorySegment;

/** An approximate set of recently removed keys: a direct-mapped table of 16-bit fingerprints. */
final class GhostFilter {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final StoreMemory fingerprints;
  private final long fingerprintCount;

  GhostFilter(MemorySegment memory) {
    fingerprints = new StoreMemory(memory.fill((byte) 0));
    fingerprintCount = memory.byteSize() / Short.BYTES;
  }

  void addKey(int slot, int tag) {
    fingerprints.setShort(computeAddress(slot, tag), (short) tag);
  }

  boolean mightContainKey(int slot, int tag) {
    return fingerprints.getShort(computeAddress(slot, tag)) == (short) tag;
  }

  private long computeAddress(int slot, int tag) {
    long hash = (((long) slot << Integer.SIZE) | tag) * HASH_MULTIPLIER;
    return Math.unsignedMultiplyHigh(hash, fingerprintCount) * Short.BYTES;
  }
}
