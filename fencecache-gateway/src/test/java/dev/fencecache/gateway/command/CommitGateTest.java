package dev.fencecache.gateway.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitGateTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedProcess process = network.startProcess("gateway-1");
  private final CommitGate gate = new CommitGate(new PauseMonitor(process));

  @ParameterizedTest
  @CsvSource({"0, true, true", "500, false, true", "500, true, false", "4000, false, false"})
  void refusesCommitAfterPauseIfCallerMayHaveTimedOut(
      int pauseMillis, boolean inputEnds, boolean expectedAdmission) {
    var admissions = new ArrayList<Boolean>();
    process.pause();
    network.runFor(Duration.ofMillis(pauseMillis));
    process.resume();

    gate.admitCommits(() -> admissions.add(true), error -> admissions.add(false));
    if (inputEnds) {
      gate.recordInputEnd();
    }
    network.runFor(Duration.ofSeconds(1));

    assertThat(admissions).containsExactly(expectedAdmission);
  }
}
