package dev.fencecache.workload.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.workload.TestWorkloads;
import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.format.WorkloadParser;
import dev.fencecache.workload.log.Outcome;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CapacityUsageTest {
  private static final CapacityUsage HEALTHY = new CapacityUsage(Set.of(), 5, 100);

  @Test
  void countsOnlySecondsThatRefusalsCoverCompletely() {
    var seconds =
        List.of(
            HEALTHY,
            createOverloaded(10),
            createOverloaded(90),
            createOverloaded(60),
            createOverloaded(10),
            HEALTHY);

    assertThat(CapacityUsage.computeUsefulShare(seconds)).isEqualTo(0.75);
  }

  @Test
  void hasNoShareWhileProbesFail() {
    var outage = new CapacityUsage(Set.of(Outcome.OVERLOADED, Outcome.FRESHNESS_UNPROVEN), 0, 100);

    assertThat(CapacityUsage.computeUsefulShare(List.of(outage, outage, outage))).isNull();
  }

  @Test
  void excludesReplicasThatNoClientCanReach() {
    String faults =
        """
        {'type': 'pause', 'target': {'role': 'replica', 'range': [0, 0.5]}, 'start_s': 1, 'duration_s': 2},
        {'type': 'kill', 'target': {'role': 'replica'}, 'start_s': 2, 'duration_s': 1},
        {'type': 'partition', 'target': {'role': 'client'}, 'peer': {'role': 'replica'},
         'start_s': 3, 'duration_s': 1},
        {'type': 'partition', 'target': {'role': 'replica'},
         'peer': {'role': 'client', 'range': [0, 0.5]}, 'start_s': 4, 'duration_s': 1}
        """;
    Workload workload =
        WorkloadParser.parseWorkload(
            TestWorkloads.parseDocument(
                TestWorkloads.createText(TestWorkloads.READ_STREAM, faults)),
            Overrides.NONE);

    assertThat(
            LongStream.range(0, 5)
                .mapToObj(
                    second -> CapacityUsage.computeReachableCapacity(workload, second * 1_000_000)))
        .containsExactly(500.0, 300.0, 100.0, 100.0, 500.0);
  }

  private static CapacityUsage createOverloaded(double returnedReadCount) {
    return new CapacityUsage(Set.of(Outcome.OVERLOADED), returnedReadCount, 100);
  }
}
