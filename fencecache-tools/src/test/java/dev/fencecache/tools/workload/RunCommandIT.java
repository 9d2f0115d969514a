package dev.fencecache.tools.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunCommandIT {
  static final String WORKLOAD_FILE = "src/test/resources/workloads/every_fault.json";

  @TempDir Path outputDirectory;

  @Test
  void keepsEveryPromiseThroughEveryFaultType() throws IOException {
    assertThat(runWorkload().assertSuccess()).contains("Every promise held");

    JsonNode report = readReport();
    assertThat(report.required("violation_count").asLong()).isZero();
    assertThat(report.required("lost_write_count").asLong()).isZero();
    assertThat(report.required("checked_read_count").asLong()).isPositive();
    assertThat(report.required("final_row_count").asLong()).isPositive();
    assertThat(report.requiredAt("/phases/1/max_invalidation_lag_ms").asLong()).isGreaterThan(2000);
    assertThat(report.requiredAt("/phases/1/max_replica_lag_ms").asLong()).isGreaterThan(2000);
    assertThat(report.requiredAt("/phases/2/excluded_request_count").asLong()).isPositive();
    assertThat(report.requiredAt("/phases/1/client_cpu_us_per_key/library").asDouble())
        .isPositive();
    assertThat(report.requiredAt("/phases/2").properties())
        .extracting(Map.Entry::getKey)
        .contains(
            "name",
            "warmup",
            "read_request_count",
            "on_time_share",
            "error_share",
            "write_on_time_share",
            "latency_ms",
            "max_staleness_ms",
            "visibility_p99_ms",
            "bypass_read_count",
            "rejected_fill_count",
            "primary_reads_per_s_peak",
            "over_capacity_read_count",
            "database_reads_per_1000_keys",
            "cpu_us_per_key");
    assertThat(Files.readString(outputDirectory.resolve("report.html")))
        .contains("every &lt;b&gt;fault", "5 s bound")
        .doesNotContain("<b>");
  }

  @Test
  void failsCacheAsideBehindALaggingReplica() throws IOException {
    assertThat(runWorkload("--system", "memcached-leases", "--phases", "lag").exitCode())
        .isEqualTo(ExitCodes.FAILURE);

    JsonNode report = readReport();
    assertThat(report.requiredAt("/violation_counts/p2").asLong()).isPositive();
    assertThat(report.requiredAt("/violation_counts/p3").asLong()).isPositive();
    assertThat(report.at("/violation_counts/p1").asLong()).isZero();
  }

  @Test
  void checksEveryPartOfACatalogUnderSqlEdits() throws IOException {
    CommandResult.runCommand(
            "run",
            "src/test/resources/workloads/catalog.json",
            "--database=postgres",
            "--output",
            outputDirectory)
        .assertSuccess();

    JsonNode report = readReport();
    assertThat(report.required("acknowledged_write_count").asLong()).isPositive();
    assertThat(report.required("checked_read_count").asLong())
        .isGreaterThan(10 * report.requiredAt("/phases/0/read_key_count").asLong());
  }

  @Test
  void readsCorrectValuesFromTheEchoOverTls() throws IOException {
    CommandResult.runCommand(
            "run",
            "src/test/resources/workloads/reads_only.json",
            "--system=echo",
            "--set=tls=true",
            "--output",
            outputDirectory)
        .assertSuccess();

    JsonNode phase = readReport().requiredAt("/phases/0");
    assertThat(phase.requiredAt("/counters/client/reads_total{result=hit}").asLong()).isPositive();
    assertThat(phase.required("local_key_share").asDouble()).isZero();
  }

  @Test
  void rejectsAnUnknownPhaseBeforeStartingAnything() {
    runWorkload("--phases", "missing").assertError(ExitCodes.USAGE, "--phases", "missing");
    assertThat(outputDirectory).isEmptyDirectory();
  }

  private CommandResult runWorkload(String... options) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of("run", WORKLOAD_FILE, "--output", outputDirectory.toString()),
                Stream.of(options))
            .toArray());
  }

  private JsonNode readReport() throws IOException {
    return Json.parse(Files.readAllBytes(outputDirectory.resolve("report.json")), JsonNode.class);
  }
}
