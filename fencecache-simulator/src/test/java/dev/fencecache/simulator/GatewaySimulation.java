package dev.fencecache.simulator;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Region;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.metrics.MetricId;
import dev.fencecache.gateway.EngineClient;
import dev.fencecache.gateway.command.Callbacks;
import dev.fencecache.gateway.command.ClusterClient;
import dev.fencecache.gateway.shared.SharedSession;
import dev.fencecache.gateway.shared.SharedSessionClient;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulator.check.Invariant;
import dev.fencecache.simulator.check.InvariantViolationException;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import dev.fencecache.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Gateways' sessions on a simulated cluster, with callers that choose a gateway for each call and
 * pass no token. Every read must reflect each reply that any gateway sent before it began.
 */
final class GatewaySimulation {
  private static final int KEY_COUNT = 6;
  private static final int CALLS_PER_SECOND = 150;
  private static final int WRITE_PERCENT = 10;

  final SimulatedCluster cluster;
  final SimulatedNetwork network;
  final Choices choices;
  final List<FenceCacheException> errors = new ArrayList<>();
  long replyCount;
  long maxLatencyNanos;
  boolean callsUnreadyGateways;

  private final boolean shared;
  private final Map<String, Instance> instances = new TreeMap<>();
  private final Map<Key, Map<Long, Long>> repliedVersionsByHistory = new HashMap<>();

  private static final class Instance {
    SimulatedProcess process;
    SharedSession session;
    ClusterClient client;
    int pendingCallCount;
    boolean ready;
    boolean draining;
    boolean readOnly;
  }

  GatewaySimulation(long seed, boolean shared) {
    var random = new SplittableRandom(seed);
    this.shared = shared;
    this.choices = new Choices(random.split());
    DatabaseKind database = choices.chooseElement(List.of(DatabaseKind.values()));
    this.cluster = new SimulatedCluster(ClusterPlan.createDefault(database, 2, 30_000), random);
    this.network = cluster.getNetwork();
    cluster.getClients().forEach(client -> cluster.killProcess(client.getProcess().getNodeId()));
    scheduleCall();
  }

  /** Starts the gateway unless it is running. */
  void startGateway(String id) {
    startProcess(id, id);
  }

  /** Starts the process {@code id} as {@code memberId}, whose address routes to that process id. */
  void startProcess(String id, String memberId) {
    if (network.findProcess(id) != null) {
      return;
    }
    var instance = new Instance();
    instance.process = network.startProcess(id);
    var engine =
        new ClientEngine(
            instance.process, cluster.getMembership().members(), cluster.getPlan().client());
    var local = new EngineClient(engine);
    instance.session =
        new SharedSession(
            instance.process,
            local,
            local,
            Region.DEFAULT,
            new Member(memberId, Role.GATEWAY, memberId, 1),
            id);
    instance.client = shared ? new SharedSessionClient(local, instance.session) : local;
    instance.process.listen(instance.session);
    engine.start();
    instance.session.start();
    instances.put(id, instance);
  }

  /** Stops the gateway as SIGTERM does: it completes its calls, leaves the roster and exits. */
  void stopGateway(String id) {
    drainInstance(instances.get(id));
  }

  SimulatedProcess getProcess(String id) {
    return instances.get(id).process;
  }

  void disableWrites(String id) {
    instances.get(id).readOnly = true;
  }

  boolean isReady(String id) {
    return getProcess(id).isAlive() && instances.get(id).session.isReady();
  }

  /** Reads the near cache as another event loop does, also while the gateway's own is paused. */
  int countNearHits(String id) {
    ClusterClient client = instances.get(id).client;
    return IntStream.rangeClosed(1, KEY_COUNT)
        .map(
            number ->
                client.readNearCache(
                    List.of(Key.of("product:" + number)), ReadRequirement.DEFAULT, _ -> true))
        .sum();
  }

  double readGauge(String id, String name) {
    return getProcess(id).getMetrics().getGauges().get(new MetricId(name, List.of())).getAsDouble();
  }

  private void drainInstance(Instance instance) {
    instance.draining = true;
    instance.process.schedule(
        1_000_000,
        () -> {
          if (instance.pendingCallCount > 0) {
            drainInstance(instance);
          } else {
            instance.session.leaveRoster(instance.process::kill);
          }
        });
  }

  private void scheduleCall() {
    network.schedule(
        choices.drawIntervalNanos(CALLS_PER_SECOND),
        () -> {
          List<Instance> candidates = instances.values().stream().filter(this::isCallable).toList();
          if (!candidates.isEmpty()) {
            startCall(choices.chooseElement(candidates));
          }
          scheduleCall();
        });
  }

  private boolean isCallable(Instance instance) {
    instance.ready |= instance.session.isReady();
    return instance.process.isAlive()
        && !instance.process.isPaused()
        && !instance.draining
        && (instance.ready || callsUnreadyGateways);
  }

  private void startCall(Instance instance) {
    Key key = Key.of("product:" + choices.chooseBetween(1, KEY_COUNT));
    List<Write> writes = List.of(new Write(key, new byte[1], Write.ANY_VERSION));
    if (instance.readOnly || !choices.drawChance(WRITE_PERCENT)) {
      readKey(new PendingCall(instance), key);
    } else if (choices.drawChance(30)) {
      cluster.getBackend().commitWrites(writes);
    } else {
      var call = new PendingCall(instance);
      instance.client.commit(
          new TransactionRequest(new RequestId(0, instance.process.getRandom().nextLong()), writes),
          Callbacks.of(
              receipt -> call.recordReply(key, receipt.historyId(), receipt.versions()[0]),
              call::recordError));
    }
  }

  private void readKey(PendingCall call, Key key) {
    Map<Long, Long> expectedVersions =
        Map.copyOf(repliedVersionsByHistory.getOrDefault(key, Map.of()));
    Consumer<FreshAnswer> receiver =
        fresh -> {
          Answer answer = fresh.getAnswer();
          long expectedVersion = expectedVersions.getOrDefault(answer.historyId(), 0L);
          if (answer.version() < expectedVersion) {
            throw new InvariantViolationException(
                Invariant.MONOTONIC_READS,
                "gateway=%s key=%s version=%d expected_version=%d"
                    .formatted(
                        call.instance.process.getNodeId(), key, answer.version(), expectedVersion));
          }
          call.recordReply(key, answer.historyId(), answer.version());
        };
    var requirement =
        new ReadRequirement(ReadRequirement.MAX_STALENESS_NANOS, choices.drawChance(5), 0, null);
    if (call.instance.client.readNearCache(
            List.of(key),
            requirement,
            answer -> {
              receiver.accept(answer);
              return true;
            })
        == 0) {
      call.instance.client.read(key, requirement, Callbacks.ofRead(receiver, call::recordError));
    }
  }

  private final class PendingCall {
    private final Instance instance;
    private final long startedAtNanos = network.getNowNanos();

    PendingCall(Instance instance) {
      this.instance = instance;
      instance.pendingCallCount++;
    }

    void recordReply(Key key, long historyId, long version) {
      instance.pendingCallCount--;
      replyCount++;
      maxLatencyNanos = Math.max(maxLatencyNanos, network.getNowNanos() - startedAtNanos);
      repliedVersionsByHistory
          .computeIfAbsent(key, _ -> new HashMap<>())
          .merge(historyId, version, Math::max);
    }

    void recordError(FenceCacheException error) {
      instance.pendingCallCount--;
      errors.add(error);
    }
  }
}
