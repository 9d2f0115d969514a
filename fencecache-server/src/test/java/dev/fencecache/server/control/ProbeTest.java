package dev.fencecache.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.link.FailoverProber;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.link.PrimaryLocator;
import dev.fencecache.core.link.ProbeBatcher;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.server.origin.OriginCluster;
import dev.fencecache.server.relay.RelaySettings;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulatedruntime.database.PositionModel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests probe batching and failover, and the primary locator built on them. */
class ProbeTest {
  private final OriginCluster cluster = new OriginCluster(PositionModel.EXACT);
  private final List<Object> outcomes = new ArrayList<>();
  private final Callback<LogPosition> recorder =
      Callback.of(
          position -> outcomes.add(position.position()), error -> outcomes.add(error.code()));

  @Test
  void batchAnswersOnlyCallersThatPrecededItsProbe() {
    var upstreamCalls = new ArrayList<Callback<LogPosition>>();
    var batcher = new ProbeBatcher(cluster.client, upstreamCalls::add);
    batcher.probe(recorder);
    batcher.probe(recorder);
    batcher.probe(recorder);

    upstreamCalls.get(0).onSuccess(new LogPosition(1, 10));
    assertThat(outcomes).containsExactly(10L);
    cluster.runMillis(5);
    upstreamCalls.get(1).onSuccess(new LogPosition(1, 11));

    assertThat(outcomes).containsExactly(10L, 11L, 11L);
    assertThat(upstreamCalls).hasSize(2);
  }

  @Test
  void batchDoesNotAwaitThePreviousProbe() {
    var upstreamCalls = new ArrayList<Callback<LogPosition>>();
    var batcher = new ProbeBatcher(cluster.client, upstreamCalls::add);

    batcher.probe(recorder);
    batcher.probe(recorder);
    cluster.runMillis(5);

    assertThat(upstreamCalls).hasSize(2);
  }

  @Test
  void batcherFailsCallerWhoseProbeNeverCompletes() {
    new ProbeBatcher(cluster.client, callback -> {}).probe(recorder);
    cluster.runMillis(4100);

    assertThat(outcomes).containsExactly(ErrorCode.UNAVAILABLE);
  }

  @Test
  void primaryLoadDoesNotGrowWithTheNumberOfProbers() {
    cluster.startRelays();
    long requestCount = cluster.getCount("primary-1", "probe_requests_total");

    IntStream.range(0, 500).forEach(index -> createProber().probe(recorder));
    cluster.runMillis(20);

    assertThat(outcomes).hasSize(500).containsOnly(0L);
    assertThat(cluster.getCount("primary-1", "probe_requests_total") - requestCount).isLessThan(10);
  }

  @Test
  void proberUsesThePrimaryOnlyWhileRelaysArePaused() {
    cluster.startRelays();
    FailoverProber prober = createProber();
    List<SimulatedProcess> relays =
        Stream.of("relay-1", "relay-2").map(cluster.network::findProcess).toList();
    relays.forEach(SimulatedProcess::pause);
    prober.probe(recorder);
    cluster.runMillis(250);
    assertThat(outcomes).containsExactly(0L);

    relays.forEach(SimulatedProcess::resume);
    for (int step = 0; step < 3; step++) {
      prober.probe(recorder);
      cluster.runMillis(100);
    }
    cluster.blockPeer("client-1", "primary-1");
    long roundCount = cluster.getCount("client-1", "probe_failover_rounds_total");
    prober.probe(recorder);
    cluster.runMillis(10);

    assertThat(outcomes).hasSize(5).containsOnly(0L);
    assertThat(cluster.getCount("client-1", "probe_failover_rounds_total")).isEqualTo(roundCount);
  }

  @Test
  void probersDoNotFloodASlowPrimary() {
    cluster.startRelays();
    long requestCount = cluster.getCount("primary-1", "probe_requests_total");
    SimulatedProcess primary = cluster.network.findProcess("primary-1");

    primary.pause();
    IntStream.range(0, 500).forEach(index -> createProber().probe(recorder));
    cluster.runMillis(900);
    primary.resume();
    cluster.runMillis(50);

    assertThat(outcomes).hasSize(500).containsOnly(0L);
    assertThat(cluster.getCount("primary-1", "probe_requests_total") - requestCount).isLessThan(30);
  }

  @Test
  void proberReachesThePrimaryWhenRelaysAreCutOffFromIt() {
    cluster.startRelays();
    cluster.blockPeer("relay-1", "primary-1");
    cluster.blockPeer("relay-2", "primary-1");

    createProber().probe(recorder);
    cluster.runMillis(1600);

    assertThat(outcomes).containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"primary-3", "replica-1"})
  void locatorFindsSuccessorOfFrozenPrimary(String successorId) {
    var primaryIds = new ArrayList<String>();
    var locator =
        new PrimaryLocator(
            cluster.client, cluster.membership, member -> primaryIds.add(member.id()));
    locator.searchPrimary();
    cluster.runMillis(100);

    cluster.network.findProcess("primary-1").pause();
    locator.searchPrimary();
    cluster.runMillis(10_000);
    cluster.group.setPrimaryId(successorId);
    cluster.runMillis(250);

    assertThat(primaryIds).containsExactly("primary-1", successorId);
  }

  @Test
  void linkReopensAfterItsPeerDiesDuringOneWayPartition() {
    cluster.startRelays();
    cluster.blockPeer("relay-1", "client-1");
    var link =
        new PeerLink(
            cluster.client, cluster.membership.findMember("relay-1").orElseThrow(), (_, _) -> {});
    cluster.runMillis(10);

    cluster.network.findProcess("relay-1").kill();
    cluster.startRelay("relay-1", RelaySettings.DEFAULTS);
    cluster.network.runFor(Connection.HANDSHAKE_TIMEOUT);

    assertThat(link.isOpen()).isTrue();
  }

  private FailoverProber createProber() {
    return new FailoverProber(
        cluster.client, cluster.membership, List.of(Role.RELAY, Role.PRIMARY_GROUP));
  }
}
