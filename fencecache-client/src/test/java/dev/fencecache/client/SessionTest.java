package dev.fencecache.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.InvalidTokenException;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionTest {
  private final FakeCluster cluster = new FakeCluster();
  private final long firstVersion = cluster.database.putRow("a", "old");
  private final FenceCacheClient client = cluster.startClient();
  private final FenceCacheClient otherClient = cluster.startClient();

  @Test
  void readsOwnWriteWhileOtherSessionsMayNot() {
    Session writer = client.openSession();
    cluster.commitText(writer, "a", "new");
    revertCachesAndReplicas();

    assertThat(cluster.readText(client.openSession(), "a")).isEqualTo("old");
    assertThat(cluster.readText(writer, "a")).isEqualTo("new");
  }

  @Test
  void readsSqlWriteAfterObservingCommitsWithoutAffectingOtherSessions() {
    Session writer = client.openSession();
    cluster.database.putRow("a", "new");
    revertCachesAndReplicas();

    cluster.awaitResult(writer.observeDatabaseCommitsAsync());
    String token = writer.exportToken();

    assertThat(cluster.readText(client, "a")).isEqualTo("old");
    assertThat(cluster.readText(writer, "a")).isEqualTo("new");
    revertCachesAndReplicas();
    assertThat(cluster.readText(otherClient.resumeSession(token), "a")).isEqualTo("new");
  }

  @Test
  void stopsReusingEntryThatFenceShowsToBeOutdated() {
    Session reader = client.openSession();
    cluster.readText(reader, "a");
    cluster.database.putRow("other", "value");
    cluster.awaitResult(reader.observeDatabaseCommitsAsync());
    assertThat(cluster.readText(reader, "a")).isEqualTo("old");

    cluster.database.putRow("a", "new");
    cluster.advanceMillis(500);

    assertThat(cluster.readText(reader, "a")).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void observesRecordedCommitBeforeNextRead(boolean isBatch) {
    Session writer = client.openSession();
    cluster.database.putRow("a", "new");
    revertCachesAndReplicas();
    writer.recordDatabaseCommit();
    assertThat(writer.hasUnobservedCommits()).isTrue();

    ReadResult result =
        isBatch
            ? cluster.awaitResult(writer.getAllAsync(List.of("a"))).get(0).getResult()
            : cluster.awaitResult(writer.getAsync("a"));

    assertThat(result.decode(Codec.UTF_8)).isEqualTo("new");
    assertThat(writer.hasUnobservedCommits()).isFalse();
    revertCachesAndReplicas();
    assertThat(cluster.readText(otherClient.resumeSession(writer.exportToken()), "a"))
        .isEqualTo("new");
  }

  @Test
  void leavesCommitUnobservedIfItIsRecordedDuringProbe() {
    client.recordDatabaseCommit();
    var read = client.getAsync("a");
    client.recordDatabaseCommit();
    cluster.awaitResult(read);

    assertThat(client.hasUnobservedCommits()).isTrue();
  }

  @Test
  void runsCallsOfClientInSelectedSession() {
    Session writer = client.openSession();
    Session reader = client.openSession();
    client.setSessionSelector(() -> writer);
    cluster.commitText(client, "a", "new");
    revertCachesAndReplicas();

    assertThat(cluster.readText(reader, "a")).isEqualTo("old");
    assertThat(client.exportToken()).isEqualTo(writer.exportToken());
    assertThat(cluster.readText(writer, "a")).isEqualTo("new");

    client.setSessionSelector(otherClient::openSession);
    assertThatThrownBy(() -> client.getAsync("a")).hasMessageContaining("another client");
  }

  @Test
  void doesNotReturnToValueAfterSeeingItsDelete() {
    cluster.awaitResult(otherClient.commitDeleteAsync("a"));
    assertThat(cluster.readText(client, "a")).isNull();
    revertCachesAndReplicas();

    assertThat(cluster.readText(client, "a")).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40, 200})
  void carriesFloorsToAnotherProcess(int laterWriteCount) {
    Session writer = client.openSession();
    cluster.commitText(writer, "a", "new");
    for (int index = 0; index < laterWriteCount; index++) {
      cluster.commitText(writer, "other:" + index, "value");
    }
    String token = writer.exportToken();
    revertCachesAndReplicas();

    assertThat(token).matches("[A-Za-z0-9_-]{1,600}");
    assertThat(cluster.readText(otherClient.resumeSession(token), "a")).isEqualTo("new");
  }

  @Test
  void startsNewClientFromOpeningProbe() {
    cluster.commitText(client, "a", "new");
    revertCachesAndReplicas();

    assertThat(cluster.readText(cluster.startClient().resumeSession(null), "a")).isEqualTo("new");
  }

  @Test
  void acceptsTokenWithInexactPositionAheadOfThePrimary() {
    cluster.database.receiptOffset = 2;
    cluster.commitText(client, "a", "new");

    assertThat(cluster.readText(otherClient.resumeSession(client.exportToken()), "a"))
        .isEqualTo("new");
  }

  @Test
  void refusesForgedPositionWithoutSendingIt() {
    Session forged = client.resumeSession(ClientEngine.formatToken(new LogPosition(1, 1_000_000)));

    assertThat(cluster.awaitFailure(forged.getAsync("a")))
        .isInstanceOf(InvalidTokenException.class);
    assertThat(cluster.awaitFailure(forged.commitDeleteAsync("a")))
        .isInstanceOf(InvalidTokenException.class);
    assertThat(cluster.listReceived(CacheMessage.Get.class)).isEmpty();
    assertThat(cluster.readText(client, "a")).isEqualTo("old");
  }

  @Test
  void confinesForgedHistoryToItsSession() {
    Session forged = client.resumeSession(ClientEngine.formatToken(new LogPosition(77, 1_000_000)));

    assertThat(cluster.awaitFailure(forged.getAsync("a")))
        .isInstanceOf(HistoryChangedException.class);
    forged.acknowledgeHistoryChange();
    assertThat(cluster.readText(forged, "a")).isEqualTo("old");
    assertThat(cluster.readText(client, "a")).isEqualTo("old");
  }

  @Test
  void rejectsEveryTruncationOfToken() {
    cluster.commitText(client, "a", "new");
    String token = client.exportToken();

    for (int length = 1; length < token.length(); length++) {
      String truncated = token.substring(0, length);
      assertThatThrownBy(() -> client.resumeSession(truncated))
          .isInstanceOf(InvalidTokenException.class);
    }
    assertThatThrownBy(() -> client.resumeSession("not a token"))
        .isInstanceOf(InvalidTokenException.class);
  }

  @Test
  void failsEachSessionAfterRestore() {
    Session session = client.openSession();
    cluster.commitText(session, "a", "lost");
    cluster.readText(client, "a");
    cluster.database.restoreEmptyBackup();
    cluster.advanceMillis(500);

    for (Session affected : List.of(session, client)) {
      assertThat(cluster.awaitFailure(affected.getAsync("a")))
          .isInstanceOf(HistoryChangedException.class);
      affected.acknowledgeHistoryChange();
      assertThat(cluster.readText(affected, "a")).isNull();
    }
  }

  @Test
  void keepsHistoryWhenOneProbeReplyNamesAnother() {
    FakeNode relay = cluster.getNode("relay-1");
    relay.replyFilter =
        reply -> {
          if (!(reply instanceof ControlMessage.ProbeReply)) {
            return reply;
          }
          relay.replyFilter = later -> later;
          return new ControlMessage.ProbeReply(reply.callId(), new LogPosition(77, 1));
        };
    cluster.advanceMillis(500);

    assertThat(cluster.readText(client, "a")).isEqualTo("old");
    assertThat(cluster.readText(otherClient, "a")).isEqualTo("old");
  }

  @Test
  void doesNotAcknowledgeReceiptFromHistoryThatItHasNotAdopted() {
    cluster.readText(client, "a");
    cluster.database.restoreEmptyBackup();
    Transaction transaction = Transaction.builder().put("a", Codec.UTF_8.encode("new")).build();

    assertThat(cluster.awaitFailure(client.commitAsync(transaction)))
        .isInstanceOf(CommitOutcomeUnknownException.class)
        .hasCauseInstanceOf(HistoryChangedException.class);
    assertThat(cluster.awaitFailure(client.commitAsync(transaction)))
        .isInstanceOf(HistoryChangedException.class);
    client.acknowledgeHistoryChange();
    assertThat(cluster.awaitResult(client.commitAsync(transaction)).getHistoryId()).isEqualTo(2);
    assertThat(cluster.readText(client, "a")).isEqualTo("new");
  }

  @Test
  void reportsHistoryThatChangedWhileCommitWasInFlight() {
    cluster.readText(client, "a");
    cluster.database.restoreEmptyBackup();
    cluster.getPrimary().replyDelay = Duration.ofMillis(500);

    assertThat(cluster.awaitFailure(client.commitDeleteAsync("b")))
        .hasCauseInstanceOf(HistoryChangedException.class);
    assertThat(cluster.awaitFailure(client.resumeSession(client.exportToken()).getAsync("a")))
        .isInstanceOf(HistoryChangedException.class);
  }

  /** Makes every source but the primary offer the first version, whatever the floor. */
  private void revertCachesAndReplicas() {
    cluster.advanceMillis(100);
    cluster.listNodes(Role.REPLICA).forEach(replica -> replica.maxPosition = firstVersion);
    for (FakeNode node : cluster.listNodes(Role.CACHE)) {
      node.entries.put(Key.of("a"), cluster.database.readRow(Key.of("a"), firstVersion));
      node.ignoresFloors = true;
    }
  }
}
