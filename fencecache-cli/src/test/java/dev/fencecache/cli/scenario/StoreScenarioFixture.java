package dev.fencecache.cli.scenario;

import static dev.fencecache.cli.scenario.ScenarioCluster.waitUntil;
import static dev.fencecache.cli.scenario.TrackedRow.decodeState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.MembershipAdmin;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.server.admin.NodeStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/**
 * The cluster and steps of the scenarios. Each key has one copy, so no second node can hide a
 * defect of the first.
 */
abstract class StoreScenarioFixture {
  static final String CACHE_ID = "cache-1";
  static final String OTHER_CACHE_ID = "cache-2";
  static final String RELAY_ID = "relay-1";
  static final int READ_CAPACITY = 100;

  static LocalCluster nodes;
  static ScenarioCluster cluster;
  static ProtocolClient protocol;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    ClusterConfig.Builder settings =
        ClusterConfig.builder()
            .faultInjection(true)
            .copyCount(1)
            .primaryReadsPerS(READ_CAPACITY)
            .replicaReadsPerS(READ_CAPACITY)
            // These limit a node to a few thousand fences, and the outbox to 32 MiB.
            .cacheMemory(ByteSize.ofMebibytes(4))
            .storeHeap(ByteSize.ofMebibytes(512));
    nodes = LocalCluster.create(directory, new Topology(3, 1, 1, 4, 0), settings, Lifetime.OWNED);
    cluster = new ScenarioCluster(nodes);
    protocol = cluster.protocol;
  }

  @AfterEach
  void assertRecovery() {
    nodes.getNodeIds().forEach(nodeId -> nodes.setFaults(nodeId, InjectedFaults.NONE));
    nodes.startAll(ScenarioCluster.TIMEOUT);
    cluster.assertRecovery();
  }

  @AfterAll
  static void stopCluster() {
    try (var _ = nodes;
        var _ = cluster) {
      // Closes whichever of the two exist.
    }
  }

  static TrackedRow createUncachedRow(String nodeId) {
    TrackedRow row = cluster.createRow(nodeId);
    cluster.waitUntilStreamReaches(nodeId, protocol.commitState(row, "v1"));
    return row;
  }

  static TrackedRow createCachedRow(String nodeId) {
    TrackedRow row = createUncachedRow(nodeId);
    cluster.waitUntilCached(row, "v1");
    return row;
  }

  /** Adds outbox records of rows that nobody reads, and returns the last position. */
  static long commitOtherRows(int transactionCount, int rowCount, int keyBytes) {
    List<Write> writes =
        IntStream.range(0, rowCount)
            .mapToObj(index -> Key.of(("%0" + keyBytes + "d").formatted(index)))
            .map(key -> new Write(key, new byte[0], Write.ANY_VERSION))
            .toList();
    return IntStream.range(0, transactionCount)
        .mapToLong(_ -> protocol.commitWrites(writes))
        .max()
        .orElseThrow();
  }

  static void evictFences() {
    NodeStatus before = cluster.fetchStatus(CACHE_ID);
    cluster.waitUntilStreamReaches(
        CACHE_ID, commitOtherRows(1, Limits.MAX_TRANSACTION_ROW_COUNT, 8));
    // The oldest fences are forgotten first.
    assertThat(readCacheMetric("forgotten_fences_total"))
        .isGreaterThan(before.getMetric("forgotten_fences_total") + before.getMetric("fences"));
  }

  /** Returns the action that starts it again. */
  static Runnable killCacheNode() {
    nodes.killNode(CACHE_ID);
    return () -> cluster.restartNode(CACHE_ID);
  }

  /** Returns the action that lists it again. */
  static Runnable unlistCacheNode() {
    Deployment unlisted =
        MembershipAdmin.publishConfig(
            nodes.getDeployment(), nodes.getConfig().withoutMember(CACHE_ID));
    return () ->
        MembershipAdmin.publishConfig(
            unlisted, unlisted.config().withMember(nodes.getConfig().getMember(CACHE_ID)));
  }

  /** Asserts that the node claims no state but {@code expectedState} through {@code position}. */
  static void assertProvenEntryHasState(TrackedRow row, long position, String expectedState) {
    protocol
        .findEntry(row)
        .filter(entry -> entry.validThrough() >= position)
        .ifPresent(
            entry ->
                assertThat(decodeState(entry.value()))
                    .as("the entry that is proven through position=%d", position)
                    .isEqualTo(expectedState));
  }

  static void waitUntilRead(CheckedClient client, TrackedRow row, String expectedState) {
    waitUntil(
        "a read of state=" + expectedState,
        () -> client.readState(row).join().equals(expectedState));
  }

  static double readCacheMetric(String name, String... labels) {
    return cluster.fetchStatus(CACHE_ID).getMetric(name, labels);
  }

  static double countOverloadRefusals() {
    return cluster.sumOriginMetric("refusals_total", "reason", "overloaded");
  }

  static String decodeAnswer(SignedAnswer signed) {
    return decodeState(signed.answer().value());
  }
}
