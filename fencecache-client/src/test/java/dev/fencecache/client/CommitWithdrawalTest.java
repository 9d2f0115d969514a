package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.core.message.OriginMessage.CommitRequest;
import dev.fencecache.core.runtime.Connection;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitWithdrawalTest {
  private final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @CsvSource({"50, true", "1000, false"})
  void closesSilentConnectionWhenCommitTimesOut(long timeoutMillis, boolean staysOpen) {
    FenceCacheClient client =
        cluster.startClient(FenceCacheClient.builder().timeout(Duration.ofMillis(timeoutMillis)));
    cluster.commitText(client, "a", "first");
    FakeNode primary = cluster.getPrimary();
    primary.replyFilter = reply -> null;

    assertThat(cluster.awaitFailure(client.commitDeleteAsync("a")))
        .isInstanceOf(CommitOutcomeUnknownException.class);
    cluster.advanceMillis(10);

    Connection connection =
        primary.connectionsByMessage.get(primary.listReceived(CommitRequest.class).get(1));
    assertThat(connection.isWritable()).isEqualTo(staysOpen);
  }
}
