package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.message.OriginMessage.CommitReply;
import dev.fencecache.core.message.OriginMessage.CommitRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowLinkTest {
  private final FakeCluster cluster = new FakeCluster();
  private final FakeNode primary = cluster.getPrimary();
  private final FenceCacheClient client =
      cluster.startClient(FenceCacheClient.builder().timeout(Duration.ofSeconds(25)));

  @Test
  void sendsLargeCommitOnceAndKeepsItsConnectionForLaterCalls() {
    cluster.commitText(client, "a", "first");
    primary.receivedMessages.clear();
    primary.replyDelay = Duration.ofSeconds(15);

    var large = client.commitAsync(createLargeTransaction());
    var small = client.commitValueAsync("a", new byte[1]);

    cluster.awaitResult(large);
    cluster.awaitResult(small);
    assertThat(primary.listReceived(CommitRequest.class)).hasSize(2);
  }

  @Test
  void resendsUnansweredSmallCommitOnTimeAfterLargeOne() {
    cluster.awaitResult(client.commitAsync(createLargeTransaction()));
    primary.replyFilter = reply -> reply instanceof CommitReply ? null : reply;
    var small = client.commitValueAsync("a", new byte[1]);
    cluster.advanceMillis(100);
    primary.replyFilter = reply -> reply;

    assertThat(cluster.measureLatency(small)).isLessThan(Duration.ofSeconds(9));
  }

  private static Transaction createLargeTransaction() {
    var builder = Transaction.builder();
    for (int index = 0; index < 3; index++) {
      builder.put("large:" + index, new byte[1 << 20]);
    }
    return builder.build();
  }
}
