package dev.fencecache.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ObservationsTest {
  private final Instance first =
      new Instance("node-0", new JdbcUrl("jdbc:postgresql://db0/shop"), true);
  private final Instance second =
      new Instance("node-1", new JdbcUrl("jdbc:postgresql://db1/shop"), true);
  private final Observations observations = new Observations(List.of(first, second));
  private int startCount;

  @Test
  void servesPromotionThatReusesTimelineAfterRestoredServerIsConfirmed() {
    observePrimary(first, 1, 10);
    observePrimary(second, 2, 20);
    observePrimary(first, 3, 30);
    assertThat(findSuccessorId(observePrimary(second, 2, 20))).isEqualTo("node-0");
    assertThat(findSuccessorId(observePrimary(first, 1, 10))).isNotNull();

    observePrimary(first, 1, 40);

    assertThat(findSuccessorId(observePrimary(second, 2, 50))).isNull();
  }

  @Test
  void remembersReplacedServerWhenOtherServerIsConfirmed() {
    observePrimary(first, 1, 10);
    observePrimary(second, 2, 20);
    observePrimary(first, 3, 30);

    observePrimary(first, 1, 40);
    assertThat(findSuccessorId(observePrimary(second, 2, 20))).isEqualTo("node-0");

    observePrimary(first, 2, 50);
    assertThat(findSuccessorId(observePrimary(second, 2, 20))).isEqualTo("node-0");
  }

  @Test
  void refusesSuccessorAfterRevertUntilItIsConfirmed() {
    observePrimary(first, 1, 10);
    observePrimary(second, 2, 20);

    PrimaryStatus confirmed = observePrimary(first, 1, 30);

    assertThat(findSuccessorId(observePrimary(second, 2, 20))).isEqualTo("node-0");
    assertThat(findSuccessorId(confirmed)).isNull();
    assertThat(findSuccessorId(observePrimary(second, 2, 40))).isNull();
  }

  @Test
  void refusesSuccessorAfterRevertAtSameUrl() {
    observePrimary(first, 2, 20);
    observePrimary(first, 1, 10);

    observePrimary(first, 1, 30);

    assertThat(findSuccessorId(observePrimary(first, 2, 20))).isEqualTo("node-0");
  }

  @Test
  void keepsSuccessorThatInheritedConfirmation() {
    observePrimary(second, 2, 11);

    observePrimary(first, 1, 10);

    assertThat(findSuccessorId(observePrimary(second, 2, 11))).isNull();
  }

  @Test
  void keepsRunningServerWhoseConfirmationPrecedesItsNextRound() {
    PrimaryStatus round = observePrimary(first, 1, 10);

    observeServer(first, 1, createStatus(round.startTime(), 1, 20, Successor.NONE));

    assertThat(findSuccessorId(round)).isNull();
  }

  @Test
  void countsUnreadableServerAsSuccessorOnlyAtItsPromotion() {
    PrimaryStatus original = observePrimary(first, 1, 10);
    observeStatus(second, /* isStandby= */ true, 1, null);
    observeServer(second, 2, null);
    assertThat(findSuccessorId(original)).isEqualTo("node-1");

    observePrimary(second, 2, 20);
    PrimaryStatus confirmed = observePrimary(first, 1, 30);
    observeServer(second, 2, null);
    assertThat(findSuccessorId(confirmed)).isNull();
  }

  @Test
  void ignoresTimelineOfUnreadableServerThatWasNeverStandby() {
    PrimaryStatus confirmed = observePrimary(first, 1, 30);

    observeServer(second, 2, null);

    assertThat(findSuccessorId(confirmed)).isNull();
  }

  @Test
  void clearsStoredSuccessorThatWasRemoved() {
    observePrimary(second, 2, 20);
    PrimaryStatus primary = createStatus(1, 10, new Successor("node-1", 20));
    assertThat(observations.findSuccessorToStore(primary)).isNull();

    observations.adoptReplicas(new ReplicaList(1, Set.of()));
    observations.adoptReplicas(new ReplicaList(2, Set.of("node-1")));

    assertThat(findSuccessorId(primary)).isNull();
    assertThat(observations.findSuccessorToStore(primary)).isEqualTo(Successor.NONE);
    assertThat(findSuccessorId(createStatus(1, 10, new Successor("node-1", 30))))
        .isEqualTo("node-1");
  }

  private @Nullable String findSuccessorId(PrimaryStatus primary) {
    Successor successor = observations.findSuccessor(primary);
    return successor == null ? null : successor.nodeId();
  }

  private PrimaryStatus observePrimary(Instance instance, long timeline, long termNumber) {
    PrimaryStatus primary = createStatus(timeline, termNumber, Successor.NONE);
    observeServer(instance, timeline, primary);
    return primary;
  }

  /** Returns the status of a newly started primary. */
  private PrimaryStatus createStatus(long timeline, long termNumber, Successor successor) {
    return createStatus(String.valueOf(++startCount), timeline, termNumber, successor);
  }

  private static PrimaryStatus createStatus(
      String startTime, long timeline, long termNumber, Successor successor) {
    return new PrimaryStatus(
        startTime,
        1,
        timeline,
        "",
        new Term("shop", termNumber, termNumber - 1, termNumber),
        successor,
        FailoverMode.FENCED,
        true,
        0,
        Set.of(),
        false);
  }

  private void observeServer(Instance instance, long timeline, @Nullable PrimaryStatus primary) {
    observeStatus(instance, /* isStandby= */ false, timeline, primary);
  }

  private void observeStatus(
      Instance instance, boolean isStandby, long timeline, @Nullable PrimaryStatus primary) {
    var streams = new WalStreams(true, Set.of(), null, new WalStreams.Address("", 5432), null);
    observations.addObservation(
        instance,
        new Observation.Reply(
            ClockReading.of(new ManualClock()),
            new ServerStatus(isStandby, timeline, "1", 1, true, streams),
            primary,
            false));
  }
}
