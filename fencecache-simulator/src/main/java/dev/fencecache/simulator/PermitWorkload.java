package dev.fencecache.simulator;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.simulator.check.PermitChecker;
import dev.fencecache.simulator.cluster.SimulatedClient;
import dev.fencecache.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Edits under permits, on the keys of a {@link RandomWorkload}. Like a retrying library behind a
 * proxy, it sends each edit several times, after any delay and through any client.
 */
final class PermitWorkload {
  private static final int MAX_COPY_COUNT = 3;

  private final SimulatedCluster cluster;
  private final Choices choices;
  private final RandomWorkload workload;
  private final PermitChecker checker;
  private final int editsPerSecond;
  private final Map<String, Long> counts = new TreeMap<>();
  private long editCount;

  PermitWorkload(SimulatedCluster cluster, Choices choices, RandomWorkload workload) {
    this.cluster = cluster;
    this.choices = choices;
    this.workload = workload;
    this.checker = cluster.createPermitChecker();
    this.editsPerSecond = choices.chooseInt(0, 0, 3, 15);
  }

  /** Starts edits until the {@link RandomWorkload} stops. */
  void start() {
    if (editsPerSecond > 0) {
      scheduleCall(choices.drawIntervalNanos(editsPerSecond), this::startEdit);
    }
  }

  /** Returns how often each result has occurred. */
  Map<String, Long> getCounts() {
    return counts;
  }

  void checkEdits() {
    checker.checkEdits();
  }

  private void startEdit() {
    start();
    long drawStartNanos = cluster.getNetwork().getNowNanos();
    findClient()
        .ifPresent(client -> client.drawPermit(permit -> sendCopies(permit, drawStartNanos)));
  }

  private void sendCopies(Permit permit, long drawStartNanos) {
    var writes = new ArrayList<>(workload.drawWrites());
    writes.add(new Write(Key.of("edit:" + ++editCount), new byte[1], Write.ANY_VERSION));
    checker.addEdit(
        new PermitChecker.Edit(permit, drawStartNanos, cluster.getNetwork().getNowNanos(), writes));
    var transaction = new TransactionRequest(permit, writes);
    for (int count = choices.chooseBetween(1, MAX_COPY_COUNT); count > 0; count--) {
      scheduleCall(
          choices.chooseMillis(0, 0, 20, 300, 2000, 8000).toNanos(),
          () ->
              findClient()
                  .ifPresent(
                      client ->
                          client.openSession().commitTransaction(transaction, this::countResult)));
    }
  }

  private void countResult(Optional<FenceCacheException> error) {
    String result = error.map(failure -> failure.getClass().getSimpleName()).orElse("committed");
    counts.merge("permit copies " + result, 1L, Long::sum);
  }

  private void scheduleCall(long delayNanos, Runnable call) {
    cluster
        .getNetwork()
        .schedule(
            delayNanos,
            () -> {
              if (!workload.isStopped()) {
                call.run();
              }
            });
  }

  private Optional<SimulatedClient> findClient() {
    return Optional.of(choices.chooseElement(cluster.getClients()))
        .filter(RandomWorkload::isRunning);
  }
}
