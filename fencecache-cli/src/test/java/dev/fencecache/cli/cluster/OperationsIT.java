package dev.fencecache.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.MembershipAdmin;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Secrets;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.launcher.status.NodeSummary;
import dev.fencecache.transport.AccessPolicy;
import dev.fencecache.transport.TransportSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each operation runs under load, with TLS and authentication, and must fail no request. */
class OperationsIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = TestCluster.start(directory, "--tls", "--replicas=1", "--relays=2", "--caches=2");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void restartsEveryRole() {
    List<Long> oldPids = cluster.fetchStatus().nodes().stream().map(NodeSummary::pid).toList();
    try (var _ = new CheckedLoad(cluster.loadDeployment())) {
      cluster.runCommand("restart").assertSuccess();
    }

    assertThat(cluster.fetchStatus().nodes())
        .extracting(NodeSummary::pid)
        .doesNotContainNull()
        .doesNotContainAnyElementsOf(oldPids);
  }

  @ParameterizedTest
  @CsvSource({"cache, cache-3, reads_total", "replica, replica-2, database_reads_total"})
  void sendsTrafficToANodeFromItsAdditionUntilItIsDrained(
      String role, String nodeId, String readCounter) {
    try (var _ = new CheckedLoad(cluster.loadDeployment());
        FenceCacheClient client =
            cluster.loadDeployment().createClientBuilder(Permission.READ).build()) {
      cluster.runCommand("member", "add", role).assertSuccess();
      assertThat(
              Polling.waitUntil(
                  Duration.ofSeconds(30), () -> receivesReads(client, nodeId, readCounter)))
          .isTrue();

      cluster.runCommand("member", "drain", nodeId).assertSuccess();
      assertThat(
              Polling.waitUntil(
                  Duration.ofSeconds(30), () -> !receivesReads(client, nodeId, readCounter)))
          .isTrue();

      cluster.runCommand("member", "remove", nodeId).assertSuccess();
    }
    assertThat(cluster.directory().resolve("cluster.json")).content().doesNotContain(nodeId);
  }

  @Test
  void replacesEveryPrimaryGroupMemberWithoutLosingARow() {
    cluster.runCommand("put", "product:1", "before").assertSuccess();
    try (var _ = new CheckedLoad(cluster.loadDeployment())) {
      cluster.runCommand("member", "replace", "primary-1", "--host=127.0.0.1").assertSuccess();
      cluster.runCommand("member", "replace", "primary-2").assertSuccess();
      cluster.runCommand("member", "replace", "primary-3").assertSuccess();
    }

    assertThat(cluster.runCommand("get", "product:1", "--primary", "--json").assertSuccess())
        .contains("\"value\":\"before\"");
  }

  @Test
  void refusesToStopASecondPrimaryGroupMember() {
    cluster.runCommand("stop", "primary-1").assertSuccess();
    try {
      cluster.runCommand("restart", "primary-2").assertError(1, "no majority without primary-2");
      cluster
          .runCommand("member", "replace", "primary-2")
          .assertError(1, "no majority without primary-2");
      cluster
          .runCommand("member", "remove", "primary-2")
          .assertError(2, "cannot be drained or removed");
    } finally {
      cluster.runCommand("start", "primary-1").assertSuccess();
    }
  }

  @Test
  void refusesToPublishAnOutdatedConfiguration() {
    Deployment outdated = cluster.loadDeployment();
    MembershipAdmin.publishConfig(
        outdated, outdated.config().toBuilder().uncachedPrefixes(List.of("stock:")).build());

    assertThatThrownBy(() -> MembershipAdmin.publishConfig(outdated, outdated.config()))
        .hasMessageContaining("use the latest copy of the file");
  }

  @Test
  void publishesWithOnlyTheSecretsOfAnOperator(@TempDir Path directory) throws IOException {
    Deployment deployment = cluster.loadDeployment();
    Path configFile = directory.resolve("fencecache.json");
    Path secrets = Files.createDirectory(directory.resolve("secrets"));
    String[] names = {"ca.pem", "admin.credential"};
    for (String name : names) {
      Files.copy(deployment.secrets().directory().resolve(name), secrets.resolve(name));
    }
    ConfigFile.write(
        configFile, deployment.config().toBuilder().uncachedPrefixes(List.of("price:")).build());

    ConfigFile.write(deployment.configFile(), ConfigFile.read(configFile));

    CommandResult.runCommand("config", "publish", "--config", configFile).assertSuccess();

    ClusterConfig published = ConfigFile.read(configFile);
    ConfigFile.write(deployment.configFile(), published);
    assertThat(published.publishedVersion()).isGreaterThan(deployment.config().publishedVersion());
    assertThat(secrets.toFile().list()).containsExactlyInAnyOrder(names);
  }

  @Test
  void refusesToPublishWrongAddressesOfAMajority() {
    Deployment deployment = cluster.loadDeployment();
    var members = new ArrayList<>(deployment.config().members());
    MemberConfig first = members.get(0);
    MemberConfig second = members.get(1);
    members.set(
        0,
        MemberConfig.create(
            first.id(), first.role(), second.host(), second.listPorts().iterator()));
    members.set(
        1,
        MemberConfig.create(
            second.id(), second.role(), first.host(), first.listPorts().iterator()));

    assertThatThrownBy(
            () ->
                MembershipAdmin.publishConfig(
                    deployment, deployment.config().toBuilder().members(members).build()))
        .hasMessageContaining("was not published");

    cluster.runCommand("put", "product:2", "after").assertSuccess();
  }

  @Test
  void movesAMemberWithASuppliedCertificate(@TempDir Path directory) throws IOException {
    Secrets secrets = cluster.loadDeployment().secrets();
    Path authorityKey = secrets.directory().resolve("ca.key");
    String key = Files.readString(secrets.getKeyFile("primary-3"));
    Files.move(authorityKey, directory.resolve("ca.key"));
    try {
      cluster
          .runCommand("member", "replace", "primary-3", "--host=127.0.0.2")
          .assertError(2, "no certificate and key for host=127.0.0.2");
      assertThat(cluster.loadDeployment().config().getMember("primary-3").host())
          .isEqualTo("127.0.0.1");

      // The certificate of a loopback member also names localhost.
      cluster.runCommand("member", "replace", "primary-3", "--host=localhost").assertSuccess();
      assertThat(secrets.getKeyFile("primary-3")).hasContent(key);
    } finally {
      Files.move(directory.resolve("ca.key"), authorityKey);
    }
  }

  @Test
  void issuesTheCertificateThatAnInterruptedReplacementLacks() throws IOException {
    Deployment deployment = cluster.loadDeployment();
    Path certificateFile = deployment.secrets().getCertificateFile("primary-2");
    Files.delete(certificateFile);

    cluster
        .runCommand(
            "member",
            "replace",
            "primary-2",
            "--host",
            deployment.config().getMember("primary-2").host())
        .assertSuccess();

    assertThat(certificateFile).exists();
  }

  @Test
  void recognizesRunningMembersAfterTheMonitoringCredentialIsReplaced(@TempDir Path directory) {
    cluster.loadDeployment().copyTo(directory.resolve("fencecache.json"));
    Deployment deployment = Deployment.load(directory.resolve("fencecache.json"));
    deployment.secrets().writeSecret("monitoring.credential", "replaced");

    MembershipAdmin.checkQuorumWithout(deployment, "primary-1");
    assertThatThrownBy(
            () ->
                MembershipAdmin.checkStopped(
                    deployment, deployment.config().getMember("primary-1")))
        .hasMessageContaining("stop it first");
  }

  @Test
  void separatesThePermissionsOfCredentials() {
    Deployment deployment = cluster.loadDeployment();
    try (FenceCacheClient reader = deployment.createClientBuilder(Permission.READ).build();
        FenceCacheClient writer = deployment.createClientBuilder(Permission.COMMIT).build()) {
      assertThatThrownBy(() -> reader.commitDelete("product:1"))
          .isInstanceOf(RequestRejectedException.class);
      assertThatThrownBy(() -> writer.commitDelete(Membership.ROW_KEY.getBytes()))
          .isInstanceOf(RequestRejectedException.class);
    }
    TransportSettings anonymous =
        deployment.createTransportSettings(Permission.READ).withCredential(AccessPolicy.ANONYMOUS);
    assertThatThrownBy(
            () -> deployment.createClientBuilder(Permission.READ).transport(anonymous).build())
        .isInstanceOf(FenceCacheException.class)
        .hasMessageContaining("credential");
  }

  @Test
  void keepsSecretsOutOfLogsAndProcessArguments() throws IOException {
    Secrets secrets = cluster.loadDeployment().secrets();
    String[] secretValues =
        Stream.concat(
                Arrays.stream(Permission.values()).map(secrets::readCredential),
                Stream.of(
                    secrets.readMonitoringCredential(),
                    new String(secrets.readSigningSecret(), UTF_8)))
            .toArray(String[]::new);
    try (LocalCluster processes = LocalCluster.open(cluster.directory(), Lifetime.DETACHED)) {
      for (String nodeId : processes.getNodeIds()) {
        assertThat(Files.readString(processes.getDirectory().getLogFile(nodeId)))
            .contains(nodeId)
            .doesNotContain(secretValues);
        assertThat(processes.findProcess(nodeId).orElseThrow().info().commandLine().orElseThrow())
            .contains(nodeId)
            .doesNotContain(secretValues);
      }
    }
  }

  /** Reads keys that no node has cached, and returns whether the node's counter rose meanwhile. */
  private static boolean receivesReads(FenceCacheClient client, String nodeId, String readCounter) {
    try (LocalCluster processes = LocalCluster.open(cluster.directory(), Lifetime.DETACHED)) {
      double initialCount = processes.fetchStatus(nodeId).orElseThrow().sumMetric(readCounter);
      client
          .getAll(Stream.generate(() -> UUID.randomUUID().toString()).limit(100).toList())
          .forEach(result -> assertThat(result.getError()).isNull());
      return processes.fetchStatus(nodeId).orElseThrow().sumMetric(readCounter) > initialCount;
    }
  }
}
