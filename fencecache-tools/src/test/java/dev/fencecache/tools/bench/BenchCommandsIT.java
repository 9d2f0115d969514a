package dev.fencecache.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.cli.CommandResult;
import dev.fencecache.server.admin.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchCommandsIT {
  @TempDir Path outputDirectory;

  @Test
  void writesEveryPeerComparison() throws Exception {
    CommandResult.runCommand(
            "bench",
            "peers",
            "--output",
            outputDirectory,
            "--rows=2000",
            "--runs=3",
            "--run-ms=100",
            "--warmup-ms=100")
        .assertSuccess();

    JsonNode comparisons =
        Json.parse(Files.readAllBytes(outputDirectory.resolve("peers.json")), JsonNode.class)
            .required("comparisons");
    assertThat(comparisons)
        .extracting(comparison -> comparison.required("name").asText())
        .containsExactlyInAnyOrder(
            "client_near_cache",
            "client_remote",
            "blocking_callers_1",
            "blocking_callers_200",
            "node_depth_16",
            "node_depth_1",
            "entry_overhead",
            "gateway_resp");
    for (JsonNode comparison : comparisons) {
      assertThat(comparison.required("peer").asText()).containsAnyOf("Valkey", "memcached");
      assertThat(comparison.required("unit").asText()).isNotEmpty();
      assertThat(comparison.required("our_runs")).hasSize(3);
      assertThat(comparison.required("peer_runs")).hasSize(3);
      assertThat(comparison.required("advantage").asDouble()).isPositive().isFinite();
    }
  }

  @Test
  void rejectsUnknownComparison() {
    CommandResult.runCommand("bench", "peers", "--output", outputDirectory, "--comparisons=other")
        .assertError(2, "other");
  }

  @Test
  void verifiesEveryHitOfANodeWithTwoEventLoops() {
    assertThat(
            CommandResult.runCommand(
                    "bench", "cores", "--cores=2", "--table-size=1MiB", "--run-ms=100")
                .assertSuccess())
        .containsPattern("(?m)^ +[12] +16 +[1-9]");
  }

  @Test
  void verifiesEveryHitOnManyTlsConnections() {
    assertThat(
            CommandResult.runCommand(
                    "bench", "connections", "--tls", "--connections=50", "--run-ms=50")
                .assertSuccess())
        .contains("steady: reads_per_s=", "storm: connect_ms=");
  }

  @Test
  void getsHitsFromARestartedNode() {
    assertThat(
            CommandResult.runCommand(
                    "bench",
                    "restart",
                    "--caches=2",
                    "--rows=1000",
                    "--reads-per-s=1000",
                    "--runs=1",
                    "--pause-ms=100")
                .assertSuccess())
        .containsPattern("(?m)^( +[0-9.]+){6}$");
  }

  @Test
  void reportsSocketCostAtEachDepth() {
    assertThat(CommandResult.runCommand("bench", "sockets", "--batches=20").assertSuccess())
        .contains("depth=1 client_us=", "depth=128 client_us=");
  }

  @Test
  void timesEveryInterfaceOverTls() {
    assertThat(
            CommandResult.runCommand(
                    "bench",
                    "operations",
                    "--tls",
                    "--value-bytes=1024",
                    "--table-size=1MiB",
                    "--run-ms=20")
                .assertSuccess())
        .contains(
            "get_all_async", "get_near", "resp_get", "http_get", "commit_async", "get_beside_1m");
  }
}
