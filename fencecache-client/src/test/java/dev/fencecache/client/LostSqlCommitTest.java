package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.SessionToken;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.core.cluster.Role;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The history changes between a commit in plain SQL and its session's probe. */
class LostSqlCommitTest {
  private final FakeCluster cluster = new FakeCluster();
  private final FakeDatabase database = cluster.database;
  private final long oldPosition = database.putRow("a", "old");
  private final Session session = cluster.startClient().openSession();
  private long commitPosition;

  @BeforeEach
  void commitInSql() {
    assertThat(cluster.readText(session, "a")).isEqualTo("old");
    commitPosition = database.putRow("a", "new");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 60_000})
  void reportsLostCommitUntilAcknowledged(int failoverDelayMillis) {
    session.recordDatabaseCommit();
    cluster.advanceMillis(failoverDelayMillis);
    forkHistory(oldPosition, /* isRestart= */ false);

    assertReadReportsLoss();
    assertReadReportsLoss();
    assertThat(session.acknowledgeHistoryChange()).isTrue();
    assertThat(cluster.readText(session, "a")).isEqualTo("old");
  }

  @Test
  void reportsLostCommitAfterRestartAndLaterCommit() {
    session.recordDatabaseCommit();
    forkHistory(oldPosition, /* isRestart= */ false);
    forkHistory(oldPosition, /* isRestart= */ true);
    session.recordDatabaseCommit();

    assertReadReportsLoss();
  }

  @Test
  void reportsLossIfObservationSpansFailover() {
    CompletableFuture<Void> observation = session.observeDatabaseCommitsAsync();
    forkHistory(oldPosition, /* isRestart= */ false);

    assertThat(cluster.awaitFailure(observation)).isInstanceOf(HistoryChangedException.class);
  }

  @Test
  void failsOnlyObservationThatSpansFailover() {
    var listenerCallCount = new AtomicInteger();
    FenceCacheClient client =
        cluster.startClient(
            FenceCacheClient.builder()
                .historyChangeListener(each -> listenerCallCount.incrementAndGet()));
    database.forkHistory(commitPosition, /* isRestart= */ false);
    database.putRow("a", "newer");

    assertThat(cluster.awaitFailure(client.observeDatabaseCommitsAsync()))
        .isInstanceOfSatisfying(
            HistoryChangedException.class, error -> assertThat(error.isRetrySafe()).isTrue());
    assertThat(listenerCallCount).hasValue(1);
    assertThat(cluster.readText(client, "a")).isEqualTo("newer");
    cluster.awaitResult(client.observeDatabaseCommitsAsync());
  }

  @Test
  void continuesAfterCancelledObservationAndFailover() {
    session.observeDatabaseCommitsAsync().cancel(false);
    forkHistory(commitPosition, /* isRestart= */ false);

    assertThat(cluster.readText(session, "a")).isEqualTo("new");
  }

  @Test
  void continuesAfterFailedObservationAndFailover() {
    assertObservationFailsUntilFailover(commitPosition);

    assertThat(cluster.readText(session, "a")).isEqualTo("new");
  }

  @Test
  void reportsLostCommitAfterFailedObservation() {
    session.recordDatabaseCommit();
    assertObservationFailsUntilFailover(oldPosition);

    assertReadReportsLoss();
    assertReadReportsLoss();
  }

  @Test
  void continuesAfterRestartsThatPrecedeEveryProbe() {
    session.recordDatabaseCommit();
    forkHistory(commitPosition, /* isRestart= */ true);
    forkHistory(commitPosition, /* isRestart= */ true);

    assertThat(cluster.readText(session, "a")).isEqualTo("new");
  }

  @Test
  void continuesAfterFailoverThatLostOnlyLaterCommits() {
    session.recordDatabaseCommit();
    cluster.advanceMillis(1000);
    database.putRow("b", "lost");
    cluster.advanceMillis(1000);
    forkHistory(commitPosition, /* isRestart= */ false);

    assertThat(cluster.readText(session, "a")).isEqualTo("new");
  }

  @Test
  void continuesAfterFailoverThatKeptObservedCommit() {
    cluster.awaitResult(session.observeDatabaseCommitsAsync());
    forkHistory(commitPosition, /* isRestart= */ false);

    assertThat(cluster.readText(session, "a")).isEqualTo("new");
  }

  @Test
  void continuesIfCommitFollowsFailover() {
    forkHistory(oldPosition, /* isRestart= */ false);
    database.putRow("a", "newer");
    session.recordDatabaseCommit();

    assertThat(cluster.readText(session, "a")).isEqualTo("newer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsUnprobedCommitOfTokenUntilProbe(boolean isRestart) {
    Session resumed = cluster.startClient().resumeSession(createUnprobedToken());
    forkHistory(isRestart ? oldPosition : commitPosition, isRestart);
    String exported = resumed.exportToken();

    assertThat(SessionToken.parse(exported).findHighestFloor().position()).isEqualTo(oldPosition);
    assertThat(cluster.readText(resumed, "a")).isEqualTo(isRestart ? "old" : "new");
    assertThat(resumed.exportToken()).isNotEqualTo(exported);
  }

  @Test
  void reportsLostUnprobedCommitOfTokenUntilAcknowledged() {
    String token = createUnprobedToken();
    forkHistory(oldPosition, /* isRestart= */ false);
    FenceCacheClient client = cluster.startClient();

    // Each export must keep the loss, before and after the first call has detected it.
    Session resumed = client.resumeSession(token);
    for (int pass = 0; pass < 2; pass++) {
      resumed = client.resumeSession(resumed.exportToken());
      assertThat(cluster.awaitFailure(resumed.getAsync("a")))
          .isInstanceOf(HistoryChangedException.class);
    }
    assertThat(resumed.acknowledgeHistoryChange()).isTrue();
    assertThat(cluster.readText(resumed, "a")).isEqualTo("old");
  }

  /** Returns what the SQL function {@code export_token} returns before the commit's round. */
  private String createUnprobedToken() {
    ByteBuffer bytes = ByteBuffer.allocate(33).put((byte) 1);
    bytes.putLong(SessionToken.parse(session.exportToken()).historyId());
    bytes.putLong(oldPosition).putLong(commitPosition).putInt(0);
    var checksum = new CRC32C();
    checksum.update(bytes.array(), 0, bytes.position());
    return Base64.getUrlEncoder().encodeToString(bytes.putInt((int) checksum.getValue()).array());
  }

  private void forkHistory(long fork, boolean isRestart) {
    database.forkHistory(fork, isRestart);
    cluster.advanceMillis(1000);
  }

  private void assertObservationFailsUntilFailover(long fork) {
    List<FakeNode> nodes = cluster.listNodes(Role.values());
    nodes.forEach(node -> node.replyFilter = reply -> null);
    assertThat(cluster.awaitFailure(session.observeDatabaseCommitsAsync()))
        .isInstanceOf(FreshnessUnprovenException.class);
    nodes.forEach(node -> node.replyFilter = reply -> reply);
    forkHistory(fork, /* isRestart= */ false);
  }

  private void assertReadReportsLoss() {
    assertThat(cluster.awaitFailure(session.getAsync("a")))
        .isInstanceOf(HistoryChangedException.class);
  }
}
