package dev.fencecache.tools.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.fencecache.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZoneRunIT {
  private static final Path WORKLOAD_FILE = Path.of("src/test/resources/workloads/zone_loss.json");

  @TempDir Path directory;

  @Test
  void scoresTheRequestsOfALostZoneOnPostgres() throws IOException {
    CommandResult.runCommand("run", WORKLOAD_FILE, "--database=postgres", "--output", directory)
        .assertSuccess();

    JsonNode report = readReport();
    assertThat(listTargets(report))
        .containsExactlyInAnyOrder("primary-2", "replica-2", "relay-2", "cache-2", "client-3");
    assertEveryPageIsScored(report);
    assertThat(report.required("final_row_count").asLong()).isPositive();
  }

  @Test
  void scoresTheRequestsOfALostZoneOnTheBuiltInStore() throws IOException {
    // Zone 0 has a majority of the store's group, and can be the zone without the primary.
    Path file = writeVariant("\"without_primary\"", "1");

    CommandResult.runCommand("run", file, "--output", directory).assertSuccess();

    assertEveryPageIsScored(readReport());
  }

  /** A wrong version in a receipt would make the reads of that write violations. */
  @Test
  void computesTheVersionsOfSqlWritesAfterTheRun() throws IOException {
    Path workloadFile = directory.resolve("only_sql.json");
    Files.writeString(
        workloadFile,
        Files.readString(WORKLOAD_FILE).replace("\"sql_share\": 0.8", "\"sql_share\": 1"));

    CommandResult.runCommand("run", workloadFile, "--database=postgres", "--output", directory)
        .assertSuccess();

    assertThat(readReport().required("acknowledged_write_count").asLong()).isPositive();
  }

  @Test
  void runsTheWritesAloneAsTheControl() throws IOException {
    CommandResult.runCommand(
            "run", WORKLOAD_FILE, "--database=postgres", "--system=none", "--output", directory)
        .assertSuccess();

    JsonNode report = readReport();
    assertThat(report.required("acknowledged_write_count").asLong()).isPositive();
    assertThat(report.required("checked_read_count").asLong()).isZero();
    assertThat(listTargets(report)).contains("replica-2", "client-3");
  }

  @Test
  void failsARunWhoseFaultSelectsNoProcess() throws IOException {
    Path file = writeVariant("\"without_primary\"", "1, \"role\": \"client\"");

    CommandResult result =
        CommandResult.runCommand(
            "run", file, "--client-count=1", "--phases=loss", "--output", directory);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(readReport().required("problems").toString())
        .contains("'host_loss client in zone 1' at 0.0 s was not applied");
  }

  private static void assertEveryPageIsScored(JsonNode report) {
    for (JsonNode phase : List.of(report.at("/phases/1"), report.at("/phases/2"))) {
      // Without the lost client's requests, a third would be missing.
      assertThat(phase.required("streams").valueStream())
          .filteredOn(stream -> stream.required("name").asText().equals("pages"))
          .singleElement()
          .satisfies(
              pages ->
                  assertThat(
                          pages.required("request_count").asDouble()
                              / phase.required("duration_s").asDouble())
                      .isBetween(560.0, 640.0));
    }
    assertThat(report.requiredAt("/phases/0/cross_zone_byte_share").asDouble()).isPositive();
  }

  private static List<String> listTargets(JsonNode report) {
    return report.requiredAt("/faults/0/targets").valueStream().map(JsonNode::asText).toList();
  }

  private Path writeVariant(String original, String replacement) throws IOException {
    return Files.writeString(
        directory.resolve("workload.json"),
        Files.readString(WORKLOAD_FILE).replace(original, replacement));
  }

  private JsonNode readReport() throws IOException {
    return new ObjectMapper().readTree(directory.resolve("report.json").toFile());
  }
}
