package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.CommitAttempt;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.PrefixKeys;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.transport.AccessPolicy;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A {@link PostgresAdapter} on its own event loop, with blocking calls. */
final class TestOrigin implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Map<String, Member> MEMBERS = new ConcurrentHashMap<>();

  /** A failed call. Its message is the error code followed by the detail. */
  static final class RequestException extends RuntimeException {
    RequestException(RequestError error) {
      super(error.code() + ": " + error.detail());
    }
  }

  private final NettyRuntime runtime;
  private final PostgresAdapter adapter;
  private final Database database;

  TestOrigin(String nodeId, PostgresSettings settings) {
    runtime =
        new NettyRuntime(
            nodeId,
            TransportSettings.createDefault()
                .withAccessPolicy(
                    AccessPolicy.NONE.withGrant(AccessPolicy.ANONYMOUS, Permission.values())));
    adapter = runtime.call(() -> new PostgresAdapter(runtime, settings, TestOrigin::getMember));
    database = adapter.getDatabase();
    runtime.execute(adapter::start);
  }

  private static Member getMember(String nodeId) {
    return MEMBERS.computeIfAbsent(
        nodeId, _ -> new Member(nodeId, Role.REPLICA, "127.0.0.1", PostgresFixture.findFreePort()));
  }

  /** Starts to answer the probes of other origins. */
  void startListener() {
    Member member = getMember(runtime.getNodeId());
    runtime.listen(
        new InetSocketAddress(member.host(), member.port()),
        (connection, request) ->
            database.probe(
                Callback.of(
                    head -> connection.send(new ControlMessage.ProbeReply(request.callId(), head)),
                    error ->
                        connection.send(new ControlMessage.Failure(request.callId(), error)))));
  }

  static void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }

  static Write createWrite(String key, String value, long expectedVersion) {
    return new Write(Key.of(key), value == null ? null : value.getBytes(UTF_8), expectedVersion);
  }

  static Write createWrite(String key, String value) {
    return createWrite(key, value, Write.ANY_VERSION);
  }

  static TransactionRequest createTransaction(Write... writes) {
    var random = ThreadLocalRandom.current();
    return new TransactionRequest(
        new RequestId(random.nextLong(), random.nextLong()), List.of(writes));
  }

  /** Makes each transaction the predecessor of the next. */
  List<TransactionRequest> chainTransactions(List<TransactionRequest> transactions) {
    LogPosition start = probe();
    var chain = new ArrayList<TransactionRequest>();
    for (TransactionRequest transaction : transactions) {
      RequestId predecessorId = chain.isEmpty() ? null : chain.getLast().requestId();
      chain.add(transaction.withAttempt(new CommitAttempt(1, 0, start, predecessorId)));
    }
    return chain;
  }

  DatabaseState getState() {
    return runtime.call(database::getState);
  }

  Clock getClock() {
    return runtime.getClock();
  }

  Lineage getLineage() {
    return runtime.call(database::getLineage);
  }

  /** Blocks the event loop while {@code action} runs. */
  void runWhilePaused(Runnable action) {
    runtime.call(
        () -> {
          action.run();
          return true;
        });
  }

  void waitForMode(DatabaseState.Mode mode) {
    waitUntil(() -> getState().mode() == mode);
  }

  <T> CompletableFuture<T> startCall(BiConsumer<Database, Callback<T>> call) {
    var future = new CompletableFuture<T>();
    Callback<T> callback =
        Callback.of(
            future::complete, error -> future.completeExceptionally(new RequestException(error)));
    runtime.execute(() -> call.accept(database, callback));
    return future.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  LogPosition probe() {
    return this.<LogPosition>startCall(Database::probe).join();
  }

  long getCounterValue(String name) {
    return this.<Long>startCall(
            (_, callback) -> callback.onSuccess(runtime.getMetrics().getCounter(name).getCount()))
        .join();
  }

  boolean hasProblem(Problem problem) {
    return listProblems().contains(problem);
  }

  /** Returns the problems that the origin's gauges report. */
  List<Problem> listProblems() {
    return Stream.of(Problem.values())
        .filter(
            problem ->
                runtime.getMetrics().getGauges().entrySet().stream()
                    .anyMatch(
                        gauge ->
                            gauge.getKey().name().equals(Problem.METRIC_NAME)
                                && gauge.getKey().labels().contains(problem.getLabel())
                                && gauge.getValue().getAsDouble() == 1))
        .toList();
  }

  boolean canProbe() {
    return this.<LogPosition>startCall(Database::probe)
        .handle((_, failure) -> failure == null)
        .join();
  }

  /** Asserts that no probe succeeds for {@code duration}, which should span several rounds. */
  void assertRefusesProbes(Duration duration) throws InterruptedException {
    long startNanos = System.nanoTime();
    do {
      assertThat(canProbe()).as("canProbe").isFalse();
      Thread.sleep(20);
    } while (System.nanoTime() - startNanos < duration.toNanos());
  }

  CompletableFuture<Answer> startRead(String key) {
    return this.<List<Answer>>startCall(
            (target, callback) -> target.read(List.of(Key.of(key)), callback))
        .thenApply(List::getFirst);
  }

  Answer read(String key) {
    return startRead(key).join();
  }

  /** Returns null for an absent row. */
  String readText(String key) {
    byte[] value = read(key).value();
    return value == null ? null : new String(value, UTF_8);
  }

  CompletableFuture<Receipt> startCommit(TransactionRequest transaction) {
    return startCall((target, callback) -> target.commit(transaction, callback));
  }

  /** Queues all {@code transactions} before the origin can start a group. */
  List<CompletableFuture<Receipt>> startCommits(List<TransactionRequest> transactions) {
    return runtime.call(() -> transactions.stream().map(this::startCommit).toList());
  }

  /** Waits for {@code commit}, and returns "OK" or its error code. */
  static String getOutcome(CompletableFuture<Receipt> commit) {
    return commit
        .handle(
            (_, failure) ->
                failure == null ? "OK" : String.valueOf(failure.getMessage()).split(":", 2)[0])
        .join();
  }

  Permit drawPermit() {
    return drawPermits(1).getFirst();
  }

  List<Permit> drawPermits(int count) {
    return this.<List<Permit>>startCall((target, callback) -> target.drawPermits(count, callback))
        .join();
  }

  /** Commits under {@code permit}, and returns "OK" or the error code. */
  String runCommit(Permit permit, Write... writes) {
    return getOutcome(startCommit(new TransactionRequest(permit, List.of(writes))));
  }

  Receipt commit(Write... writes) {
    return startCommit(createTransaction(writes)).join();
  }

  OutboxBatch readOutbox(LogPosition after) {
    return this.<OutboxBatch>startCall(
            (target, callback) -> target.readOutbox(after, Integer.MAX_VALUE, callback))
        .join();
  }

  SlotCounts readSlotCounts() {
    return this.<SlotCounts>startCall(Database::readSlotCounts).join();
  }

  /** Returns the keys of all writes after {@code after}, with "PREFIX*" for a whole prefix. */
  List<String> listInvalidations(LogPosition after) {
    long head = probe().position();
    var keys = new ArrayList<String>();
    for (long position = after.position(); position < head; ) {
      OutboxBatch batch = readOutbox(new LogPosition(after.historyId(), position));
      for (OutboxRecord record : batch.records()) {
        byte[] prefix = PrefixKeys.findPrefix(record.key());
        if (prefix == null) {
          keys.add(record.key().toString());
        } else if (record.key().getSlot() == 0) {
          keys.add(new String(prefix, UTF_8) + "*");
        }
      }
      position = batch.completeThrough();
    }
    return keys;
  }

  void adoptMembership(Membership membership) {
    runWhilePaused(() -> adapter.updateMembership(membership));
  }

  boolean isOptionalForStartup() {
    return runtime.call(adapter::isOptionalForStartup);
  }

  @Override
  public void close() {
    adapter.close();
    runtime.close();
  }
}
