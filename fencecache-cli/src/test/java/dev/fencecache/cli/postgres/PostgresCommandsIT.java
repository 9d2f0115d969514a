package dev.fencecache.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.KeyResult;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.transport.PortReservation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The path from an existing table to a cached read, and a workload run with a failover. */
class PostgresCommandsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  @Test
  void servesExistingTableThroughFailoversWithoutExposingPassword() throws IOException {
    try (var ports = PortReservation.reserve(2);
        var server =
            LocalServer.createPrimary(
                OwnedProcesses::start, ports.getPorts().getFirst(), List.of())) {
      server.start();
      server.runSql(
          "CREATE TABLE product (id bigint PRIMARY KEY, title text, stock integer); INSERT INTO product VALUES (42, 'Lamp', 3)");
      String url = server.getUrl();
      assertThat(runPostgres("install", url, "--dry-run").assertSuccess())
          .contains("CREATE SCHEMA");
      assertThat(runPostgres("check", url).exitCode()).isEqualTo(ExitCodes.FAILURE);
      new TestCluster(directory)
          .runCommand("up", "--postgres-url", url, "--table", "product")
          .assertError(ExitCodes.FAILURE, "postgres install");
      runPostgres("install", url, "--columns", "name").assertError(ExitCodes.USAGE, "column=name");
      runPostgres("install", url, "--columns", "title").assertSuccess();

      try (var cluster =
              TestCluster.start(
                  directory,
                  "--postgres-url",
                  url,
                  "--table",
                  "product",
                  "--caches",
                  "1",
                  "--relays",
                  "1");
          var standby = server.createStandby(ports.getPorts().getLast())) {
        assertThat(readValue(cluster, "product:42")).contains("{\"id\":42,\"title\":\"Lamp\"}");
        assertAnonymousClientIsRefused(cluster);
        server.runSql("UPDATE product SET title = 'Desk'");
        assertThat(readValue(cluster, "product:42")).contains("Desk");
        cluster.runCommand("put", "product:43", "{\"title\": \"Chair\"}").assertSuccess();
        assertThat(readValue(cluster, "product:43")).contains("Chair");

        standby.start();
        waitForWarning(cluster, "--failover fenced");
        waitForWarning(cluster, "synchronous_standby_names is empty");
        runPostgres("install", url).assertError(ExitCodes.USAGE, "--failover manual");
        cluster.runCommand("up").assertError(ExitCodes.FAILURE, "--failover manual");
        runPostgres("install", url, "--failover", "manual").assertSuccess();
        runPostgres("install", url).assertSuccess();
        server.changeSetting("synchronous_standby_names", "*");
        waitUntilHealthy(cluster);
        assertThat(readValue(cluster, "product:42")).contains("Desk");
        cluster
            .runCommand("member", "add", "replica")
            .assertError(ExitCodes.USAGE, "--postgres-replica-url");
        cluster
            .runCommand("member", "add", "replica", "--postgres-replica-url", standby.getUrl())
            .assertSuccess();
        runPostgres("check", url, "--replica-url", standby.getUrl()).assertSuccess();
        try (FenceCacheClient client =
            cluster
                .loadDeployment()
                .createClientBuilder(Permission.READ)
                .connectTimeout(TIMEOUT)
                .build()) {
          waitForTitle(client, "Desk");
          assertOnlyUnknownPrefixIsRejected(client);
          cluster.runCommand("stop", "primary-1").assertSuccess();
          cluster.runCommand("put", "product:43", "{\"title\": \"Bench\"}").assertSuccess();
          assertThat(readValue(cluster, "product:43")).contains("Bench");
          cluster.runCommand("start", "primary-1").assertSuccess();
          assertReadsContinueWithoutStandby(cluster, client, standby);
          standby.start();
          cluster.runCommand("start", "replica-1").assertSuccess();
          server.crash();
          server.start();
          server.runSql("UPDATE product SET title = 'Stool'");
          waitForTitle(client, "Stool");
          standby.runSql("SELECT pg_promote()");
          waitForWarning(cluster, "SELECT fencecache.confirm_primary()");
          standby.runSql(
              "SELECT fencecache.confirm_primary()", "UPDATE product SET title = 'Shelf'");
          waitForTitle(client, "Shelf");
        }
        server.crash();
        cluster.runCommand("restart", "primary-1", "replica-1").assertSuccess();
        assertThat(readValue(cluster, "product:42")).contains("Shelf");
        server.start();
        server.changeSetting("synchronous_standby_names", "");
        assertSecretIsHidden(url.substring(url.lastIndexOf('=') + 1));
      }
      runPostgres("uninstall", url).assertSuccess();
    }
  }

  private static void assertOnlyUnknownPrefixIsRejected(FenceCacheClient client) {
    List<KeyResult> results = client.getAll(List.of("product:42", "products:42", "product:042"));

    assertThat(results.get(0).getResult().isPresent()).isTrue();
    assertThat(results.get(1).getError())
        .isInstanceOf(RequestRejectedException.class)
        .hasMessageContaining("product:<bigint>");
    assertThat(results.get(2).getResult().isPresent()).isFalse();
  }

  private static void assertReadsContinueWithoutStandby(
      TestCluster cluster, FenceCacheClient client, LocalServer standby) throws IOException {
    standby.crash();
    cluster.runCommand("stop", "replica-1").assertSuccess();
    cluster.runCommand("restart", "primary-1", "primary-2").assertSuccess();
    waitForWarning(cluster, "confirm nothing");
    BooleanSupplier isFresh =
        () ->
            client
                .getAsync("product:42", ReadOptions.maxStaleness(Duration.ZERO))
                .handle((_, failure) -> failure == null)
                .join();
    assertThat(Polling.waitUntil(TIMEOUT, isFresh)).isTrue();
    assertThat(readValue(cluster, "product:42")).contains("Desk");
  }

  private static void waitForWarning(TestCluster cluster, String expectedText) {
    BooleanSupplier hasWarning =
        () -> cluster.runCommand("status", "--check").toString().contains(expectedText);
    assertThat(Polling.waitUntil(TIMEOUT, hasWarning)).as(expectedText).isTrue();
  }

  private static void waitUntilHealthy(TestCluster cluster) {
    assertThat(
            Polling.waitUntil(
                TIMEOUT, () -> cluster.runCommand("status", "--check").exitCode() == 0))
        .isTrue();
  }

  private static void waitForTitle(FenceCacheClient client, String expectedTitle) {
    BooleanSupplier hasTitle =
        () ->
            client
                .getAsync("product:42")
                .thenApply(
                    result ->
                        new String(result.getValue(), StandardCharsets.UTF_8)
                            .contains(expectedTitle))
                .exceptionally(_ -> false)
                .join();
    assertThat(Polling.waitUntil(TIMEOUT, hasTitle))
        .as("a read of title=%s", expectedTitle)
        .isTrue();
  }

  private static String readValue(TestCluster cluster, String key) throws IOException {
    return new ObjectMapper()
        .readTree(cluster.runCommand("get", key, "--json").assertSuccess())
        .required("value")
        .asText();
  }

  private static CommandResult runPostgres(String command, String url, String... options) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of("postgres", command, "--url", url, "--table", "product"),
                Stream.of(options))
            .toArray());
  }

  private void assertSecretIsHidden(String password) throws IOException {
    assertThat(
            ProcessHandle.current()
                .descendants()
                .map(process -> process.info().commandLine().orElse("")))
        .isNotEmpty()
        .noneMatch(commandLine -> commandLine.contains(password));
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(
              files.filter(
                  file -> Files.isRegularFile(file) && !file.getParent().endsWith("secrets")))
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(file).content(StandardCharsets.ISO_8859_1).doesNotContain(password));
    }
  }

  private static void assertAnonymousClientIsRefused(TestCluster cluster) {
    String[] seeds = cluster.loadDeployment().listSeeds().toArray(String[]::new);
    assertThatThrownBy(() -> FenceCacheClient.builder().seeds(seeds).build().close())
        .hasMessageContaining("credential");
  }
}
