package dev.fencecache.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.status.ZoneCheck;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitZonesTest {
  @TempDir Path directory;

  @Test
  void spreadsEveryRoleOverTheZonesOfItsHosts() {
    runInit(
            "--zones=a,b,c",
            "--hosts=a1.example,b1.example,c1.example",
            "--cache-hosts=c1.example,b2.example,a1.example")
        .assertSuccess();

    ClusterConfig config = readConfig();
    assertThat(config.members())
        .allMatch(member -> member.host().substring(0, 1).equals(member.zone()));
    for (Role role : List.of(Role.PRIMARY_GROUP, Role.REPLICA, Role.RELAY, Role.CACHE)) {
      assertThat(config.getMembers(role))
          .extracting(MemberConfig::zone)
          .containsExactlyInAnyOrder("a", "b", "c");
    }
    assertThat(ZoneCheck.listWarnings(config)).isEmpty();
  }

  @Test
  void givesEachMemberTheZoneOfItsLoopbackAddress() {
    var hosts = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
    runInit("--zones=0,1,2", "--hosts=" + String.join(",", hosts), "--cache-hosts=127.0.0.3")
        .assertSuccess();

    assertThat(readConfig().members())
        .allMatch(member -> String.valueOf(hosts.indexOf(member.host())).equals(member.zone()));
  }

  @Test
  void writesNothingForAHostNameThatTlsAndUrisRefuse() {
    runInit("--hosts=a,shop_cache_1,c").assertUsageError("host=shop_cache_1");
    assertThat(directory.resolve(ConfigFile.DEFAULT_NAME)).doesNotExist();

    runInit("--hosts=a,shop-cache-1,fd00::1").assertSuccess();
    CommandResult.runCommand(
            "member",
            "add",
            "cache",
            "--host=shop_cache_2",
            "--config",
            directory.resolve(ConfigFile.DEFAULT_NAME))
        .assertUsageError("host=shop_cache_2");
  }

  @Test
  void reportsEachZoneWhoseLossWouldStopTheCluster() {
    runInit("--zones=a,b", "--relays=1", "--gateways=1").assertSuccess();

    assertThat(ZoneCheck.listWarnings(readConfig()))
        .containsExactly(
            "The loss of zone=a would leave no majority of the primary group and no node with role=relay and no node with role=gateway");
  }

  @Test
  void writesNothingForAnInvalidOrRepeatedZone() {
    runInit("--zones=a,b,a").assertUsageError("names a zone twice");
    runInit("--zones=a,b c").assertUsageError("zone=b c must match");
    assertThat(directory.resolve(ConfigFile.DEFAULT_NAME)).doesNotExist();
  }

  @Test
  void rejectsAConfigurationInWhichOnlySomeMembersHaveAZone() {
    runInit().assertSuccess();
    ClusterConfig config = readConfig();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> config.withMember(config.getMember("cache-1").withZone("a")))
        .withMessageContaining("give all members a zone, or none");
  }

  private CommandResult runInit(String... options) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of("init", "--output", directory), Stream.of(options)).toArray());
  }

  private ClusterConfig readConfig() {
    return ConfigFile.read(directory.resolve(ConfigFile.DEFAULT_NAME));
  }
}
