package dev.fencecache.client.engine.freshness;

import static dev.fencecache.client.Interleavings.checkScenario;
import static dev.fencecache.client.Interleavings.requireCondition;
import static dev.fencecache.client.Interleavings.runInParallel;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import org.junit.jupiter.api.Test;

class SessionStateConcurrencyTest {
  private static final Key KEY = Key.of("a");
  private static final ProbeWindow WINDOW = ProbeWindow.EMPTY.adoptHistory(Lineage.of(1), 1);

  @Test
  void rejectsAnswerBelowTheFloorWhileTheTableIsResized() {
    checkScenario(
        () -> {
          var session = new SessionState(WINDOW, 2);
          session.raiseKeyFloor(KEY.getHash(), new LogPosition(1, 10), WINDOW);
          session.raiseKeyFloor(2, new LogPosition(1, 5), WINDOW);

          runInParallel(
              session,
              () -> requireCondition(!offerAnswer(session, 9), "an answer below the floor passed"),
              () -> session.raiseKeyFloor(4, new LogPosition(1, 12), WINDOW));
        });
  }

  @Test
  void findsTheSameRaceWithoutTheLock() {
    assertThatThrownBy(
            () ->
                checkScenario(
                    () -> {
                      var floors = new KeyFloors(1, 2);
                      floors.raiseFloor(KEY.getHash(), 10, 0);
                      floors.raiseFloor(2, 5, 0);

                      runInParallel(
                          floors,
                          () ->
                              requireCondition(
                                  floors.getFloor(KEY.getHash()) == 10, "the floor fell"),
                          () -> floors.raiseFloor(4, 12, 0));
                    }))
        .hasStackTraceContaining("the floor fell");
  }

  @Test
  void keepsTheHigherFloorOfTwoConcurrentAnswers() {
    checkScenario(
        () -> {
          var session = new SessionState(WINDOW, 2);

          runInParallel(session, () -> offerAnswer(session, 10), () -> offerAnswer(session, 20));

          requireCondition(session.getFloor(KEY) == 20, "a floor was lost");
        });
  }

  private static boolean offerAnswer(SessionState session, long position) {
    return session.tryAccept(KEY, new Answer(1, null, 0, position, position), WINDOW, false);
  }
}
