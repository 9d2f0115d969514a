package dev.fencecache.core.cluster;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.core.data.Key;
import java.util.Arrays;
import java.util.List;

/**
 * Each slot's order of the cache nodes by rendezvous hashing on node ids, computed as far as it is
 * used. Not thread-safe.
 */
final class RendezvousOrder {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final long[] idHashes;
  private final int[][] prefixes = new int[Key.SLOT_COUNT][];

  RendezvousOrder(List<Member> cacheNodes) {
    idHashes = cacheNodes.stream().mapToLong(node -> HASHER.hashCharsToLong(node.id())).toArray();
  }

  long computeScore(int nodeIndex, int slot) {
    return HASHER.hashLongLongToLong(idHashes[nodeIndex], slot);
  }

  /** Returns the index of the node that has {@code rank} nodes with a higher score for the slot. */
  int findNode(int slot, int rank) {
    if (prefixes[slot] == null || rank >= prefixes[slot].length) {
      prefixes[slot] =
          computePrefix(slot, Math.min(idHashes.length, 2 * rank + Placement.MAX_PREFERENCE_COUNT));
    }
    return prefixes[slot][rank];
  }

  private int[] computePrefix(int slot, int length) {
    // Insertion sort of the highest scores; the extra element receives the discarded candidate.
    int[] indexes = new int[length + 1];
    long[] scores = new long[length + 1];
    for (int index = 0; index < idHashes.length; index++) {
      long score = computeScore(index, slot);
      int rank = Math.min(index, length);
      for (; rank > 0 && scores[rank - 1] < score; rank--) {
        scores[rank] = scores[rank - 1];
        indexes[rank] = indexes[rank - 1];
      }
      scores[rank] = score;
      indexes[rank] = index;
    }
    return Arrays.copyOf(indexes, length);
  }
}
