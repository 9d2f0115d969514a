package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.signing.Signer;
import dev.fencecache.server.cache.entries.MemoryAllocator;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Cache nodes in simulated time, in front of a {@link ScriptedUpstream}. */
final class CacheFixture {
  static final Key KEY = Key.of("product:1");
  static final CacheSettings SETTINGS =
      CacheSettings.of(4 << 20).withAllocator(MemoryAllocator.HEAP);

  /** Other keys in the slot of {@link #KEY}. */
  static final List<Key> SAME_SLOT_KEYS =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> Key.of("other:" + index))
          .filter(key -> key.getSlot() == KEY.getSlot())
          .limit(8)
          .toList();

  final SimulatedNetwork network = new SimulatedNetwork(1);
  final ScriptedUpstream upstream = new ScriptedUpstream();
  final Signer signer = new Signer(new byte[Signer.SECRET_BYTES]);
  final Membership membership;

  CacheFixture(int cacheCount) {
    membership = createMembership(0, IntStream.rangeClosed(1, cacheCount).toArray());
    SimulatedProcess relay = network.startProcess("relay-1");
    relay.listen(upstream);
    relay.scheduleRepeating(Duration.ofMillis(10).toNanos(), upstream::sendBatches);
    network.startProcess("primary-1").listen(upstream);
  }

  static Membership createMembership(long version, int... cacheNumbers) {
    var members = new ArrayList<Member>();
    members.add(new Member("primary-1", Role.PRIMARY_GROUP, "primary-1", 1));
    members.add(new Member("relay-1", Role.RELAY, "relay-1", 1));
    for (int number : cacheNumbers) {
      members.add(new Member("cache-" + number, Role.CACHE, "cache-" + number, 1));
    }
    return new Membership(version, members, 2);
  }

  Node startNode(int number, CacheSettings settings) {
    return new Node(network.startProcess("cache-" + number), settings);
  }

  void advanceMillis(long millis) {
    network.runFor(Duration.ofMillis(millis));
  }

  /** Lets the relay deliver every committed write. */
  void deliverStream() {
    upstream.releasedPosition = upstream.getPosition();
    advanceMillis(20);
  }

  SignedAnswer readSignedRow(Key key, long position) {
    return signer.signAnswer(key, upstream.readRow(key, position));
  }

  CacheMessage.Delete createDelete(OutboxRecord record) {
    return new CacheMessage.Delete(
        upstream.historyId, record, signer.signInvalidation(upstream.historyId, record));
  }

  /** One cache node. Each message reaches it at once, on a new connection. */
  final class Node {
    final SimulatedProcess process;
    final CacheNode cache;

    private Node(SimulatedProcess process, CacheSettings settings) {
      this.process = process;
      cache = new CacheNode(process, membership, signer, settings);
      process.listen(cache);
      cache.start();
    }

    Node waitUntilReady() {
      if (!network.runUntil(cache::isReady, Duration.ofSeconds(60))) {
        throw new AssertionError(process.getNodeId() + " is not ready");
      }
      return this;
    }

    RecordingConnection sendMessage(Message message) {
      var connection = new RecordingConnection();
      cache.onMessage(connection, message);
      return connection;
    }

    RecordingConnection sendGet(Key key, long floor) {
      return sendMessage(new CacheMessage.Get(1, key, upstream.historyId, floor));
    }

    /** Ends the lease of {@code holder} with the row as of {@code position}. */
    void fillLease(RecordingConnection holder, Key key, long position) {
      sendMessage(
          new CacheMessage.Fill(key, holder.getLease().leaseId(), readSignedRow(key, position)));
    }

    void fillWithoutLease(Key key, long position) {
      sendMessage(new CacheMessage.Fill(key, CacheMessage.NO_LEASE, readSignedRow(key, position)));
    }

    void sendDelete(OutboxRecord record) {
      sendMessage(createDelete(record));
    }

    double getEntryCount() {
      return process.getMetrics().getGauges().entrySet().stream()
          .filter(gauge -> gauge.getKey().name().equals("entries"))
          .mapToDouble(gauge -> gauge.getValue().getAsDouble())
          .sum();
    }

    long getCount(String name, String... labels) {
      return process.getMetrics().getCounter(name, labels).getCount();
    }
  }
}
