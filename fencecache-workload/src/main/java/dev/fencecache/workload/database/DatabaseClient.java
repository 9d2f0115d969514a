package dev.fencecache.workload.database;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.link.PrimaryLocator;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.transport.NettyRuntime;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Direct access to the origins, with none of the client library's logic. The runner loads and
 * verifies the table through it, and peer systems use it as their database driver. Futures complete
 * on the event loop, exceptionally with {@link RequestFailedException}. Thread-safe.
 */
public final class DatabaseClient {
  private static final Duration RETRY_DELAY = Duration.ofMillis(30);
  private static final Duration MAX_ATTEMPT_TIMEOUT = Duration.ofSeconds(10);
  private static final Set<ErrorCode> TRANSIENT_ERRORS =
      Set.of(
          ErrorCode.OVERLOADED,
          ErrorCode.UNAVAILABLE,
          ErrorCode.NOT_PRIMARY,
          ErrorCode.INDETERMINATE);

  private final NettyRuntime runtime;
  private final Membership membership;
  private final OriginCalls calls;
  private final PrimaryLocator locator;

  public DatabaseClient(NettyRuntime runtime, Membership membership) {
    this.runtime = runtime;
    this.membership = membership;
    this.calls = new OriginCalls(runtime);
    this.locator = runtime.call(() -> new PrimaryLocator(runtime, membership, primary -> {}));
    runtime.execute(locator::searchPrimary);
  }

  public List<Member> getReplicas() {
    return membership.getMembers(Role.REPLICA);
  }

  /** Returns the origin that last proved to be the primary. */
  public Member getPrimary() {
    return runtime.call(() -> Objects.requireNonNull(locator.getPrimary()));
  }

  /** Probes the primary, retrying until {@code timeout}. */
  public CompletableFuture<LogPosition> probePrimary(Duration timeout) {
    return retryOnPrimary(
        timeout,
        () -> {
          var result = new CompletableFuture<LogPosition>();
          locator.probe(
              Callback.of(
                  result::complete,
                  error -> result.completeExceptionally(new RequestFailedException(error))));
          return result;
        });
  }

  /** Commits {@code writes}, retrying with one request id until {@code timeout}. */
  public CompletableFuture<Receipt> commitWrites(List<Write> writes, Duration timeout) {
    var random = ThreadLocalRandom.current();
    var transaction =
        new TransactionRequest(new RequestId(random.nextLong(), random.nextLong()), writes);
    Duration attemptTimeout = Collections.min(List.of(timeout.dividedBy(2), MAX_ATTEMPT_TIMEOUT));
    return retryOnPrimary(
            timeout,
            () ->
                calls.sendRequest(
                    getPrimary(),
                    attemptTimeout,
                    callId -> new OriginMessage.CommitRequest(callId, transaction)))
        .thenApply(reply -> ((OriginMessage.CommitReply) reply).receipt());
  }

  /** Reads {@code keys} once. The origin may queue the request for a quarter of {@code timeout}. */
  public CompletableFuture<OriginMessage.ReadReply> readKeys(
      Member origin, List<Key> keys, LogPosition floor, Duration timeout) {
    int maxWaitMillis = (int) (timeout.toMillis() / 4);
    LongFunction<Message> request =
        callId ->
            new OriginMessage.ReadRequest(
                callId, keys, floor, OriginMessage.ReadPriority.HIGH, maxWaitMillis, false);
    return CompletableFuture.completedFuture(origin)
        .thenComposeAsync(member -> calls.sendRequest(member, timeout, request), runtime::execute)
        .thenApply(OriginMessage.ReadReply.class::cast);
  }

  private <T> CompletableFuture<T> retryOnPrimary(
      Duration timeout, Supplier<CompletableFuture<T>> attempt) {
    var result = new CompletableFuture<T>();
    long deadlineNanos = runtime.readNanos() + timeout.toNanos();
    runtime.execute(() -> runAttempt(attempt, deadlineNanos, result));
    return result;
  }

  private <T> void runAttempt(
      Supplier<CompletableFuture<T>> attempt, long deadlineNanos, CompletableFuture<T> result) {
    var _ =
        attempt
            .get()
            .whenComplete(
                (value, failure) -> {
                  if (failure == null) {
                    result.complete(value);
                    return;
                  }
                  RequestError error = RequestFailedException.extractError(failure);
                  locator.reportError(error);
                  if (TRANSIENT_ERRORS.contains(error.code())
                      && runtime.readNanos() - deadlineNanos < 0) {
                    runtime.schedule(
                        RETRY_DELAY.toNanos(), () -> runAttempt(attempt, deadlineNanos, result));
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
  }
}
