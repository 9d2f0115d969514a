package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.fencecache.client.exception.CommitCancelledException;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.PermitExpiredException;
import dev.fencecache.client.exception.SupersededException;
import dev.fencecache.core.data.CommitRefusals;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestKind;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.OriginMessage.CommitReply;
import dev.fencecache.core.message.OriginMessage.CommitRequest;
import dev.fencecache.core.message.OriginMessage.PermitRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PermitTest {
  private static final byte[] VALUE = {1};

  private final FakeCluster cluster = new FakeCluster();
  private final FenceCacheClient client = cluster.startClient();

  @Test
  void drawsNoPermitForPlainCommit() {
    cluster.commitText(client, "a", "new");

    assertThat(cluster.listReceived(PermitRequest.class)).isEmpty();
  }

  @Test
  void drawsEachPermitFromCurrentPrimary() {
    Permit first = Permit.parse(cluster.awaitResult(client.drawPermitAsync()));
    cluster.getPrimary().process.kill();
    cluster.primaryId = "primary-2";

    Permit second = Permit.parse(cluster.awaitResult(client.drawPermitAsync()));

    assertThat(second.number()).isGreaterThan(first.number());
  }

  @Test
  void repeatsTransactionUnderItsPermit() {
    Transaction transaction = createTransactionWithPermit();

    cluster.awaitResult(client.commitAsync(transaction));
    cluster.awaitResult(client.commitAsync(transaction));

    assertThat(listRequestKinds()).containsExactly(RequestKind.PERMIT, RequestKind.PERMIT);
    assertThat(cluster.database.outbox).hasSize(1);
  }

  @Test
  void reportsSupersededPermitAlthoughEarlierReplyWasLost() {
    refuseAfterLostReply(CommitRefusals.SUPERSEDED_PERMIT);

    assertThat(cluster.awaitFailure(client.commitAsync(createTransactionWithPermit())))
        .isInstanceOf(SupersededException.class);
  }

  @Test
  void reportsExpiredPermitAlthoughEarlierReplyWasLost() {
    refuseAfterLostReply(CommitRefusals.EXPIRED_PERMIT);

    assertThat(cluster.awaitFailure(client.commitAsync(createTransactionWithPermit())))
        .isInstanceOf(PermitExpiredException.class);
  }

  @Test
  void onlyQueriesOutcomeWhenTransactionWithoutPermitIsRepeated() {
    Transaction transaction = Transaction.builder().put("a", VALUE).build();
    cluster.getPrimary().replyFilter = reply -> reply instanceof CommitReply ? null : reply;
    assertThat(cluster.awaitFailure(client.commitAsync(transaction)))
        .isInstanceOf(CommitOutcomeUnknownException.class);
    cluster.getPrimary().replyFilter =
        reply ->
            reply instanceof CommitReply
                ? new ControlMessage.Failure(reply.callId(), CommitRefusals.CANCELLED)
                : reply;

    assertThat(cluster.awaitFailure(client.commitAsync(transaction)))
        .isInstanceOf(CommitCancelledException.class);
    assertThat(listRequestKinds()).endsWith(RequestKind.GENERATED, RequestKind.OUTCOME_QUERY);
  }

  @Test
  void sendsNoQueryWhileFirstCallIsInProgress() {
    Transaction transaction = Transaction.builder().put("a", VALUE).build();
    cluster.database.ordersCommits = true;
    cluster.commitText(client, "b", "new");
    cluster.getPrimary().replyFilter = reply -> reply instanceof CommitReply ? null : reply;

    var calls =
        List.of(client.commitAsync(transaction), client.openSession().commitAsync(transaction));
    cluster.advanceMillis(500);

    assertThat(calls).noneMatch(CompletableFuture::isDone);
    assertThat(listRequestKinds()).containsExactly(RequestKind.GENERATED, RequestKind.GENERATED);
  }

  @Test
  void rejectsTextThatIsNoPermit() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Transaction.builder().permit("order-1"))
        .withMessageContaining("malformed");
  }

  private Transaction createTransactionWithPermit() {
    String permit = cluster.awaitResult(client.drawPermitAsync());
    return Transaction.builder().permit(permit).put("a", VALUE).build();
  }

  /** Answers the first attempt as if its reply were lost, and later ones with {@code refusal}. */
  private void refuseAfterLostReply(RequestError refusal) {
    var replyCount = new AtomicInteger();
    cluster.getPrimary().replyFilter =
        reply ->
            reply instanceof CommitReply
                ? new ControlMessage.Failure(
                    reply.callId(),
                    replyCount.getAndIncrement() == 0
                        ? RequestError.of(ErrorCode.INDETERMINATE, "no reply")
                        : refusal)
                : reply;
  }

  private List<RequestKind> listRequestKinds() {
    return cluster.listReceived(CommitRequest.class).stream()
        .map(request -> request.transaction().kind())
        .toList();
  }
}
