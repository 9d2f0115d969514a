package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UncachedPrefixTest {
  @ParameterizedTest
  @EnumSource
  void reachesClientsAndCacheNodesWithoutRelaysOrWatches(DatabaseKind database) {
    Scenario scenario = startWithoutWatches(database);
    scenario.cluster.getNodeIds(Role.RELAY).forEach(scenario.cluster::killProcess);

    assertPrefixTakesEffect(scenario);

    assertThat(scenario.cluster.getNodeMembership("cache-1"))
        .isEqualTo(scenario.cluster.getMembership());
  }

  @ParameterizedTest
  @EnumSource
  void reachesClientsThroughRelaysWithoutWatches(DatabaseKind database) {
    assertPrefixTakesEffect(startWithoutWatches(database));
  }

  private static Scenario startWithoutWatches(DatabaseKind database) {
    var scenario = new Scenario(database);
    scenario.commitValue("cached");
    scenario.readValue(scenario.reader);
    scenario.dropWriterUpdates();
    scenario
        .cluster
        .getLinks()
        .addInterceptor((_, _, message) -> !(message instanceof ControlMessage.MembershipUpdate));
    return scenario;
  }

  private static void assertPrefixTakesEffect(Scenario scenario) {
    scenario.cluster.publishUncachedPrefixes(List.of("product:"));
    scenario.runMillis(5000);

    for (int quantity = 0; quantity < 10; quantity++) {
      scenario.commitValue("quantity=" + quantity);
      assertThat(scenario.readValue(scenario.reader)).isEqualTo("quantity=" + quantity);
    }
  }
}
