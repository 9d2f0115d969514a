package dev.fencecache.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestartCommandTest {
  @Test
  void restartsReplicasAndFollowersBeforeLeader() {
    var otherRoles = Map.of("replica-1", Role.REPLICA, "cache-1", Role.CACHE);

    assertThat(
            RestartCommand.sortStoreNodes(
                List.of("primary-1", "primary-2", "primary-3", "replica-1", "cache-1"),
                nodeId -> otherRoles.getOrDefault(nodeId, Role.PRIMARY_GROUP),
                "primary-1"))
        .containsExactly("replica-1", "primary-2", "primary-3", "primary-1", "cache-1");
  }
}
