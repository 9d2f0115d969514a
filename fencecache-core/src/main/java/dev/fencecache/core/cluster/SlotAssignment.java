package dev.fencecache.core.cluster;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SlotSet;
import java.util.Arrays;
import java.util.List;

/**
 * Each slot's preference list of cache nodes, by rendezvous hashing on node ids. Lists are computed
 * on first use. Not thread-safe.
 */
public final class SlotAssignment {
  public static final int MAX_PREFERENCE_COUNT = 8;
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private final List<Member> cacheNodes;
  private final long[] idHashes;
  private final int[][] preferenceLists = new int[Key.SLOT_COUNT][];

  public SlotAssignment(ClusterView view) {
    cacheNodes = view.getMembers(Role.CACHE);
    idHashes = cacheNodes.stream().mapToLong(node -> HASHER.hashCharsToLong(node.id())).toArray();
  }

  public List<Member> getCacheNodes() {
    return cacheNodes;
  }

  /**
   * Returns indexes into {@link #getCacheNodes}, most preferred first. The array must not be
   * modified.
   */
  public int[] getPreferenceList(int slot) {
    if (preferenceLists[slot] == null) {
      preferenceLists[slot] = computePreferenceList(slot);
    }
    return preferenceLists[slot];
  }

  /** Returns the slots that have {@code nodeId} among their first {@code rankCount} nodes. */
  public SlotSet findSlots(String nodeId, int rankCount) {
    if (cacheNodes.stream().noneMatch(node -> node.id().equals(nodeId))) {
      return SlotSet.of();
    }
    long ownIdHash = HASHER.hashCharsToLong(nodeId);
    return SlotSet.select(
        slot -> {
          long ownScore = computeScore(ownIdHash, slot);
          int rank = 0;
          for (int index = 0; index < idHashes.length && rank < rankCount; index++) {
            if (computeScore(idHashes[index], slot) > ownScore) {
              rank++;
            }
          }
          return rank < rankCount;
        });
  }

  private int[] computePreferenceList(int slot) {
    int length = Math.min(MAX_PREFERENCE_COUNT, idHashes.length);
    // Insertion sort of the highest scores; the extra element receives the discarded candidate.
    int[] indexes = new int[length + 1];
    long[] scores = new long[length + 1];
    for (int index = 0; index < idHashes.length; index++) {
      long score = computeScore(idHashes[index], slot);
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

  private static long computeScore(long idHash, int slot) {
    return HASHER.hashLongLongToLong(idHash, slot);
  }
}
