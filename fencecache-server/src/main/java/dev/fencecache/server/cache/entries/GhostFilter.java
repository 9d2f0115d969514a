package dev.fencecache.server.cache.entries;

import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.MemorySegment;

/** An approximate set of recently removed keys: a direct-mapped table of 16-bit fingerprints. */
final class GhostFilter {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final MemorySegment fingerprints;

  GhostFilter(MemorySegment fingerprints) {
    this.fingerprints = fingerprints.fill((byte) 0);
  }

  void addKey(int slot, int tag) {
    fingerprints.setAtIndex(JAVA_SHORT_UNALIGNED, computeIndex(slot, tag), (short) tag);
  }

  boolean mightContainKey(int slot, int tag) {
    return fingerprints.getAtIndex(JAVA_SHORT_UNALIGNED, computeIndex(slot, tag)) == (short) tag;
  }

  private long computeIndex(int slot, int tag) {
    long hash = (((long) slot << Integer.SIZE) | tag) * HASH_MULTIPLIER;
    return Math.unsignedMultiplyHigh(hash, fingerprints.byteSize() / Short.BYTES);
  }
}
