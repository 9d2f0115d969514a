package dev.fencecache.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.status.ZoneCheck;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HostLayoutTest {
  private final List<MemberConfig> members =
      new HostLayout(
              List.of("a.example", "b.example", "c.example"), Map.of(), List.of("a", "b", "c"))
          .createMembers(new Topology(2, 2, 3, 3, 0), 7400, /* postgres= */ true);

  @Test
  void putsAPostgresServerIntoEachZone() {
    ClusterConfig config = createConfig(List.of());

    assertThat(config.getMember("primary-1").zone()).isEqualTo("a");
    assertThat(config.getMembers(Role.REPLICA))
        .extracting(MemberConfig::zone)
        .containsExactly("b", "c");
    assertThat(ZoneCheck.listWarnings(config)).isEmpty();
  }

  @Test
  void countsNeitherTheFallbackOriginNorAnUnpromotableStandbyAsASuccessor() {
    assertThat(ZoneCheck.listWarnings(createConfig(List.of("replica-1", "replica-2"))))
        .containsExactly(
            "The loss of zone=a would leave no PostgreSQL server that can be the primary");
  }

  private ClusterConfig createConfig(List<String> unpromotableIds) {
    return ClusterConfig.builder()
        .postgres(new PostgresConfig(unpromotableIds))
        .members(members)
        .build();
  }
}
