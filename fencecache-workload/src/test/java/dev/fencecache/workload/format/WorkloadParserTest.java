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
        .isEqualTo(new Workload.Topology(6, 5, 3, 2000, 3000, 3000, 3, 1, 1, 32, 0));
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
          'name': 'test',   | ``                              | name is required
          'name': 'test'    | 'name': 7                       | name=7 must be a string
          'name': 'main'    | 'name': null                    | phases[0].name=null must be a string
          'op': 'read',     | ``                              | phases[0].streams.traffic.op is required
          'seed': 1,        | 'seed': 1, 'scale': 0,          | scale=0.0 must be above 0
          'row_count': 1000 | 'row_count': 1e12               | keyspace.row_count=1.0E12 must be
          'faults': [       | 'warmup': 1, 'faults': [        | phases[0].warmup=1 must be true or false
          'faults': [       | 'faults': [null,                | phases[0].faults[0]=null must be a JSON object
          'uniform'         | 'uniform', 'batch_size': 5      | batch_size=5 must be a list
          'uniform'         | 'uniform', 'changed_bytes': 8   | changed_bytes is not supported
          'read'            | 'write', 'changed_bytes': 7     | traffic.changed_bytes=7 must be from 8
          'read'            | 'write', 'max_key_rate_hz': 0.5 | traffic.max_key_rate_hz=0.5 is too low
          'role': 'cache'   | 'range': [0, 1]                 | target.role is required without zone
          'role': 'cache'   | 'zone': 0                       | target.zone needs a zone_count above 1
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "changed_bytes": 64, "delete  | "delete                  | seller_feeds.changed_bytes must be 64
          "zone": "without_primary"}    | "zone": 3}               | target.zone=3 must be with_primary
          "type": "network_delay", "target": {"zone": "without_primary", "role": "cache"}, "start_s": 0, "duration_s": 15, "delay_ms": 30 | "type": "host_loss", "target": {"zone": 0}, "start_s": 0, "duration_s": 15 | within 10 s of another host_loss
          """)
  void rejectsInconsistentZonesAndChangedBytes(
      String original, String replacement, String expectedMessage) throws IOException {
    JsonNode document =
        TestWorkloads.parseDocument(
            Files.readString(WORKLOAD_DIRECTORY.resolve("marketplace.json"))
                .replace(original, replacement));

    assertThatThrownBy(() -> WorkloadParser.parseWorkload(document, Overrides.NONE))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void acceptsAnIntegerInExponentialNotation() {
    JsonNode document =
        TestWorkloads.parseDocument(
            TestWorkloads.createText(TestWorkloads.READ_STREAM, "")
                .replace("'row_count': 1000", "'row_count': 3e3"));

    assertThat(WorkloadParser.parseWorkload(document, Overrides.NONE).keyspace().rowCount())
        .isEqualTo(3000);
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "1, 2", "2, 1"})
  void selectsTheHighestZoneWithoutThePrimary(int primaryZone, int expectedZone) {
    assertThat(new Selector(null, 0, 1, Selector.WITHOUT_PRIMARY).resolveZone(primaryZone, 3))
        .isEqualTo(expectedZone);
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
