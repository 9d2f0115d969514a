package dev.fencecache.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FailoverSimulationTest {
  private static final int SEED_COUNT = 100;

  @ParameterizedTest
  @EnumSource
  void servesPrimaryWhateverHappensToStandbys(FailoverMode mode) {
    assertThat(runSeeds(mode, /* keepsAssumption= */ true))
        .contains(Problem.UNREACHABLE, Problem.ASYNCHRONOUS_STANDBY);
  }

  @ParameterizedTest
  @EnumSource
  void servesAtMostOneOfSeveralWritableServers(FailoverMode mode) {
    assertThat(runSeeds(mode, /* keepsAssumption= */ false))
        .contains(Problem.SECOND_PRIMARY, Problem.REPLACED);
  }

  @Test
  void repeatsRunOfSeed() {
    assertThat(new FailoverSimulation(1, FailoverMode.MANUAL, false).run())
        .isEqualTo(new FailoverSimulation(1, FailoverMode.MANUAL, false).run());
  }

  private static Set<Problem> runSeeds(FailoverMode mode, boolean keepsAssumption) {
    Set<Problem> problems = EnumSet.noneOf(Problem.class);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var simulation = new FailoverSimulation(seed, mode, keepsAssumption);
      simulation.run();
      problems.addAll(simulation.getSeenProblems());
    }
    return problems;
  }
}
