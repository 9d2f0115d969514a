package dev.fencecache.cli.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.NodeStatus;
import dev.fencecache.transport.NettyRuntime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Node processes under a continuous load of checked reads and commits. */
final class ScenarioCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int ROW_COUNT = 800;
  private static final int READS_PER_SECOND = 1000;
  private static final int NEAR_CACHE_READS_PER_SECOND = 200;
  private static final int COMMITS_PER_SECOND = 20;
  private static final int WRITTEN_ROW_COUNT = 100;
  private static final int MAX_VIOLATION_COUNT = 10;

  final LocalCluster nodes;
  private final BlockingQueue<String> violations = new ArrayBlockingQueue<>(MAX_VIOLATION_COUNT);
  private final Deque<Runnable> closeActions = new ArrayDeque<>();
  private final AtomicInteger commitCount = new AtomicInteger();
  private int nextRowId;

  /** The rows of the background load. */
  final List<TrackedRow> rows = Stream.generate(this::createRow).limit(ROW_COUNT).toList();

  final ProtocolClient protocol;

  /** Has no near cache, and commits nothing. */
  final CheckedClient reader;

  private final CheckedClient writer;
  private OpenLoopLoad commitLoad;

  /** Starts {@code nodes} and the load, and returns once the caches serve it. */
  ScenarioCluster(LocalCluster nodes) {
    this.nodes = nodes;
    nodes.startAll(TIMEOUT);
    protocol = new ProtocolClient(nodes.getDeployment());
    closeActions.push(protocol::close);
    reader = openClient(createClientBuilder());
    writer = openClient(createClientBuilder());
    CheckedClient nearCacheReader = openClient(createClientBuilder().nearCacheBytes(1 << 20));
    loadRows(rows);
    closeActions.push(OpenLoopLoad.startReads(reader, READS_PER_SECOND, rows)::close);
    closeActions.push(
        OpenLoopLoad.startReads(
                nearCacheReader, NEAR_CACHE_READS_PER_SECOND, rows.subList(0, WRITTEN_ROW_COUNT))
            ::close);
    commitLoad = startCommits();
    closeActions.push(() -> commitLoad.close());
    assertRecovery();
  }

  /** Returns a row that has never been written or read. */
  TrackedRow createRow() {
    return new TrackedRow(nextRowId++);
  }

  /** Like {@link #createRow()}, for a row that belongs to the cache node {@code nodeId}. */
  TrackedRow createRow(String nodeId) {
    TrackedRow row = createRow();
    return protocol.findOwner(row.key).id().equals(nodeId) ? row : createRow(nodeId);
  }

  /** Commits the state "v0" of each row through a client, which also fills the caches. */
  void loadRows(List<TrackedRow> newRows) {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      newRows.forEach(row -> executor.execute(() -> writer.commitState(row, "v0")));
    }
  }

  CheckedClient openClient(MessageInterceptor interceptor) {
    var runtime =
        new NettyRuntime(
            "client-" + closeActions.size(),
            nodes.getDeployment().createTransportSettings(Permission.COMMIT));
    closeActions.push(runtime::close);
    return openClient(
        ClientInternals.setRuntime(createClientBuilder(), interceptor.wrapContext(runtime)));
  }

  private CheckedClient openClient(FenceCacheClient.Builder builder) {
    FenceCacheClient client = builder.build();
    closeActions.push(client::close);
    return new CheckedClient(client, violations::offer);
  }

  void setFaults(Role role, InjectedFaults faults) {
    nodes.getNodeIds(role).forEach(nodeId -> nodes.setFaults(nodeId, faults));
  }

  /** Kills the node if it is running, and returns once a new process serves. */
  void restartNode(String nodeId) {
    nodes.killNode(nodeId);
    nodes.startNode(nodeId);
    nodes.waitUntilServing(List.of(nodeId), TIMEOUT);
  }

  void runWithoutCommitLoad(Runnable action) {
    commitLoad.close();
    try {
      action.run();
    } finally {
      commitLoad = startCommits();
    }
  }

  NodeStatus fetchStatus(String nodeId) {
    return waitForValue("the status of node_id=" + nodeId, () -> nodes.fetchStatus(nodeId));
  }

  /** Returns the sum of a metric over the origins. */
  double sumOriginMetric(String name, String... labels) {
    return Stream.of(Role.PRIMARY_GROUP, Role.REPLICA)
        .flatMap(role -> nodes.getNodeIds(role).stream())
        .mapToDouble(nodeId -> fetchStatus(nodeId).getMetric(name, labels))
        .sum();
  }

  /** Reads the row until its cache node holds {@code expectedState}, proven through the present. */
  Answer waitUntilCached(TrackedRow row, String expectedState) {
    long position = protocol.probePrimary().position();
    return waitForValue(
        "a cached state=" + expectedState + " of key=" + row.key,
        () ->
            reader.readState(row).join().equals(expectedState)
                ? protocol
                    .findEntry(row)
                    .filter(entry -> entry.validThrough() >= position)
                    .filter(entry -> TrackedRow.decodeState(entry.value()).equals(expectedState))
                : Optional.empty());
  }

  void waitUntilStreamReaches(String nodeId, long position) {
    waitUntil(
        "stream_position=" + position + " on node_id=" + nodeId,
        () -> fetchStatus(nodeId).getMetric("stream_position") >= (double) position);
  }

  /** Asserts that hits return by themselves, and that no read has broken a promise. */
  void assertRecovery() {
    waitUntil("a second with no refusal and 98% hits", this::isServedFromCaches);
    var newViolations = new ArrayList<String>();
    violations.drainTo(newViolations);
    assertThat(newViolations).isEmpty();
    for (String nodeId : nodes.getNodeIds()) {
      NodeStatus status = fetchStatus(nodeId);
      assertThat(status.sumMetric("over_capacity_reads_total")).as(nodeId).isZero();
      assertThat(status.sumMetric("internal_errors_total")).as(nodeId).isZero();
    }
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    assertThat(Polling.waitUntil(TIMEOUT, condition)).as(description).isTrue();
  }

  /** Stops the load and closes the clients. The nodes belong to the caller. */
  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
  }

  private static <T> T waitForValue(String description, Supplier<Optional<T>> source) {
    var value = new AtomicReference<T>();
    waitUntil(description, () -> value.updateAndGet(_ -> source.get().orElse(null)) != null);
    return value.get();
  }

  private boolean isServedFromCaches() {
    double databaseReadCount = sumOriginMetric("database_reads_total");
    long refusalCount = reader.refusalCount.get();
    long answerCount = reader.answerCount.get();
    Polling.sleep(Duration.ofSeconds(1));
    return reader.refusalCount.get() == refusalCount
        && sumOriginMetric("database_reads_total") - databaseReadCount
            < 0.02 * (double) (reader.answerCount.get() - answerCount);
  }

  private OpenLoopLoad startCommits() {
    return new OpenLoopLoad(
        COMMITS_PER_SECOND,
        () -> {
          int sequence = commitCount.incrementAndGet();
          TrackedRow row = rows.get(sequence % WRITTEN_ROW_COUNT);
          writer.commitState(row, "v" + sequence);
          return writer.readState(row);
        });
  }

  private FenceCacheClient.Builder createClientBuilder() {
    return nodes
        .getDeployment()
        .createClientBuilder(Permission.COMMIT)
        .nearCacheBytes(0)
        .connectTimeout(TIMEOUT)
        .timeout(Duration.ofSeconds(30));
  }
}
