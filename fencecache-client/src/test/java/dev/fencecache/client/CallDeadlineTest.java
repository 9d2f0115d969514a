package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.OriginMessage.ReadRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call has one deadline, and a key that cannot be read by then fails only itself. */
class CallDeadlineTest {
  private static final int DEFAULT_TIMEOUT_MILLIS = 3000;
  private static final int TOLERANCE_MILLIS = 20;

  private final FakeCluster cluster = new FakeCluster();
  private final FakeDatabase database = cluster.database;
  private final Set<Key> lockedKeys =
      new HashSet<>(Set.of(Key.of("locked"), Key.of("locked_part")));
  private final FenceCacheClient client =
      cluster.startClient(
          FenceCacheClient.builder()
              .nearCacheBytes(0)
              .historyChangeListener(Session::acknowledgeHistoryChange));

  @BeforeEach
  void createRows() {
    database.putRow("row", "old");
    database.putRow("seller", "1");
    database.putTemplate("card", "{<seller>}");
    database.putTemplate("page", "[<card>]");
    database.putTemplate("locked_page", "[<locked_part>]");
    var error = RequestError.of(ErrorCode.UNAVAILABLE, "the table is locked");
    for (FakeNode origin : cluster.listNodes(Role.PRIMARY_GROUP, Role.REPLICA)) {
      origin.refusalPolicy =
          message ->
              message instanceof ReadRequest read && lockedKeys.contains(read.keys().get(0))
                  ? error
                  : null;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"locked", "locked_page"})
  void replacesAnswersThatExpireWhileSlowKeyIsAwaited(String slowKey) {
    var options = ReadOptions.defaults().withTimeout(Duration.ofSeconds(8));
    var future = client.getAllAsync(List.of("row", slowKey, "page"), options);
    cluster.advanceMillis(100);
    database.putRow("row", "new");
    database.putRow("seller", "2");
    cluster.advanceMillis(7900 + TOLERANCE_MILLIS);

    assertThat(formatResults(future)).containsExactly("new", "error", "[{2}]");
    assertThat(future.join().get(1).getError()).hasMessageContaining("the table is locked");
  }

  @ParameterizedTest
  @ValueSource(strings = {"locked", "locked_page"})
  void expandsOtherViewsByTheDeadline(String slowKey) {
    var future = client.getAllAsync(List.of("row", slowKey, "page", "locked_page", "page"));
    cluster.advanceMillis(DEFAULT_TIMEOUT_MILLIS + TOLERANCE_MILLIS);

    assertThat(formatResults(future)).containsExactly("old", "error", "[{1}]", "error", "[{1}]");
  }

  @Test
  void expandsViewWhoseRootArrivesShortlyBeforeTheDeadline() {
    lockedKeys.add(Key.of("page"));
    var future = client.getAllAsync(List.of("locked", "page"));
    cluster.advanceMillis(2200);
    lockedKeys.remove(Key.of("page"));
    cluster.advanceMillis(800 + TOLERANCE_MILLIS);

    assertThat(formatResults(future)).containsExactly("error", "[{1}]");
  }

  @Test
  void givesPartsOfOneViewTheRestOfTheTimeout() {
    lockedKeys.add(Key.of("locked_page"));
    var future = client.getAsync("locked_page");
    cluster.advanceMillis(1000);
    lockedKeys.remove(Key.of("locked_page"));
    cluster.advanceMillis(2000 + TOLERANCE_MILLIS);

    assertThat(future).isCompletedExceptionally();
    assertThat(cluster.awaitFailure(future)).isInstanceOf(FenceCacheException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"locked", "locked_page"})
  void reportsHistoryChangeOnceWithoutAwaitingSlowKey(String slowKey) {
    Session session = client.openSession();
    cluster.commitText(session, "row", "lost");
    database.restoreEmptyBackup();
    database.putTemplate("locked_page", "[<locked_part>]");
    cluster.advanceMillis(500);

    var future = session.getAllAsync(List.of("row", slowKey));
    cluster.advanceMillis(TOLERANCE_MILLIS);

    assertThat(formatResults(future)).containsExactly("error", "error");
    assertThat(future.join().get(1).getError()).isInstanceOf(HistoryChangedException.class);
    cluster.advanceMillis(2 * DEFAULT_TIMEOUT_MILLIS);
    assertThat(cluster.awaitFailure(session.getAsync("row"))).isNull();
  }

  @Test
  void failsEveryKeyIfHistoryChangesDuringBackupReads() {
    var future = client.getAllAsync(List.of("row", "locked", "page", "locked_page"));
    cluster.advanceMillis(2100);
    database.restoreEmptyBackup();

    assertThat(cluster.awaitResult(future))
        .extracting(KeyResult::getError)
        .hasOnlyElementsOfType(HistoryChangedException.class)
        .doesNotContainNull();
  }

  private static List<String> formatResults(CompletableFuture<List<KeyResult>> future) {
    assertThat(future).isCompleted();
    return future.join().stream()
        .map(result -> result.getError() == null ? result.getResult().decode(Codec.UTF_8) : "error")
        .toList();
  }
}
