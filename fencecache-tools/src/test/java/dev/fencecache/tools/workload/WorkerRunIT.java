package dev.fencecache.tools.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.fencecache.cli.CommandResult;
import dev.fencecache.launcher.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs with blocking workers, which are replaced and killed, and lose a host with its gateway. */
class WorkerRunIT {
  private static final Path WORKLOAD_FILE = Path.of("src/test/resources/workloads/workers.json");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"resp, postgres", "http, builtin"})
  void checksEveryAnswerOfTheHostsGateways(String clientInterface, String database)
      throws IOException {
    runWorkload("--interface=" + clientInterface, "--database=" + database).assertSuccess();
    JsonNode report = readReport();

    assertThat(report.required("system").asText()).isEqualTo("fencecache/" + clientInterface);
    assertThat(report.required("checked_read_count").asLong()).isPositive();
    assertThat(report.required("acknowledged_write_count").asLong()).isPositive();
    assertThat(report.requiredAt("/phases/0/local_key_share").asDouble()).isPositive();
    assertThat(countStarts("host-1-gateway"))
        .as("a kill of the workers spares their gateway")
        .isOne();
  }

  @Test
  void runsValkeyOnTheSameLayout() throws IOException {
    // Cache-aside returns stale answers, which fail the run.
    runWorkload("--interface=resp", "--system=valkey", "--phases=healthy");
    JsonNode report = readReport();

    assertThat(report.required("system").asText()).isEqualTo("valkey/resp");
    assertThat(report.required("problems")).isEmpty();
    assertThat(report.required("checked_read_count").asLong()).isPositive();
  }

  private CommandResult runWorkload(Object... options) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of("run", WORKLOAD_FILE, "--output", directory), Stream.of(options))
            .toArray());
  }

  private JsonNode readReport() throws IOException {
    return new ObjectMapper().readTree(directory.resolve("report.json").toFile());
  }

  private long countStarts(String gatewayId) throws IOException {
    return Files.readAllLines(
            new ClusterDirectory(directory.resolve("cluster")).getLogFile(gatewayId))
        .stream()
        .filter(line -> line.contains("is serving"))
        .count();
  }
}
