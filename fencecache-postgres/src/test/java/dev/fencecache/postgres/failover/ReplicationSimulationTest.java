package dev.fencecache.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.failover.ReplicationBarrier.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a {@link ReplicationTracker} against random rounds, barriers, reads and commits. */
class ReplicationSimulationTest {
  private static final long HISTORY_ID = 1;
  private static final int KEY_COUNT = 8;

  private static final class Simulation {
    final long seed;
    final Random random;
    final boolean hasStalls;
    final ManualClock clock = new ManualClock();
    final ReplicationTracker tracker = new ReplicationTracker(clock, this::startBarrier);
    final long[] writePositions = new long[KEY_COUNT];
    long head = 1;

    /** The standby has the rounds through this position. */
    long flushedPosition;

    /** The head at the start of the barrier in flight, or 0. */
    long barrierPosition;

    int pendingCount;
    int loweredCount;

    Simulation(long seed, boolean hasStalls) {
      this.seed = seed;
      this.random = new Random(seed);
      this.hasStalls = hasStalls;
      tracker.onNewLog(new LogPosition(HISTORY_ID, head));
      finishRound();
    }

    void runStep() {
      switch (random.nextInt(6)) {
        case 0 -> {
          appendPage();
          finishRound();
        }
        case 1 -> finishBarrier(hasStalls && random.nextBoolean());
        case 2 -> commit();
        case 3 -> clock.advanceTime(Duration.ofMillis(hasStalls ? random.nextInt(80) : 0));
        default -> read();
      }
    }

    void appendPage() {
      int index = random.nextInt(KEY_COUNT);
      boolean hasPrefix = random.nextInt(20) == 0;
      writePositions[index] = ++head;
      tracker.onPage(head, hasPrefix ? List.of() : List.of(Key.of("key:" + index)), hasPrefix);
    }

    void finishRound() {
      tracker.onRound(
          new LogPosition(HISTORY_ID, head),
          new PrimaryStatus("", 1, 1, "", null, Successor.NONE, null, true, head, Set.of(), false));
      tracker.startBarrierIfNeeded();
    }

    void startBarrier(PrimaryStatus round) {
      assertThat(barrierPosition).as("CONCURRENT_BARRIERS at seed=%d", seed).isZero();
      barrierPosition = round.flushedLsn();
    }

    void finishBarrier(boolean fails) {
      long position = barrierPosition;
      barrierPosition = 0;
      if (position != 0 && !fails) {
        flushedPosition = position;
        tracker.onBarrierOutcome(Outcome.CONFIRMED);
      } else if (position != 0 && random.nextBoolean()) {
        tracker.onBarrierOutcome(Outcome.UNPROVEN);
      } else if (position != 0) {
        tracker.onBarrierFailure("canceled");
      }
    }

    void commit() {
      appendPage();
      finishRound();
      long position = head;
      pendingCount++;
      tracker.awaitReplication(
          _ -> {
            pendingCount--;
            assertThat(flushedPosition)
                .as("UNREPLICATED_RECEIPT at seed=%d", seed)
                .isGreaterThanOrEqualTo(position);
          },
          _ -> pendingCount--);
      tracker.startBarrierIfNeeded();
    }

    /** A read can see a batch before the reply of its round has arrived. */
    void read() {
      int index = random.nextInt(KEY_COUNT);
      boolean precedesRound = random.nextInt(4) == 0;
      long position = precedesRound ? head + 1 : head;
      long writePosition = precedesRound ? position : writePositions[index];
      pendingCount++;
      tracker.awaitAnswers(
          List.of(Key.of("key:" + index)),
          List.of(new Answer(HISTORY_ID, null, Answer.NO_VERSION, position, position)),
          answers -> checkAnswer(answers.getFirst(), writePosition, position),
          detail -> assertThat(detail).as("FAILED_READ at seed=%d", seed).isNull());
      if (precedesRound) {
        writePositions[index] = ++head;
        tracker.onPage(head, List.of(Key.of("key:" + index)), false);
        finishRound();
      }
    }

    void checkAnswer(Answer answer, long writePosition, long readPosition) {
      pendingCount--;
      loweredCount += answer.validFrom() < readPosition ? 1 : 0;
      assertThat(answer.validThrough()).isEqualTo(readPosition);
      assertThat(answer.validFrom())
          .as("UNSOUND_VALID_FROM at seed=%d", seed)
          .isGreaterThanOrEqualTo(writePosition);
      if (!hasStalls) {
        assertThat(answer.validFrom())
            .as("UNREPLICATED_FLOOR at seed=%d", seed)
            .isLessThanOrEqualTo(flushedPosition);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void releasesOnlySoundAnswersAndReplicatedReceipts(boolean hasStalls) {
    for (int seed = 0; seed < 200; seed++) {
      var simulation = new Simulation(seed, hasStalls);

      for (int stepCount = 0; stepCount < 500; stepCount++) {
        simulation.runStep();
      }
      for (int barrierCount = 0; barrierCount < 3; barrierCount++) {
        simulation.finishBarrier(false);
        simulation.clock.advanceTime(hasStalls ? ReplicationTracker.RETRY_DELAY : Duration.ZERO);
        simulation.finishRound();
      }

      assertThat(simulation.pendingCount).as("LIVENESS at seed=%d", seed).isZero();
      assertThat(simulation.loweredCount).as("lowered answers at seed=%d", seed).isPositive();
      assertThat(simulation.tracker.isStalled()).isFalse();
    }
  }
}
