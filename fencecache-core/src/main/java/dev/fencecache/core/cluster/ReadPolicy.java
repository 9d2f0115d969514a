package dev.fencecache.core.cluster;

import java.util.ArrayList;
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
