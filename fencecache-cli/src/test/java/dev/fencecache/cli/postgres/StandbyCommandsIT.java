package dev.fencecache.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.transport.PortReservation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The commands that choose a cluster's PostgreSQL servers. */
class StandbyCommandsIT extends DatabaseFixture {
  @AutoClose private PortReservation standbyPort;
  @AutoClose private LocalServer standby;

  @BeforeEach
  void startStandby() throws IOException {
    server.runSql("CREATE TABLE product (id bigint PRIMARY KEY, title text)");
    CommandResult.runCommand(
            "postgres", "install", "--url", server.getUrl(), "--table=product", "--failover=fenced")
        .assertSuccess();
    standbyPort = PortReservation.reserve(1);
    standby = server.createStandby(standbyPort.getPorts().getFirst());
    standby.start();
  }

  @Test
  void addsPromotableReplicaUnderAnotherIdThanTheRemovedOne() {
    try (TestCluster cluster = startCluster("--unpromotable-replica-url=" + standby.getUrl())) {
      cluster.runCommand("member", "remove", "replica-1").assertSuccess();
      Deployment deployment = cluster.loadDeployment();
      assertThat(deployment.config().postgres()).isEqualTo(new PostgresConfig(List.of()));
      assertThat(deployment.secrets().directory().resolve("postgres.replica-1.url")).doesNotExist();

      String urlOption = "--postgres-replica-url=" + standby.getUrl();
      cluster
          .runCommand("member", "add", "replica", urlOption, "--id=replica-1")
          .assertError(2, "removed replica");

      // A file that an earlier release wrote can still list the id of a replica that it removed.
      ConfigFile.write(
          deployment.configFile(),
          deployment.config().toBuilder()
              .postgres(new PostgresConfig(List.of("replica-2")))
              .build());
      assertThat(cluster.runCommand("member", "add", "replica", urlOption).assertSuccess())
          .contains("replica-2 is serving");

      assertThat(PostgresConfig.loadInstances(cluster.loadDeployment()))
          .hasSize(2)
          .allMatch(Instance::isPromotable);
    }
  }

  @Test
  void followsThePromotionOfADrainedReplica() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(
            directory,
            "--postgres-url",
            server.getUrl(),
            "--caches=1",
            "--relays=1",
            "--postgres-replica-url=" + standby.getUrl(),
            "--asynchronous-standbys=accept_loss")) {
      cluster.runCommand("member", "drain", "replica-1").assertSuccess();
      assertThat(cluster.loadDeployment().configFile()).content().contains("\"accept_loss\"");
      server.stop();
      standby.runSql("SELECT pg_promote()");

      BooleanSupplier isCommitted =
          () -> cluster.runCommand("put", "product:1", "{}").exitCode() == 0;
      assertThat(Polling.waitUntil(Duration.ofMinutes(1), isCommitted)).isTrue();
      cluster.runCommand("member", "remove", "replica-1").assertError(1, "is the primary");
      cluster.runCommand("member", "enable", "replica-1").assertSuccess();
    } finally {
      server.start();
    }
  }

  @Test
  void refusesUrlsThatContradictTheSecretsOfTheConfiguration() {
    Path source = directory.resolve("source");
    Path target = directory.resolve("target");
    String replicaOption = "--postgres-replica-url=" + standby.getUrl();
    CommandResult.runCommand(
            "init", "--output", source, "--postgres-url", server.getUrl(), replicaOption)
        .assertSuccess();
    String config = "--config=" + source.resolve("fencecache.json");
    String otherUrl = "--postgres-url=" + server.getUrl() + "&ApplicationName=staging";

    try {
      new TestCluster(target)
          .runCommand("up", config, otherUrl, replicaOption)
          .assertError(2, "URLs given differ");

      CommandResult.runCommand("init", "--output", target, otherUrl, replicaOption).assertSuccess();
      new TestCluster(target)
          .runCommand("up", config)
          .assertError(2, "differ from the existing cluster");
    } finally {
      LocalCluster.stopAll(new ClusterDirectory(target));
    }
  }

  @Test
  void refusesToAddAStandbyUrlOfAnotherDatabase() {
    Path configFile = directory.resolve("fencecache.json");
    CommandResult.runCommand(
            "init",
            "--output",
            directory,
            "--postgres-url",
            server.getUrl(),
            "--postgres-replica-url",
            standby.getUrl())
        .assertSuccess();
    String url = standby.getUrl().replaceFirst("/\\w+\\?", "/template1?");

    CommandResult.runCommand(
            "member", "add", "replica", "--postgres-replica-url", url, "--config", configFile)
        .assertError(2, "is not a physical copy");
  }
}
