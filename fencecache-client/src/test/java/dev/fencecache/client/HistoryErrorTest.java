package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Named.named;

import dev.fencecache.client.exception.HistoryChangedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HistoryErrorTest {
  private final FakeCluster cluster = new FakeCluster();
  private final FenceCacheClient client = cluster.startClient();
  private final Session session = client.openSession();

  @BeforeEach
  void loseCommit() {
    cluster.commitText(session, "a", "lost");
    cluster.database.restoreEmptyBackup();
    cluster.advanceMillis(500);
  }

  static List<Named<Consumer<CompletableFuture<?>>>> listAbandonments() {
    return List.of(
        named("never used", future -> {}),
        named("cancelled", future -> future.cancel(false)),
        named("timed out", future -> future.completeExceptionally(new TimeoutException())),
        named("completed with a default", future -> future.complete(null)),
        named("wait timed out", HistoryErrorTest::expireWait),
        named("wait for allOf timed out", future -> expireWait(CompletableFuture.allOf(future))),
        named(
            "wait for allOf of dependent stage timed out",
            future -> expireWait(CompletableFuture.allOf(future.thenApply(String::valueOf)))),
        named(
            "wait for allOf timed out before the future's own timeouts",
            future ->
                expireWait(
                    CompletableFuture.allOf(
                        future
                            .orTimeout(1, TimeUnit.HOURS)
                            .completeOnTimeout(null, 1, TimeUnit.HOURS)))),
        named(
            "wait for composing future timed out",
            future -> expireWait(CompletableFuture.completedFuture(1).thenCompose(id -> future))),
        named(
            "wait for handler timed out",
            future -> expireWait(future.copy().handle((result, error) -> String.valueOf(error)))),
        named("dependent stage cancelled", future -> future.copy().copy().cancel(false)),
        named("wait for dependent stage timed out", future -> expireWait(future.copy())));
  }

  @ParameterizedTest
  @MethodSource("listAbandonments")
  void keepsErrorOfAbandonedCallPending(Consumer<CompletableFuture<?>> abandonment) {
    abandonment.accept(session.getAsync("b"));
    abandonment.accept(session.commitDeleteAsync("b"));
    abandonment.accept(session.observeDatabaseCommitsAsync());
    abandonment.accept(session.getAllAsync(List.of("b")));
    cluster.advanceMillis(100);

    assertErrorIsPending();
  }

  static List<Named<Function<CompletableFuture<?>, Throwable>>> listReceivers() {
    return List.of(
        named("join", future -> catchThrowable(future::join).getCause()),
        named("get", future -> catchThrowable(future::get).getCause()),
        named("getNow", future -> catchThrowable(() -> future.getNow(null)).getCause()),
        named("handle", future -> future.handle((result, error) -> error).join()),
        named(
            "exceptionally",
            future ->
                future
                    .<Throwable>thenApply(result -> null)
                    .exceptionally(Throwable::getCause)
                    .join()),
        named(
            "get of allOf",
            future -> catchThrowable(CompletableFuture.allOf(future)::get).getCause()),
        named("allOf", future -> catchThrowable(CompletableFuture.allOf(future)::join).getCause()));
  }

  @ParameterizedTest
  @MethodSource("listReceivers")
  void keepsErrorPendingAfterItIsReceived(Function<CompletableFuture<?>, Throwable> receiver) {
    CompletableFuture<?> future = session.getAsync("a");
    cluster.advanceMillis(100);

    assertThat(receiver.apply(future))
        .hasMessageContaining("acknowledgeHistoryChange()")
        .isInstanceOfSatisfying(
            HistoryChangedException.class, error -> assertThat(error.isRetrySafe()).isFalse());
    assertErrorIsPending();
  }

  @Test
  void keepsErrorPendingAfterManyUnusedCompositions() {
    for (int callCount = 0; callCount < 20; callCount++) {
      var unused = CompletableFuture.completedFuture("a").thenCompose(session::getAsync);
      cluster.advanceMillis(500);
    }

    assertErrorIsPending();
  }

  @Test
  void continuesAfterFallbackOfComposedFutureAcknowledges() {
    CompletableFuture<Boolean> fallback =
        CompletableFuture.completedFuture("a")
            .thenCompose(session::getAsync)
            .handle((result, error) -> session.acknowledgeHistoryChange());

    assertThat(cluster.awaitResult(fallback)).isTrue();
    assertThat(cluster.readText(client.resumeSession(session.exportToken()), "a")).isNull();
    assertThat(cluster.readText(session, "a")).isNull();
  }

  @Test
  void continuesDefaultSessionWhoseListenerAcknowledges() {
    var affectedSessions = new ArrayList<Session>();
    FenceCacheClient listeningClient =
        startClientAndLoseCommit(
            affected -> {
              affectedSessions.add(affected);
              affected.acknowledgeHistoryChange();
            });

    assertThat(cluster.awaitFailure(listeningClient.getAsync("a")))
        .isInstanceOfSatisfying(
            HistoryChangedException.class, error -> assertThat(error.isRetrySafe()).isTrue());
    assertThat(cluster.readText(listeningClient, "a")).isNull();
    assertThat(affectedSessions).containsExactly(listeningClient);
  }

  @Test
  void keepsErrorPendingIfListenerThrows() {
    FenceCacheClient listeningClient =
        startClientAndLoseCommit(
            affected -> {
              throw new IllegalStateException("cannot discard the versions");
            });

    for (int callCount = 0; callCount < 2; callCount++) {
      assertThat(cluster.awaitFailure(listeningClient.getAsync("a")))
          .isInstanceOf(HistoryChangedException.class);
    }
  }

  private FenceCacheClient startClientAndLoseCommit(Consumer<Session> listener) {
    FenceCacheClient listeningClient =
        cluster.startClient(FenceCacheClient.builder().historyChangeListener(listener));
    cluster.commitText(listeningClient, "a", "lost");
    cluster.database.restoreEmptyBackup();
    cluster.advanceMillis(500);
    return listeningClient;
  }

  @Test
  void keepsErrorPendingWhenTransactionOfUnusedFutureIsRepeated() {
    Transaction transaction = Transaction.builder().delete("b").build();
    var unused = session.commitAsync(transaction);
    cluster.advanceMillis(100);

    assertThat(cluster.awaitFailure(session.commitAsync(transaction)))
        .isInstanceOf(HistoryChangedException.class);
  }

  @Test
  void completesFutureAtItsOwnTimeout() {
    CompletableFuture<?> failed = session.getAsync("a").orTimeout(1, TimeUnit.NANOSECONDS);
    CompletableFuture<?> completed =
        session.getAsync("a").completeOnTimeout(null, 1, TimeUnit.NANOSECONDS);

    assertThatThrownBy(CompletableFuture.allOf(failed, completed)::join)
        .hasCauseInstanceOf(TimeoutException.class);
    assertThat(completed).isCompleted();
  }

  @Test
  void failsEveryKeyOfBatch() {
    assertThat(cluster.awaitResult(session.getAllAsync(List.of("a", "b", "a"))))
        .extracting(KeyResult::getError)
        .allMatch(HistoryChangedException.class::isInstance);

    assertErrorIsPending();
  }

  @Test
  void ignoresAcknowledgementOfLossThatNoCallHasReported() {
    assertThat(session.acknowledgeHistoryChange()).isFalse();
    assertErrorIsPending();
    loseCommit();

    assertThat(session.acknowledgeHistoryChange()).isFalse();
    assertErrorIsPending();
  }

  private void assertErrorIsPending() {
    for (Session affected : List.of(client.resumeSession(session.exportToken()), session)) {
      assertThat(cluster.awaitFailure(affected.getAsync("a")))
          .isInstanceOf(HistoryChangedException.class);
      assertThat(affected.acknowledgeHistoryChange()).isTrue();
      assertThat(cluster.readText(affected, "a")).isNull();
    }
  }

  /** Waits on another thread, because the test's thread is the simulated event loop. */
  private static void expireWait(CompletableFuture<?> future) {
    CompletableFuture.runAsync(
            () ->
                assertThatThrownBy(() -> future.get(1, TimeUnit.NANOSECONDS))
                    .isInstanceOf(TimeoutException.class),
            task -> new Thread(task).start())
        .join();
  }
}
