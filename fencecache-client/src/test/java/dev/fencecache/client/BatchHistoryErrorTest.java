package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.HistoryChangedException;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchHistoryErrorTest {
  @Test
  void failsEveryKeyIfListenerAcknowledges() {
    var cluster = new FakeCluster();
    FenceCacheClient client =
        cluster.startClient(
            FenceCacheClient.builder().historyChangeListener(Session::acknowledgeHistoryChange));
    cluster.commitText(client, "a", "lost");
    cluster.database.restoreEmptyBackup();
    cluster.advanceMillis(500);

    assertThat(cluster.awaitResult(client.getAllAsync(List.of("b", "a"))))
        .extracting(result -> result.getError() instanceof HistoryChangedException)
        .containsExactly(true, true);
  }
}
