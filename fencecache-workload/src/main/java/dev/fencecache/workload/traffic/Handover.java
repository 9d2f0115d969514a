package dev.fencecache.workload.traffic;

import java.util.List;

/**
 * An interval in which the clients {@code substituteIndexes} send the requests of the clients
 * {@code lostIndexes}, as they would behind a load balancer. The handovers of a run do not overlap.
 */
public record Handover(
    long startMicros, long endMicros, List<Integer> lostIndexes, List<Integer> substituteIndexes) {
  public boolean containsTime(long timeMicros) {
    return startMicros <= timeMicros && timeMicros < endMicros;
  }

  /**
   * Returns whether {@code clientIndex} sends a lost client's request of {@code scheduledMicros}.
   */
  boolean isSubstitute(int clientIndex, long scheduledMicros) {
    return containsTime(scheduledMicros)
        && substituteIndexes.get((int) (scheduledMicros % substituteIndexes.size())) == clientIndex;
  }
}
