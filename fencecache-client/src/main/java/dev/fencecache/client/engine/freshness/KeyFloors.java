package dev.fencecache.client.engine.freshness;

import dev.fencecache.client.engine.freshness.SessionToken.KeyFloor;
import dev.fencecache.core.data.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A session's floor for every key: an entry for each recently written key, and {@code baseFloor}
 * for the rest. Entries are indexed by key hash; a collision can only raise a floor.
 *
 * <p>Invariant: {@link #getFloor} never falls, because dropping an entry first raises {@code
 * baseFloor} to it.
 *
 * <p>Not thread-safe, but {@link #getFloor} terminates without an exception during a concurrent
 * update, so it can run under an optimistic lock.
 */
final class KeyFloors {
  private static final long[] EMPTY_TABLE = new long[2];
  private static final int MIN_CAPACITY = 8;
  private static final int MAX_SUMMARIZED_ENTRY_COUNT = 128;
  private static final int MIN_FILTERED_TABLE_LENGTH = 4096;
  private static final int TABLE_TO_FILTER_RATIO = 128;

  private final int maxEntryCount;

  // Pairs of key hash and position under linear probing, at most half full. Position 0 is free.
  private long[] table = EMPTY_TABLE;

  // For a large table, a bit per key hash that has an entry. It fits in the processor's cache.
  private long @Nullable [] filter;
  // Lets a prefetch compute its address without first waiting for the table's header.
  private int indexMask;
  private int entryCount;
  private long baseFloor;
  private long highestEntryPosition;

  // The highest floor that was raised by hash alone, and so may be that of a prefix.
  private long highestPrefixFloor;

  KeyFloors(long baseFloor, int maxEntryCount) {
    this.baseFloor = baseFloor;
    this.maxEntryCount = maxEntryCount;
  }

  /** Returns the higher of the key's own floor and that of its prefix. */
  long getFloor(Key key) {
    long floor = highestEntryPosition <= baseFloor ? baseFloor : getFloor(key.getHash());
    return highestPrefixFloor <= floor ? floor : Math.max(floor, getFloor(key.computePrefixHash()));
  }

  /**
   * Returns the floor of the key's prefix if that exceeds its own, and otherwise the base floor.
   */
  long getSharedFloor(Key key) {
    long prefixFloor = getFloor(key.computePrefixHash());
    return prefixFloor > getFloor(key.getHash()) ? prefixFloor : baseFloor;
  }

  long getFloor(long keyHash) {
    if (isFilteredOut(keyHash)) {
      return baseFloor;
    }
    long[] pairs = table;
    return Math.max(pairs[findIndex(pairs, keyHash) + 1], baseFloor);
  }

  /**
   * Returns a token whose floor for every key is at least this one's, and at least {@code minimum}.
   */
  SessionToken createToken(long historyId, long minimum, long stalenessFloor) {
    long tokenBaseFloor = Math.max(baseFloor, minimum);
    // The few entries that fit would span so little of a busy session that sorting gains nothing.
    return entryCount > MAX_SUMMARIZED_ENTRY_COUNT
        ? new SessionToken(historyId, Math.max(tokenBaseFloor, highestEntryPosition), List.of())
        : SessionToken.summarize(historyId, tokenBaseFloor, listEntries(), stalenessFloor);
  }

  /**
   * Loads the entries of the key and its prefix into the processor's cache; the result is
   * arbitrary.
   */
  long prefetchEntries(Key key) {
    return highestEntryPosition <= baseFloor
        ? 0
        : prefetchEntry(key.getHash())
            + (highestPrefixFloor <= baseFloor ? 0 : prefetchEntry(key.computePrefixHash()));
  }

  private long prefetchEntry(long keyHash) {
    long[] pairs = table;
    int index = (int) keyHash & indexMask;
    return index >= pairs.length || isFilteredOut(keyHash) ? 0 : pairs[index];
  }

  long getHighestFloor() {
    return Math.max(baseFloor, highestEntryPosition);
  }

  void raiseBaseFloor(long position) {
    baseFloor = Math.max(baseFloor, position);
  }

  /**
   * Raises the floor of a key or prefix to at least {@code position}.
   *
   * @param stalenessFloor entries at or below it are no longer worth their memory
   */
  void raiseFloor(long keyHash, long position, long stalenessFloor) {
    highestPrefixFloor = Math.max(highestPrefixFloor, position);
    raiseEntry(keyHash, position, stalenessFloor);
  }

  /** The same for one key, which spares later reads the lookup of their prefix. */
  void raiseFloor(Key key, long position, long stalenessFloor) {
    raiseEntry(key.getHash(), position, stalenessFloor);
  }

  private void raiseEntry(long keyHash, long position, long stalenessFloor) {
    if (position <= stalenessFloor) {
      raiseBaseFloor(position);
    } else if (position > getFloor(keyHash)) {
      if (entryCount >= Math.min(table.length / 4, maxEntryCount)) {
        dropEntriesThrough(
            entryCount < maxEntryCount
                ? stalenessFloor
                : Math.max(stalenessFloor, findMedianPosition()));
      }
      putEntry(keyHash, position);
    }
  }

  private List<KeyFloor> listEntries() {
    var entries = new ArrayList<KeyFloor>(entryCount);
    for (int index = 0; index < table.length; index += 2) {
      if (table[index + 1] != 0) {
        entries.add(new KeyFloor(table[index], table[index + 1]));
      }
    }
    return entries;
  }

  private void dropEntriesThrough(long position) {
    long[] retained = new long[2 * entryCount];
    int retainedLength = 0;
    for (int index = 0; index < table.length; index += 2) {
      if (table[index + 1] <= position) {
        raiseBaseFloor(table[index + 1]);
      } else {
        retained[retainedLength++] = table[index];
        retained[retainedLength++] = table[index + 1];
      }
    }
    clearTable(2 * Math.max(MIN_CAPACITY, Integer.highestOneBit(retainedLength * 3)));
    for (int index = 0; index < retainedLength; index += 2) {
      putEntry(retained[index], retained[index + 1]);
    }
  }

  /** Reuses the array if possible, because the collector would copy a new one several times. */
  private void clearTable(int minLength) {
    if (table.length == minLength || table.length == 2 * minLength) {
      Arrays.fill(table, 0);
    } else {
      table = new long[minLength];
    }
    indexMask = table.length - 2;
    filter =
        table.length < MIN_FILTERED_TABLE_LENGTH
            ? null
            : new long[table.length / TABLE_TO_FILTER_RATIO];
    entryCount = 0;
  }

  private long findMedianPosition() {
    long[] positions = listEntries().stream().mapToLong(KeyFloor::position).toArray();
    Arrays.sort(positions);
    return positions[(positions.length - 1) / 2];
  }

  private void putEntry(long keyHash, long position) {
    int index = findIndex(table, keyHash);
    if (table[index + 1] == 0) {
      entryCount++;
    }
    highestEntryPosition = Math.max(highestEntryPosition, position);
    table[index] = keyHash;
    table[index + 1] = position;
    if (filter != null) {
      filter[getWordIndex(filter, keyHash)] |= 1L << keyHash;
    }
  }

  private boolean isFilteredOut(long keyHash) {
    long[] words = filter;
    return words != null && (words[getWordIndex(words, keyHash)] & (1L << keyHash)) == 0;
  }

  private static int getWordIndex(long[] words, long keyHash) {
    return (int) (keyHash >>> 6) & (words.length - 1);
  }

  private static int findIndex(long[] pairs, long keyHash) {
    int mask = pairs.length - 2;
    int index = (int) keyHash & mask;
    while (pairs[index + 1] != 0 && pairs[index] != keyHash) {
      index = (index + 2) & mask;
    }
    return index;
  }
}
