package dev.fencecache.simulator;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.runtime.Timer;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulator.cluster.DatabaseBackend;
import dev.fencecache.simulator.cluster.DatabaseKind;
import dev.fencecache.simulator.cluster.FaultyClient;
import dev.fencecache.simulator.cluster.SimulatedCluster;
import dev.fencecache.simulator.cluster.UnreliableLinks;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;

/** Starts overlapping random faults, and undoes each after a random time. */
final class FaultInjector {
  private static final int MAX_FAULT_MILLIS = 12_000;
  private static final List<FaultType> ZONE_TYPES =
      List.of(FaultType.ZONE_LOSS, FaultType.ZONE_PARTITION, FaultType.ZONE_CHANGE);
  private static final List<Class<? extends Message>> REPLY_TYPES =
      List.of(
          OriginMessage.ReadReply.class,
          OriginMessage.CommitReply.class,
          ControlMessage.ProbeReply.class,
          CacheMessage.LeaseGrant.class,
          CacheMessage.SignedHit.class,
          CacheMessage.Hit.class);

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final UnreliableLinks links;
  private final DatabaseBackend backend;
  private final Choices choices;
  private final RandomWorkload workload;
  private final EventTrace trace;
  private final ProcessFaults processFaults;
  private final FaultyClient faultyClient;
  private final List<FaultType> enabledTypes = new ArrayList<>();
  private final double faultsPerSecond;
  private final Map<Integer, Runnable> undoActions = new LinkedHashMap<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private int faultCount;
  private boolean stopped;

  FaultInjector(
      SimulatedCluster cluster, Choices choices, RandomWorkload workload, EventTrace trace) {
    this.cluster = cluster;
    this.network = cluster.getNetwork();
    this.links = cluster.getLinks();
    this.backend = cluster.getBackend();
    this.choices = choices;
    this.workload = workload;
    this.trace = trace;
    this.processFaults = new ProcessFaults(cluster);
    this.faultyClient = new FaultyClient(cluster);
    this.faultsPerSecond = choices.chooseInt(4, 10, 25) / 10.0;
    int typePercent = choices.chooseInt(20, 50, 100);
    while (enabledTypes.isEmpty()) {
      Stream.of(FaultType.values())
          .filter(type -> type != FaultType.CONGESTION || workload.canForwardReads())
          .filter(type -> !ZONE_TYPES.contains(type) || cluster.getPlan().shape().zoneCount() > 0)
          .filter(_ -> choices.drawChance(typePercent))
          .forEach(enabledTypes::add);
    }
    // Together they can stop both of a reader's clocks, which the promises assume does not happen.
    if (enabledTypes.containsAll(List.of(FaultType.SUSPEND, FaultType.CLOCK_STEP))) {
      enabledTypes.remove(choices.drawChance(50) ? FaultType.SUSPEND : FaultType.CLOCK_STEP);
    }
  }

  Map<String, Long> getCounts() {
    return counts;
  }

  void start() {
    if (workload.canForwardReads()) {
      startTimedFault(FaultType.CONGESTION, MAX_FAULT_MILLIS);
    }
    repeatUntilStopped(faultsPerSecond, this::startRandomFault);
    repeatUntilStopped(
        1.5,
        () -> {
          if (!isRunning(backend.getPrimaryId())) {
            electPrimary(Role.PRIMARY_GROUP);
          }
        });
  }

  /** Undoes every fault and starts no more. */
  void stop() {
    stopped = true;
    List.copyOf(undoActions.keySet()).forEach(this::undoFault);
  }

  private void repeatUntilStopped(double runsPerSecond, Runnable action) {
    network.schedule(
        choices.drawIntervalNanos(runsPerSecond),
        () -> {
          if (!stopped) {
            action.run();
            repeatUntilStopped(runsPerSecond, action);
          }
        });
  }

  private void startRandomFault() {
    FaultType type = choices.chooseElement(enabledTypes);
    startTimedFault(
        type, choices.chooseBetween(1, choices.chooseInt(50, 1000, 7000, MAX_FAULT_MILLIS)));
  }

  private void startTimedFault(FaultType type, int durationMillis) {
    int faultId = ++faultCount;
    trace.recordEvent(
        "start fault=%d type=%s duration_ms=%d".formatted(faultId, type, durationMillis));
    counts.merge("fault " + type.name().toLowerCase(Locale.ROOT), 1L, Long::sum);
    undoActions.put(faultId, startFault(type));
    network.schedule(durationMillis * 1_000_000L, () -> undoFault(faultId));
  }

  private void undoFault(int faultId) {
    Runnable undo = undoActions.remove(faultId);
    if (undo != null) {
      trace.recordEvent("undo fault=" + faultId);
      undo.run();
    }
  }

  /** Starts a fault, and returns the action that undoes it. */
  private Runnable startFault(FaultType type) {
    return switch (type) {
      case CRASH -> processFaults.crashProcesses(drawTargets());
      case PAUSE ->
          processFaults.updateProcesses(
              drawTargets(), SimulatedProcess::pause, SimulatedProcess::resume);
      case SUSPEND ->
          processFaults.updateProcesses(
              drawTargets(), SimulatedProcess::suspend, SimulatedProcess::resume);
      case PAUSE_BEFORE_REPLY ->
          triggerOnMessage(
              choices.chooseElement(REPLY_TYPES),
              ids ->
                  processFaults.updateProcesses(
                      ids, SimulatedProcess::pause, SimulatedProcess::resume));
      case WRITER_CRASH ->
          triggerOnMessage(OriginMessage.CommitReply.class, processFaults::crashProcesses);
      case PARTITION ->
          processFaults.partitionProcesses(drawTargets(), drawTargets(), choices.drawChance(50));
      case MESSAGE_LOSS -> {
        links.setLossShare(choices.chooseInt(2, 10, 40) / 100.0);
        yield () -> links.setLossShare(0);
      }
      case MESSAGE_DUPLICATION -> {
        links.setDuplicateShare(choices.chooseInt(5, 30) / 100.0);
        yield () -> links.setDuplicateShare(0);
      }
      case MESSAGE_DELAY -> {
        links.setMaxExtraDelay(choices.chooseMillis(20, 500, 7000).toNanos());
        yield () -> links.setMaxExtraDelay(0);
      }
      case CONGESTION -> {
        List<Runnable> undoSteps =
            List.of(
                processFaults.delayCacheNodes(choices.chooseInt(12, 25)),
                workload.startReadBurst());
        yield () -> undoSteps.forEach(Runnable::run);
      }
      case DELETE_LOSS ->
          links.addInterceptor(
              (_, _, message) ->
                  !(message instanceof CacheMessage.Delete
                          || message instanceof CacheMessage.Replace)
                      || choices.drawChance(30));
      case FAULTY_FILLS -> links.addInterceptor(faultyClient);
      case CLOCK_STEP ->
          processFaults.stepClocks(
              drawTargets(), choices.chooseInt(-3_600_000, -6000, -300, 300, 6000));
      case CLOCK_DRIFT ->
          processFaults.updateProcesses(
              drawTargets(), this::driftClock, process -> process.setClockRate(1));
      case REPLICA_LAG -> processFaults.delayReplicas(choices.chooseInt(20, 2000, 8000));
      case THROTTLE ->
          processFaults.throttleOutbox(choices.chooseInt(0, 0, 3), choices.drawChance(25));
      case RESTART_DURING_BACKLOG -> restartDuringBacklog();
      case TRUNCATION -> runPermanentFault(backend::truncateLog);
      case BULK_WRITE -> runPermanentFault(() -> backend.commitBulkWrites(workload.drawWrites()));
      case FAILOVER -> runPermanentFault(() -> electPrimary(Role.PRIMARY_GROUP));
      case DEPOSED_PRIMARY -> deposePrimary();
      case HISTORY_CHANGE -> changeHistory();
      case MEMBERSHIP_CHANGE -> changeMembership();
      case ZONE_LOSS -> processFaults.loseHosts(drawZone());
      case ZONE_PARTITION -> processFaults.isolateProcesses(drawZone());
      case ZONE_CHANGE -> runPermanentFault(() -> cluster.publishZones(choices.chooseInt(0, 2, 3)));
    };
  }

  private static Runnable runPermanentFault(Runnable fault) {
    fault.run();
    return () -> {};
  }

  /** Applies {@code fault} to the receiver of the next message of {@code type}. */
  private Runnable triggerOnMessage(
      Class<? extends Message> type, Function<List<String>, Runnable> fault) {
    var undoSteps = new ArrayList<Runnable>();
    var armed = new AtomicBoolean(true);
    undoSteps.add(() -> armed.set(false));
    undoSteps.add(
        links.addInterceptor(
            (_, receiverId, message) -> {
              if (armed.get() && type.isInstance(message)) {
                network.schedule(
                    0,
                    () -> {
                      if (armed.getAndSet(false)) {
                        trace.recordEvent("targets=" + receiverId);
                        undoSteps.add(fault.apply(List.of(receiverId)));
                      }
                    });
              }
              return true;
            }));
    return () -> undoSteps.forEach(Runnable::run);
  }

  private void driftClock(SimulatedProcess process) {
    boolean isClient = process.getNodeId().startsWith("client");
    process.setClockRate(choices.chooseInt(isClient ? 99 : 50, 101, 200) / 100.0);
  }

  private Runnable restartDuringBacklog() {
    Timer restart =
        network.schedule(
            choices.drawIntervalNanos(1),
            () -> processFaults.crashProcesses(drawTargets("cache")).run());
    List<Runnable> undoSteps =
        List.of(
            processFaults.throttleOutbox(0), processFaults.delayReplicas(8000), restart::cancel);
    return () -> undoSteps.forEach(Runnable::run);
  }

  private Runnable deposePrimary() {
    String deposedId = backend.getPrimaryId();
    backend.setIsolated(deposedId, true);
    electPrimary(Role.PRIMARY_GROUP);
    return () -> backend.setIsolated(deposedId, false);
  }

  private Runnable changeHistory() {
    Runnable undo = () -> {};
    if (cluster.getPlan().database() != DatabaseKind.STORE && choices.drawChance(50)) {
      undo = deposePrimary();
      electPrimary(Role.REPLICA);
    }
    processFaults.crashProcesses(backend.startNewHistory()).run();
    return undo;
  }

  private void electPrimary(Role role) {
    // A node that joined later is unknown to a process that restarts with its configured
    // membership.
    List<String> candidates =
        cluster.getNodeIds(role).stream()
            .filter(id -> isRunning(id) && (role != Role.REPLICA || id.endsWith("-1")))
            .filter(id -> !id.equals(backend.getPrimaryId()))
            .toList();
    if (!candidates.isEmpty()) {
      backend.setPrimaryId(choices.chooseElement(candidates));
      trace.recordEvent("primary=" + backend.getPrimaryId());
    }
  }

  private Runnable changeMembership() {
    Role role = choices.chooseElement(List.of(Role.CACHE, Role.CACHE, Role.RELAY, Role.REPLICA));
    List<Member> members = cluster.getMembership().getMembers(role);
    if (members.size() <= 1 || choices.drawChance(30)) {
      cluster.addMember(SimulatedCluster.createMember(role, 1000 + faultCount));
      return () -> {};
    }
    // The first member of each role stays, so that every configured membership has a current
    // member.
    Member member = choices.chooseElement(members.subList(1, members.size()));
    trace.recordEvent("targets=" + member.id());
    cluster.removeMember(member);
    return choices.drawChance(50) ? () -> cluster.addMember(member) : () -> {};
  }

  private List<String> drawZone() {
    List<String> ids = cluster.listZoneProcessIds(choices.chooseElement(cluster.getProcessIds()));
    trace.recordEvent("targets=" + ids);
    return ids;
  }

  /** Returns the primary, or one, some or all of the processes of one role. */
  private List<String> drawTargets() {
    return drawTargets(
        choices.chooseElement(
            List.of(
                backend.getPrimaryId(),
                "primary",
                "replica",
                "relay",
                "cache",
                "cache",
                "client")));
  }

  private List<String> drawTargets(String prefix) {
    List<String> ids =
        cluster.getProcessIds().stream().filter(id -> id.startsWith(prefix)).toList();
    if (!ids.isEmpty()) {
      String requiredId = choices.chooseElement(ids);
      int percent = choices.chooseInt(0, 25, 100);
      ids =
          ids.stream().filter(id -> id.equals(requiredId) || choices.drawChance(percent)).toList();
    }
    trace.recordEvent("targets=" + ids);
    return ids;
  }

  private boolean isRunning(String id) {
    return cluster.findProcess(id).filter(process -> !process.isPaused()).isPresent();
  }
}
