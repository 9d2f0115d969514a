package dev.fencecache.store.raft;

import static dev.fencecache.store.RecordingCallback.recordCall;
import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.message.ControlMessage.Failure;
import dev.fencecache.core.message.ControlMessage.ProbeReply;
import dev.fencecache.core.message.ControlMessage.ProbeRequest;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.store.RecordingCallback;
import dev.fencecache.store.StoreCodec;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.store.migration.AmbiguousStateException;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.transport.AccessPolicy;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** A primary group inside the test's JVM, with real sockets and disks. */
final class TestGroup implements AutoCloseable {
  static final List<String> IDS = List.of("primary-1", "primary-2", "primary-3");
  static final int MIN_LOG_BYTES = 256 * 1024;

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String CREDENTIAL = "test-node-credential";
  private static final TransportSettings TRANSPORT =
      new TransportSettings(
          CREDENTIAL,
          AccessPolicy.NONE.withGrant(CREDENTIAL, Permission.NODE, Permission.READ),
          null,
          StoreCodec.createCodec(),
          100,
          256L << 20);

  private final Path root;
  private final Duration minSnapshotInterval;
  private final Map<String, Member> members = new TreeMap<>();
  private final Map<String, NettyRuntime> runtimes = new TreeMap<>();
  private final Map<String, RaftNode> nodes = new TreeMap<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final Map<String, Long> diskBytesById = new ConcurrentHashMap<>();
  private final Map<String, Object> freeSpaceLocksById = new ConcurrentHashMap<>();
  private long maxLogEntryCount = Integer.MAX_VALUE;

  /** Owns the address of every stopped member, so that no member dials a port of another test. */
  private final NettyRuntime refusingRuntime =
      new NettyRuntime("refusing", TransportSettings.createDefault());

  private final InetSocketAddress refusingAddress;

  TestGroup(Path root) {
    this(root, Duration.ZERO);
  }

  TestGroup(Path root, Duration minSnapshotInterval) {
    this.root = root;
    this.minSnapshotInterval = minSnapshotInterval;
    refusingAddress = refusingRuntime.listen(createLoopbackAddress(1), (connection, message) -> {});
    IDS.forEach(id -> publishAddress(id, refusingAddress));
  }

  /** Applies to the members that start later. */
  void setMaxLogEntryCount(long entryCount) {
    maxLogEntryCount = entryCount;
  }

  /** Sets the size of the file system that the member sees. Writes beyond it do not fail. */
  void setDiskBytes(String id, long byteCount) {
    diskBytesById.put(id, byteCount);
  }

  long computeFreeBytes(String id) {
    synchronized (getFreeSpaceLock(id)) {
      Long diskBytes = diskBytesById.get(id);
      return diskBytes == null ? 1L << 40 : diskBytes - sumFileBytes(getDirectory(id).toFile());
    }
  }

  /** Returns the monitor that blocks the member's snapshots, which check the free space. */
  Object getFreeSpaceLock(String id) {
    return freeSpaceLocksById.computeIfAbsent(id, _ -> new Object());
  }

  void setMemoryLimits(String id, long maxMemoryBytes, long snapshotShareBytes) {
    RaftNode node = nodes.get(id);
    runtimes
        .get(id)
        .execute(() -> node.getMember().setMemoryLimits(maxMemoryBytes, snapshotShareBytes));
  }

  /** Applies {@code entry} on one member only, as a defect would. */
  void applyLocalEntry(String id, LogEntry entry) {
    RaftNode node = nodes.get(id);
    runtimes.get(id).execute(() -> node.getMember().applyEntry(entry));
  }

  void startAll() {
    IDS.forEach(this::startMember);
  }

  /** Starts the member on a new port and tells the others. */
  void startMember(String id) {
    var runtime = new NettyRuntime(id, TRANSPORT);
    var settings =
        new RaftSettings(
            getDirectory(id),
            Duration.ofMillis(300),
            MIN_LOG_BYTES,
            minSnapshotInterval,
            1L << 30,
            maxLogEntryCount);
    RaftNode node =
        runtime.call(
            () ->
                new RaftNode(
                    runtime,
                    createMembership(),
                    StoreSettings.withReadCapacity(1e9),
                    settings,
                    () -> computeFreeBytes(id),
                    new SecureRandom().nextLong(1, Long.MAX_VALUE),
                    fatalErrors::add));
    runtimes.put(id, runtime);
    nodes.put(id, node);
    publishAddress(
        id,
        runtime.listen(
            createLoopbackAddress(IDS.indexOf(id) + 1),
            node.wrapHandler((connection, message) -> answerProbe(node, connection, message))));
  }

  private static void answerProbe(RaftNode node, Connection connection, Message message) {
    if (message instanceof ProbeRequest) {
      node.getMember()
          .probe(
              Callback.of(
                  position -> connection.send(new ProbeReply(message.callId(), position)),
                  error -> connection.send(new Failure(message.callId(), error))));
    }
  }

  void stopMember(String id) {
    nodes.remove(id).close();
    publishAddress(id, refusingAddress);
    runtimes.remove(id).close();
  }

  void stopAll() {
    IDS.stream().filter(nodes::containsKey).forEach(this::stopMember);
  }

  Path getDirectory(String id) {
    return root.resolve(id);
  }

  static List<String> listOthers(String id) {
    return IDS.stream().filter(other -> !other.equals(id)).toList();
  }

  /** Drops all traffic between {@code id} and the other members. */
  void isolateMember(String id) {
    runtimes
        .keySet()
        .forEach(sender -> blockPeers(sender, sender.equals(id) ? Set.copyOf(IDS) : Set.of(id)));
  }

  void blockPeers(String senderId, Set<String> peerIds) {
    runtimes
        .get(senderId)
        .setFaults(new InjectedFaults(peerIds, 0, 0, 0, InjectedFaults.UNTHROTTLED));
  }

  /** Opens a further channel from the process of {@code senderId}, and waits until it is usable. */
  PeerChannel openChannel(String senderId, String receiverId) {
    NettyRuntime runtime = runtimes.get(senderId);
    PeerChannel channel =
        runtime.call(
            () ->
                new PeerChannel(
                    runtime,
                    nodes.get(senderId).getPeers().processId(),
                    members.get(receiverId),
                    () -> {}));
    waitUntil(channel::isReachable);
    return channel;
  }

  boolean isReachable(String senderId, String receiverId) {
    return nodes.get(senderId).getPeers().isReachable(receiverId);
  }

  void healNetwork() {
    runtimes.values().forEach(runtime -> runtime.setFaults(InjectedFaults.NONE));
  }

  DatabaseState getState(String id) {
    return runtimes.get(id).call(nodes.get(id).getMember()::getState);
  }

  Lineage getLineage(String id) {
    return runtimes.get(id).call(nodes.get(id).getMember()::getLineage);
  }

  /** Returns the object whose monitor Ratis holds while it changes the member's role. */
  Object getServerLock(String id) {
    return nodes.get(id).getRatis().getStateMachine().getDivision();
  }

  RefillTracker getRefillTracker(String id) {
    return nodes.get(id).getRefillTracker();
  }

  RatisMember getRatis(String id) {
    return nodes.get(id).getRatis();
  }

  long getCount(String id, String counterName) {
    return runtimes.get(id).getMetrics().getCounter(counterName).getCount();
  }

  <T> RecordingCallback<T> startCall(String id, BiConsumer<Database, Callback<T>> call) {
    Database database = nodes.get(id).getMember();
    return runtimes.get(id).call(() -> recordCall(callback -> call.accept(database, callback)));
  }

  List<String> findPrimaries() {
    return nodes.keySet().stream().filter(id -> getState(id).mode() == Mode.PRIMARY).toList();
  }

  /** Returns the leader once every other running member follows it. */
  String waitForLeader() {
    var leaderId = new AtomicReference<String>();
    waitUntil(
        () -> {
          leaderId.set(findPrimaries().stream().findFirst().orElse(""));
          return nodes.keySet().stream()
              .map(this::getState)
              .allMatch(
                  state ->
                      state.mode() != Mode.UNAVAILABLE && leaderId.get().equals(state.primaryId()));
        });
    return leaderId.get();
  }

  /** Holds elections until {@code id} leads. */
  void moveLeadership(String id) throws IOException {
    for (String leaderId = waitForLeader(); !leaderId.equals(id); leaderId = waitForLeader()) {
      getRatis(leaderId).transferLeadership(id, Duration.ofSeconds(2));
    }
  }

  /** Makes the address of the stopped member {@code id} reach the member {@code targetId}. */
  void redirectAddress(String id, String targetId) {
    Member target = members.get(targetId);
    publishAddress(id, new InetSocketAddress(target.host(), target.port()));
  }

  /** Makes the other members reach {@code id} through a proxy, which the caller closes. */
  StallingProxy stallLargeTransfers(String id) throws IOException {
    Member member = members.get(id);
    var proxy = new StallingProxy(new InetSocketAddress(member.host(), member.port()));
    publishAddress(id, proxy.getAddress());
    return proxy;
  }

  /** Makes the running members call those of {@code other} instead of each other. */
  void adoptAddresses(TestGroup other) {
    publishMembership(other.createMembership());
  }

  Receipt commitValue(String key, String value) {
    return commitTransaction(createTransaction(createPut(key, value)));
  }

  /** Retries on whichever member leads until the transaction is acknowledged. */
  Receipt commitTransaction(TransactionRequest transaction) {
    var receipt = new AtomicReference<Receipt>();
    waitUntil(
        () -> {
          for (String id : findPrimaries()) {
            RecordingCallback<Receipt> call =
                startCall(id, (database, callback) -> database.commit(transaction, callback));
            waitUntil(call::isDone);
            if (call.hasSucceeded()) {
              receipt.set(call.getResult());
              return true;
            }
          }
          return false;
        });
    return receipt.get();
  }

  /** Reads {@code key} on a member once that has applied {@code position}. */
  Answer readAt(String id, long position, String key) {
    var answer = new AtomicReference<Answer>();
    waitUntil(
        () -> {
          RecordingCallback<List<Answer>> call =
              startCall(id, (database, callback) -> database.read(List.of(Key.of(key)), callback));
          answer.set(call.hasSucceeded() ? call.getResult().getFirst() : null);
          return answer.get() != null && answer.get().validThrough() >= position;
        });
    return answer.get();
  }

  /** Commits the value of "key", and then enough for every running member to purge that entry. */
  Receipt commitAndCompact(String value) {
    Receipt receipt = commitValue("key", value);
    compactThrough(getRatis(waitForLeader()).getLog().getLastCommittedIndex(), nodes.keySet());
    return receipt;
  }

  /** Commits until each of {@code memberIds} has purged the entry at {@code index}. */
  void compactThrough(long index, Collection<String> memberIds) {
    waitUntil(
        () -> {
          commitValue("padding", "x".repeat(MIN_LOG_BYTES / 8));
          // Purges are paced, so faster commits would only lengthen the log.
          return pollCondition(
              () ->
                  memberIds.stream().allMatch(id -> getRatis(id).getLog().getStartIndex() > index),
              Duration.ofMillis(30));
        });
  }

  /** Checks the value of "key" once each member has applied {@code receipt}. */
  void assertEveryMemberHas(Receipt receipt, String expectedValue) {
    for (String id : IDS) {
      assertThat(readAt(id, receipt.position(), "key").value())
          .as("acknowledged write on %s", id)
          .asString(UTF_8)
          .isEqualTo(expectedValue);
      assertThat(getLineage(id).findFork(receipt.historyId()))
          .as("fork on %s", id)
          .isGreaterThanOrEqualTo(receipt.position());
    }
  }

  /** Waits until a member refuses to upgrade its files, and stops the group. */
  void assertUpgradeIsRefused() {
    waitUntil(() -> !fatalErrors.isEmpty());
    assertThat(findPrimaries()).isEmpty();
    stopAll();
    assertThat(fatalErrors)
        .allSatisfy(
            error ->
                assertThat(error)
                    .isInstanceOf(AmbiguousStateException.class)
                    .hasMessageContainingAll("fencecache backup", "fencecache restore"));
    fatalErrors.clear();
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(pollCondition(condition, TIMEOUT))
        .as("condition, with fatalErrors=%s", fatalErrors)
        .isTrue();
  }

  static boolean pollCondition(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(500_000);
    }
    return true;
  }

  @Override
  public void close() {
    stopAll();
    refusingRuntime.close();
    assertThat(fatalErrors).isEmpty();
  }

  /** Unlike {@code Files.walk}, this tolerates files that are deleted meanwhile. */
  private static long sumFileBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(TestGroup::sumFileBytes).sum();
  }

  private void publishAddress(String id, InetSocketAddress address) {
    members.put(
        id,
        new Member(
            id, Role.PRIMARY_GROUP, address.getAddress().getHostAddress(), address.getPort()));
    publishMembership(createMembership());
  }

  private void publishMembership(Membership membership) {
    nodes.forEach(
        (nodeId, node) -> runtimes.get(nodeId).execute(() -> node.updateMembership(membership)));
  }

  private Membership createMembership() {
    return new Membership(0, List.copyOf(members.values()), 1);
  }

  /** With different addresses, the members replicate as they do on separate hosts. */
  private static InetSocketAddress createLoopbackAddress(int hostNumber) {
    return new InetSocketAddress("127.0.0." + hostNumber, 0);
  }
}
