package dev.fencecache.core.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/**
 * Which keys may be cached. An outdated policy could give a cached answer for an uncached key, so
 * clients take it only from probes, which prove that it is current.
 *
 * @param uncachedPrefixes sorted and distinct. Keys with one of them are always read from the
 *     primary
 */
public record ReadPolicy(List<String> uncachedPrefixes) {
  public static final ReadPolicy CACHE_ALL = new ReadPolicy(List.of());

  public ReadPolicy {
    uncachedPrefixes = List.copyOf(new TreeSet<>(uncachedPrefixes));
  }

  /**
   * Returns whether an uncached prefix applies to {@code key}. The key {@code NAME@DIGEST:REST} of
   * one definition of a view also counts as {@code NAME:REST}, so that a prefix outlasts a change
   * of the definition.
   */
  public static boolean matchesPrefix(byte[] key, byte[] prefix) {
    int index = Arrays.mismatch(key, prefix);
    if (index < 0 || index == prefix.length) {
      return true;
    } else if (index == key.length || key[index] != '@') {
      return false;
    }
    int restStart = 0;
    while (restStart < key.length && key[restStart] != ':') {
      restStart++;
    }
    int restEnd = restStart + prefix.length - index;
    return restStart > index
        && restEnd <= key.length
        && Arrays.equals(key, restStart, restEnd, prefix, index, prefix.length);
  }

  /** Returns the policy that caches a key only if both this and {@code other} do. */
  public ReadPolicy merge(ReadPolicy other) {
    var prefixes = new ArrayList<>(uncachedPrefixes);
    prefixes.addAll(other.uncachedPrefixes);
    return new ReadPolicy(prefixes);
  }

  /** Returns whether this policy has every prefix of {@code other}. */
  public boolean includes(ReadPolicy other) {
    return uncachedPrefixes.containsAll(other.uncachedPrefixes);
  }
}
