package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.client.exception.VersionConflictException;
import dev.fencecache.core.data.CommitRefusals;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.OriginMessage.CommitReply;
import dev.fencecache.core.message.OriginMessage.CommitRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Repeats of commits that ended with an unknown outcome. */
class UnresolvedCommitTest {
  private static final RequestError LOST_LEADERSHIP =
      RequestError.of(ErrorCode.INDETERMINATE, "lost leadership");

  private final FakeCluster cluster = new FakeCluster();
  private final FakeNode primary = cluster.getPrimary();
  private final FenceCacheClient client = cluster.startClient();
  private final SessionState sharedSession = client.getEngine().openSession();
  private final Transaction first = createPut("a", "first");
  private final Transaction second = createPut("a", "second");

  @Test
  void rejectsRepeatsAfterLaterCommitOfTheKey() {
    var transactions =
        IntStream.range(0, 100).mapToObj(index -> createPut("a", "old" + index)).toList();
    transactions.forEach(transaction -> failCommit(() -> client.commitAsync(transaction)));
    cluster.awaitResult(client.commitAsync(second));

    assertThat(transactions)
        .map(transaction -> cluster.awaitFailure(client.openSession().commitAsync(transaction)))
        .hasOnlyElementsOfType(RequestRejectedException.class);
    assertThat(cluster.database.outbox).hasSize(1);
  }

  @Test
  void returnsReceiptOfRepeatThatHadCommittedBeforeLaterCommit() {
    primary.replyFilter = reply -> reply instanceof CommitReply ? null : reply;
    cluster.awaitFailure(client.commitAsync(first));
    primary.replyFilter = reply -> reply;
    long version = cluster.awaitResult(client.commitAsync(second)).getVersion();

    assertThat(cluster.awaitResult(client.commitAsync(first)).getVersion()).isLessThan(version);
    assertThat(cluster.database.outbox).hasSize(2);
  }

  @Test
  void commitsRepeatsInTheOrderOfTheirFirstCalls() {
    failCommit(() -> client.commitAsync(first));
    failCommit(() -> client.commitAsync(second));
    failCommit(() -> client.commitAsync(first));

    cluster.awaitResult(client.commitAsync(first));
    cluster.awaitResult(client.commitAsync(second));

    assertThat(cluster.readText(client, "a")).isEqualTo("second");
  }

  @Test
  void commitsRepeatAfterCommitsOfOtherKeysCallersAndSessions() {
    failCommit(() -> commitAsCaller(1, first));
    cluster.awaitResult(commitAsCaller(1, createPut("b", "other")));
    cluster.awaitResult(commitAsCaller(2, second));
    cluster.commitText(client, "a", "other");

    cluster.awaitResult(commitAsCaller(1, first));

    assertThat(cluster.database.outbox).hasSize(4);
  }

  @Test
  void keepsOrderOfFirstCallsIfAnotherCallerRepeatsThem() {
    failCommit(() -> commitAsCaller(1, first));
    failCommit(() -> commitAsCaller(1, second));
    cluster.awaitResult(commitAsCaller(2, second));

    assertThat(cluster.awaitFailure(commitAsCaller(2, first)))
        .isInstanceOf(RequestRejectedException.class);
  }

  @Test
  void reportsConflictOfRepeatThatExpectsVersion() {
    long version = cluster.commitText(client, "a", "old").getVersion();
    Transaction conditional = Transaction.builder().deleteIfVersion("a", version).build();
    failCommit(() -> client.commitAsync(conditional));
    cluster.awaitResult(client.commitAsync(second));

    assertThat(cluster.awaitFailure(client.commitAsync(conditional)))
        .isInstanceOf(VersionConflictException.class);
  }

  @Test
  void sendsLaterCommitOnlyOnceEarlierIdCannotCommit() {
    failCommit(() -> client.commitAsync(first));

    refuseFirstId(LOST_LEADERSHIP);
    assertThat(cluster.awaitFailure(client.commitAsync(second)))
        .isInstanceOf(CommitOutcomeUnknownException.class);
    assertThat(cluster.database.outbox).isEmpty();

    refuseFirstId(CommitRefusals.FORGOTTEN_ID);
    cluster.awaitResult(client.commitAsync(second));
    assertThat(cluster.readText(client, "a")).isEqualTo("second");
  }

  @Test
  void cancelsNoIdAfterItsRetention() {
    failCommit(() -> client.commitAsync(first));
    cluster.network.runFor(Limits.CHOSEN_REQUEST_ID_RETENTION);
    int requestCount = primary.listReceived(CommitRequest.class).size();

    cluster.awaitResult(client.commitAsync(second));

    assertThat(primary.listReceived(CommitRequest.class)).hasSize(requestCount + 1);
  }

  private void refuseFirstId(RequestError error) {
    primary.refusalPolicy =
        message ->
            message instanceof CommitRequest request
                    && request.transaction().requestId().equals(first.request.requestId())
                ? error
                : null;
  }

  private void failCommit(Supplier<CompletableFuture<?>> call) {
    primary.refuseRequests(CommitRequest.class, LOST_LEADERSHIP);
    assertThat(cluster.awaitFailure(call.get())).isInstanceOf(CommitOutcomeUnknownException.class);
    primary.refusalPolicy = message -> null;
  }

  private CompletableFuture<Receipt> commitAsCaller(long callerId, Transaction transaction) {
    var future = new Session.ResultFuture<Receipt, Receipt>(client.guard, receipt -> receipt);
    var options = new CommitOptions(/* ordersKeys= */ false, null, () -> false, callerId);
    client.getEngine().commit(sharedSession, transaction.request, options, future);
    return future;
  }

  private static Transaction createPut(String key, String value) {
    return Transaction.builder().put(key, Codec.UTF_8.encode(value)).requestId(key + value).build();
  }
}
