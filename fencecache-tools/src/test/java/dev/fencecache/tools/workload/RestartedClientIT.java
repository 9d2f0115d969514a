package dev.fencecache.tools.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.cli.CommandResult;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client's JVM must start within 4 s, so the test runner gives this class idle cores. */
class RestartedClientIT {
  @TempDir Path outputDirectory;

  @Test
  void scoresTheRequestsOfAClientThatRestartsWhileTheClusterIsDown() throws IOException {
    String output =
        CommandResult.runCommand(
                "run",
                "src/test/resources/workloads/restart_in_outage.json",
                "--output",
                outputDirectory)
            .assertSuccess();

    JsonNode report =
        Json.parse(Files.readAllBytes(outputDirectory.resolve("report.json")), JsonNode.class);
    long excludedCount = report.requiredAt("/phases/0/excluded_request_count").asLong();
    assertThat(excludedCount).isPositive();
    assertThat(output)
        .contains(String.format(Locale.ROOT, "%,d requests of killed", excludedCount));
    assertThat(report.requiredAt("/phases/0/seconds/7/read_request_count").asLong()).isPositive();
    assertThat(report.required("score").asDouble()).isLessThan(0.5);
  }
}
