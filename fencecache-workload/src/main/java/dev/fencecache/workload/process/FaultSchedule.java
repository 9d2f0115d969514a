package dev.fencecache.workload.process;

import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.Selector;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.FaultLog;
import dev.fencecache.workload.log.FaultLog.AppliedFault;
import dev.fencecache.workload.log.FaultLog.EndedHistory;
import dev.fencecache.workload.log.RunClock;
import dev.fencecache.workload.process.ProcessSupervisor.Effect;
import dev.fencecache.workload.traffic.Handover;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies the workload's faults to the processes of this machine, and undoes them. */
public final class FaultSchedule {
  private static final long RESOLUTION_LEAD_MICROS = 300_000;
  // Every machine must learn who the primary is before any machine applies the fault to it, or a
  // slower one selects the successor as well. So on many machines, this much time separates the
  // two.
  private static final long AGREEMENT_MICROS = 1_200_000;
  // Clients prepare the requests that they adopt, and a lost client must know when to stop sending.
  private static final long HANDOVER_LEAD_MICROS = 3_000_000;
  // A fault that is shorter than this may be applied this long after its start.
  private static final long MAX_LATENESS_MICROS = 5_000_000;
  private static final long CONNECTION_LEAD_MICROS = 8_000_000;
  private static final long RESOLUTION_RETRY_MICROS = 100_000;

  private final TargetResolver resolver;
  private final Map<String, ProcessSupervisor> supervisors;
  private final RunClock clock;
  private final List<AppliedFault> appliedFaults = new CopyOnWriteArrayList<>();
  private final List<EndedHistory> endedHistories = new CopyOnWriteArrayList<>();

  private final List<Handover> handovers = new CopyOnWriteArrayList<>();

  public FaultSchedule(
      TargetResolver resolver, List<ProcessSupervisor> supervisors, RunClock clock) {
    this.resolver = resolver;
    this.supervisors =
        supervisors.stream()
            .collect(
                Collectors.toMap(
                    supervisor -> supervisor.getProcess().getId(), Function.identity()));
    this.clock = clock;
  }

  /** Starts the schedule. The future completes when the last fault is undone. */
  public CompletableFuture<?> startSchedule() {
    List<Fault> faults = resolver.workload().listFaults();
    return CompletableFuture.allOf(
        IntStream.range(0, faults.size())
            .mapToObj(
                index ->
                    CompletableFuture.runAsync(
                        () -> runFault(index, faults.get(index)), Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new));
  }

  public FaultLog createLog(List<FaultLog.ClientOutage> clientOutages) {
    return new FaultLog(
        List.copyOf(appliedFaults),
        clientOutages,
        List.copyOf(endedHistories),
        List.copyOf(handovers));
  }

  private void runFault(int faultIndex, Fault fault) {
    long endMicros = Math.min(fault.endMicros(), resolver.workload().getEndMicros());
    boolean needsAgreement =
        fault.dependsOnPrimary()
            && !resolver.listOrigins().stream()
                .map(MemberConfig::id)
                .allMatch(supervisors::containsKey);
    if (needsAgreement) {
      clock.sleepUntil(fault.startMicros() - CONNECTION_LEAD_MICROS);
      resolver.openConnections();
    }
    long agreementMicros = needsAgreement ? AGREEMENT_MICROS : 0;
    long leadMicros = fault.losesClients() ? HANDOVER_LEAD_MICROS : RESOLUTION_LEAD_MICROS;
    clock.sleepUntil(fault.startMicros() - agreementMicros - leadMicros);
    List<String> targetIds = resolveBefore(fault.target(), endMicros);
    List<String> peerIds =
        fault.peer() == null ? List.of() : resolveBefore(fault.peer(), endMicros);
    appliedFaults.add(new AppliedFault(faultIndex, targetIds, peerIds));
    if (fault.losesClients()) {
      announceHandover(fault, targetIds);
    }
    clock.sleepUntil(Math.max(fault.startMicros(), clock.readMicros() + agreementMicros));
    if (fault.kind() == Fault.Kind.PROMOTE) {
      findLocal(fault, targetIds)
          .forEach(
              supervisor -> endedHistories.addAll(supervisor.getProcess().promoteReplica(clock)));
      return;
    }
    // The throttle limits the pipeline as a whole, so it applies to the origins that feed it.
    List<ProcessSupervisor> targets =
        findLocal(
            fault,
            fault.kind() == Fault.Kind.INVALIDATION_THROTTLE
                ? resolver.listOrigins().stream().map(MemberConfig::id).toList()
                : targetIds);
    List<ProcessSupervisor> peers = findLocal(fault, fault.oneWay() ? List.of() : peerIds);
    var targetEffect = new Effect(faultIndex, fault, peerIds);
    var peerEffect = new Effect(faultIndex, fault, targetIds);
    long latestMicros = Math.max(fault.endMicros(), clock.readMicros() + MAX_LATENESS_MICROS);
    BooleanSupplier isTooLate = () -> clock.readMicros() > latestMicros;
    targets.forEach(supervisor -> supervisor.addEffect(targetEffect, isTooLate));
    peers.forEach(supervisor -> supervisor.addEffect(peerEffect, isTooLate));
    clock.sleepUntil(endMicros);
    Stream.concat(
            targets.stream().map(supervisor -> supervisor.removeEffect(targetEffect)),
            peers.stream().map(supervisor -> supervisor.removeEffect(peerEffect)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void announceHandover(Fault fault, List<String> targetIds) {
    Workload.Topology topology = resolver.workload().topology();
    var lostIndexes = new ArrayList<Integer>();
    var substituteIndexes = new ArrayList<Integer>();
    for (int index = 0; index < topology.clientCount(); index++) {
      if (targetIds.contains(TargetResolver.formatClientId(index))) {
        lostIndexes.add(index);
      } else if (topology.countSessions(index) > 0) {
        substituteIndexes.add(index);
      }
    }
    if (!lostIndexes.isEmpty() && !substituteIndexes.isEmpty()) {
      var handover =
          new Handover(
              fault.startMicros(), fault.getClientReturnMicros(), lostIndexes, substituteIndexes);
      handovers.add(handover);
      supervisors
          .values()
          .forEach(supervisor -> supervisor.getProcess().announceHandover(handover));
    }
  }

  /** During an election, a fault on the primary waits for the winner until {@code endMicros}. */
  private List<String> resolveBefore(Selector selector, long endMicros) {
    List<String> ids = resolver.resolveSelector(selector);
    while (ids.isEmpty() && selector.dependsOnPrimary() && clock.readMicros() < endMicros) {
      clock.sleepUntil(clock.readMicros() + RESOLUTION_RETRY_MICROS);
      ids = resolver.resolveSelector(selector);
    }
    return ids;
  }

  private List<ProcessSupervisor> findLocal(Fault fault, List<String> ids) {
    return supervisors.values().stream()
        .filter(supervisor -> supervisor.getProcess().isTarget(fault.kind(), ids))
        .toList();
  }
}
