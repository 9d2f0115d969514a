package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.cluster.SharedSettings;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.Message;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Scriptable nodes on a simulated network, for clients that are the production code. */
final class FakeCluster {
  final SimulatedNetwork network = new SimulatedNetwork(1);
  final FakeDatabase database = new FakeDatabase();
  Membership membership = new Membership(0, List.of(), 2);
  ReadPolicy readPolicy = new ReadPolicy(List.of("stock:"));
  String primaryId = "primary-1";

  private final Map<String, FakeNode> nodes = new LinkedHashMap<>();
  private int clientCount;

  FakeCluster() {
    for (int number = 1; number <= 2; number++) {
      addNode("primary-" + number, Role.PRIMARY_GROUP);
      addNode("replica-" + number, Role.REPLICA);
    }
    addNode("relay-1", Role.RELAY);
    for (int number = 1; number <= 5; number++) {
      addNode("cache-" + number, Role.CACHE);
    }
  }

  FakeNode addNode(String id, Role role) {
    var members = new ArrayList<>(membership.members());
    members.add(new Member(id, role, id, 7400));
    membership = new Membership(membership.version() + 1, members, membership.copyCount());
    nodes.put(id, new FakeNode(this, id));
    return getNode(id);
  }

  FakeNode getNode(String id) {
    return nodes.get(id);
  }

  FakeNode getPrimary() {
    return getNode(primaryId);
  }

  List<FakeNode> listNodes(Role... roles) {
    return Arrays.stream(roles)
        .flatMap(role -> membership.getMembers(role).stream())
        .map(member -> getNode(member.id()))
        .toList();
  }

  /** Returns the cache node at {@code rank} in the preference list of {@code key}. */
  FakeNode getOwner(String key, int rank) {
    return getNode(Placement.of(membership).getNode(Key.of(key).getSlot(), rank).id());
  }

  <T extends Message> List<T> listReceived(Class<T> type) {
    return nodes.values().stream().flatMap(node -> node.listReceived(type).stream()).toList();
  }

  /** Starts the process client-N, with N counting from 1, and waits until it has connected. */
  FenceCacheClient startClient() {
    return startClient(FenceCacheClient.builder().nearCacheBytes(0));
  }

  FenceCacheClient startClient(FenceCacheClient.Builder builder) {
    FenceCacheClient client =
        builder
            .seeds("cache-1:7400", "cache-2:7400")
            .runtime(network.startProcess("client-" + ++clientCount))
            .connectTimeout(Duration.ZERO)
            .build();
    advanceMillis(300);
    return client;
  }

  void advanceMillis(long millis) {
    network.runFor(Duration.ofMillis(millis));
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    assertThat(network.runUntil(future::isDone, Duration.ofSeconds(30))).isTrue();
    return future.join();
  }

  Throwable awaitFailure(CompletableFuture<?> future) {
    return awaitResult(future.handle((result, error) -> error));
  }

  /** Returns how long {@code future} takes to succeed. */
  Duration measureLatency(CompletableFuture<?> future) {
    long startNanos = network.getNowNanos();
    awaitResult(future);
    return Duration.ofNanos(network.getNowNanos() - startNanos);
  }

  String readText(Session session, String key) {
    return awaitResult(session.getAsync(key)).decode(Codec.UTF_8);
  }

  CommitResult commitText(Session session, String key, String value) {
    return awaitResult(session.commitValueAsync(key, value, Codec.UTF_8));
  }

  SharedSettings getSettings() {
    return SharedSettings.of(membership, readPolicy);
  }
}
