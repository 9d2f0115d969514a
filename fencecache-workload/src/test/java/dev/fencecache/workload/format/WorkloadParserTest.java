package dev.fencecache.workload.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.workload.TestWorkloads;
import dev.fencecache.workload.scenario.DemoWorkload;
import dev.fencecache.workload.scenario.RandomFaultWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadParserTest {
  private static final Path WORKLOAD_DIRECTORY = Path.of("../workloads");
  private static final String FAULT =
      "{'type': 'kill', 'target': {'role': 'cache'}, 'start_s': 1, 'duration_s': 2}";

  @Test
  void acceptsEveryWorkloadOfTheProject() throws IOException {
    try (Stream<Path> files = Files.walk(WORKLOAD_DIRECTORY)) {
      assertThat(files.filter(file -> file.toString().endsWith(".json")))
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(
                          WorkloadParser.parseWorkload(
                                  WorkloadParser.readDocument(file), Overrides.NONE)
                              .phases())
                      .isNotEmpty());
    }
    assertThat(DemoWorkload.createOptions(2).parseWorkload().getEndMicros()).isEqualTo(60_000_000);
  }

  @Test
  void appliesScaleAndOverridesAndKeepsWarmupPhases() {
    Workload workload =
        WorkloadParser.parseWorkload(
            WorkloadParser.readDocument(WORKLOAD_DIRECTORY.resolve("flash_sale.json")),
            new Overrides(0.1, 2.0, 7L, 5, 3, List.of("backlog")));

    assertThat(workload.phases())
        .extracting(Phase::name)
        .containsExactly("preload", "warmup", "backlog");
    assertThat(workload.seed()).isEqualTo(7);
    assertThat(workload.topology())
        .isEqualTo(new Workload.Topology(6, 5, 3, 2000, 3000, 3000, 3, 1, 1));
    assertThat(workload.keyspace().rowCount()).isEqualTo(300_000);
    Phase backlog = workload.phases().getLast();
    assertThat(backlog.streams())
        .extracting(TrafficStream::keysPerSecond)
        .containsExactly(1250.0, 1250.0, 16_000.0, 64_000.0);
    assertThat(backlog.faults().getFirst().amount()).isEqualTo(500);
    assertThat(backlog.faults().getFirst().startMicros()).isEqualTo(50_000_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'seed': 1,        | 'seed': 1, 'sead': 2,           | sead is not supported
          'seed': 1,        | ``                              | seed is required
          'row_count': 1000 | 'row_count': 1.5                | keyspace.row_count=1.5 must be an integer
          'row_count': 1000 | 'row_count': '1000'             | must be an integer
          product:{id}      | product                         | must contain {id}
          'max': 199        | 'max': 99                       | value_size_bytes[0].max=99
          'min': 200        | 'min': 5                        | ascending order
          'uniform'         | 'normal'                        | must be one of [zipf, uniform, sequential]
          'uniform'         | 'zipf'                          | streams.traffic.zipf_exponent is required
          'uniform'         | 'uniform', 'delete_share': 0.1  | delete_share is not supported
          'uniform'         | 'uniform', 'drift_step': 0.1    | drift_interval_s is required
          'kill'            | 'explode'                       | faults[0].type="explode"
          'kill'            | 'pause', 'wipe': true           | wipe is not supported
          'kill'            | 'replica_lag', 'lag_s': 1       | needs a target with role replica
          'cache'}          | 'primary_group'}, 'wipe': true  | at most one member
          'cache'}          | 'cache', 'range': [0.5, 0.2]}   | range must be [from, to]
          'start_s': 1      | 'start_s': 20                   | after the end of the run
          """)
  void rejectsInvalidFieldsByName(String original, String replacement, String expectedMessage) {
    JsonNode document =
        TestWorkloads.parseDocument(
            TestWorkloads.createText(TestWorkloads.READ_STREAM, FAULT)
                .replace(original, replacement));

    assertThatThrownBy(() -> WorkloadParser.parseWorkload(document, Overrides.NONE))
        .isInstanceOf(InvalidWorkloadException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void namesTheLineOfASyntaxError(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("broken.json"), "{\n\"name\" \"x\"}");

    assertThatThrownBy(() -> WorkloadParser.readDocument(file)).hasMessageContaining("line 2");
  }

  @Test
  void selectsDisjointRangesOfOneShuffleAndNeverAnEmptyOne() {
    List<String> ids = IntStream.range(0, 8).mapToObj(index -> "cache-" + index).toList();
    List<String> quarter = new Selector(TargetRole.CACHE, 0, 0.25).selectProcesses(ids, 1);

    assertThat(quarter).hasSize(2);
    assertThat(new Selector(TargetRole.CACHE, 0.25, 1).selectProcesses(ids, 1))
        .hasSize(6)
        .doesNotContainAnyElementsOf(quarter);
    assertThat(new Selector(TargetRole.CACHE, 1, 1).selectProcesses(ids, 1)).hasSize(1);
  }

  @Test
  void randomFaultSchedulesAreValidRepeatableAndCoverEveryRole() {
    List<Fault> faults =
        LongStream.range(0, 200)
            .mapToObj(
                seed ->
                    WorkloadParser.parseWorkload(
                        RandomFaultWorkload.createDocument(seed, 3), Overrides.NONE))
            .flatMap(workload -> workload.listFaults().stream())
            .toList();

    assertThat(faults).extracting(fault -> fault.target().role()).contains(TargetRole.values());
    assertThat(RandomFaultWorkload.createDocument(5, 3))
        .isEqualTo(RandomFaultWorkload.createDocument(5, 3));
  }
}
