package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.CommitRefusals;
import dev.fencecache.core.message.ControlMessage.Ping;
import dev.fencecache.core.message.ControlMessage.Pong;
import dev.fencecache.core.message.OriginMessage.CommitRequest;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CommitDeadlineTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final FakeCluster cluster = new FakeCluster();
  private final FakeNode primary = cluster.getPrimary();
  private long offsetNanos = Duration.ofDays(3).toNanos();
  private FenceCacheClient client;

  @BeforeEach
  void startClient() {
    primary.replyFilter =
        reply -> reply instanceof Pong ? new Pong(reply.callId(), readPrimaryNanos()) : reply;
    primary.refusalPolicy =
        message ->
            message instanceof CommitRequest request && request.isLate(readPrimaryNanos())
                ? CommitRefusals.LATE_ATTEMPT
                : null;
    client = cluster.startClient(FenceCacheClient.builder().timeout(TIMEOUT));
  }

  @Test
  void sendsFirstCommitWithItsTimeoutInThePrimarysClock() {
    assertCommitHasDeadline();
  }

  @Test
  void samplesTheClockAgainWhileIdle() {
    assertCommitHasDeadline();
    offsetNanos -= Duration.ofMillis(600).toNanos();
    cluster.advanceMillis(31_000);

    assertCommitHasDeadline();
  }

  @Test
  void samplesTheClockAgainIfATimelyAttemptIsRefused() {
    assertCommitHasDeadline();
    offsetNanos += Duration.ofSeconds(5).toNanos();

    assertCommitHasDeadline();
    assertThat(primary.listReceived(CommitRequest.class)).hasSize(3);
  }

  @Test
  void sendsNoCommitWithTheSampleOfAnEarlierConnection() {
    assertCommitHasDeadline();
    primary.process.kill();
    cluster.advanceMillis(10);
    var restarted = new FakeNode(cluster, cluster.primaryId);
    restarted.replyFilter = reply -> reply instanceof Pong ? null : reply;

    cluster.awaitFailure(client.commitDeleteAsync("a"));

    assertThat(restarted.listReceived(Ping.class)).isNotEmpty();
    assertThat(restarted.listReceived(CommitRequest.class)).isEmpty();
  }

  private void assertCommitHasDeadline() {
    long expectedNanos = readPrimaryNanos() + TIMEOUT.toNanos();
    cluster.commitText(client, "a", "new");

    var requests = primary.listReceived(CommitRequest.class);
    assertThat(requests.get(requests.size() - 1).deadlineNanos())
        .isBetween(expectedNanos - Duration.ofMillis(10).toNanos(), expectedNanos);
  }

  private long readPrimaryNanos() {
    return cluster.network.getNowNanos() + offsetNanos;
  }
}
