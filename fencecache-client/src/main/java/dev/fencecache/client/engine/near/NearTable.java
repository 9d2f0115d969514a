package dev.fencecache.client.engine.near;

import dev.fencecache.client.engine.near.AdmissionSampler.Sample;
import dev.fencecache.client.engine.routing.LargeValueLink;
import dev.fencecache.core.data.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The near cache's entries, bounded in bytes. The victim is the entry with the fewest reads per
 * byte among the next few of a circular scan. Only keys that were read before make the others'
 * frequencies decay, so a sequential read of the table evicts few popular entries. Confined to the
 * event loop, except {@link #index}.
 */
final class NearTable {
  /** The result of {@link #admitKey} for a key that gets no entry. */
  static final float NOT_ADMITTED = 0;

  private static final int BYTES_PER_BUCKET = 256;
  private static final int HISTORY_CELLS_PER_BUCKET = 2;
  private static final int BUCKETS_PER_SAMPLE_CELL = 128;
  private static final int MIN_ENTRY_COUNT = 8;
  private static final int MIN_FREQUENT_ENTRY_COUNT = 2;
  private static final int CANDIDATE_COUNT = 16;
  private static final int MAX_RETAINED_VICTIM_COUNT = 64;
  private static final float DECAY_FACTOR = 1 - 1f / 64;

  /** Most keys that have been read once are not read again. */
  private static final float FIRST_READ_FREQUENCY = 0.33f;

  /** Among entries of similar value, the newer one is preferred. */
  private static final float NEW_KEY_BIAS = 1.25f;

  /** A key with this multiple of a victim's priority is always admitted. */
  private static final float DECISIVE_PRIORITY_RATIO = 2;

  /**
   * The history counts no further than this, which would never outweigh a large value's size. Such
   * a key is admitted, and stays for as long as it is read between two scans.
   */
  private static final float MIN_LARGE_ENTRY_FREQUENCY = 4;

  /** A frequency decays over about one read for this many bytes of the table. */
  private static final int BYTES_PER_REMEMBERED_READ = 16;

  /** Bounds how long a key stays after it has left the hot set. */
  private static final float MAX_HOT_FREQUENCY = 64;

  final NearIndex index;

  private final FrequencyHistory history;
  private final AdmissionSampler sampler;
  private final List<NearEntry> evictionList = new ArrayList<>();
  private final long maxBytes;

  // The decayed reads per byte of each entry in evictionList, without those that it still counts.
  private float[] priorities = new float[CANDIDATE_COUNT];
  private long usedBytes;
  private int scanIndex;
  private int retainedVictimCount;

  NearTable(long maxBytes) {
    int bucketCount =
        Integer.highestOneBit((int) Math.min(1 << 28, Math.max(1, maxBytes / BYTES_PER_BUCKET)));
    this.maxBytes = maxBytes;
    index = new NearIndex(bucketCount);
    history = new FrequencyHistory(bucketCount * HISTORY_CELLS_PER_BUCKET);
    sampler = new AdmissionSampler(Math.max(1, bucketCount / BUCKETS_PER_SAMPLE_CELL));
    usedBytes = index.getByteCount() + sampler.getByteCount() + history.getByteCount();
  }

  long getUsedBytes() {
    return usedBytes;
  }

  int getEntryCount() {
    return evictionList.size();
  }

  /**
   * Records a miss of {@code key}, and frees {@code byteCount} bytes for it if it is worth more
   * than the victims.
   *
   * @return the frequency of the entry to add, or {@link #NOT_ADMITTED}
   */
  float admitKey(Key key, int byteCount) {
    if (byteCount > maxBytes / MIN_FREQUENT_ENTRY_COUNT) {
      return NOT_ADMITTED;
    }
    float pastFrequency = history.takeFrequency(key.hashCode());
    sampler.recordMiss(key.hashCode(), byteCount);
    boolean readBefore = pastFrequency > 0;
    float frequency = readBefore ? pastFrequency + 1 : FIRST_READ_FREQUENCY;
    boolean frequentAndLarge =
        frequency >= MIN_LARGE_ENTRY_FREQUENCY && byteCount > LargeValueLink.MAX_SMALL_VALUE_BYTES;
    if (!frequentAndLarge && byteCount > maxBytes / MIN_ENTRY_COUNT) {
      history.putFrequency(key.hashCode(), frequency);
      return NOT_ADMITTED;
    }
    float priority = frequentAndLarge ? Float.POSITIVE_INFINITY : frequency / byteCount;
    // Null until a victim has about the key's priority.
    Sample sample = null;
    while (usedBytes + byteCount > maxBytes && !evictionList.isEmpty()) {
      int victimIndex = selectVictim(readBefore);
      if (!readBefore && priorities[victimIndex] > NEW_KEY_BIAS * priority) {
        history.putFrequency(key.hashCode(), frequency);
        return NOT_ADMITTED;
      }
      if (sample == null && priorities[victimIndex] * DECISIVE_PRIORITY_RATIO > priority) {
        sample = sampler.takeSample();
        if (!sampler.isAdmitted(sample)) {
          history.putFrequency(key.hashCode(), frequency);
          sampler.addKey(key.hashCode(), sample);
          return NOT_ADMITTED;
        }
      }
      if (tryEvict(victimIndex, sample == null ? Sample.NONE : sample) && sample != null) {
        sample = Sample.NONE;
      }
    }
    return frequency;
  }

  /** Adds the entry of a key that {@link #admitKey} has just admitted with {@code frequency}. */
  void addEntry(NearEntry entry, float frequency) {
    entry.evictionIndex = evictionList.size();
    evictionList.add(entry);
    if (entry.evictionIndex == priorities.length) {
      priorities = Arrays.copyOf(priorities, priorities.length * 3 / 2);
    }
    priorities[entry.evictionIndex] = frequency / entry.byteCount;
    usedBytes += entry.byteCount;
    index.linkEntry(entry);
  }

  /** Adds an entry of the hot set, which the cache nodes rank from far more reads than this. */
  void addHotEntry(NearEntry entry, float readShare) {
    if (entry.byteCount > maxBytes / MIN_ENTRY_COUNT) {
      return;
    }
    while (usedBytes + entry.byteCount > maxBytes && !evictionList.isEmpty()) {
      tryEvict(selectVictim(/* decay= */ true), Sample.NONE);
    }
    addEntry(entry, computeFrequency(readShare));
  }

  void raisePriority(NearEntry entry, float readShare) {
    priorities[entry.evictionIndex] =
        Math.max(priorities[entry.evictionIndex], computeFrequency(readShare) / entry.byteCount);
  }

  private float computeFrequency(float readShare) {
    return Math.min(MAX_HOT_FREQUENCY, readShare * (float) maxBytes / BYTES_PER_REMEMBERED_READ);
  }

  void replaceEntry(NearEntry previous, NearEntry entry) {
    entry.evictionIndex = previous.evictionIndex;
    evictionList.set(entry.evictionIndex, entry);
    if (entry.byteCount != previous.byteCount) {
      priorities[entry.evictionIndex] *= (float) previous.byteCount / entry.byteCount;
    }
    usedBytes += entry.byteCount;
    retireEntry(previous);
    index.replaceEntry(previous, entry);
    while (usedBytes > maxBytes && !evictionList.isEmpty()) {
      tryEvict(selectVictim(/* decay= */ false), Sample.NONE);
    }
  }

  void removeEntry(NearEntry entry) {
    int lastIndex = evictionList.size() - 1;
    NearEntry last = evictionList.get(lastIndex);
    history.putFrequency(entry.keyHashCode, priorities[entry.evictionIndex] * entry.byteCount);
    priorities[entry.evictionIndex] = priorities[lastIndex];
    last.evictionIndex = entry.evictionIndex;
    evictionList.set(last.evictionIndex, last);
    evictionList.remove(lastIndex);
    unlinkEntry(entry);
  }

  void clear() {
    evictionList.forEach(this::unlinkEntry);
    evictionList.clear();
  }

  private int selectVictim(boolean decay) {
    int victimIndex = 0;
    float lowestPriority = Float.POSITIVE_INFINITY;
    for (int count = Math.min(CANDIDATE_COUNT, evictionList.size()); count > 0; count--) {
      scanIndex = scanIndex + 1 < evictionList.size() ? scanIndex + 1 : 0;
      if (decay) {
        priorities[scanIndex] *= DECAY_FACTOR;
      }
      if (priorities[scanIndex] < lowestPriority) {
        lowestPriority = priorities[scanIndex];
        victimIndex = scanIndex;
      }
    }
    return victimIndex;
  }

  /** Evicts the entry, or raises its priority and returns false if that omitted some reads. */
  private boolean tryEvict(int evictionIndex, Sample sample) {
    NearEntry entry = evictionList.get(evictionIndex);
    int readCount = entry.takeReadCount();
    priorities[evictionIndex] += (float) readCount / entry.byteCount;
    // Concurrent readers could otherwise keep every entry from being evicted.
    if (readCount == 0 || ++retainedVictimCount == MAX_RETAINED_VICTIM_COUNT) {
      retainedVictimCount = 0;
      removeEntry(entry);
      sampler.addKey(entry.keyHashCode, sample);
      return true;
    }
    return false;
  }

  private void unlinkEntry(NearEntry entry) {
    retireEntry(entry);
    index.unlinkEntry(entry);
  }

  private void retireEntry(NearEntry entry) {
    // A reader can still hold the entry, which no invalidation will find from now on.
    entry.detach();
    usedBytes -= entry.byteCount;
  }
}
