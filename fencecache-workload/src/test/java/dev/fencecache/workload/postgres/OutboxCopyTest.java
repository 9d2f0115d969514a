package dev.fencecache.workload.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.workload.TestWorkloads;
import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.format.WorkloadParser;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutboxCopyTest {
  @Test
  void supportsTheMarketplace() {
    var document = WorkloadParser.readDocument(Path.of("../workloads/marketplace.json"));

    assertThat(OutboxCopy.supportsWorkload(WorkloadParser.parseWorkload(document, Overrides.NONE)))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 100, 20, cache, true",
    "1, 5, 597, replica, true",
    "0.9, 100, 20, cache, false",
    "1, 4, 20, cache, false",
    "1, 100, 598, cache, false",
    "1, 100, 20, primary, false"
  })
  void supportsOnlyShortRunsOfDistinctSqlWritesWithoutAFaultOfThePrimary(
      String sqlShare,
      int minValueBytes,
      int durationSeconds,
      String killedRole,
      boolean expected) {
    String text =
        TestWorkloads.createText(
                "{'op': 'write', 'keys_per_s': 10, 'distribution': 'uniform', 'sql_share': %s}"
                    .formatted(sqlShare),
                "{'type': 'kill', 'target': {'role': '%s'}, 'start_s': 1, 'duration_s': 1}"
                    .formatted(killedRole))
            .replace("'min': 100", "'min': " + minValueBytes)
            .replace("'duration_s': 20", "'duration_s': " + durationSeconds);

    assertThat(
            OutboxCopy.supportsWorkload(
                WorkloadParser.parseWorkload(TestWorkloads.parseDocument(text), Overrides.NONE)))
        .isEqualTo(expected);
  }
}
