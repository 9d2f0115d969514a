package dev.fencecache.gateway.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitGateTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedProcess process = network.startProcess("gateway-1");
  private final PauseMonitor monitor = new PauseMonitor(process);
  private final CommitGate gate = new CommitGate(monitor, new WriteLog());

  @Test
  void refusesCommitThatFlowControlLeftInSocketDuringPause() {
    var admissions = new ArrayList<Boolean>();
    gate.recordRead(1024, /* drained= */ true);
    process.pause();
    network.runFor(Duration.ofSeconds(4));
    process.resume();
    network.runFor(Duration.ofSeconds(1));
    gate.recordInputParsed(300, 0);
    gate.recordRead(20, /* drained= */ true);

    gate.admitCommits(() -> admissions.add(true), error -> admissions.add(false));

    assertThat(admissions).containsExactly(false);
  }

  @Test
  void refusesCommitsOfWholeAcceptBacklog() {
    var admissions = new ArrayList<Boolean>();
    Runnable acceptConnection =
        () ->
            new CommitGate(monitor, new WriteLog())
                .admitCommits(() -> admissions.add(true), error -> admissions.add(false));
    process.pause();
    network.runFor(Duration.ofSeconds(4));
    process.resume();

    // 128 is the lowest usual limit of an accept backlog.
    for (int batchIndex = 0; batchIndex < 4; batchIndex++) {
      for (int index = 0; index < 32; index++) {
        acceptConnection.run();
      }
      network.runFor(Duration.ofMillis(50));
    }
    network.runFor(Duration.ofSeconds(1));
    acceptConnection.run();

    assertThat(admissions).hasSize(129).containsOnlyOnce(true).endsWith(true);
  }

  @Test
  void admitsCommitsBehindExpiredInputAlthoughQueueIsNeverEmpty() {
    var admissions = new ArrayList<Boolean>();
    Runnable requestAdmission =
        () -> {
          gate.admitCommits(() -> admissions.add(true), error -> admissions.add(false));
          network.runFor(Duration.ofSeconds(5));
        };
    process.pause();
    network.runFor(Duration.ofSeconds(4));
    process.resume();
    gate.recordRead(1024, /* drained= */ false);
    requestAdmission.run();

    for (int readIndex = 0; readIndex < 3; readIndex++) {
      gate.recordRead(1024, /* drained= */ readIndex > 0);
      gate.recordInputParsed(10L * readIndex, 10);
      requestAdmission.run();
    }

    assertThat(admissions).containsExactly(false, false, false, true);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "0, true"})
  void refusesCommitLongAfterPauseOnlyIfItWasQueuedThen(
      int queuedCount, boolean expectedAdmission) {
    var admissions = new ArrayList<Boolean>();
    gate.recordInputParsed(0, queuedCount);
    process.pause();
    network.runFor(Duration.ofSeconds(4));
    process.resume();
    network.runFor(Duration.ofSeconds(1));

    gate.admitCommits(() -> admissions.add(true), error -> admissions.add(false));

    assertThat(admissions).containsExactly(expectedAdmission);
  }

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
