package dev.fencecache.simulator;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.routing.LargeValueLink;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.SimulatedClient;
import dev.fencecache.simulator.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Open-loop reads, commits and session hand-overs on a few keys, so that they race often. */
final class RandomWorkload {
  private static final int SESSIONS_PER_CLIENT = 2;
  private static final int LARGE_VALUE_BYTES = LargeValueLink.MAX_SMALL_VALUE_BYTES + 1;
  private static final int MIN_FORWARDING_CACHE_COUNT = 6;
  private static final int MAX_FORWARDING_CACHE_COUNT = 16;
  private static final int BURST_CLIENT_COUNT = 2;
  private static final int KEYS_PER_BURST_CALL = 8;
  // A client forwards at this rate, and two overlapping bursts make it batch without forwarding.
  private static final int BURST_READS_PER_NODE_SECOND = 125;
  // Keys that share a slot exercise fence floors and slot sequences together.
  private static final List<Key> KEYS_OF_FOUR_SLOTS =
      generateKeys().filter(key -> key.getSlot() < 4).limit(32).toList();

  private final SimulatedCluster cluster;
  private final Choices choices;
  private final List<Key> keys;
  private final List<CheckedSession> sessions = new ArrayList<>();
  private final int callsPerSecond;
  private final int writePercent;
  private final int deletePercent;
  private final int bypassWritePercent;
  private final int maxValueBytes;
  private final int largeValuePercent;
  private long valueCount;
  private boolean stopped;

  RandomWorkload(SimulatedCluster cluster, Choices choices) {
    ClusterPlan.Shape shape = cluster.getPlan().shape();
    this.cluster = cluster;
    this.choices = choices;
    this.keys =
        shape.cacheCount() >= MIN_FORWARDING_CACHE_COUNT
            ? generateKeys().limit(Math.max(64, shape.cacheCount())).toList()
            : KEYS_OF_FOUR_SLOTS.subList(0, choices.chooseInt(2, 4, 12, 32));
    this.callsPerSecond = shape.clientCount() * choices.chooseInt(8, 20, 50);
    this.writePercent = choices.chooseInt(3, 10, 30);
    this.deletePercent = choices.chooseInt(0, 10, 40);
    this.bypassWritePercent = choices.chooseInt(0, 0, 10, 50);
    this.maxValueBytes = choices.chooseInt(16, 400);
    this.largeValuePercent =
        cluster.getPlan().cache().memoryBytes() > 4 * LARGE_VALUE_BYTES
            ? choices.chooseInt(10, 50)
            : 0;
    for (int index = 0; index < SESSIONS_PER_CLIENT; index++) {
      cluster.getClients().forEach(client -> sessions.add(client.openSession()));
    }
  }

  List<Key> getKeys() {
    return keys;
  }

  void start() {
    cluster
        .getNetwork()
        .schedule(
            choices.drawIntervalNanos(callsPerSecond),
            () -> {
              if (!stopped) {
                startCalls();
                start();
              }
            });
  }

  boolean isStopped() {
    return stopped;
  }

  void stop() {
    stopped = true;
  }

  /** Returns whether the cluster has enough nodes for a second hop, and few enough for a burst. */
  boolean canForwardReads() {
    int cacheCount = cluster.getPlan().shape().cacheCount();
    return cacheCount >= MIN_FORWARDING_CACHE_COUNT && cacheCount <= MAX_FORWARDING_CACHE_COUNT;
  }

  /** Adds reads at a high rate, and returns the action that ends them. */
  Runnable startReadBurst() {
    var ended = new AtomicBoolean();
    continueReadBurst(ended);
    return () -> ended.set(true);
  }

  private void continueReadBurst(AtomicBoolean ended) {
    if (ended.get()) {
      return;
    }
    SimulatedClient client =
        choices.chooseElement(cluster.getClients().subList(0, BURST_CLIENT_COUNT));
    if (isRunning(client)) {
      sessions.stream()
          .filter(session -> session.getClient().equals(client))
          .findFirst()
          .orElseGet(client::openSession)
          .readKeys(
              Stream.generate(this::drawKey).limit(KEYS_PER_BURST_CALL).toList(),
              ReadRequirement.DEFAULT,
              _ -> {});
    }
    double readsPerSecond =
        BURST_CLIENT_COUNT * BURST_READS_PER_NODE_SECOND * cluster.getPlan().shape().cacheCount();
    cluster
        .getNetwork()
        .schedule(
            choices.drawIntervalNanos(readsPerSecond / KEYS_PER_BURST_CALL),
            () -> continueReadBurst(ended));
  }

  /** Returns unconditional writes to distinct keys, each with a value that no other write has. */
  List<Write> drawWrites() {
    return drawKeys().stream().distinct().map(this::drawWrite).toList();
  }

  private void startCalls() {
    Key key = drawKey();
    if (choices.drawChance(2)) {
      // Calls on one key within a few network round trips race with each other.
      for (int index = 0; index < 8; index++) {
        cluster
            .getNetwork()
            .schedule(choices.drawIntervalNanos(500), () -> startCall(List.of(key), 30));
      }
    } else {
      startCall(drawKeys(), writePercent);
    }
  }

  private void startCall(List<Key> callKeys, int callWritePercent) {
    CheckedSession session = drawSession();
    if (stopped || !isRunning(session.getClient())) {
      return;
    }
    if (!choices.drawChance(callWritePercent)) {
      session.readKeys(callKeys, drawRequirement(), _ -> {});
      return;
    }
    List<Write> writes = callKeys.stream().distinct().map(this::drawWrite).toList();
    if (choices.drawChance(bypassWritePercent)) {
      cluster.getBackend().commitWrites(writes);
      if (choices.drawChance(50)) {
        observeAndRead(session, choices.drawChance(50) ? callKeys : drawKeys());
      }
    } else {
      session.commitWrites(
          writes,
          _ -> {
            if (!stopped && choices.drawChance(30)) {
              session.readKeys(callKeys, ReadRequirement.DEFAULT, _ -> {});
            }
          });
    }
  }

  private void observeAndRead(CheckedSession session, List<Key> readKeys) {
    session.observeCommits(
        choices.chooseElement(List.of(List.of(), readKeys, drawKeys())),
        () -> {
          if (!stopped) {
            session.readKeys(readKeys, ReadRequirement.DEFAULT, _ -> {});
          }
        });
  }

  /** Returns a session, sometimes after moving it to another client, as a load balancer does. */
  private CheckedSession drawSession() {
    int index = choices.chooseBetween(0, sessions.size() - 1);
    CheckedSession session = sessions.get(index);
    boolean orphaned = !session.getClient().getProcess().isAlive();
    if (orphaned || (session.isIdle() && choices.drawChance(5))) {
      SimulatedClient target = choices.chooseElement(cluster.getClients());
      if (isRunning(target)) {
        sessions.set(index, session.isIdle() ? session.resumeOn(target) : target.openSession());
      }
    }
    return sessions.get(index);
  }

  private ReadRequirement drawRequirement() {
    if (choices.drawChance(85)) {
      return ReadRequirement.DEFAULT;
    }
    long maxStalenessNanos = choices.chooseMillis(0, 50, 1000, 5000).toNanos();
    return new ReadRequirement(maxStalenessNanos, choices.drawChance(20), 0, null);
  }

  private List<Key> drawKeys() {
    return Stream.generate(this::drawKey).limit(choices.chooseInt(1, 1, 1, 1, 2, 4)).toList();
  }

  private Key drawKey() {
    return keys.get(choices.chooseBetween(0, choices.chooseBetween(0, keys.size() - 1)));
  }

  private Write drawWrite(Key key) {
    int valueBytes =
        choices.drawChance(largeValuePercent)
            ? LARGE_VALUE_BYTES
            : choices.chooseBetween(Long.BYTES, maxValueBytes);
    byte[] value = ByteBuffer.allocate(valueBytes).putLong(++valueCount).array();
    return new Write(key, choices.drawChance(deletePercent) ? null : value, Write.ANY_VERSION);
  }

  static boolean isRunning(SimulatedClient client) {
    return client.getProcess().isAlive() && !client.getProcess().isPaused();
  }

  private static Stream<Key> generateKeys() {
    return Stream.iterate(0, id -> id + 1).map(id -> Key.of("product:" + id));
  }
}
