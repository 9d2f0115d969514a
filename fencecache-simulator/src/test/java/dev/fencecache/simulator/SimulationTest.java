package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.database.Callback;
import dev.fencecache.simulator.check.Invariant;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import dev.fencecache.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  @Test
  void fixedSeedsHoldEveryInvariantAndReachTheRareBranches() {
    List<SimulationResult> results =
        LongStream.rangeClosed(1, 200)
            .parallel()
            .mapToObj(seed -> Simulation.runSeed(seed, 0, null))
            .toList();

    var counts = new TreeMap<String, Long>();
    for (SimulationResult result : results) {
      assertThat(result.violation()).as("seed=%d", result.seed()).isNull();
      result.counts().forEach((name, count) -> counts.merge(name, count, Long::sum));
    }
    counts.values().removeIf(count -> count == 0);
    assertThat(counts)
        .containsKeys(
            "cache fills_total outcome rejected",
            "cache fills_total outcome invalid_signature",
            "cache forgotten_fences_total",
            "cache evicted_keys_total",
            "cache stream_gaps_total",
            "cache stream_truncations_total",
            "cache forwarded_reads_total result hit",
            "cache forwarded_reads_total result failed",
            "cache large_value_replies",
            "stream batch_requests",
            "feed requests scope node",
            "feed ranges after_gap",
            "feed ranges overlapping",
            "feed ranges replayed",
            "feed reporter_changes",
            "feed fences beyond_range",
            "feed pushed_entries",
            "feed pushed_deltas",
            "client skipped_zone_copies_total",
            "cache deltas_total outcome applied",
            "cache deltas_total outcome no_base",
            "feed snapshot_entries",
            "client near_cache_pushed_entries_total",
            "client bypass_reads_total",
            "client rejected_answers_total",
            "client history_changes_total",
            "permit copies committed",
            "permit copies SupersededException",
            "permit copies PermitExpiredException",
            "primary floor_probes_total",
            "primary refusals_total reason overloaded",
            "replica replica_snapshot_copies_total");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void replaysSeedExactly(long seed) {
    var firstTrace = new ArrayList<String>();
    var secondTrace = new ArrayList<String>();

    SimulationResult first = Simulation.runSeed(seed, 0, firstTrace::add);
    SimulationResult second = Simulation.runSeed(seed, 0, secondTrace::add);

    assertThat(firstTrace).hasSizeGreaterThan(1000);
    assertThat(Arrays.mismatch(firstTrace.toArray(), secondTrace.toArray())).isEqualTo(-1);
    assertThat(second).isEqualTo(first).isEqualTo(Simulation.runSeed(seed, 0, null));
  }

  @Test
  void clusterOf500CacheNodesHoldsEveryInvariant() {
    SimulationResult result = Simulation.runSeed(1, 500, null);

    assertThat(result.violation()).isNull();
    assertThat(result.counts().get("client checked_reads_total")).isGreaterThan(100);
  }

  @ParameterizedTest
  @EnumSource(
      value = Role.class,
      names = {"PRIMARY_GROUP", "REPLICA", "RELAY", "CACHE"})
  void recoveryCheckFailsWhileRoleStaysPaused(Role role) {
    var cluster =
        new SimulatedCluster(
            ClusterPlan.createDefault(DatabaseKind.EXACT, 1, 1000), new SplittableRandom(1));
    cluster.getNetwork().runFor(Duration.ofSeconds(1));
    cluster.getNodeIds(role).forEach(id -> cluster.findProcess(id).orElseThrow().pause());

    assertThatThrownBy(new RecoveryCheck(cluster, Key.of("product:1"))::checkRecovery)
        .hasMessageStartingWith(Invariant.RECOVERY.name());
  }

  @Test
  void capacityCheckFailsAfterReadThatBypassesAdmission() {
    var cluster =
        new SimulatedCluster(
            ClusterPlan.createDefault(DatabaseKind.EXACT, 1, 10), new SplittableRandom(1));

    cluster
        .getDatabase("primary-1")
        .read(Collections.nCopies(5, Key.of("product:1")), Callback.of(_ -> {}, _ -> {}));

    assertThatThrownBy(cluster::checkReadCapacity)
        .hasMessageStartingWith(Invariant.READ_CAPACITY_IS_RESPECTED.name());
  }
}
