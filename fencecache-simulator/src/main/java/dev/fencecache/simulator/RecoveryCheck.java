package dev.fencecache.simulator;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.MetricId;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulator.check.Invariant;
import dev.fencecache.simulator.check.InvariantViolationException;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.SimulatedClient;
import dev.fencecache.simulator.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Checks liveness once the faults have stopped, because a cluster that refuses every read violates
 * no safety invariant.
 */
final class RecoveryCheck {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(300);
  // Keeps the check's own reads below the smallest read capacity that a plan can have.
  private static final Duration CALL_INTERVAL = Duration.ofMillis(40);
  private static final int READ_COUNT = 3;

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final Key key;

  RecoveryCheck(SimulatedCluster cluster, Key key) {
    this.cluster = cluster;
    this.network = cluster.getNetwork();
    this.key = key;
  }

  /** Repeats a round of calls until one finds no defect. */
  void checkRecovery() {
    long deadlineNanos = network.getNowNanos() + RECOVERY_TIMEOUT.toNanos();
    for (Optional<String> defect = runRound(); defect.isPresent(); defect = runRound()) {
      if (network.getNowNanos() > deadlineNanos) {
        throw new InvariantViolationException(Invariant.RECOVERY, defect.get());
      }
      network.runFor(ROUND_INTERVAL);
    }
    for (SimulatedClient client : cluster.getClients()) {
      awaitCalls(client, () -> client.getPendingCallCount() == 0);
    }
  }

  private Optional<String> runRound() {
    for (SimulatedClient client : cluster.getClients()) {
      Optional<String> defect = findClientDefect(client);
      if (defect.isPresent()) {
        return Optional.of("client=" + client.getProcess().getNodeId() + " " + defect.get());
      }
    }
    long head = cluster.getBackend().getHead().position();
    network.runFor(ROUND_INTERVAL);
    return cluster.getMembership().members().stream()
        .flatMap(member -> findNodeDefect(member, head).stream())
        .findFirst();
  }

  private Optional<String> findNodeDefect(Member member, long head) {
    if (readPosition(member) < head) {
      return Optional.of(
          "node=%s is at position=%d, behind head=%d"
              .formatted(member.id(), readPosition(member), head));
    }
    long membershipVersion = cluster.getNodeMembership(member.id()).version();
    if (membershipVersion < cluster.getMembership().version()) {
      return Optional.of(
          "node=%s has the outdated membership_version=%d"
              .formatted(member.id(), membershipVersion));
    }
    return Optional.empty();
  }

  /** Commits, then reads repeatedly; every call must succeed, and some read must hit a cache. */
  private Optional<String> findClientDefect(SimulatedClient client) {
    CheckedSession session = client.openSession();
    var errors = new ArrayList<FenceCacheException>();
    byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(-network.getNowNanos()).array();
    session.commitWrites(
        List.of(new Write(key, value, Write.ANY_VERSION)), error -> error.ifPresent(errors::add));
    awaitCalls(client, session::isIdle);
    Counter missCounter =
        client.getProcess().getMetrics().getCounter("reads_total", "result", "miss");
    long missCount = missCounter.getCount();
    for (int index = 0; index < READ_COUNT && errors.isEmpty(); index++) {
      network.runFor(CALL_INTERVAL);
      session.readKeys(
          List.of(key),
          ReadRequirement.DEFAULT,
          outcomes -> Optional.ofNullable(outcomes.getFirst().error()).ifPresent(errors::add));
      awaitCalls(client, session::isIdle);
    }
    if (missCounter.getCount() - missCount >= READ_COUNT) {
      return Optional.of("gets no cache hit");
    }
    return errors.stream().findFirst().map(error -> "fails with error=" + error);
  }

  private void awaitCalls(SimulatedClient client, BooleanSupplier completed) {
    if (!network.runUntil(completed, CALL_TIMEOUT)) {
      throw new InvariantViolationException(
          Invariant.CALL_COMPLETES_ONCE,
          "a call of client=" + client.getProcess().getNodeId() + " never completed");
    }
  }

  private long readPosition(Member member) {
    String name = member.role() == Role.CACHE ? "stream_position" : "applied_position";
    Metrics metrics = cluster.findProcess(member.id()).orElseThrow().getMetrics();
    return (long)
        metrics.getGauges().getOrDefault(new MetricId(name, List.of()), () -> -1).getAsDouble();
  }
}
