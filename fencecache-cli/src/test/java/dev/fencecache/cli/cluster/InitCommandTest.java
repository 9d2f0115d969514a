package dev.fencecache.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.transport.PemReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InitCommandTest {
  @TempDir Path directory;

  @BeforeEach
  void generateCluster() {
    CommandResult.runCommand(
            "init",
            "--output",
            directory,
            "--hosts=a.example,b.example,c.example",
            "--cache-hosts=cache.example",
            "--gateway-hosts=gateway.example")
        .assertSuccess();
  }

  @Test
  void issuesACertificateForEachNodesHost() throws GeneralSecurityException {
    Deployment deployment = Deployment.load(directory.resolve("fencecache.json"));
    X509Certificate authority =
        PemReader.readCertificates(deployment.secrets().getAuthorityCertificateFile()).getFirst();

    assertThat(Topology.of(deployment.config())).isEqualTo(new Topology(3, 2, 3, 1, 1));
    for (MemberConfig member : deployment.config().members()) {
      X509Certificate certificate =
          PemReader.readCertificates(deployment.secrets().getCertificateFile(member.id()))
              .getFirst();
      certificate.verify(authority.getPublicKey());
      assertThat(certificate.getSubjectAlternativeNames())
          .containsExactly(List.of(2, member.host()));
    }
  }

  @Test
  void reissuesOnlyTheCertificateOfAMovedMember() throws GeneralSecurityException, IOException {
    Path configFile = directory.resolve("fencecache.json");
    String key = Files.readString(directory.resolve("secrets/primary-1.tls.key"));
    Files.writeString(configFile, Files.readString(configFile).replace("b.example", "d.example"));

    CommandResult.runCommand("config", "generate", "--config", configFile).assertSuccess();

    Path certificateFile = directory.resolve("hosts/d.example/secrets/primary-2.tls.pem");
    assertThat(PemReader.readCertificates(certificateFile).getFirst().getSubjectAlternativeNames())
        .containsExactly(List.of(2, "d.example"));
    assertThat(directory.resolve("secrets/primary-1.tls.key")).hasContent(key);
  }

  @Test
  void givesAHostOnlyTheSecretsOfItsNodes() throws IOException {
    Path secrets = directory.resolve("hosts/gateway.example/secrets");

    assertThat(secrets.toFile().list())
        .contains("ca.pem", "gateway-1.tls.key")
        .doesNotContain("ca.key", "cache-1.tls.key", "signing.secret");
    assertThat(directory.resolve("hosts/cache.example/secrets/signing.secret"))
        .hasSameTextualContentAs(directory.resolve("secrets/signing.secret"));
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(secrets.resolve("gateway-1.tls.key"))))
        .isEqualTo("rw-------");
  }

  @Test
  void generatesDifferentSecretsForEachCluster() throws IOException {
    CommandResult.runCommand("init", "--output", directory.resolve("other")).assertSuccess();

    assertThat(directory.resolve("other/secrets/signing.secret"))
        .content()
        .isNotEqualTo(Files.readString(directory.resolve("secrets/signing.secret")));
  }

  @Test
  void refusesRoleThatOtherHostsCannotReach() {
    Path outputDirectory = directory.resolve("other");

    CommandResult.runCommand(
            "init",
            "--output",
            outputDirectory,
            "--primary-hosts=a.example,b.example,c.example",
            "--replica-hosts=a.example",
            "--cache-hosts=cache.example")
        .assertError(2, "node_ids=[relay-1, relay-2, relay-3] have a loopback address");
    assertThat(outputDirectory).doesNotExist();
  }

  @Test
  void refusesPrimaryGroupOfTwoHosts() {
    CommandResult.runCommand(
            "init",
            "--output",
            directory.resolve("other"),
            "--hosts=a.example",
            "--primary-hosts=a.example,b.example")
        .assertError(2, "the built-in store needs 3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "--hosts=a.example,b.example --cache-hosts=c.example",
        "--hosts=a.example,b.example --primary-hosts=a.example,b.example,a.example",
        "--hosts=c.example --primary-hosts=a.example,b.example,A.example"
      })
  void refusesToPutMajorityOnOneOfTwoHosts(String sharedHostsOption, String roleHostsOption) {
    CommandResult.runCommand(
            "init", "--output", directory.resolve("other"), sharedHostsOption, roleHostsOption)
        .assertError(2, "two primary group members on one host");
  }

  @Test
  void keepsExistingClusterOnTwoHostsButMovesNoMajority() {
    Path configFile = directory.resolve("fencecache.json");
    Deployment deployment = Deployment.load(configFile);
    deployment.updateConfig(
        deployment
            .config()
            .withMember(
                MemberConfig.create(
                    "primary-3", Role.PRIMARY_GROUP, "a.example", List.of(8400, 8401).iterator())));

    CommandResult.runCommand("config", "generate", "--config", configFile).assertSuccess();
    CommandResult.runCommand(
            "member", "replace", "primary-3", "--host=b.example", "--config", configFile)
        .assertError(2, "has another primary group member");
  }

  @Test
  void refusesToOverwriteACluster() {
    CommandResult.runCommand("init", "--output", directory).assertError(2, "already holds");
  }

  @Test
  void distributesNoFileThatAHostDoesNotNeed() throws IOException {
    Path configFile = directory.resolve("fencecache.json");
    Path secrets = directory.resolve("secrets");
    Path bundle = directory.resolve("hosts/cache.example/secrets");
    String[] expectedNames = bundle.toFile().list();
    Files.copy(secrets.resolve("ca.key"), secrets.resolve("ca.key.bak"));
    Files.writeString(bundle.resolve("cache-9.tls.key"), "the key of a removed node");
    ConfigFile.write(configFile, ConfigFile.read(configFile).withoutMember("gateway-1"));

    CommandResult.runCommand("config", "generate", "--config", configFile).assertSuccess();

    assertThat(bundle.toFile().list()).containsExactlyInAnyOrder(expectedNames);
    assertThat(directory.resolve("hosts/gateway.example/secrets")).isEmptyDirectory();
  }

  @Test
  void keepsAuthorityKeyIfItsCertificateIsMissing() throws IOException {
    String key = Files.readString(directory.resolve("secrets/ca.key"));
    Files.delete(directory.resolve("secrets/ca.pem"));

    CommandResult.runCommand("config", "generate", "--config", directory.resolve("fencecache.json"))
        .assertError(2, "ca.pem does not exist");

    assertThat(directory.resolve("secrets/ca.key")).hasContent(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"node.credential", "ca.key"})
  void addsNoMemberWithoutTheSecretsThatItNeeds(String name) throws IOException {
    String config = Files.readString(directory.resolve("fencecache.json"));
    Files.delete(directory.resolve("secrets").resolve(name));

    CommandResult.runCommand(
            "member",
            "add",
            "cache",
            "--host=d.example",
            "--config",
            directory.resolve("fencecache.json"))
        .assertError(2, name);

    assertThat(directory.resolve("secrets").resolve(name)).doesNotExist();
    assertThat(directory.resolve("fencecache.json")).hasContent(config);
  }

  @Test
  void refusesToExtendLoopbackClusterWithoutTls() {
    Path configFile = directory.resolve("other/fencecache.json");
    CommandResult.runCommand("init", "--output", directory.resolve("other")).assertSuccess();

    CommandResult.runCommand("member", "add", "cache", "--host=d.example", "--config", configFile)
        .assertError(2, "unencrypted");
  }

  @Test
  void refusesToMoveAMemberToTheHostOfAnother() {
    CommandResult.runCommand(
            "member",
            "replace",
            "primary-2",
            "--host=a.example",
            "--config",
            directory.resolve("fencecache.json"))
        .assertError(2, "has another primary group member");
  }
}
