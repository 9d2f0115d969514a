package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.client.exception.VersionConflictException;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.RequestKind;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.simulatedruntime.LinkBehavior;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommitTest {
  private static final byte[] VALUE = {1};

  private final FakeCluster cluster = new FakeCluster();
  private final FenceCacheClient client = cluster.startClient();

  @Test
  void failsCommitsThatCannotBeSentWithTheCauseAndAcceptsLaterOnes() {
    var cause = new OutOfMemoryError("no direct memory");
    cluster.network.setLinkBehavior(
        new LinkBehavior() {
          @Override
          public int drawDeliveryCount(String senderId, String receiverId, Message message) {
            if (message instanceof OriginMessage.CommitRequest) {
              throw cause;
            }
            return 1;
          }
        });
    var futures = Stream.generate(() -> client.commitDeleteAsync("a")).limit(20).toList();

    assertThat(futures)
        .allSatisfy(future -> assertThat(cluster.awaitFailure(future)).rootCause().isSameAs(cause));

    cluster.network.setLinkBehavior(new LinkBehavior() {});
    cluster.commitText(client, "a", "new");
    assertThat(cluster.readText(client, "a")).isEqualTo("new");
  }

  @Test
  void drawsEachRequestIdAnewInsteadOfDerivingItFromThePreviousOne() {
    List<UUID> ids =
        Stream.generate(() -> Transaction.builder().delete("a").build().getRequestId())
            .limit(100)
            .toList();

    assertThat(ids).extracting(UUID::getMostSignificantBits).doesNotHaveDuplicates();
  }

  @Test
  void marksRepeatOfGeneratedIdUnlessEarlierCallsWereRefused() {
    Transaction transaction = Transaction.builder().delete("a").build();
    var refused = new ClientFuture<>(client.guard);
    refused.completeExceptionally(new UnavailableException("no primary"));
    var unknown = new ClientFuture<>(client.guard);
    unknown.completeExceptionally(
        new CommitOutcomeUnknownException("no reply", transaction.getRequestId()));

    assertThat(List.of(refused, unknown, refused, refused))
        .map(call -> transaction.registerCall(call).kind() == RequestKind.OUTCOME_QUERY)
        .containsExactly(false, false, true, true);
    assertThat(transaction.request.requestId().getGeneratedSecond())
        .isBetween(System.currentTimeMillis() / 1000 - 3600, System.currentTimeMillis() / 1000);
  }

  @Test
  void keepsOrderOfAsyncCommitsOfOneKeyAcrossFailover() {
    cluster.getPrimary().process.kill();
    cluster.advanceMillis(10);
    var futures = Stream.generate(() -> client.commitValueAsync("a", VALUE)).limit(200).toList();
    cluster.advanceMillis(500);
    cluster.primaryId = "primary-2";

    assertThat(futures.stream().map(future -> cluster.awaitResult(future).getVersion()).toList())
        .isSorted();
  }

  @Test
  void raisesEpochAfterUnknownOutcome() {
    cluster.getPrimary().replyFilter =
        reply -> reply instanceof OriginMessage.CommitReply ? null : reply;
    cluster.awaitFailure(client.commitValueAsync("a", VALUE));
    cluster.getPrimary().replyFilter = reply -> reply;
    cluster.commitText(client, "a", "second");

    var requests = cluster.getPrimary().listReceived(OriginMessage.CommitRequest.class);
    var abandoned = requests.get(0).transaction().attempt();
    assertThat(requests)
        .map(request -> request.transaction().attempt().epoch())
        .startsWith(0L)
        .endsWith(abandoned.maxEpoch() + 1);
  }

  @Test
  void timeoutDoesNotSupersedeCommitWithLaterDeadline() {
    cluster.getPrimary().replyFilter =
        reply -> reply instanceof OriginMessage.CommitReply ? null : reply;
    var abandoned = client.commitValueAsync("a", VALUE);
    cluster.advanceMillis(500);
    var unused = client.commitValueAsync("b", VALUE);
    cluster.awaitFailure(abandoned);
    cluster.getPrimary().replyFilter = reply -> reply;
    cluster.commitText(client, "c", "third");

    var transactions =
        cluster.getPrimary().listReceived(OriginMessage.CommitRequest.class).stream()
            .map(OriginMessage.CommitRequest::transaction)
            .toList();
    long raisedEpoch = transactions.get(transactions.size() - 1).attempt().epoch();
    assertThat(raisedEpoch).isPositive();
    assertThat(transactions)
        .filteredOn(transaction -> transaction.writes().get(0).key().toString().equals("b"))
        .isNotEmpty()
        .allMatch(transaction -> transaction.attempt().maxEpoch() >= raisedEpoch);
  }

  @Test
  void invalidatesOwnerAfterCommit() {
    FenceCacheClient reader = cluster.startClient();
    assertThat(cluster.readText(reader, "a")).isNull();

    cluster.commitText(client, "a", "new");
    cluster.advanceMillis(60);

    assertThat(cluster.readText(reader, "a")).isEqualTo("new");
  }

  @Test
  void sendsDeferredDeletesToTrackingNodesBeforeClosing() {
    cluster.commitText(client, "a", "new");
    client.close();
    cluster.advanceMillis(1);

    assertThat(cluster.getOwner("a", 3).listReceived(CacheMessage.Delete.class)).hasSize(1);
    assertThat(cluster.getOwner("a", 4).listReceived(CacheMessage.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void offersValueToBothCopiesOnlyWithExactReceipt(boolean exact) {
    cluster.database.receiptOffset = exact ? 0 : 2;
    cluster.commitText(client, "a", "new");
    cluster.advanceMillis(160);

    assertThat(cluster.listReceived(CacheMessage.Replace.class)).hasSize(exact ? 2 : 0);
    assertThat(cluster.listReceived(CacheMessage.Delete.class)).hasSize(exact ? 2 : 4);
  }

  @Test
  void changesNothingOnVersionConflict() {
    long version = cluster.commitText(client, "a", "first").getVersion();
    Transaction outdated =
        Transaction.builder().put("b", VALUE).putIfVersion("a", VALUE, version - 1).build();

    assertThat(cluster.awaitFailure(client.commitAsync(outdated)))
        .isInstanceOfSatisfying(
            VersionConflictException.class, error -> assertThat(error.isRetrySafe()).isFalse());
    Transaction current =
        Transaction.builder().putIfAbsent("b", VALUE).deleteIfVersion("a", version).build();
    assertThat(cluster.awaitResult(client.commitAsync(current)).getVersion(1))
        .isEqualTo(version + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsOnceAcrossFailover(boolean killed) {
    FakeNode oldPrimary = cluster.getPrimary();
    oldPrimary.replyFilter = reply -> null;
    var future = client.commitValueAsync("a", VALUE);
    cluster.advanceMillis(10);
    if (killed) {
      oldPrimary.process.kill();
    }
    cluster.advanceMillis(1000);
    cluster.primaryId = "primary-2";

    assertThat(cluster.measureLatency(future)).isLessThan(Duration.ofMillis(500));
    assertThat(cluster.listReceived(OriginMessage.CommitRequest.class)).hasSize(2);
    assertThat(cluster.database.outbox).hasSize(1);
  }

  @Test
  void reportsUnknownOutcomeWithRequestIdForSafeRetry() {
    cluster.getPrimary().replyFilter =
        reply -> reply instanceof OriginMessage.CommitReply ? null : reply;
    Transaction transaction = Transaction.builder().put("a", VALUE).build();
    var error =
        (CommitOutcomeUnknownException) cluster.awaitFailure(client.commitAsync(transaction));
    cluster.getPrimary().replyFilter = reply -> reply;

    cluster.awaitResult(client.commitAsync(transaction));

    assertThat(error.getRequestId()).isEqualTo(transaction.getRequestId());

    assertThat(error.isRetrySafe()).isFalse();
    assertThat(cluster.database.outbox).hasSize(1);
  }

  @Test
  void doesNotResendAfterDatabaseMayHaveForgottenRequestId() {
    FenceCacheClient longTimeoutClient =
        cluster.startClient(FenceCacheClient.builder().timeout(Duration.ofMinutes(2)));
    cluster.getPrimary().replyFilter = reply -> null;
    var future = longTimeoutClient.commitValueAsync("a", VALUE);
    cluster.advanceMillis(10);
    cluster.getPrimary().process.kill();
    cluster.advanceMillis(80_000);
    cluster.database.forgetRequestIds();
    cluster.primaryId = "primary-2";

    Throwable error = cluster.awaitFailure(future);

    assertThat(cluster.database.outbox).hasSize(1);
    assertThat(error).isInstanceOf(CommitOutcomeUnknownException.class);
  }

  @Test
  void doesNotResendAfterSuspend() {
    cluster.getPrimary().replyFilter =
        reply -> reply instanceof OriginMessage.CommitReply ? null : reply;
    var future = client.commitValueAsync("a", VALUE);
    cluster.advanceMillis(10);
    var process = cluster.network.findProcess("client-1");
    process.suspend();
    cluster.getPrimary().process.kill();
    cluster.advanceMillis(80_000);
    cluster.database.forgetRequestIds();
    cluster.primaryId = "primary-2";
    process.resume();

    assertThat(cluster.awaitFailure(future)).isInstanceOf(CommitOutcomeUnknownException.class);
    assertThat(cluster.database.outbox).hasSize(1);
  }

  @Test
  void keepsOutcomeUnknownWhenRetryIsRefused() {
    FakeNode primary = cluster.getPrimary();
    primary.refuseRequests(
        OriginMessage.CommitRequest.class,
        RequestError.of(ErrorCode.INDETERMINATE, "lost leadership"));
    var future = client.commitValueAsync("a", VALUE);
    cluster.advanceMillis(5);
    primary.refuseRequests(
        OriginMessage.CommitRequest.class, RequestError.of(ErrorCode.OVERLOADED, "queue is full"));

    assertThat(cluster.awaitFailure(future)).isInstanceOf(CommitOutcomeUnknownException.class);
  }

  @Test
  void reportsSafeRetryWhenEveryAttemptWasRefused() {
    cluster.primaryId = null;

    assertThat(cluster.awaitFailure(client.commitValueAsync("a", VALUE)))
        .isInstanceOfSatisfying(
            UnavailableException.class, error -> assertThat(error.isRetrySafe()).isTrue());
  }

  @Test
  void doesNotRetryWithoutPermission() {
    cluster
        .getPrimary()
        .refuseRequests(
            OriginMessage.CommitRequest.class,
            RequestError.of(ErrorCode.PERMISSION_DENIED, "read-only"));

    assertThat(cluster.awaitFailure(client.commitDeleteAsync("a")))
        .isInstanceOf(RequestRejectedException.class);
    assertThat(cluster.listReceived(OriginMessage.CommitRequest.class)).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"PERMISSION_DENIED", "INVALID_REQUEST"})
  void reportsCodeOfRejectedCommitWithoutRetrying(ErrorCode code) {
    cluster
        .getPrimary()
        .refuseRequests(OriginMessage.CommitRequest.class, RequestError.of(code, "the cause"));

    assertThat(cluster.awaitFailure(client.commitValueAsync("a", VALUE)))
        .hasMessageContaining("the cause")
        .isInstanceOfSatisfying(
            RequestRejectedException.class,
            error -> {
              assertThat(error.getCode()).isEqualTo(code);
              assertThat(error.isRetrySafe()).isFalse();
            });
    assertThat(cluster.listReceived(OriginMessage.CommitRequest.class)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"false, 1, 30", "true, 2000, 30", "true, 1, 1"})
  void spreadsResendsOfManyCommitsAfterFailover(
      boolean sharesSession, int keyCount, int minEarlyCount) {
    enableCommitPipelining();
    cluster.getPrimary().process.kill();
    cluster.advanceMillis(10);
    var futures =
        IntStream.range(0, 2000)
            .mapToObj(
                index ->
                    (sharesSession ? client : client.openSession())
                        .commitValueAsync("a" + index % keyCount, VALUE))
            .toList();
    cluster.advanceMillis(1000);
    cluster.primaryId = "primary-2";
    cluster.network.runUntil(() -> !cluster.database.outbox.isEmpty(), Duration.ofSeconds(1));

    cluster.advanceMillis(20);
    // A session's commits of one key also wait for the retry delays of their predecessors.
    assertThat(cluster.database.outbox).hasSizeBetween(minEarlyCount, 200);
    cluster.advanceMillis(1000);
    assertThat(futures).allSatisfy(future -> assertThat(future).isCompleted());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resendsSmallBacklogAtOnceAfterFailover(boolean sharesSession) {
    enableCommitPipelining();
    cluster.getPrimary().process.kill();
    cluster.advanceMillis(10);
    var futures =
        Stream.generate(
                () -> (sharesSession ? client : client.openSession()).commitValueAsync("a", VALUE))
            .limit(64)
            .toList();
    cluster.advanceMillis(1000);

    cluster.primaryId = "primary-2";
    cluster.network.runUntil(() -> !cluster.database.outbox.isEmpty(), Duration.ofSeconds(1));
    cluster.advanceMillis(7);

    assertThat(futures).allSatisfy(future -> assertThat(future).isCompleted());
  }

  @Test
  void refusesCommitsBeyondPendingByteLimitUntilOthersFinish() {
    byte[] largeValue = new byte[Limits.MAX_VALUE_BYTES];
    var futures =
        IntStream.range(0, 64).mapToObj(index -> client.commitValueAsync("a", largeValue)).toList();

    assertThat(cluster.awaitFailure(futures.get(63))).isInstanceOf(OverloadedException.class);
    cluster.awaitResult(futures.get(62));
    assertThat(cluster.awaitResult(client.commitValueAsync("a", largeValue)).getVersion())
        .isEqualTo(65);
  }

  @Test
  void reportsUnknownOutcomeOfRepeatWhilePrimaryIsUnreachable() {
    Transaction transaction = Transaction.builder().delete("a").build();
    cluster.awaitResult(client.commitAsync(transaction));
    cluster.getPrimary().process.kill();
    cluster.advanceMillis(10);

    assertThat(cluster.awaitFailure(client.commitAsync(transaction)))
        .isInstanceOf(CommitOutcomeUnknownException.class);
  }

  @Test
  void commitsSuccessorOfRefusedCommitAfterCallerHasHalfClosed() {
    enableCommitPipelining();
    Transaction refused = Transaction.builder().deleteIfVersion("a", 99).build();
    var refusal = commitAfterInputEnd(refused, null);
    var successor =
        commitAfterInputEnd(Transaction.builder().delete("b").build(), refused.request.requestId());

    assertThat(cluster.awaitFailure(refusal)).isInstanceOf(VersionConflictException.class);
    assertThat(cluster.awaitResult(successor).position()).isEqualTo(cluster.database.position);
  }

  @Test
  void sendsNoCommitWhoseTimeoutPassedInGatewayQueue() {
    enableCommitPipelining();
    long position = cluster.database.position;

    CompletableFuture<Receipt> result =
        commitWithOptions(
            Transaction.builder().delete("a").build(),
            CommitOptions.ofQueuedCommit(null, Duration.ofMinutes(1).toNanos()));

    assertThat(cluster.awaitFailure(result)).isInstanceOf(UnavailableException.class);
    assertThat(cluster.database.position).isEqualTo(position);
  }

  private CompletableFuture<Receipt> commitAfterInputEnd(
      Transaction transaction, RequestId predecessorId) {
    return commitWithOptions(
        transaction, new CommitOptions(/* ordersKeys= */ false, predecessorId, () -> true));
  }

  private CompletableFuture<Receipt> commitWithOptions(
      Transaction transaction, CommitOptions options) {
    var future = new CompletableFuture<Receipt>();
    client
        .getEngine()
        .commit(
            client.getEngine().openSession(),
            transaction.request,
            options,
            new ResultCallback<>() {
              @Override
              public void onResult(Receipt receipt) {
                future.complete(receipt);
              }

              @Override
              public void onFailure(FenceCacheException error) {
                future.completeExceptionally(error);
              }
            });
    return future;
  }

  /** A client learns from its first receipt that the database orders commits. */
  private void enableCommitPipelining() {
    cluster.database.ordersCommits = true;
    cluster.commitText(client, "first", "value");
    cluster.database.outbox.clear();
  }
}
