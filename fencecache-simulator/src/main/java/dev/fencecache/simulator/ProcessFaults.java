package dev.fencecache.simulator;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Faults on a simulated cluster's processes. They can overlap, and each method returns the action
 * that undoes its fault.
 */
final class ProcessFaults {
  private final SimulatedCluster cluster;
  private final List<ActiveFault> activeFaults = new ArrayList<>();

  private record ActiveFault(Set<String> targetIds, InjectedFaults faults) {}

  ProcessFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  Runnable crashProcesses(List<String> ids) {
    ids.forEach(cluster::killProcess);
    return () -> {
      ids.forEach(cluster::startProcess);
      ids.forEach(this::applyActiveFaults);
    };
  }

  /** The processes go silent with their connections open, and the undo restarts them. */
  Runnable loseHosts(List<String> ids) {
    ids.forEach(id -> cluster.findProcess(id).ifPresent(SimulatedProcess::pause));
    return () -> crashProcesses(ids).run();
  }

  /** Cuts the processes off from all others, in both directions. */
  Runnable isolateProcesses(List<String> ids) {
    List<String> otherIds =
        cluster.getProcessIds().stream().filter(id -> !ids.contains(id)).toList();
    return partitionProcesses(ids, otherIds, /* oneWay= */ false);
  }

  Runnable delayProcesses(List<String> ids, long delayMillis) {
    return injectFaults(
        ids, new InjectedFaults(Set.of(), delayMillis, 0, 0, InjectedFaults.UNTHROTTLED));
  }

  Runnable updateProcesses(
      List<String> ids, Consumer<SimulatedProcess> fault, Consumer<SimulatedProcess> undo) {
    List<SimulatedProcess> processes =
        ids.stream().flatMap(id -> cluster.findProcess(id).stream()).toList();
    processes.forEach(fault);
    return () -> processes.forEach(undo);
  }

  Runnable partitionProcesses(List<String> senderIds, List<String> receiverIds, boolean oneWay) {
    Runnable undo =
        injectFaults(
            senderIds,
            new InjectedFaults(Set.copyOf(receiverIds), 0, 0, 0, InjectedFaults.UNTHROTTLED));
    if (oneWay) {
      return undo;
    }
    Runnable undoReverse =
        partitionProcesses(/* senderIds= */ receiverIds, /* receiverIds= */ senderIds, true);
    return () -> {
      undo.run();
      undoReverse.run();
    };
  }

  Runnable stepClocks(List<String> ids, long offsetMillis) {
    return injectFaults(
        ids, new InjectedFaults(Set.of(), 0, offsetMillis, 0, InjectedFaults.UNTHROTTLED));
  }

  Runnable delayCacheNodes(long delayMillis) {
    return delayProcesses(cluster.getNodeIds(Role.CACHE), delayMillis);
  }

  Runnable delayReplicas(long lagMillis) {
    return injectFaults(
        cluster.getNodeIds(Role.REPLICA),
        new InjectedFaults(Set.of(), 0, 0, lagMillis, InjectedFaults.UNTHROTTLED));
  }

  Runnable throttleOutbox(double recordsPerSecond) {
    return throttleOutbox(recordsPerSecond, /* allPaths= */ false);
  }

  Runnable throttleOutbox(double recordsPerSecond, boolean allPaths) {
    var originIds = new ArrayList<>(cluster.getNodeIds(Role.PRIMARY_GROUP));
    originIds.addAll(cluster.getNodeIds(Role.REPLICA));
    return injectFaults(
        originIds, new InjectedFaults(Set.of(), 0, 0, 0, recordsPerSecond, allPaths));
  }

  private Runnable injectFaults(List<String> ids, InjectedFaults faults) {
    var fault = new ActiveFault(Set.copyOf(ids), faults);
    activeFaults.add(fault);
    ids.forEach(this::applyActiveFaults);
    return () -> {
      activeFaults.remove(fault);
      ids.forEach(this::applyActiveFaults);
    };
  }

  private void applyActiveFaults(String id) {
    InjectedFaults combined =
        activeFaults.stream()
            .filter(fault -> fault.targetIds().contains(id))
            .map(ActiveFault::faults)
            .reduce(InjectedFaults.NONE, ProcessFaults::combineFaults);
    cluster.findProcess(id).ifPresent(process -> process.setFaults(combined));
  }

  private static InjectedFaults combineFaults(InjectedFaults first, InjectedFaults second) {
    var blockedPeerIds = new HashSet<>(first.blockedPeerIds());
    blockedPeerIds.addAll(second.blockedPeerIds());
    return new InjectedFaults(
        blockedPeerIds,
        Math.max(first.sendDelayMillis(), second.sendDelayMillis()),
        first.clockOffsetMillis() + second.clockOffsetMillis(),
        Math.max(first.replicaLagMillis(), second.replicaLagMillis()),
        Math.max(first.outboxRecordsPerSecond(), second.outboxRecordsPerSecond()),
        Boolean.TRUE.equals(first.throttlesAllPaths())
            || Boolean.TRUE.equals(second.throttlesAllPaths()));
  }
}
