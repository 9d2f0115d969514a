package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.message.CacheMessage.Backlog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BacklogMonitorTest {
  private static final long MILLISECOND = 1_000_000;

  private final ArrayDeque<Runnable> iterationTasks = new ArrayDeque<>();
  private final BacklogMonitor monitor = new BacklogMonitor(iterationTasks::add);
  private final BacklogMonitor.Source source = monitor.new Source(0);
  private final List<Backlog> reports = new ArrayList<>();
  private long nowNanos;

  @Test
  void reportsLongIterationsUntilOneIsShort() {
    runIterations(11, 10 * MILLISECOND, false);
    assertThat(reports).hasSize(9);
    assertThat(reports.get(8).delayNanos()).isBetween(9 * MILLISECOND, 10 * MILLISECOND);
    assertThat(reports.get(8).durationNanos()).isEqualTo(90 * MILLISECOND);

    runIterations(100, MILLISECOND, false);

    assertThat(reports).hasSize(10);
  }

  @Test
  void reportsInputThatShortTurnsLeaveUnread() {
    runIterations(100, MILLISECOND, true);

    assertThat(reports).hasSize(24);
    assertThat(reports.get(23).delayNanos()).isEqualTo(96 * MILLISECOND);
  }

  @Test
  void reportsNoSinglePause() {
    runIterations(1, 1000 * MILLISECOND, false);
    runIterations(100, MILLISECOND, false);

    assertThat(reports).isEmpty();
  }

  @Test
  void reportsNoBurstAfterAnIdleTime() {
    for (int index = 0; index < 10; index++) {
      runIterations(1, 20 * MILLISECOND, true);
      nowNanos += 20 * MILLISECOND;
    }

    assertThat(reports).isEmpty();
  }

  @Test
  void reportsNoIterationThatIsLongOnlyBecauseOfManyConnections() {
    var sources = Stream.generate(() -> monitor.new Source(0)).limit(1000).toList();
    for (int index = 0; index < 10; index++) {
      sources.forEach(other -> runTurn(other, 20_000, false));
      iterationTasks.remove().run();
    }

    assertThat(reports).isEmpty();
  }

  private void runIterations(int count, long turnNanos, boolean leavesInput) {
    for (int index = 0; index < count; index++) {
      runTurn(source, turnNanos, leavesInput);
      iterationTasks.remove().run();
    }
  }

  private void runTurn(BacklogMonitor.Source turnSource, long turnNanos, boolean leavesInput) {
    Backlog report = turnSource.startTurn(nowNanos);
    if (report != null) {
      reports.add(report);
    }
    nowNanos += turnNanos;
    turnSource.endTurn(nowNanos, leavesInput);
  }
}
