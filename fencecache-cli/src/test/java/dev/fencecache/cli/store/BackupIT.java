package dev.fencecache.cli.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.fencecache.cli.TestCluster;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.Transaction;
import dev.fencecache.client.exception.PermitExpiredException;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.MembershipAdmin;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupIT {
  private static final String[] SMALL_CLUSTER = {"--replicas=1", "--relays=1", "--caches=1"};

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static Path backupFile;
  private static Transaction firstWrite;

  @BeforeAll
  static void takeBackup() {
    cluster = TestCluster.start(directory.resolve("cluster"), SMALL_CLUSTER);
    cluster.runCommand("config", "publish").assertSuccess();
    try (FenceCacheClient client = connectClient(cluster)) {
      firstWrite =
          Transaction.builder()
              .permit(client.drawPermit())
              .put("key", "first".getBytes(UTF_8))
              .build();
      client.commit(firstWrite);
      client.commitValue("key", "saved".getBytes(UTF_8));
      for (int index = 0; index < 3; index++) {
        client.commitValue("large:" + index, new byte[Limits.MAX_VALUE_BYTES]);
      }
    }
    backupFile = directory.resolve("store.backup");
    cluster.runCommand("backup", backupFile).assertSuccess();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void neitherOverwritesNorExposesBackup() throws IOException {
    cluster.runCommand("backup", backupFile).assertError(2, "already exists");

    assertThat(Files.getPosixFilePermissions(backupFile))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void restoresOnlyIntactBackupToStoppedMembersWhileOtherNodesRun() throws IOException {
    long lostVersion;
    try (FenceCacheClient client = connectClient(cluster)) {
      client.commitValue("key", "lost".getBytes(UTF_8));
      lostVersion = client.get("key").getVersion();
    }
    cluster.runCommand("restore", backupFile).assertError(1, "stop it first");
    cluster.runCommand("stop", "primary-1", "primary-2", "primary-3").assertSuccess();
    cluster.runCommand("backup", directory.resolve("unused")).assertError(1, "no leader");
    // To the command, this is a running member whose admin port is unreachable.
    // The other nodes connect too, and must not fill the backlog.
    int memberPort = cluster.loadDeployment().config().getMember("primary-2").port();
    try (var _ = new ServerSocket(memberPort, 1000, InetAddress.getLoopbackAddress())) {
      cluster.runCommand("restore", backupFile, "--id=primary-1").assertError(1, "stop it first");
    }
    byte[] bytes = Files.readAllBytes(backupFile);
    assertRefused(Arrays.copyOf(bytes, bytes.length - 1), "ends before the last block");
    bytes[bytes.length / 2] ^= 1;
    assertRefused(bytes, "fails its checksum");
    assertRefused("key,value\n".getBytes(UTF_8), "was not written by");

    cluster.runCommand("restore", backupFile).assertSuccess();
    cluster.runCommand("up").assertSuccess();

    try (FenceCacheClient client = connectClient(cluster)) {
      assertHasSavedData(client);
      client.commitValue("key", "new".getBytes(UTF_8));
      assertThat(client.get("key").getVersion()).isGreaterThan(lostVersion);
    }
  }

  @Test
  void restoresToEachMemberOfAnotherClusterWithoutMemberList() {
    try (TestCluster target = TestCluster.start(directory.resolve("target"), SMALL_CLUSTER)) {
      target.runCommand("put", "replaced", "value").assertSuccess();
      target.runCommand("down").assertSuccess();

      for (String id : List.of("primary-1", "primary-2", "primary-3")) {
        target
            .runCommand(
                "restore", backupFile, "--config", target.loadDeployment().configFile(), "--id", id)
            .assertSuccess();
      }
      target.runCommand("up").assertSuccess();

      try (FenceCacheClient client = connectClient(target)) {
        assertHasSavedData(client);
        assertThat(client.get("replaced").getValue()).isNull();
        assertThat(client.get(Membership.ROW_KEY.getBytes(), ReadOptions.primary()).getValue())
            .isNull();
      }
    }
  }

  @Test
  void restoresPublishedUncachedPrefixesWithoutMembers() {
    try (TestCluster source = TestCluster.start(directory.resolve("source"), SMALL_CLUSTER)) {
      Deployment original = source.loadDeployment();
      MembershipAdmin.publishConfig(
          original, original.config().toBuilder().uncachedPrefixes(List.of("stock:")).build());
      ConfigFile.write(original.configFile(), original.config());
      source.runCommand("put", "key", "saved").assertSuccess();
      Path file = directory.resolve("prefixes.backup");
      source.runCommand("backup", file).assertSuccess();
      source.runCommand("down").assertSuccess();

      source.runCommand("restore", file).assertSuccess();
      source.runCommand("up").assertSuccess();

      try (FenceCacheClient client = connectClient(source)) {
        MembershipRow restored =
            MembershipCodec.decodeRow(client.get(Membership.ROW_KEY.getBytes()).getValue());
        assertThat(restored.readPolicy().uncachedPrefixes()).containsExactly("stock:");
        assertThat(restored.membership().members()).isEmpty();
        assertThat(client.get("key").getValue()).asString(UTF_8).isEqualTo("saved");
      }
    }
  }

  private static void assertRefused(byte[] bytes, String expectedMessage) throws IOException {
    cluster
        .runCommand("restore", Files.write(directory.resolve("invalid"), bytes))
        .assertError(2, expectedMessage);
    assertThat(cluster.directory().resolve("nodes/primary-1").toFile().list())
        .containsExactlyInAnyOrder("lock", "raft");
  }

  private static void assertHasSavedData(FenceCacheClient client) {
    // The repeat gets its first outcome, for as long as that is retained.
    assertThat(catchThrowable(() -> client.commit(firstWrite)))
        .satisfiesAnyOf(
            error -> assertThat(error).isNull(),
            error -> assertThat(error).isInstanceOf(PermitExpiredException.class));
    assertThat(client.get("key").getValue()).asString(UTF_8).isEqualTo("saved");
    assertThat(client.get("large:2").getValue()).hasSize(Limits.MAX_VALUE_BYTES);
  }

  private static FenceCacheClient connectClient(TestCluster target) {
    return target.loadDeployment().createClientBuilder(Permission.ADMIN).build();
  }
}
