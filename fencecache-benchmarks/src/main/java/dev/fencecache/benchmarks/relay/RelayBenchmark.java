package dev.fencecache.benchmarks.relay;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.link.StreamSubscriber;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.core.signing.Signer;
import dev.fencecache.server.origin.Origin;
import dev.fencecache.server.origin.OriginSettings;
import dev.fencecache.server.relay.Relay;
import dev.fencecache.server.relay.RelaySettings;
import dev.fencecache.store.StoreNode;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.transport.AccessPolicy;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/**
 * Measures how fast a backlog drains from an in-memory primary through one relay to its
 * subscribers. The primary and the relay have one thread each, and all links are loopback TCP.
 */
public final class RelayBenchmark implements AutoCloseable {
  private static final int SUBSCRIBER_THREAD_COUNT = 4;
  private static final int COPY_COUNT = 2;
  private static final int KEY_COUNT = 100_000;
  private static final int TRANSACTION_ROW_COUNT = 1000;
  private static final int BACKLOG_RECORD_COUNT = 2_000_000;
  private static final long TIMEOUT_SECONDS = 120;

  private final String credential = UUID.randomUUID().toString();
  private final List<NettyRuntime> runtimes = new ArrayList<>();
  private final NettyRuntime primary = startRuntime("primary-1");
  private final Database database =
      primary
          .call(() -> StoreNode.startInMemory(primary, StoreSettings.withReadCapacity(1000)))
          .getDatabase();
  private final Semaphore receivedRecords = new Semaphore(0);

  /** Starts the nodes and {@code subscriberCount} subscribers, two for each slot. */
  public void start(int subscriberCount) {
    Limits.checkRange("subscriber_count", subscriberCount, COPY_COUNT, 4096);
    var signer = new Signer(new SecureRandom().generateSeed(Signer.SECRET_BYTES));
    Origin origin =
        primary.call(
            () ->
                new Origin(
                    primary,
                    createMembership(List.of()),
                    database,
                    signer,
                    OriginSettings.DEFAULTS));
    primary.execute(origin::start);
    Membership membership =
        createMembership(List.of(listenOnLoopback(primary, Role.PRIMARY_GROUP, origin)));

    NettyRuntime relayRuntime = startRuntime("relay-1");
    Relay relay =
        relayRuntime.call(() -> new Relay(relayRuntime, membership, RelaySettings.DEFAULTS));
    relayRuntime.execute(relay::start);
    startSubscribers(listenOnLoopback(relayRuntime, Role.RELAY, relay), subscriberCount);
  }

  /**
   * Builds a backlog behind a closed throttle, opens it, and returns the records drained per
   * second.
   */
  public double measureDrainRate() throws InterruptedException, TimeoutException {
    primary.setFaults(new InjectedFaults(Set.of(), 0, 0, 0, 0));
    for (int firstId = 0; firstId < BACKLOG_RECORD_COUNT; firstId += TRANSACTION_ROW_COUNT) {
      commitRows(firstId);
    }
    long startNanos = System.nanoTime();
    primary.setFaults(InjectedFaults.NONE);
    int expectedCount = COPY_COUNT * BACKLOG_RECORD_COUNT;
    if (!receivedRecords.tryAcquire(expectedCount, TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new TimeoutException(
          "subscribers received record_count=%d in order, of expected_count=%d"
              .formatted(receivedRecords.availablePermits(), expectedCount));
    }
    return BACKLOG_RECORD_COUNT * 1e9 / (double) (System.nanoTime() - startNanos);
  }

  @Override
  public void close() {
    runtimes.reversed().forEach(NettyRuntime::close);
  }

  private void startSubscribers(Member relay, int subscriberCount) {
    List<NettyRuntime> threads =
        IntStream.range(0, SUBSCRIBER_THREAD_COUNT)
            .mapToObj(index -> startRuntime("subscriber-" + index))
            .toList();
    List<Member> cacheNodes =
        IntStream.range(0, subscriberCount)
            .mapToObj(index -> new Member("cache-" + index, Role.CACHE, "", 0))
            .toList();
    var placement = Placement.of(createMembership(cacheNodes));
    for (int index = 0; index < subscriberCount; index++) {
      NettyRuntime runtime = threads.get(index % threads.size());
      SlotSet slots = placement.findStoredSlots(cacheNodes.get(index).id());
      long historyId = primary.call(() -> database.getState().historyId());
      var listener = new CountingSubscriber(receivedRecords);
      runtime.call(() -> new StreamSubscriber(runtime, List.of(relay), historyId, slots, listener));
    }
  }

  private void commitRows(int firstId) {
    List<Write> writes =
        IntStream.range(firstId, firstId + TRANSACTION_ROW_COUNT)
            .mapToObj(
                id ->
                    new Write(Key.of("product:" + id % KEY_COUNT), new byte[1], Write.ANY_VERSION))
            .toList();
    var transaction = new TransactionRequest(new RequestId(System.nanoTime(), firstId), writes);
    var receipt = new CompletableFuture<Receipt>();
    Callback<Receipt> callback =
        Callback.of(
            receipt::complete,
            error -> receipt.completeExceptionally(new IllegalStateException(error.detail())));
    primary.execute(() -> database.commit(transaction, callback));
    receipt.join();
  }

  private NettyRuntime startRuntime(String nodeId) {
    runtimes.add(
        new NettyRuntime(
            nodeId,
            TransportSettings.createDefault()
                .withCredential(credential)
                .withAccessPolicy(
                    AccessPolicy.NONE.withGrant(credential, Permission.READ, Permission.NODE))));
    return runtimes.getLast();
  }

  private static Member listenOnLoopback(
      NettyRuntime runtime, Role role, ConnectionHandler handler) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int port = runtime.listen(new InetSocketAddress(loopback, 0), handler).getPort();
    return new Member(runtime.getNodeId(), role, loopback.getHostAddress(), port);
  }

  private static Membership createMembership(List<Member> members) {
    return new Membership(0, members, COPY_COUNT);
  }
}
