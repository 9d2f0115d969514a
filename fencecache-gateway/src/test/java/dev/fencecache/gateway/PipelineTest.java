package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.resp.RedisWriteMode;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PipelineTest {
  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final ScriptedClient client = gateway.client;
  private final Caller caller = gateway.openResp(RedisWriteMode.COMMIT);

  @BeforeEach
  void putFirstVersion() {
    client.putRow("a", "1");
  }

  @Test
  void readsAgainWhenLaterCommandGotOlderVersion() {
    caller.sendCommands("GET a");
    client.paused = true;
    caller.sendCommands("GET a", "GET a");
    client.pendingCalls.removeLast().run();
    client.putRow("a", "2");
    assertThat(caller.receiveText()).isEmpty();

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines("$1", "2", "$1", "2"));
  }

  @Test
  void continuesAcrossForkThatKeepsItsPositions() {
    caller.sendCommands("GET a", "DB.PUT a 2");
    client.forks = List.of(new LogPosition(client.historyId++, client.position));
    client.putRow("a", "3");

    assertThat(caller.sendCommands("GET a", "DB.PUT a 4", "DB.GET a TOKEN 2@4"))
        .isEqualTo(joinLines("$1", "3", ":4", "*4", "$1", "4", ":4", ":1", "$3", "2@4"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsForkBetweenItsOpeningProbeAndItsWrite(boolean readInFlight) {
    caller.sendCommands("GET a", "DB.PUT b 2");
    if (readInFlight) {
      client.paused = true;
      caller.sendCommands("GET a");
    }
    client.nearCacheKeys.add(Key.of("a"));
    client.forks = List.of(new LogPosition(client.historyId++, 1));
    client.resume();

    assertThat(readInFlight ? caller.receiveText() : caller.sendCommands("GET a"))
        .startsWith("-HISTORYCHANGED");
    assertThat(caller.sendCommands("GET a")).isEqualTo(joinLines("$1", "1"));
  }

  @Test
  void readsAgainWhenAnswerExpiresBehindFullSocket() {
    client.paused = true;
    caller.sendCommands("GET a");
    caller.setWritable(false);
    client.resume();
    assertThat(caller.receiveText()).isEmpty();
    client.putRow("a", "2");
    client.stalenessFloor = 2;

    caller.setWritable(true);

    assertThat(caller.receiveText()).isEqualTo(joinLines("$1", "2"));
  }

  @Test
  void readsAgainWhenAnswerExpiresBehindSlowerKey() {
    client.paused = true;
    caller.sendCommands("MGET a a");
    client.pendingCalls.removeFirst().run();
    client.putRow("a", "2");
    client.stalenessFloor = 2;

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines("*2", "$1", "2", "$1", "2"));
  }

  @Test
  void failsWhenAnswersKeepExpiring() {
    client.stalenessFloor = 2;

    assertThat(caller.sendCommands("GET a")).startsWith("-UNAVAILABLE");
  }

  @Test
  void ordersCommitsAndReadsAsSent() {
    caller.sendCommands("GET a");
    client.paused = true;
    caller.sendCommands("GET a", "DB.PUT a 2", "DB.PUT a 3", "GET a");

    while (!client.pendingCalls.isEmpty()) {
      client.pendingCalls.removeLast().run();
    }

    assertThat(caller.receiveText()).isEqualTo(joinLines("$1", "1", ":2", ":3", "$1", "3"));
  }

  @Test
  void keepsNearCacheHitsInOrderAndInToken() {
    caller.sendCommands("GET a");
    client.nearCacheKeys.add(Key.of("a"));
    client.putRow("a", "2");
    client.paused = true;

    assertThat(caller.sendCommands("GET a", "DB.TOKEN", "DB.PUT a 3", "GET a"))
        .isEqualTo(joinLines("$1", "2", "$3", "1@2"));
    client.resume();
    assertThat(caller.receiveText()).isEqualTo(joinLines(":3", "$1", "3"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsEachCommandAsItsOwnTransaction(boolean pipelinesCommits) {
    client.pipelinesCommits = pipelinesCommits;
    client.paused = true;
    caller.sendCommands(
        "GET a",
        "DB.PUT a 2",
        "DB.PUT b 2",
        "DB.PUT c 2 IFVERSION 9",
        "DB.PUT d 2 PERMIT " + client.drawPermit(),
        "DB.PUT e 2");
    client.completeCallsInOrder();

    assertThat(caller.receiveText())
        .containsPattern(":2\r\n:3\r\n-CONFLICT other version.*\r\n:4\r\n:5\r\n$");
    assertThat(client.commitOptions)
        .map(CommitOptions::predecessorId)
        .containsExactly(
            null,
            pipelinesCommits ? client.transactions.getFirst().requestId() : null,
            null,
            null,
            null);
  }

  @Test
  void rejectsOnlyInvalidCommitOfGroup() {
    client.errorForKey =
        key ->
            key.equals(Key.of("b"))
                ? new RequestRejectedException(ErrorCode.INVALID_REQUEST, "invalid")
                : null;
    client.paused = true;
    caller.sendCommands("GET a", "DB.PUT a 2", "DB.PUT b 2", "DB.PUT c 2", "GET c");
    client.resume();

    assertThat(caller.receiveText())
        .endsWith(joinLines(":2", "-REJECTED invalid", ":3", "$1", "2"));
  }

  @Test
  void startsEachConnectionFromItsOwnProbe() {
    caller.sendCommands("GET a");
    client.putRow("a", "2");
    gateway.openResp(RedisWriteMode.COMMIT).sendCommands("GET a");
    caller.sendCommands("GET a");

    assertThat(client.requirements)
        .extracting(requirement -> requirement.minimum().position())
        .containsExactly(1L, 2L, 1L);
    assertThat(client.probeCount).isEqualTo(2);
  }

  @Test
  void readsNothingUntilOpeningProbeSucceeds() {
    client.probeError = new FreshnessUnprovenException("no probe");
    assertThat(caller.sendCommands("GET a", "DB.TOKEN"))
        .isEqualTo(joinLines("-UNAVAILABLE no probe").repeat(2));
    client.probeError = null;

    assertThat(caller.sendCommands("GET a")).isEqualTo(joinLines("$1", "1"));
  }

  @Test
  void tokenCoversProbeReadsAndCommits() {
    assertThat(caller.sendCommands("DB.TOKEN")).endsWith(joinLines("1@1"));
    client.putRow("a", "2");

    assertThat(caller.sendCommands("GET a", "DB.TOKEN")).endsWith(joinLines("1@2"));
    assertThat(caller.sendCommands("DB.DELETE b", "DB.TOKEN")).endsWith(joinLines("1@3"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXISTS a", "DB.PUT a 2 IFVERSION 1"})
  void failsEachConnectionOnceAfterHistoryChange(String command) {
    Caller other = gateway.openResp(RedisWriteMode.COMMIT);
    caller.sendCommands("GET a");
    other.sendCommands("GET a");
    client.historyId = 2;

    assertThat(caller.sendCommands(command)).startsWith("-HISTORYCHANGED");
    assertThat(other.sendCommands(command)).startsWith("-HISTORYCHANGED");
    assertThat(client.transactions).isEmpty();
    assertThat(caller.sendCommands(command, "DB.TOKEN")).startsWith(":").contains("2@");
  }

  @Test
  void acknowledgesNoCommitOfNewHistoryBeforeReportingIt() {
    caller.sendCommands("GET a");
    String command = "DB.PUT a 2 PERMIT " + client.drawPermit();
    client.paused = true;
    caller.sendCommands(command);
    client.historyId = 2;

    client.resume();

    assertThat(caller.receiveText()).startsWith("-INDETERMINATE");
    assertThat(caller.sendCommands(command)).startsWith("-HISTORYCHANGED");
    assertThat(caller.sendCommands("DB.PUT a 2 PERMIT " + client.drawPermit())).startsWith(":");
  }

  @Test
  void failsConnectionOnceWhenItsCommitGetsHistoryChangeOfSharedSession() {
    caller.sendCommands("GET a");
    client.errorForKey =
        key -> {
          client.historyId = 2;
          client.errorForKey = _ -> null;
          return new HistoryChangedException("shared session");
        };

    assertThat(caller.sendCommands("DB.PUT a 2")).startsWith("-HISTORYCHANGED");
    assertThat(caller.sendCommands("DB.PUT a 2")).startsWith(":");
  }

  @ParameterizedTest
  @CsvSource({"0, -HISTORYCHANGED, 0", "1, :, 1"})
  void retriesCommitInNewHistoryOnlyIfItsTokenHasSurvived(
      long forkPosition, String expectedPrefix, int expectedCommitCount) {
    client.errorForKey =
        key -> {
          client.historyId = 2;
          client.forks = List.of(new LogPosition(1, forkPosition));
          client.errorForKey = _ -> null;
          return new HistoryChangedException("shared session");
        };

    assertThat(caller.sendCommands("DB.PUT a 2 TOKEN 1@1")).startsWith(expectedPrefix);
    assertThat(client.transactions).hasSize(expectedCommitCount);
  }

  @ParameterizedTest
  @CsvSource({"0, -INDETERMINATE", "1, :"})
  void acknowledgesCommitOfNewHistoryOnlyIfItsTokenHasSurvived(
      long forkPosition, String expectedPrefix) {
    client.paused = true;
    caller.sendCommands("DB.PUT a 2 TOKEN 1@1");
    client.historyId = 2;
    client.forks = List.of(new LogPosition(1, forkPosition));

    client.resume();

    assertThat(caller.receiveText()).startsWith(expectedPrefix);
  }

  @Test
  void historyChangeDuringOpeningProbeFailsNoRead() {
    client.nextProbeChangesHistory = true;

    Caller other = gateway.openResp(RedisWriteMode.COMMIT);

    assertThat(other.sendCommands("GET a", "DB.TOKEN"))
        .isEqualTo(joinLines("$1", "1", "$3", "2@1"));
  }

  @Test
  void tokenAfterCommitCoversTokenThatItCarried() {
    assertThat(caller.sendCommands("DB.PUT a 2 TOKEN 1@7", "DB.TOKEN")).endsWith(joinLines("1@7"));
    assertThat(
            caller.sendCommands(
                "DB.COMMIT " + client.drawPermit() + " PUT a 3 DELETE b TOKEN 1@9", "DB.TOKEN"))
        .endsWith(joinLines("1@9"));
  }

  @Test
  void reportsNoLossForTokenOfRefusedCommit() {
    Caller other = gateway.openResp(RedisWriteMode.COMMIT);
    client.errorForKey =
        key -> key.equals(Key.of("b")) ? new UnavailableException("no primary") : null;
    assertThat(other.sendCommands("DB.PUT b 2 TOKEN 1@7")).startsWith("-UNAVAILABLE");

    client.forks = List.of(new LogPosition(client.historyId++, client.position));

    assertThat(other.sendCommands("GET a")).isEqualTo(joinLines("$1", "1"));
  }

  @Test
  void answersAcceptedCommitBeforeDrainCompletes() {
    var hasReplied = new AtomicBoolean();
    var drained = new AtomicBoolean();
    client.paused = true;
    caller.sendCommands("DB.PUT a 2");
    gateway.registry.getTotals().setLastReplyListener(() -> hasReplied.set(true));
    gateway.registry.getTotals().drain(() -> drained.set(true));
    caller.sendCommands("DB.PUT a 3");
    assertThat(drained).isFalse();
    assertThat(hasReplied).isFalse();

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines(":2"));
    assertThat(client.transactions).hasSize(1);
    assertThat(drained).isTrue();
  }
}
