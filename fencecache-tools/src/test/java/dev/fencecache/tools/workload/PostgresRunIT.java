package dev.fencecache.tools.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.fencecache.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PostgresRunIT {
  @Test
  void keepsPromisesAndRecoversThroughCrashAndPromotion(@TempDir Path directory)
      throws IOException {
    CommandResult.runCommand(
            "run",
            "src/test/resources/workloads/postgres_failover.json",
            "--database",
            "postgres",
            "--output",
            directory)
        .assertSuccess();

    JsonNode report = new ObjectMapper().readTree(directory.resolve("report.json").toFile());
    assertThat(report.required("violation_count").asLong()).isZero();
    assertThat(report.required("final_row_count").asLong()).isPositive();
    assertThat(report.requiredAt("/phases/2/on_time_share").asDouble()).isPositive();
  }
}
