package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** A {@link PostgresDatabase} on its own event loop, with blocking calls. */
final class TestOrigin implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A failed call. Its message is the error code followed by the detail. */
  static final class RequestException extends RuntimeException {
    RequestException(RequestError error) {
      super(error.code() + ": " + error.detail());
    }
  }

  private final NettyRuntime runtime;
  private final PostgresDatabase database;

  TestOrigin(String nodeId, PostgresSettings settings) {
    runtime = new NettyRuntime(nodeId, TransportSettings.createDefault());
    database = runtime.call(() -> new PostgresDatabase(runtime, settings));
    runtime.execute(database::start);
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

  static Transaction createTransaction(Write... writes) {
    var random = ThreadLocalRandom.current();
    return new Transaction(new RequestId(random.nextLong(), random.nextLong()), List.of(writes));
  }

  DatabaseState getState() {
    return runtime.call(database::getState);
  }

  /** Blocks the event loop while {@code action} runs, and then for {@code extraTime}. */
  void runWhilePaused(Runnable action, Duration extraTime) {
    runtime.call(
        () -> {
          action.run();
          long startNanos = System.nanoTime();
          waitUntil(() -> System.nanoTime() - startNanos > extraTime.toNanos());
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

  boolean canProbe() {
    return this.<LogPosition>startCall(Database::probe)
        .handle((_, failure) -> failure == null)
        .join();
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

  CompletableFuture<Receipt> startCommit(Transaction transaction) {
    return startCall((target, callback) -> target.commit(transaction, callback));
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

  /** Returns the keys of all writes after {@code after}, or "*" for "every key". */
  List<String> listInvalidations(LogPosition after) {
    probe();
    OutboxBatch batch = readOutbox(after);
    return batch.everyKey()
        ? List.of("*")
        : batch.records().stream().map(record -> record.key().toString()).toList();
  }

  @Override
  public void close() {
    database.close();
    runtime.close();
  }
}
