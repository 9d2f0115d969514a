package dev.fencecache.workload.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowSchedulerTest {
  @Test
  void givesNoThreadAndNoOtherRowToTheWaitersOfABlockedRow() {
    var started = new ArrayDeque<Runnable>();
    var finished = new ArrayList<String>();
    var scheduler = new RowScheduler(started::add);
    scheduler.scheduleTask(List.of(1), () -> finished.add("blocked"));
    Runnable blocked = started.remove();

    scheduler.scheduleTask(List.of(1), () -> finished.add("same row"));
    scheduler.scheduleTask(List.of(2, 1), () -> finished.add("both rows"));
    scheduler.scheduleTask(List.of(2), () -> finished.add("other row"));
    started.remove().run();

    assertThat(started).isEmpty();
    assertThat(finished).containsExactly("other row");

    blocked.run();
    while (!started.isEmpty()) {
      assertThat(started).hasSize(1);
      started.remove().run();
    }
    assertThat(finished).containsExactly("other row", "blocked", "same row", "both rows");
  }
}
