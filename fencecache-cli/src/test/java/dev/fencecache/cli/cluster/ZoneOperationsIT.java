package dev.fencecache.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Zones are added to a running cluster, and one is drained, with no failed request. */
class ZoneOperationsIT {
  @Test
  void addsZonesAndDrainsOneUnderLoad(@TempDir Path directory) {
    try (var cluster = TestCluster.start(directory, "--replicas=0", "--relays=2", "--caches=3");
        var _ = new CheckedLoad(cluster.loadDeployment(), "zone-2")) {
      assignZones(cluster.loadDeployment());
      cluster.runCommand("config", "publish").assertSuccess();
      assertThat(cluster.runCommand("status").assertSuccess())
          .contains("(zone-3)")
          .doesNotContain("The loss of");

      cluster.runCommand("member", "add", "cache").assertUsageError("--zone is required");
      assertThat(cluster.runCommand("member", "drain", "--zone=zone-2").assertSuccess())
          .contains("cache-2 is drained", "relay-2 is drained")
          .doesNotContain("primary-2");
      CommandResult check = cluster.runCommand("status", "--check");
      assertThat(check.exitCode()).isEqualTo(1);
      assertThat(check.output())
          .contains("The loss of zone=zone-1 would leave no node with role=relay");

      cluster.runCommand("member", "enable", "--zone=zone-2").assertSuccess();
      assertThat(cluster.fetchStatus().warnings())
          .noneMatch(warning -> warning.contains("The loss of"));
    }
  }

  /** Puts each member into the zone with the number of its id. */
  private static void assignZones(Deployment deployment) {
    ClusterConfig config = deployment.config();
    List<MemberConfig> members =
        config.members().stream()
            .map(member -> member.withZone(member.id().replaceFirst(".*-", "zone-")))
            .toList();
    ConfigFile.write(deployment.configFile(), config.toBuilder().members(members).build());
  }
}
