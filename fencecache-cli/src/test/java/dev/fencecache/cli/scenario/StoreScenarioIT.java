package dev.fencecache.cli.scenario;

import static dev.fencecache.cli.scenario.CheckedClient.REFUSED;
import static dev.fencecache.cli.scenario.CheckedClient.STALENESS_BOUND;
import static dev.fencecache.cli.scenario.OpenLoopLoad.startReads;
import static dev.fencecache.cli.scenario.ScenarioCluster.waitUntil;
import static dev.fencecache.cli.scenario.TrackedRow.ABSENT;
import static dev.fencecache.core.runtime.InjectedFaults.UNTHROTTLED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.process.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Failures that have caused stale reads or outages in other caches, on one cluster of real
 * processes under load.
 */
class StoreScenarioIT extends StoreScenarioFixture {
  private static final int ROW_READS_PER_SECOND = 200;
  private static final Duration BEYOND_BOUND = STALENESS_BOUND.plusMillis(500);
  private static final InjectedFaults REPLICA_LAG =
      new InjectedFaults(Set.of(), 0, 0, 8000, UNTHROTTLED);
  private static final InjectedFaults CACHE_BLOCKED =
      new InjectedFaults(Set.of(CACHE_ID), 0, 0, 0, UNTHROTTLED);

  enum FenceOutcome {
    RETAINED,
    FORGOTTEN,
    LOST_IN_RESTART
  }

  enum LinkFailure {
    SILENT,
    CLOSED,
    LONGER_THAN_RETENTION
  }

  @ParameterizedTest
  @EnumSource
  void rejectsFillThatArrivesAfterItsInvalidation(FenceOutcome outcome) {
    TrackedRow updatedRow = createUncachedRow(CACHE_ID);
    TrackedRow deletedRow = createUncachedRow(CACHE_ID);
    var fills = List.of(protocol.prepareFill(updatedRow), protocol.prepareFill(deletedRow));
    assertThat(fills).extracting(fill -> decodeAnswer(fill.answer())).containsOnly("v1");
    protocol.commitState(updatedRow, "v2");
    cluster.waitUntilStreamReaches(CACHE_ID, protocol.commitState(deletedRow, ABSENT));
    switch (outcome) {
      case RETAINED -> {}
      case FORGOTTEN -> evictFences();
      case LOST_IN_RESTART -> cluster.restartNode(CACHE_ID);
    }
    double rejectedCount = readCacheMetric("fills_total", "outcome", "rejected");

    fills.forEach(protocol::sendFill);

    assertThat(protocol.findCachedState(updatedRow)).as("the entry of a late fill").isEmpty();
    assertThat(protocol.findCachedState(deletedRow)).as("the entry of a late fill").isEmpty();
    assertThat(readCacheMetric("fills_total", "outcome", "rejected"))
        .isGreaterThanOrEqualTo(rejectedCount + 2);
    cluster.waitUntilCached(updatedRow, "v2");
    cluster.waitUntilCached(deletedRow, ABSENT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writerDoesNotShareLoadThatPrecededItsWrite(boolean deleteDropped) {
    var databaseReadStart = new CompletableFuture<Void>();
    var interceptor = new MessageInterceptor(deleteDropped, databaseReadStart);
    CheckedClient writer = cluster.openClient(interceptor);
    TrackedRow row = createUncachedRow(CACHE_ID);
    // Only the writer can now tell the node of a write.
    cluster.setFaults(Role.RELAY, CACHE_BLOCKED);
    cluster.setFaults(Role.PRIMARY_GROUP, CACHE_BLOCKED);
    CacheMessage.Fill earlierFill = protocol.prepareFill(row);

    writer.commitState(row, "v2");
    CompletableFuture<String> read = writer.readState(row);
    waitUntil("the writer's cache read", () -> interceptor.cacheReadCount.get() > 0);
    protocol.sendFill(earlierFill);

    assertThat(interceptor.droppedDeleteCount.get() > 0).isEqualTo(deleteDropped);
    if (deleteDropped) {
      assertThat(protocol.findCachedState(row)).contains("v1");
    }
    databaseReadStart.complete(null);
    assertThat(read.join()).isIn("v2", REFUSED);
    waitUntilRead(writer, row, "v2");
  }

  @Test
  void laggingReplicaDoesNotRestoreOldRow() {
    // The stream invalidates the entries, and the writer does not supply their new values.
    CheckedClient writer =
        cluster.openClient(
            new MessageInterceptor(
                /* dropsDeletes= */ true, CompletableFuture.completedFuture(null)));
    var rows = List.of(createCachedRow(CACHE_ID), createCachedRow(OTHER_CACHE_ID));
    long oldPosition = protocol.probePrimary().position();
    protocol.readDatabase(Role.REPLICA, rows.getFirst(), oldPosition);
    cluster.setFaults(Role.REPLICA, REPLICA_LAG);
    var oldFills = new ArrayList<CacheMessage.Fill>();
    for (TrackedRow row : rows) {
      long position = writer.commitState(row, "v2").getPosition();
      cluster.waitUntilStreamReaches(protocol.findOwner(row.key).id(), position);
      SignedAnswer answer = protocol.readDatabase(Role.REPLICA, row, oldPosition);
      assertThat(decodeAnswer(answer)).as("the lagging replica's row").isEqualTo("v1");
      oldFills.add(new CacheMessage.Fill(row.key, CacheMessage.NO_LEASE, answer));
    }

    long startNanos = System.nanoTime();
    try (var _ = startReads(cluster.reader, ROW_READS_PER_SECOND, rows);
        var _ = startReads(writer, ROW_READS_PER_SECOND, rows)) {
      cluster.restartNode(CACHE_ID);
      oldFills.forEach(protocol::sendFill);
      rows.forEach(row -> assertThat(protocol.findCachedState(row).orElse("v2")).isEqualTo("v2"));
      Polling.sleep(Duration.ofSeconds(15).minusNanos(System.nanoTime() - startNanos));
    }

    for (TrackedRow row : rows) {
      waitUntilRead(writer, row, "v2");
      cluster.waitUntilCached(row, "v2");
    }
  }

  /** Both nodes lose the relay. Only the second can still learn of writes from the primary. */
  @ParameterizedTest
  @EnumSource
  void lostInvalidationLinkLeavesNoStaleEntry(LinkFailure failure) {
    var rows = List.of(createCachedRow(CACHE_ID), createCachedRow(OTHER_CACHE_ID));
    TrackedRow unreadRow = createCachedRow(CACHE_ID);
    double truncationCount = readCacheMetric("stream_truncations_total");
    cluster.setFaults(Role.PRIMARY_GROUP, CACHE_BLOCKED);
    // The other nodes would share the records that they read.
    cluster.setFaults(Role.CACHE, CACHE_BLOCKED);
    if (failure == LinkFailure.SILENT) {
      nodes.setFaults(
          RELAY_ID, new InjectedFaults(Set.of(CACHE_ID, OTHER_CACHE_ID), 0, 0, 0, UNTHROTTLED));
    } else {
      nodes.killNode(RELAY_ID);
    }

    try (var _ = startReads(cluster.reader, ROW_READS_PER_SECOND, rows)) {
      protocol.commitState(unreadRow, "v2");
      rows.forEach(row -> protocol.commitState(row, "v2"));
      long startNanos = System.nanoTime();
      if (failure == LinkFailure.LONGER_THAN_RETENTION) {
        commitOtherRows(40, 1000, Limits.MAX_KEY_BYTES);
      }
      Polling.sleep(BEYOND_BOUND.minusNanos(System.nanoTime() - startNanos));
      rows.forEach(row -> waitUntilRead(cluster.reader, row, "v2"));
    }
    assertThat(protocol.findCachedState(unreadRow))
        .as("the entry during the outage")
        .contains("v1");

    long position = protocol.probePrimary().position();
    nodes.setFaults(RELAY_ID, InjectedFaults.NONE);
    nodes.startNode(RELAY_ID);
    cluster.waitUntilStreamReaches(CACHE_ID, position);

    assertThat(readCacheMetric("stream_truncations_total") > truncationCount)
        .isEqualTo(failure == LinkFailure.LONGER_THAN_RETENTION);
    assertProvenEntryHasState(unreadRow, position, "v2");
    cluster.waitUntilCached(unreadRow, "v2");
  }

  /** The first node gets nothing from the primary either. */
  @Test
  void frozenFeedCausesNoStaleReadAndHitsReturnAfterwards() {
    var rows = List.of(createCachedRow(CACHE_ID), createCachedRow(OTHER_CACHE_ID));
    cluster.setFaults(Role.PRIMARY_GROUP, CACHE_BLOCKED);
    cluster.setFaults(Role.CACHE, CACHE_BLOCKED);
    nodes.pauseNode(RELAY_ID);
    try (var _ = startReads(cluster.reader, ROW_READS_PER_SECOND, rows)) {
      long firstPosition = commitOtherRows(1, 1, 8);
      for (String state : List.of("v2", "v3", "v4", "v5", "v6")) {
        rows.forEach(row -> protocol.commitState(row, state));
        Polling.sleep(Duration.ofSeconds(6));
        rows.forEach(row -> waitUntilRead(cluster.reader, row, state));
      }
      for (String nodeId : List.of(CACHE_ID, OTHER_CACHE_ID)) {
        assertThat(cluster.fetchStatus(nodeId).getMetric("stream_position"))
            .isStrictlyBetween(0.0, (double) firstPosition);
      }
    } finally {
      nodes.resumeNode(RELAY_ID);
    }

    rows.forEach(row -> cluster.waitUntilCached(row, "v6"));
  }

  @Test
  void heartbeatsDoNotOvertakeQueuedInvalidations() {
    TrackedRow row = createCachedRow(OTHER_CACHE_ID);
    // Its node gets heartbeats from the relay, but cannot read the missing record from the primary.
    TrackedRow unreadRow = createCachedRow(CACHE_ID);
    cluster.setFaults(Role.PRIMARY_GROUP, new InjectedFaults(Set.of(CACHE_ID), 0, 0, 0, 100));
    double advanceCount = readCacheMetric("heartbeat_advances_total");
    long startNanos = System.nanoTime();
    commitOtherRows(21, 50, 8);
    long position = protocol.commitState(row, "v2");
    long unreadPosition = protocol.commitState(unreadRow, "v2");

    try (var _ = startReads(cluster.reader, ROW_READS_PER_SECOND, List.of(row))) {
      waitUntil(
          "the end of the backlog",
          () -> {
            assertProvenEntryHasState(row, position, "v2");
            assertProvenEntryHasState(unreadRow, unreadPosition, "v2");
            return readCacheMetric("stream_position") >= (double) unreadPosition;
          });
    }

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .as("the duration of the backlog")
        .isGreaterThan(BEYOND_BOUND);
    assertThat(readCacheMetric("heartbeat_advances_total")).isGreaterThan(advanceCount);
    cluster.waitUntilCached(unreadRow, "v2");
  }

  @Test
  void newSubscriberCatchesUpWhileNothingIsWritten() {
    TrackedRow row = createCachedRow(CACHE_ID);
    cluster.runWithoutCommitLoad(
        () -> {
          long position = protocol.probePrimary().position();

          cluster.restartNode(CACHE_ID);

          cluster.waitUntilStreamReaches(CACHE_ID, position);
          cluster.waitUntilCached(row, "v1");
          assertThat(protocol.probePrimary().position()).isEqualTo(position);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hitRateRecoversAtFullLoadAfterLosingQuarterOfNodes(boolean onlyUnlisted) {
    // No other node has held these rows, so all their reads miss at once.
    List<TrackedRow> rows =
        IntStream.range(0, 3 * READ_CAPACITY).mapToObj(_ -> cluster.createRow(CACHE_ID)).toList();
    cluster.loadRows(rows);
    try (var _ = startReads(cluster.reader, 15 * READ_CAPACITY, rows)) {
      cluster.assertRecovery();
      double refusalCount = countOverloadRefusals();
      Runnable restoreNode = onlyUnlisted ? unlistCacheNode() : killCacheNode();

      Polling.sleep(Duration.ofSeconds(2));
      waitUntil("an overloaded database", () -> countOverloadRefusals() > refusalCount);
      restoreNode.run();

      cluster.waitUntilCached(rows.getFirst(), "v0");
      cluster.assertRecovery();
    }
  }

  @Test
  void absenceObeysTheBoundAndVersionsDoNotRestart() {
    TrackedRow row = cluster.createRow();
    cluster.waitUntilCached(row, ABSENT);
    cluster.setFaults(Role.REPLICA, REPLICA_LAG);
    var versions = new ArrayList<Long>();

    try (var _ = startReads(cluster.reader, ROW_READS_PER_SECOND, List.of(row))) {
      for (String state : List.of("v1", ABSENT, "v2")) {
        long position = protocol.commitState(row, state);
        assertThat(protocol.readDatabase(Role.REPLICA, row, 0).answer().validThrough())
            .as("the lagging replica's position")
            .isLessThan(position);
        versions.add(cluster.waitUntilCached(row, state).version());
      }
      Polling.sleep(BEYOND_BOUND);
    }

    assertThat(versions.get(1)).isEqualTo(Answer.NO_VERSION);
    assertThat(versions.get(2)).isGreaterThan(versions.get(0));
  }
}
