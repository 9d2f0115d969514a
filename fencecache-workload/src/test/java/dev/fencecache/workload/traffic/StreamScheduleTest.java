package dev.fencecache.workload.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.fencecache.workload.TestWorkloads;
import dev.fencecache.workload.format.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamScheduleTest {
  @Test
  void matchesTheKeyRateAndZipfWeightsAcrossClients() {
    Workload workload =
        TestWorkloads.createWorkload(
            "{'op': 'read', 'keys_per_s': 20000, 'distribution': 'zipf', 'zipf_exponent': 1, 'batch_size': [{'min': 1, 'max': 7, 'weight': 1}]}");
    var table = new Table(workload);
    Map<Integer, Long> counts =
        listIds(workload).stream().collect(Collectors.groupingBy(id -> id, Collectors.counting()));
    double harmonicNumber = IntStream.rangeClosed(1, 1000).mapToDouble(rank -> 1.0 / rank).sum();

    assertThat((double) counts.get(table.findId(0)))
        .isCloseTo(400_000 / harmonicNumber, within(1000.0));
    assertThat((double) counts.get(table.findId(9)))
        .isCloseTo(40_000 / harmonicNumber, within(300.0));
  }

  @Test
  void countsSequentialRanksAcrossAllClientsTogether() {
    List<Integer> ids =
        listIds(
            TestWorkloads.createWorkload(
                "{'op': 'read', 'keys_per_s': 20, 'distribution': 'sequential', 'key_count': 150, 'offset': 0.9}"));

    assertThat(ids)
        .hasSizeGreaterThan(300)
        .isEqualTo(
            IntStream.range(0, ids.size()).mapToObj(count -> (900 + count % 150) % 1000).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"uniform", "sequential"})
  void sendsTheWholeRateFromTheClientsOfTheRange(String distribution) {
    Workload workload =
        TestWorkloads.createWorkload(
            "{'op': 'read', 'keys_per_s': 500, 'distribution': '%s', 'client_range': [0.5, 1]}"
                .formatted(distribution));

    assertThat(createSchedule(workload, 0).hasRequest()).isFalse();
    assertThat(createSchedule(workload, 1).skipUntil(Long.MAX_VALUE))
        .isCloseTo(10_000L, within(400L));
  }

  @Test
  void driftsTheOffsetAndReplacesMissingIds() {
    Workload workload =
        TestWorkloads.createWorkload(
            "{'op': 'read', 'keys_per_s': 50, 'distribution': 'uniform', 'key_count': 1, 'drift_step': 0.25, 'drift_interval_s': 10, 'missing_share': 1}");
    var table = new Table(workload);

    assertThat(listIds(workload).stream().distinct())
        .containsExactly(1000 + table.findId(0), 1000 + table.findId(250));
  }

  @Test
  void reproducesTheSameWritesAfterSkipping() {
    Workload workload =
        TestWorkloads.createWorkload(
            "{'op': 'write', 'keys_per_s': 100, 'distribution': 'uniform', 'delete_share': 0.3}");
    StreamSchedule restarted = createSchedule(workload, 1);
    long skippedCount = restarted.skipUntil(5_000_000);

    assertThat(restarted.takeRequest())
        .isEqualTo(
            StreamSchedule.streamCommits(workload, List.of(1)).toList().get((int) skippedCount));
  }

  @Test
  void sizesRowsByIndexThroughAShuffleOfAllIds() {
    var table = new Table(TestWorkloads.createWorkload(TestWorkloads.READ_STREAM));

    assertThat(IntStream.range(0, 1000).map(table::findId).sorted().toArray())
        .isEqualTo(IntStream.range(0, 1000).toArray());
    // The quantiles of indexes 0, 1 and 4 are 0.5, 0.118 and 0.972.
    assertThat(IntStream.of(0, 1, 4).map(index -> table.computeSize(table.findId(index))))
        .containsExactly(166, 115, 288);
  }

  private static StreamSchedule createSchedule(Workload workload, int clientIndex) {
    return new StreamSchedule(
        workload, new Table(workload), workload.listStreams().getFirst(), 0, clientIndex);
  }

  private static List<Integer> listIds(Workload workload) {
    var reads = new ArrayList<Request.Read>();
    for (int clientIndex = 0; clientIndex < workload.topology().clientCount(); clientIndex++) {
      for (StreamSchedule schedule = createSchedule(workload, clientIndex);
          schedule.hasRequest(); ) {
        reads.add((Request.Read) schedule.takeRequest());
      }
    }
    return reads.stream()
        .sorted(Comparator.comparingLong(Request::scheduledMicros))
        .flatMap(read -> IntStream.of(read.ids()).boxed())
        .toList();
  }
}
