package dev.fencecache.tools.workload;

import static dev.fencecache.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the separate parts of a run over TLS. Each "machine" is a copy of the cluster's directory.
 */
class ManyMachinesIT {
  private static final Map<String, List<String>> NODES_BY_MACHINE =
      Map.of(
          "server-a", List.of("primary-1", "primary-2", "relay-1", "cache-1"),
          "server-b", List.of("primary-3", "replica-1", "relay-2", "cache-2"));
  private static final Map<String, Integer> CLIENT_BY_MACHINE = Map.of("load-a", 1, "load-b", 2);

  @TempDir Path root;

  @AfterEach
  void stopNodes() {
    runConcurrently(
        NODES_BY_MACHINE.keySet(),
        machine -> runCommand("down", "--data-dir", root.resolve(machine)));
  }

  @Test
  void mergesTheLocalChecksOfSeparateMachines() throws IOException {
    List<String> machines =
        Stream.concat(NODES_BY_MACHINE.keySet().stream(), CLIENT_BY_MACHINE.keySet().stream())
            .toList();
    Path original = root.resolve("original");
    try (var _ =
        LocalCluster.create(
            original,
            new Topology(3, 1, 2, 2, 0),
            ClusterConfig.builder().tls(true),
            Lifetime.OWNED)) {
      runCommand(
              "workload",
              "plan",
              RunCommandIT.WORKLOAD_FILE,
              "--phases",
              "failures",
              "--data-dir",
              original)
          .assertSuccess();
      for (String machine : machines) {
        copyDirectory(original, root.resolve(machine));
      }
      runConcurrently(NODES_BY_MACHINE.keySet(), this::startNodes)
          .forEach(CommandResult::assertSuccess);
      runCommand("workload", "load", "--data-dir", root.resolve("load-a")).assertSuccess();
      runConcurrently(machines, this::runPart).forEach(CommandResult::assertSuccess);
    }

    checkMachine("load-a");
    CommandResult incomplete = mergeSummaries();
    assertThat(incomplete.exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(incomplete.output()).contains("no summary has the checked requests of clients [2]");

    checkMachine("load-b");
    mergeSummaries().assertSuccess();
    JsonNode report = Json.parse(Files.readAllBytes(root.resolve("report.json")), JsonNode.class);
    assertThat(report.required("machine_count").asInt()).isEqualTo(machines.size());
    assertThat(report.required("faults"))
        .filteredOn(fault -> fault.required("label").asText().equals("kill primary"))
        .extracting(fault -> fault.required("targets").size())
        .containsExactly(1);
    assertThat(report.required("clock_error_ms").asDouble()).isPositive();
    assertThat(report.required("checked_read_count").asLong()).isPositive();
    assertThat(report.requiredAt("/phases/1/excluded_request_count").asLong()).isPositive();
    assertThat(report.requiredAt("/peak_resident_mib/cache").size()).isEqualTo(2);
  }

  @Test
  void servesValkeyWithTrackingOnPostgres() throws IOException {
    JsonNode report = runOnPostgres("reads_only", "valkey-tracking", 1, 1);

    assertThat(report.requiredAt("/phases/0/local_key_share").asDouble()).isPositive();
    assertThat(report.requiredAt("/phases/0/counters/client/reads_total{result=hit}").asLong())
        .isPositive();
    assertThat(report.requiredAt("/phases/0/load_machines/0/read_request_count"))
        .isEqualTo(report.requiredAt("/phases/0/read_request_count"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"fencecache", "none"})
  void losesAZoneOnPostgres(String system) throws IOException {
    JsonNode report = runOnPostgres("zone_loss", system, 2, 3);

    assertThat(report.required("acknowledged_write_count").asLong()).isPositive();
    assertThat(report.required("checked_read_count").asLong() > 0)
        .isEqualTo(!system.equals("none"));
    assertThat(report.requiredAt("/faults/0/targets").toString()).contains("replica-2", "client-3");
    assertThat(Files.readString(new ClusterDirectory(root.resolve("load-a")).getConfigFile()))
        .contains("zone-2");
  }

  private JsonNode runOnPostgres(
      String workloadName, String system, int replicaCount, int clientCount) throws IOException {
    Map<String, List<String>> idsByMachine =
        Map.of(
            "server-a",
            List.of("primary-1", "relay-1", "cache-1"),
            "server-b",
            Stream.concat(
                    Stream.of("primary-2", "cache-2"),
                    IntStream.rangeClosed(1, replicaCount).mapToObj(number -> "replica-" + number))
                .toList());
    List<String> machines = List.of("server-a", "server-b", "load-a");
    Path original = root.resolve("original");
    try (var _ =
        LocalCluster.create(
            original,
            new Topology(3, replicaCount, 1, 2, 0),
            ClusterConfig.builder().tls(true),
            Lifetime.OWNED)) {
      runCommand(
              "workload",
              "plan",
              "src/test/resources/workloads/" + workloadName + ".json",
              "--system=" + system,
              "--database=postgres",
              "--data-dir",
              original)
          .assertSuccess();
      for (String machine : machines) {
        copyDirectory(original, root.resolve(machine));
      }
      runConcurrently(
              machines,
              machine ->
                  idsByMachine.containsKey(machine)
                      ? runCommand(
                          Stream.concat(
                                  Stream.of(
                                      "workload",
                                      "serve",
                                      "--data-dir=" + root.resolve(machine),
                                      "--output=" + locateSummary(machine)),
                                  idsByMachine.get(machine).stream())
                              .toArray())
                      : runCommand(
                          "workload",
                          "generate",
                          "--clients=1-" + clientCount,
                          "--data-dir=" + root.resolve(machine),
                          "--output=" + locateSummary(machine)))
          .forEach(CommandResult::assertSuccess);
    }
    checkMachine("load-a");
    mergeSummaries().assertSuccess();

    return Json.parse(Files.readAllBytes(root.resolve("report.json")), JsonNode.class);
  }

  private CommandResult startNodes(String machine) {
    return runCommand(
        Stream.concat(
                Stream.of("start", "--data-dir=" + root.resolve(machine)),
                NODES_BY_MACHINE.get(machine).stream())
            .toArray());
  }

  private CommandResult runPart(String machine) {
    Stream<Object> command =
        CLIENT_BY_MACHINE.containsKey(machine)
            ? Stream.of("workload", "generate", "--clients", CLIENT_BY_MACHINE.get(machine))
            : Stream.of("workload", "faults");
    return runCommand(
        Stream.concat(
                command,
                Stream.of("--data-dir", root.resolve(machine), "--output", locateSummary(machine)))
            .toArray());
  }

  private void checkMachine(String machine) {
    runCommand(
            "workload",
            "check",
            "--data-dir",
            root.resolve(machine),
            "--output",
            locateSummary(machine))
        .assertSuccess();
  }

  private CommandResult mergeSummaries() {
    return runCommand("workload", "merge", root.resolve("summaries"), "--output", root);
  }

  private Path locateSummary(String machine) {
    return root.resolve("summaries").resolve(machine);
  }

  private static List<CommandResult> runConcurrently(
      Collection<String> machines, Function<String, CommandResult> command) {
    List<CompletableFuture<CommandResult>> results =
        machines.stream()
            .map(
                machine ->
                    CompletableFuture.supplyAsync(
                        () -> command.apply(machine), Thread.ofPlatform()::start))
            .toList();
    return results.stream().map(CompletableFuture::join).toList();
  }

  private static void copyDirectory(Path source, Path destination) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, destination.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
