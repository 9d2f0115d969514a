package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulator.check.InvariantViolationException;
import dev.fencecache.simulator.cluster.UnreliableLinks;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the gateways' shared session in simulated time. */
class GatewaySimulationIT {
  private static final List<String> GATEWAY_IDS = List.of("gateway-1", "gateway-2", "gateway-3");
  private static final int SEED_COUNT = Integer.getInteger("gateway.seedCount", 40);
  private static final int FAULT_COUNT = 25;
  private static final int MAX_FAULT_MILLIS = 12_000;

  @Test
  void keepsOneSessionUnderRandomFaults() {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      var simulation = new GatewaySimulation(seed, /* shared= */ true);
      assertThatCode(() -> runRandomFaults(simulation))
          .as("seed=%d", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void detectsViolationWhenSessionsAreSeparate() {
    assertThatThrownBy(() -> runRandomFaults(new GatewaySimulation(1, /* shared= */ false)))
        .isInstanceOf(InvariantViolationException.class);
  }

  @Test
  void delaysCallsByOneLeaseAndEvictsKilledGateway() {
    GatewaySimulation simulation = startGateways(GATEWAY_IDS);

    simulation.getProcess("gateway-3").kill();
    simulation.network.runFor(Duration.ofMillis(2500));

    assertThat(simulation.errors).isEmpty();
    assertThat(Duration.ofNanos(simulation.maxLatencyNanos)).isLessThan(Duration.ofMillis(700));
    assertThat(simulation.readGauge("gateway-1", "gateway_roster_size")).isEqualTo(2);
    assertThat(simulation.readGauge("gateway-1", "gateway_missing_leases")).isZero();
  }

  @Test
  void keepsEveryLeaseDuringGracefulRestart() {
    GatewaySimulation simulation = startGateways(GATEWAY_IDS);

    simulation.stopGateway("gateway-3");
    simulation.network.schedule(
        Duration.ofSeconds(2).toNanos(), () -> simulation.startGateway("gateway-3"));
    boolean leaseMissed =
        simulation.network.runUntil(
            () -> simulation.readGauge("gateway-1", "gateway_missing_leases") > 0,
            Duration.ofSeconds(3));

    assertThat(leaseMissed).isFalse();
    assertThat(simulation.isReady("gateway-3")).isTrue();
    assertThat(simulation.errors).isEmpty();
    assertThat(Duration.ofNanos(simulation.maxLatencyNanos)).isLessThan(Duration.ofMillis(200));
  }

  @Test
  void stopsNearHitsOnOtherLoopsWhenLeasesExpireDuringStall() {
    GatewaySimulation simulation = startGateways(List.of("gateway-1"));
    simulation.disableWrites("gateway-1");
    // Enough reads for the gateway to subscribe to the feed, which keeps its near cache current.
    simulation.network.runUntil(
        () -> simulation.countNearHits("gateway-1") < 0, Duration.ofSeconds(5));
    simulation.getProcess("gateway-1").pause();

    simulation.network.runFor(Duration.ofMillis(300));
    assertThat(simulation.countNearHits("gateway-1")).isPositive();
    simulation.network.runFor(Duration.ofMillis(220));
    assertThat(simulation.countNearHits("gateway-1")).as("near hits without a lease").isZero();
  }

  @Test
  void servesOnBothSidesOfPartitionBetweenGateways() {
    GatewaySimulation simulation = startGateways(GATEWAY_IDS);

    blockPeers(simulation.getProcess("gateway-1"), Set.copyOf(GATEWAY_IDS));
    simulation.network.runFor(Duration.ofSeconds(20));

    assertThat(simulation.errors).isEmpty();
    assertThat(simulation.readGauge("gateway-2", "gateway_roster_size")).isEqualTo(3);
    assertThat(simulation.readGauge("gateway-2", "gateway_missing_leases")).isEqualTo(1);
  }

  @Test
  void startsOnlyGatewayAgainWithoutDelayAfterCrash() {
    GatewaySimulation simulation = startGateways(List.of("gateway-1"));

    simulation.getProcess("gateway-1").kill();
    simulation.startGateway("gateway-1");
    simulation.network.runFor(Duration.ofMillis(250));

    assertThat(simulation.isReady("gateway-1")).isTrue();
  }

  @Test
  void keepsMembershipWhileThereIsNoPrimary() {
    GatewaySimulation simulation = startGateways(GATEWAY_IDS);

    simulation.cluster.getNodeIds(Role.PRIMARY_GROUP).forEach(simulation.cluster::killProcess);
    simulation.network.runFor(Duration.ofSeconds(4));

    assertThat(GATEWAY_IDS).allMatch(simulation::isReady);
    assertThat(simulation.readGauge("gateway-1", "gateway_missing_leases")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsOneSessionWhenTwoProcessesRunOneMember(int gatewayCount) {
    GatewaySimulation simulation = startGateways(GATEWAY_IDS.subList(0, gatewayCount));

    simulation.startProcess("duplicate", "gateway-1");
    simulation.network.runFor(Duration.ofSeconds(30));
    assertThat(simulation.isReady("duplicate")).isTrue();
    simulation.getProcess("duplicate").kill();
    simulation.network.runFor(Duration.ofSeconds(5));

    assertThat(simulation.errors).isEmpty();
    assertThat(simulation.readGauge("gateway-1", "gateway_roster_size")).isEqualTo(gatewayCount);
    assertThat(simulation.readGauge("gateway-1", "gateway_missing_leases")).isZero();
  }

  @Test
  void entersHistoryThatKeepsTheRosterWithoutCommitting() {
    GatewaySimulation simulation = startGateways(GATEWAY_IDS);
    simulation
        .cluster
        .getLinks()
        .addInterceptor((_, _, message) -> !(message instanceof OriginMessage.CommitRequest));

    assertThat(simulation.cluster.getBackend().createBackup().restoreDatabase()).isEmpty();
    simulation.network.runFor(Duration.ofSeconds(8));

    assertThat(GATEWAY_IDS).allMatch(simulation::isReady);
  }

  @Test
  void repliesWithAgedStatesInNewHistoryWhileLostGatewayIsListed() {
    GatewaySimulation simulation = startGateways(GATEWAY_IDS);
    GATEWAY_IDS.forEach(simulation::disableWrites);
    simulation.network.runFor(Duration.ofSeconds(7));
    simulation.maxLatencyNanos = 0;

    simulation.getProcess("gateway-3").kill();
    assertThat(simulation.cluster.getBackend().createBackup().restoreDatabase()).isEmpty();
    simulation.network.runFor(Duration.ofSeconds(8));

    assertThat(simulation.errors).isEmpty();
    assertThat(Duration.ofNanos(simulation.maxLatencyNanos)).isLessThan(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway-1", "gateway-2", "gateway-3"})
  void repliesWithNewStatesThroughMemberWhileRosterCommitIsBlocked(String pausedId) {
    GatewaySimulation simulation = startUnlistedGateway();
    simulation.getProcess(pausedId).pause();
    var _ = new ProcessFaults(simulation.cluster).throttleOutbox(0);

    for (int index = 0; index < 50; index++) {
      commitWithoutGateway(simulation);
      simulation.network.runFor(Duration.ofMillis(200));
    }

    assertThat(simulation.isReady("unlisted")).isFalse();
    assertThat(simulation.errors).isEmpty();
  }

  @Test
  void repliesOnlyWithAgedStatesWhileRosterCommitIsBlockedAndNoMemberAnswers() {
    GatewaySimulation simulation = startUnlistedGateway();
    var _ = blockPeers(simulation.getProcess("unlisted"), Set.copyOf(GATEWAY_IDS));

    simulation.network.runFor(Duration.ofSeconds(10));
    assertThat(simulation.isReady("unlisted")).isFalse();
    assertThat(simulation.errors).isEmpty();

    // The other gateways now return old versions for as long as the staleness bound allows.
    var _ = new ProcessFaults(simulation.cluster).throttleOutbox(0);
    commitWithoutGateway(simulation);
    simulation.network.runFor(Duration.ofSeconds(10));
    assertThat(simulation.errors)
        .isNotEmpty()
        .allSatisfy(error -> assertThat(error).hasMessageContaining("roster does not confirm"));
  }

  /** Starts three members, blocks the gateways' commits, and starts the gateway "unlisted". */
  private static GatewaySimulation startUnlistedGateway() {
    GatewaySimulation simulation = startGateways(GATEWAY_IDS);
    GATEWAY_IDS.forEach(simulation::disableWrites);
    simulation
        .cluster
        .getLinks()
        .addInterceptor((_, _, message) -> !(message instanceof OriginMessage.CommitRequest));
    simulation.startGateway("unlisted");
    simulation.disableWrites("unlisted");
    simulation.network.runFor(Duration.ofSeconds(10));
    simulation.errors.clear();
    simulation.callsUnreadyGateways = true;
    return simulation;
  }

  private static void commitWithoutGateway(GatewaySimulation simulation) {
    simulation
        .cluster
        .getBackend()
        .commitWrites(List.of(new Write(Key.of("product:1"), new byte[1], Write.ANY_VERSION)));
  }

  private static GatewaySimulation startGateways(List<String> ids) {
    var simulation = new GatewaySimulation(1, /* shared= */ true);
    ids.forEach(simulation::startGateway);
    simulation.network.runFor(Duration.ofSeconds(3));
    assertThat(simulation.replyCount).isPositive();
    simulation.maxLatencyNanos = 0;
    return simulation;
  }

  private static void runRandomFaults(GatewaySimulation simulation) {
    Choices choices = simulation.choices;
    List<String> ids = GATEWAY_IDS.subList(0, choices.chooseBetween(2, GATEWAY_IDS.size()));
    var processFaults = new ProcessFaults(simulation.cluster);
    simulation.callsUnreadyGateways = true;
    ids.forEach(simulation::startGateway);
    for (int index = 0; index < FAULT_COUNT; index++) {
      simulation.network.runFor(Duration.ofNanos(choices.drawIntervalNanos(0.7)));
      int durationMillis = choices.chooseBetween(1, choices.chooseInt(300, 2000, MAX_FAULT_MILLIS));
      simulation.network.schedule(
          durationMillis * 1_000_000L,
          choices.drawChance(70)
              ? startGatewayFault(simulation, choices.chooseElement(ids))
              : startClusterFault(simulation, processFaults));
    }
    simulation.network.runFor(Duration.ofMillis(MAX_FAULT_MILLIS));
    // A drain can outlast its fault.
    for (int second = 0; second < 15; second++) {
      ids.forEach(simulation::startGateway);
      simulation.errors.clear();
      simulation.network.runFor(Duration.ofSeconds(1));
    }
    assertThat(simulation.errors).isEmpty();
    assertThat(ids)
        .allMatch(simulation::isReady)
        .allMatch(id -> simulation.readGauge(id, "gateway_missing_leases") == 0);
  }

  /** Starts a fault, and returns the action that undoes it. */
  private static Runnable startGatewayFault(GatewaySimulation simulation, String id) {
    SimulatedProcess process = simulation.getProcess(id);
    Choices choices = simulation.choices;
    return switch (choices.chooseBetween(1, 7)) {
      case 1 -> {
        process.kill();
        yield () -> simulation.startGateway(id);
      }
      case 2 -> {
        simulation.stopGateway(id);
        yield () -> simulation.startGateway(id);
      }
      case 3 -> {
        process.pause();
        yield process::resume;
      }
      case 4 -> {
        process.suspend();
        yield process::resume;
      }
      case 5 -> {
        process.setClockRate(choices.chooseInt(99, 105) / 100.0);
        yield () -> process.setClockRate(1);
      }
      case 6 -> blockPeers(process, Set.of(choices.chooseElement(GATEWAY_IDS)));
      default -> {
        var peerIds = new HashSet<>(simulation.cluster.getProcessIds());
        peerIds.addAll(choices.drawChance(50) ? GATEWAY_IDS : List.of());
        yield blockPeers(process, peerIds);
      }
    };
  }

  private static Runnable startClusterFault(GatewaySimulation simulation, ProcessFaults faults) {
    UnreliableLinks links = simulation.cluster.getLinks();
    return switch (simulation.choices.chooseBetween(1, 7)) {
      case 1 -> {
        links.setLossShare(0.05);
        yield () -> links.setLossShare(0);
      }
      case 2 -> {
        links.setDuplicateShare(0.2);
        yield () -> links.setDuplicateShare(0);
      }
      case 3 -> {
        links.setMaxExtraDelay(simulation.choices.chooseMillis(20, 700, 3000).toNanos());
        yield () -> links.setMaxExtraDelay(0);
      }
      case 4 -> faults.crashProcesses(simulation.cluster.getBackend().startNewHistory());
      case 5 ->
          links.addInterceptor(
              (_, _, message) ->
                  !(message instanceof CacheMessage.Delete
                      || message instanceof CacheMessage.Replace));
      default -> faults.throttleOutbox(0);
    };
  }

  private static Runnable blockPeers(SimulatedProcess process, Set<String> peerIds) {
    process.setFaults(new InjectedFaults(peerIds, 0, 0, 0, InjectedFaults.UNTHROTTLED));
    return () -> process.setFaults(InjectedFaults.NONE);
  }
}
