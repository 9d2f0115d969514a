package dev.fencecache.workload.run;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.database.BarrierStore;
import dev.fencecache.workload.database.OriginBarrierStore;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.plan.RunOptions;
import dev.fencecache.workload.postgres.SqlBarrierStore;
import dev.fencecache.workload.process.TargetResolver;
import dev.fencecache.workload.system.ServerAddress;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts the machines of a run together, through rows in the database. Each machine writes a row
 * per process that is ready, and the first member's machine then writes the start time. That time
 * is an uptime of the first group member, so the machines' wall clocks need not agree.
 */
final class StartBarrier implements AutoCloseable {
  private static final String START_ROW = "start";
  private static final Duration STOP_DELAY = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /**
   * Once some processes have reported, the others count as lost after this long without a report.
   */
  static final Duration LOSS_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration START_DELAY = Duration.ofSeconds(10);
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(20);
  private static final int SAMPLE_COUNT = 5;
  private static final int MAX_POLLED_ROW_COUNT = 100;

  private final Deployment deployment;
  private final Workload workload;
  private final @Nullable Instant startTime;
  private final long deadlineNanos;
  private final BarrierStore store;

  /** The value of the start row. */
  record StartTime(long uptimeMillis, long epochMillis) {}

  /** If {@code startTime} is not null, the run starts then, whichever machines are ready. */
  StartBarrier(Deployment deployment, RunOptions options, @Nullable Instant startTime) {
    this.deployment = deployment;
    this.workload = options.parseWorkload();
    this.startTime = startTime;
    this.deadlineNanos =
        System.nanoTime() + TIMEOUT.toNanos() + Math.max(0, computeStartDelay().toNanos());
    this.store =
        options.usesOrigins()
            ? new OriginBarrierStore(deployment)
            : new SqlBarrierStore(deployment);
  }

  /** Waits for the server machines, since a client treats a node that starts late as restarted. */
  void waitForNodes() {
    if (startTime == null) { // That machine reports after it has loaded the table.
      waitForProcesses(List.of(getReference().id()), LOSS_TIMEOUT);
      waitForProcesses(
          Stream.concat(
                  deployment.config().members().stream()
                      .filter(member -> member.role() != Role.GATEWAY)
                      .map(MemberConfig::id),
                  ServerAddress.readList(deployment).stream().map(ServerAddress::id))
              .toList(),
          LOSS_TIMEOUT);
    }
  }

  /** Reports that {@code processIds} are ready, and returns some seconds before the start. */
  RunStart waitForStart(List<String> processIds) throws IOException {
    if (startTime == null) {
      store.writeRows(processIds, new byte[0], TIMEOUT).join();
    }
    if (processIds.contains(
        startTime == null ? getReference().id() : TargetResolver.formatClientId(0))) {
      publishStart();
    }
    ClockSample sample = sampleClock();
    byte[] value;
    while ((value = store.readRows(List.of(START_ROW)).get(START_ROW)) == null) {
      waitToRetry(() -> "no machine started the run");
      if (System.nanoTime() - sample.receivedAtNanos() > SAMPLE_INTERVAL.toNanos()) {
        sample = sampleClock();
      }
    }
    StartTime start = Json.parse(value, StartTime.class);
    Duration elapsed = SAMPLE_INTERVAL.plus(START_DELAY).plusMillis(workload.getEndMicros() / 1000);
    return new RunStart(
        sample.createClock(start.uptimeMillis()),
        start.epochMillis(),
        sample.computeErrorMicros(elapsed));
  }

  /** Reports that the clients need the origins no longer, unless the database is down. */
  void reportFinishedClients(List<Integer> clientIndexes) {
    store
        .writeRows(
            clientIndexes.stream().map(StartBarrier::formatFinishedRow).toList(),
            new byte[0],
            STOP_DELAY)
        .handle((receipt, _) -> receipt)
        .join();
  }

  /** Waits until every client has read its rows back, and the other machines have seen that too. */
  void waitForFinishedClients() {
    waitForProcesses(
        IntStream.range(0, workload.topology().clientCount())
            .mapToObj(StartBarrier::formatFinishedRow)
            .toList(),
        LOSS_TIMEOUT.multipliedBy(2));
    Polling.sleep(STOP_DELAY);
  }

  private static String formatFinishedRow(int clientIndex) {
    return TargetResolver.formatClientId(clientIndex) + ":finished";
  }

  @Override
  public void close() {
    store.close();
  }

  private Duration computeStartDelay() {
    return startTime == null ? START_DELAY : Duration.between(Instant.now(), startTime);
  }

  private void publishStart() {
    if (startTime == null) {
      waitForProcesses(
          IntStream.range(0, workload.topology().clientCount())
              .mapToObj(TargetResolver::formatClientId)
              .toList(),
          LOSS_TIMEOUT);
    }
    // Until the row exists, the machines keep their clock samples recent.
    Polling.sleep(computeStartDelay().minus(START_DELAY));
    ClockSample sample = sampleClock();
    long delayMillis = computeStartDelay().toMillis();
    var start =
        new StartTime(
            sample.computeUptimeMillis(System.nanoTime()) + delayMillis,
            System.currentTimeMillis() + delayMillis);
    store.writeRows(List.of(START_ROW), Json.formatCompact(start), TIMEOUT).join();
  }

  private MemberConfig getReference() {
    return deployment.config().getMembers(Role.PRIMARY_GROUP).getFirst();
  }

  private void waitForProcesses(List<String> processIds, Duration lossTimeout) {
    long lastReportNanos = 0;
    var missingIds = new ArrayList<>(processIds);
    while (!missingIds.isEmpty()) {
      List<String> polledIds = missingIds.stream().limit(MAX_POLLED_ROW_COUNT).toList();
      if (missingIds.removeAll(store.readRows(polledIds).keySet())) {
        lastReportNanos = System.nanoTime();
      } else if (missingIds.size() < processIds.size()
          && System.nanoTime() - lastReportNanos > lossTimeout.toNanos()) {
        System.err.println("Continuing without " + missingIds);
        return;
      } else {
        waitToRetry(() -> "no machine reported " + polledIds);
      }
    }
  }

  /** Returns the sample with the shortest round trip of several. */
  private ClockSample sampleClock() {
    MemberConfig reference = getReference();
    var samples = new ArrayList<ClockSample>();
    try {
      while (samples.size() < SAMPLE_COUNT) {
        long sentAtNanos = System.nanoTime();
        OptionalLong millis = store.readClockMillis();
        if (millis.isPresent()) {
          samples.add(new ClockSample(sentAtNanos, System.nanoTime(), millis.getAsLong()));
        } else {
          waitToRetry(() -> "the clock of node=" + reference.id() + " could not be read");
        }
      }
    } finally {
      store.releaseClock();
    }
    return Collections.min(samples, Comparator.comparingLong(ClockSample::getRoundTripNanos));
  }

  private void waitToRetry(Supplier<String> timeoutCause) {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new IllegalStateException(
          timeoutCause.get() + " within timeout_s=" + TIMEOUT.toSeconds());
    }
    Polling.sleep(POLL_INTERVAL);
  }
}
