package dev.fencecache.gateway.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import org.junit.jupiter.api.Test;

class SessionPositionTest {
  private static final long FORK = 10;

  private Lineage lineage = Lineage.of(1);
  private final SessionPosition session =
      new SessionPosition(() -> lineage, /* hostSession= */ false);

  @Test
  void countsLossWhenAnotherLoopEntersNewHistoryBeforeReplyIsRecorded() {
    session.observeReply(new LogPosition(1, FORK));
    lineage = lineage.createChild(2, FORK);
    assertThat(session.getLossCount()).isZero();

    session.observeReply(new LogPosition(1, FORK + 1));

    assertThat(session.getLossCount()).isOne();
  }

  @Test
  void countsNoLossForFloorThatNoCallerHasSeen() {
    lineage = lineage.createChild(2, FORK);

    assertThat(session.observePosition(new LogPosition(1, FORK + 1))).isFalse();
    assertThat(session.getLossCount()).isZero();
  }
}
