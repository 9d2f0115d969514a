package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.HistoryChangedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbandonedCallTest {
  private final FakeCluster cluster = new FakeCluster();
  private final Session session =
      cluster
          .startClient(
              FenceCacheClient.builder().historyChangeListener(Session::acknowledgeHistoryChange))
          .openSession();

  @ParameterizedTest
  @ValueSource(strings = {"get", "getAll", "commit", "observe"})
  void leavesAcknowledgedLossForTheNextCall(String callName) {
    cluster.commitText(session, "a", "lost");
    cluster.database.restoreEmptyBackup();
    cluster.advanceMillis(500);
    CompletableFuture<?> abandoned =
        switch (callName) {
          case "get" -> session.getAsync("a");
          case "getAll" -> session.getAllAsync(List.of("a", "b"));
          case "commit" -> session.commitDeleteAsync("b");
          default -> session.observeDatabaseCommitsAsync();
        };
    abandoned.completeExceptionally(new TimeoutException());
    cluster.advanceMillis(500);

    assertThat(cluster.awaitFailure(session.getAsync("a")))
        .isInstanceOf(HistoryChangedException.class);
    assertThat(cluster.awaitFailure(session.getAsync("a"))).isNull();
  }
}
