package dev.fencecache.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ObservationsTest {
  private final Instance first =
      new Instance("node-0", new JdbcUrl("jdbc:postgresql://db0/shop"), true);
  private final Instance second =
      new Instance("node-1", new JdbcUrl("jdbc:postgresql://db1/shop"), true);
  private final Observations observations = new Observations(List.of(first, second));
  private int startCount;

  @Test
  void forgetsLaterTimelinesWhenRestoredServerIsConfirmed() {
    observePrimary(first, 1, "");
    observePrimary(second, 2, "");
    observePrimary(first, 3, "");
    assertThat(observations.findSuccessorId(observePrimary(second, 2, ""))).isEqualTo("node-0");
    assertThat(observations.findSuccessorId(observePrimary(first, 1, ""))).isNotNull();

    observePrimary(first, 1, "confirmed");

    assertThat(observations.findSuccessorId(observePrimary(second, 2, "", "confirmed"))).isNull();
  }

  @Test
  void remembersReplacedServerWhenOtherServerIsConfirmed() {
    observePrimary(first, 1, "");
    observePrimary(second, 2, "");
    observePrimary(first, 3, "");

    observePrimary(first, 1, "confirmed");
    assertThat(observations.findSuccessorId(observePrimary(second, 2, ""))).isEqualTo("node-0");

    observePrimary(first, 2, "confirmed on reused timeline");
    assertThat(observations.findSuccessorId(observePrimary(second, 2, ""))).isEqualTo("node-0");
  }

  @Test
  void refusesStoppedSuccessorAfterRevert() {
    observePrimary(first, 1, "");
    observePrimary(second, 2, "");
    observeFailure(second);

    observePrimary(first, 1, "confirmed");

    assertThat(observations.findSuccessorId(observePrimary(second, 2, ""))).isEqualTo("node-0");
    assertThat(observations.findSuccessorId(observePrimary(second, 2, "confirmed later"))).isNull();
  }

  @Test
  void refusesSuccessorAfterRevertAtSameUrl() {
    observePrimary(first, 2, "");
    observePrimary(first, 1, "");

    observePrimary(first, 1, "confirmed");

    assertThat(observations.findSuccessorId(observePrimary(first, 2, ""))).isEqualTo("node-0");
  }

  @Test
  void keepsSuccessorThatRespondsDuringConfirmation() {
    observePrimary(second, 2, "");

    observePrimary(first, 1, "confirmed");

    assertThat(observations.findSuccessorId(observePrimary(second, 2, ""))).isNull();
  }

  @Test
  void keepsSuccessorThatInheritedConfirmation() {
    observePrimary(second, 2, "", "confirmed");
    observeFailure(second);

    observePrimary(first, 1, "confirmed");

    assertThat(observations.findSuccessorId(observePrimary(second, 2, "", "confirmed"))).isNull();
  }

  private void observeFailure(Instance instance) {
    observations.addObservation(
        instance, new Observation.Failure(ClockReading.of(new ManualClock()), "refused", false));
  }

  private PrimaryStatus observePrimary(Instance instance, long timeline, String confirmationTime) {
    return observePrimary(instance, timeline, confirmationTime, confirmationTime);
  }

  /** Observes a newly started primary at {@code instance}. */
  private PrimaryStatus observePrimary(
      Instance instance, long timeline, String confirmationTime, String lineageId) {
    String startTime = String.valueOf(++startCount);
    var primary =
        new PrimaryStatus(
            startTime,
            1,
            timeline,
            confirmationTime,
            lineageId,
            FailoverMode.FENCED,
            true,
            0,
            Set.of(),
            false);
    var streams = new WalStreams(true, Set.of(), null, new WalStreams.Address("", 5432), null);
    observations.addObservation(
        instance,
        new Observation.Reply(
            ClockReading.of(new ManualClock()),
            new ServerStatus(false, timeline, startTime, 1, true, streams),
            primary,
            false));
    return primary;
  }
}
