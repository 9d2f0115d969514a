package dev.fencecache.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.launcher.status.NodeSummary;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LocalCommandsIT {
  private static TestCluster cluster;

  @TempDir Path scratchDirectory;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory.resolve("data directory"),
            "--no-authentication",
            "--replicas=0",
            "--relays=1",
            "--caches=1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void putsGetsAndDeletesARow() {
    cluster.runCommand("put", "@product:1", "café", "--if-version=0").assertSuccess();
    cluster.runCommand("put", "@product:1", "other", "--if-version=0").assertError(1, "ersion");
    assertThat(cluster.runCommand("get", "@product:1", "--json").assertSuccess())
        .contains("\"value\":\"café\"");

    cluster.runCommand("delete", "@product:1").assertSuccess();

    assertThat(cluster.runCommand("get", "@product:1", "--json").assertSuccess())
        .contains("\"present\":false");
    cluster.runCommand("get", "@product:1", "--fail-if-absent").assertError(1, "no such row");
  }

  @Test
  void keepsRowsAcrossDownAndUp() {
    cluster.runCommand("put", "product:2", "durable").assertSuccess();

    assertThat(cluster.runCommand("down").assertSuccess()).contains("Stopped 5 nodes");
    assertThat(cluster.runCommand("status").exitCode()).isEqualTo(1);
    cluster.runCommand("up").assertSuccess();

    assertThat(cluster.runCommand("get", "product:2", "--json").assertSuccess())
        .contains("durable");
  }

  @Test
  void importsEveryRowOfAValidFileAndNoneOfAnInvalidOne() throws IOException {
    String rows =
        IntStream.range(0, 5000)
            .mapToObj(index -> "row:" + index + ",first\n")
            .collect(Collectors.joining());
    Path file =
        Files.writeString(
            scratchDirectory.resolve("rows.csv"), "key,value\n" + rows + "row:0,last\n");

    cluster.runCommand("import", file).assertError(2, "line 5002");
    cluster.runCommand("get", "row:1", "--fail-if-absent").assertError(1, "no such row");

    assertThat(cluster.runCommand("import", file, "--keep-last").assertSuccess())
        .contains("Imported 5,000 rows");
    assertThat(cluster.runCommand("get", "row:0", "--json").assertSuccess()).contains("last");
    assertThat(cluster.runCommand("get", "row:4999", "--json").assertSuccess()).contains("first");
  }

  @Test
  void rejectsBadUsage() {
    cluster.runCommand("up", "--caches=9").assertError(2, "differ from the existing cluster");
    cluster
        .runCommand("stop", "cache-1", "cache-9")
        .assertError(2, "node_id=cache-9 is not a member");
    cluster.runCommand("get", "k".repeat(1025)).assertError(2, "key_bytes=1025");

    assertThat(cluster.fetchStatus().nodes())
        .extracting(NodeSummary::state)
        .containsOnly("serving");
  }

  @Test
  void reportsAnOccupiedPort() throws IOException {
    int port = cluster.loadDeployment().config().getMember("cache-1").port();
    cluster.runCommand("stop", "cache-1").assertSuccess();
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      cluster.runCommand("start", "cache-1").assertError(1, "cannot listen", String.valueOf(port));
      assertThat(cluster.fetchStatus().warnings()).contains("Not serving: cache-1");
    } finally {
      cluster.runCommand("start", "cache-1").assertSuccess();
    }
  }

  @Test
  void reportsAKeyThatIsHotOnlyInTheNearCache() {
    try (FenceCacheClient client =
        cluster.loadDeployment().createClientBuilder(Permission.READ).build()) {
      client.getAll(IntStream.range(0, 1000).mapToObj(index -> "cold:" + index).toList());

      // The samples travel in the feed, to which the client subscribes after sustained reads.
      BooleanSupplier isHottest =
          () -> {
            long previousHitCount = client.getStatistics().nearCacheHitCount();
            for (int index = 0; index < 200_000; index++) {
              client.get("hot");
            }
            return client.getStatistics().nearCacheHitCount() - previousHitCount > 100_000
                && cluster.fetchStatus().keys().hottest().stream()
                    .limit(1)
                    .anyMatch(key -> key.key().equals("hot") && key.readsPerS() > 1000);
          };
      assertThat(Polling.waitUntil(Duration.ofSeconds(60), isHottest)).isTrue();
    }
  }

  @Test
  void exportsTheMetricsThatAlertRulesUse() throws IOException {
    Deployment deployment = cluster.loadDeployment();
    var exposition = new StringBuilder();
    for (MemberConfig member : deployment.config().members()) {
      try (var input = deployment.getAdminUri(member).resolve("/metrics").toURL().openStream()) {
        exposition.append(new String(input.readAllBytes(), StandardCharsets.UTF_8));
      }
    }

    // The excluded metrics exist only in the canary, with TLS or PostgreSQL, or after an error.
    List<String> expectedNames =
        Pattern.compile("fencecache_(?!canary_|certificate_|internal_errors_|postgres_)\\w+")
            .matcher(Files.readString(Path.of("../monitoring/alerts.yml")))
            .results()
            .map(match -> "\n" + match.group() + "{")
            .toList();
    assertThat(exposition).contains(expectedNames);
  }

  @Test
  void runsTheCanary() {
    assertThat(
            cluster.runCommand("canary", "--count=3", "--interval-ms=10").assertSuccess().lines())
        .hasSize(3)
        .allMatch(line -> line.startsWith("ok version="));
  }

  @Test
  @Timeout(180)
  void rendersKeysAsTextOnTheStatusPage() throws Exception {
    String key = "<img src=x>";
    cluster.runCommand("put", key, "v".repeat(50_000)).assertSuccess();
    waitUntilCached(key);
    Deployment deployment = cluster.loadDeployment();
    URI uri = deployment.getAdminUri(deployment.config().getMember("relay-1"));

    // On a saturated machine, the browser's start can delay heartbeats and cause an election.
    String document;
    do {
      document = renderPage(uri);
    } while (document.contains("No primary"));

    assertThat(document)
        .contains("5 of 5", "serving (primary)", "&lt;img src=x&gt;")
        .doesNotContain("<img");
  }

  /** The client must stay open: the fill of a large value waits for a connection of its own. */
  private static void waitUntilCached(String key) {
    try (FenceCacheClient client =
        cluster.loadDeployment().createClientBuilder(Permission.READ).nearCacheBytes(0).build()) {
      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(1),
                  () -> client.get(key).isPresent() && client.getStatistics().cacheHitCount() > 0))
          .isTrue();
    }
  }

  private String renderPage(URI uri) throws IOException, InterruptedException {
    Path output = scratchDirectory.resolve("document.html");
    var command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + scratchDirectory.resolve("profile"),
                "--virtual-time-budget=900",
                "--dump-dom",
                uri.toString()));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    Process browser =
        OwnedProcesses.start(
            new ProcessBuilder(command)
                .redirectOutput(output.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD));
    assertThat(browser.waitFor(2, TimeUnit.MINUTES)).isTrue();
    return Files.readString(output);
  }

  @Test
  void refusesCommandsOnACopyOfTheRunningCluster() {
    cluster.runCommand("put", "product:3", "original").assertSuccess();
    Path configFile = scratchDirectory.resolve("fencecache.json");
    cluster.loadDeployment().copyTo(configFile);

    try (var copy = new TestCluster(scratchDirectory)) {
      for (String command :
          List.of("delete product:3", "status", "up", "start cache-1", "member drain cache-1")) {
        copy.runCommand((Object[]) command.split(" ", -1))
            .assertError(1, "same ports and credentials");
      }
    }

    // A copy of only the file and secrets is how --config names a cluster.
    assertThat(
            CommandResult.runCommand(
                    "get", "product:3", "--primary", "--json", "--config", configFile)
                .assertSuccess())
        .contains("original");
  }

  @Test
  void refusesCommandsOnACopyIfTheOriginalDirectoryIsNotVisible() throws IOException {
    cluster.loadDeployment().copyTo(scratchDirectory.resolve("fencecache.json"));
    Files.writeString(scratchDirectory.resolve("cluster.json"), "{\"nodes\": []}");
    Path configFile = cluster.directory().resolve("fencecache.json");
    // As in a container, the list of processes then shows no other cluster.
    Path movedFile = Files.move(configFile, cluster.directory().resolve("moved.json"));

    try {
      new TestCluster(scratchDirectory)
          .runCommand("delete", "product:3")
          .assertError(1, "another data directory", "same ports and credentials");
    } finally {
      Files.move(movedFile, configFile);
    }
  }

  @Test
  void needsNoSecretsToCheckAFileWhileAnotherClusterRuns() {
    ConfigFile.write(
        scratchDirectory.resolve("fencecache.json"), cluster.loadDeployment().config());

    new TestCluster(scratchDirectory).runCommand("config", "check").assertSuccess();
  }

  @Test
  void stopsNodesWhosePidsWereNeverRecorded() throws IOException {
    Files.writeString(cluster.directory().resolve("cluster.json"), "{\"nodes\": []}");

    try {
      cluster.runCommand("stop", "cache-1").assertSuccess();
      assertThat(cluster.runCommand("down").assertSuccess()).contains("Stopped 4 nodes");
      assertThat(cluster.runCommand("status").exitCode()).isEqualTo(1);
    } finally {
      cluster.runCommand("up").assertSuccess();
    }
  }

  @Test
  void stopsNodesWhoseDirectoryWasDeleted() {
    try (LocalCluster owner =
        LocalCluster.create(
            scratchDirectory,
            new Topology(3, 0, 1, 1, 0),
            ClusterConfig.builder(),
            Lifetime.OWNED)) {
      owner.startNode("relay-1");
      owner.waitUntilListening(List.of("relay-1"), Duration.ofMinutes(1));
      FileOperations.deleteRecursively(scratchDirectory);
      var deleted = new TestCluster(scratchDirectory);

      deleted.runCommand("up").assertError(2, "`fencecache down`");
      assertThat(deleted.runCommand("down").assertSuccess()).contains("Stopped 1 nodes");
    }
  }

  @Test
  void restoresIntoTheDirectoryOfTheEnvironmentVariable() throws IOException {
    Path backup = scratchDirectory.resolve("backup");
    Path volume = scratchDirectory.resolve("volume");
    Path commandFile = scratchDirectory.resolve("command");
    String config = "--config=" + scratchDirectory.resolve("fencecache.json");
    Consumer<ProcessBuilder> setup =
        builder ->
            builder
                .environment()
                .putAll(
                    Map.of(
                        "FENCECACHE_DATA_DIR",
                        volume.toString(),
                        "FENCECACHE_COMMAND_FILE",
                        commandFile.toString()));
    cluster.runCommand("backup", backup).assertSuccess();
    LocalCluster.create(
            scratchDirectory, new Topology(3, 0, 0, 0, 0), ClusterConfig.builder(), Lifetime.OWNED)
        .close();

    CommandResult.runProcess(setup, "restore", backup, config).assertSuccess();
    CommandResult.runProcess(setup, "node", "--id=primary-1", config).assertSuccess();

    assertThat(volume.resolve("nodes/primary-1")).isNotEmptyDirectory();
    assertThat(commandFile).content().contains("volume/nodes/primary-1");

    // A member that has its files beside the configuration must not start without them.
    Files.move(volume.resolve("nodes"), scratchDirectory.resolve("nodes"));
    CommandResult.runProcess(setup, "node", "--id=primary-1", config).assertError(2, "move them");
  }

  @Test
  void createsOneClusterForConcurrentCommands() throws Exception {
    Callable<CommandResult> command =
        () ->
            CommandResult.runProcess(
                _ -> {},
                "up",
                "--replicas=0",
                "--relays=0",
                "--caches=0",
                "--data-dir",
                scratchDirectory);

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<CommandResult>> results = executor.invokeAll(List.of(command, command));
      assertThat(results.getFirst().get().assertSuccess())
          .isEqualTo(results.getLast().get().assertSuccess());
    } finally {
      LocalCluster.stopAll(new ClusterDirectory(scratchDirectory));
    }
  }

  @Test
  void createsNoClusterAroundTheFilesOfAMember() throws IOException {
    Files.createDirectories(scratchDirectory.resolve("nodes/primary-1/raft"));

    try {
      CommandResult.runCommand("init", "--output", scratchDirectory)
          .assertError(2, "configuration is elsewhere");
      new TestCluster(scratchDirectory)
          .runCommand("up")
          .assertError(2, "configuration is elsewhere");
    } finally {
      LocalCluster.stopAll(new ClusterDirectory(scratchDirectory));
    }

    assertThat(scratchDirectory.resolve("nodes/primary-1/raft")).isEmptyDirectory();
  }

  @Test
  void appliesAnEditedPrefixToRunningNodes() {
    Deployment deployment = cluster.loadDeployment();
    cluster.runCommand("up").assertSuccess();
    assertThat(cluster.loadDeployment().config().publishedVersion())
        .isEqualTo(deployment.config().publishedVersion());
    ConfigFile.write(
        deployment.configFile(),
        deployment.config().toBuilder().uncachedPrefixes(List.of("stock:")).build());

    cluster.runCommand("up", "--uncached-prefix=stock:").assertSuccess();

    assertThat(cluster.loadDeployment().config().publishedVersion())
        .isGreaterThan(deployment.config().publishedVersion());
  }
}
