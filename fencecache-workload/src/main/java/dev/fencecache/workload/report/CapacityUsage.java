package dev.fencecache.workload.report;

import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.Selector;
import dev.fencecache.workload.format.TargetRole;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one second's database read capacity yielded.
 *
 * @param errors the outcomes with which reads failed
 * @param returnedReadCount database reads whose answer reached at least one caller
 */
record CapacityUsage(Set<Outcome> errors, double returnedReadCount, double reachableCapacity) {
  /**
   * Returns the share of the reachable capacity that yielded returned answers while probes
   * succeeded and reads were refused, or null if that never lasted for three seconds. The first and
   * last second of such a period are left out, because it covers only part of them.
   */
  static @Nullable Double computeUsefulShare(List<CapacityUsage> seconds) {
    double returnedSum = 0;
    double capacitySum = 0;
    for (int index = 1; index < seconds.size() - 1; index++) {
      if (seconds.subList(index - 1, index + 2).stream().allMatch(CapacityUsage::isOverloaded)) {
        returnedSum += seconds.get(index).returnedReadCount;
        capacitySum += seconds.get(index).reachableCapacity;
      }
    }
    return capacitySum == 0 ? null : returnedSum / capacitySum;
  }

  /**
   * Returns the reads per second of the primary, and of the replicas that are not killed, paused or
   * cut off from every client.
   */
  static double computeReachableCapacity(Workload workload, long timeMicros) {
    Workload.Topology topology = workload.topology();
    List<String> replicas =
        IntStream.range(0, topology.replicaCount()).mapToObj(String::valueOf).toList();
    var reachable = new HashSet<>(replicas);
    for (Fault fault : workload.listFaults()) {
      Selector unreachable = findUnreachable(fault, topology.clientCount());
      if (unreachable != null
          && unreachable.listRoles().contains(TargetRole.REPLICA)
          && fault.overlapsInterval(timeMicros, timeMicros + 1)) {
        // The primary starts in zone 0 on PostgreSQL. Elsewhere this can count another zone's
        // replicas.
        int zone = unreachable.resolveZone(0, topology.zoneCount());
        List<String> candidates =
            IntStream.range(0, replicas.size())
                .filter(
                    index ->
                        zone == Selector.ANY_ZONE
                            || topology.findZone(TargetRole.REPLICA, index) == zone)
                .mapToObj(replicas::get)
                .toList();
        unreachable.selectProcesses(candidates, workload.seed()).forEach(reachable::remove);
      }
    }
    return topology.primaryReadsPerSecond() + reachable.size() * topology.replicaReadsPerSecond();
  }

  private boolean isOverloaded() {
    return errors.contains(Outcome.OVERLOADED) && !errors.contains(Outcome.FRESHNESS_UNPROVEN);
  }

  /** Returns the processes that {@code fault} keeps from serving any client. */
  private static @Nullable Selector findUnreachable(Fault fault, int clientCount) {
    Selector peer = fault.peer();
    if (peer == null) {
      boolean stopped = fault.stopsProcess();
      return stopped ? fault.target() : null;
    }
    if (selectsAllClients(peer, clientCount)) {
      return fault.target();
    }
    return selectsAllClients(fault.target(), clientCount) ? peer : null;
  }

  private static boolean selectsAllClients(Selector selector, int clientCount) {
    return selector.role() == TargetRole.CLIENT
        && selector.zone() == Selector.ANY_ZONE
        && selector.countSelected(clientCount) == clientCount;
  }
}
