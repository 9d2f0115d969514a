package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallLogTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final Clock clock = network.startProcess("leader").getClock();
  private final Metrics metrics = new Metrics();
  private final StallLog stallLog = new StallLog(clock, metrics);

  @Test
  void countsOnlySlowCommits() {
    stallLog.startTrace(1, clock.readNanos());
    network.runFor(Duration.ofMillis(100));
    stallLog.startTrace(2, clock.readNanos());
    network.runFor(Duration.ofMillis(10));

    stallLog.finishTrace(2);

    assertThat(countSlowCommits()).isEqualTo(1);
  }

  @Test
  void dropsTraceOfEntryThatWasNotAppended() {
    stallLog.startTrace(1, clock.readNanos());
    network.runFor(Duration.ofMillis(100));
    stallLog.startTrace(1, clock.readNanos());

    stallLog.finishTrace(1);

    assertThat(countSlowCommits()).isZero();
  }

  private long countSlowCommits() {
    return metrics.getCounter("store_stalls_total", "kind", "commit").getCount();
  }
}
