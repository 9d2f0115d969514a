package dev.fencecache.workload.format;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Selects the fraction from {@code from} to {@code to} of a role's shuffled processes. */
public record Selector(TargetRole role, double from, double to) {
  /** Returns the selected ids among {@code processIds}, which are all the ids of the role. */
  public List<String> selectProcesses(List<String> processIds, long seed) {
    if (processIds.isEmpty()) {
      return List.of();
    }
    var shuffled = new ArrayList<>(processIds);
    Collections.shuffle(shuffled, new SplittableRandom(seed + role.name().hashCode()));
    int first = findFirstIndex(shuffled.size());
    return List.copyOf(shuffled.subList(first, first + countSelected(shuffled.size())));
  }

  int findFirstIndex(int processCount) {
    return (int) Math.min(Math.round(from * processCount), processCount - 1L);
  }

  public int countSelected(int processCount) {
    return (int) Math.max(1, Math.round(to * processCount) - Math.round(from * processCount));
  }
}
