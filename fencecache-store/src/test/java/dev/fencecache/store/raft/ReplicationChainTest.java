package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.store.raft.ReplicationChain.Route;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicationChainTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final ReplicationChain chain =
      new ReplicationChain(network.startProcess("leader").getClock(), () -> true);

  @BeforeEach
  void acknowledgeTenEntries() {
    chain.recordMatch("first", 10);
    chain.recordMatch("second", 9);
  }

  @Test
  void forwardsOnlyCommittedEntriesThatHeadHas() {
    assertThat(chain.chooseRoute("first", 11, 10)).isEqualTo(Route.DIRECT);
    assertThat(chain.chooseRoute("second", 10, 10)).isEqualTo(Route.FORWARDED);
    assertThat(chain.chooseRoute("second", 10, 9)).isNull();
    assertThat(chain.chooseRoute("second", 11, 10)).isNull();
  }

  @Test
  void tailReplacesStalledHead() {
    assertThat(chain.tryStartHedge("second", 10, 11)).isFalse();
    network.runFor(Duration.ofMillis(40));

    assertThat(chain.tryStartHedge("second", 10, 11)).isTrue();
    assertThat(chain.chooseRoute("second", 11, 10)).isEqualTo(Route.DIRECT);
    chain.recordMatch("second", 12);
    assertThat(chain.chooseRoute("first", 12, 12)).isEqualTo(Route.FORWARDED);
  }

  @Test
  void doesNotHedgeFirstEntryAfterIdlePeriod() {
    assertThat(chain.tryStartHedge("second", 10, 10)).isFalse();
    network.runFor(Duration.ofSeconds(1));

    assertThat(chain.tryStartHedge("second", 10, 11)).isFalse();
  }

  @Test
  void hedgesOncePerSecondWhileSlowCommitsProgress() {
    int hedgeCount = 0;
    for (int commitIndex = 10; commitIndex < 310; commitIndex++) {
      network.runFor(Duration.ofMillis(10));
      hedgeCount += chain.tryStartHedge("second", commitIndex, commitIndex + 8L) ? 1 : 0;
    }

    assertThat(hedgeCount).isEqualTo(3);
  }

  @Test
  void sendsDirectlyForThreeSecondsAfterForwardingFails() {
    chain.recordForwardingFailure();
    assertThat(chain.chooseRoute("second", 10, 10)).isEqualTo(Route.DIRECT);
    assertThat(chain.chooseCatchUpRoute("second", Route.DIRECT)).isEqualTo(Route.DIRECT);

    network.runFor(Duration.ofMillis(3100));

    assertThat(chain.chooseCatchUpRoute("second", Route.DIRECT)).isEqualTo(Route.FORWARDED);
    assertThat(chain.chooseCatchUpRoute("second", Route.FORWARDED)).isEqualTo(Route.DIRECT);
  }
}
