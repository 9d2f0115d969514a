package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.resp.RedisWriteMode;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RespPermitTest {
  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final ScriptedClient client = gateway.client;
  private final Caller caller = gateway.openResp(RedisWriteMode.REJECT);

  @Test
  void drawsOnePermitOrArray() {
    assertThat(caller.sendCommands("DB.PERMIT", "DB.PERMIT 1", "DB.PERMIT 2"))
        .isEqualTo(
            encodePermit(1)
                + "*1\r\n"
                + encodePermit(2)
                + "*2\r\n"
                + encodePermit(3)
                + encodePermit(4));
  }

  @Test
  void drawsPipelinedPermitsTogetherInRisingOrder() {
    client.paused = true;
    caller.sendCommands("DB.PERMIT", "DB.PERMIT", "DB.PERMIT 998", "DB.PERMIT", "DB.PERMIT");
    while (!client.pendingCalls.isEmpty()) {
      client.pendingCalls.removeLast().run();
    }

    assertThat(caller.receiveText().lines().filter(line -> line.startsWith("p")))
        .hasSize(1002)
        .doesNotHaveDuplicates()
        .isSorted();
    assertThat(client.drawCounts).containsExactly(1, 1000, 1);
  }

  @Test
  void drawsPermitAfterEarlierCommitOfPipeline() {
    client.putRow("a", "1");
    client.paused = true;
    caller.sendCommands("DB.PUT a 2 IFVERSION 1", "DB.PERMIT");
    assertThat(client.drawCounts).isEmpty();

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines(":2") + encodePermit(2));
  }

  @Test
  void reportsFailedDraw() {
    client.drawError = new UnavailableException("no primary");

    assertThat(caller.sendCommands("DB.PERMIT", "PING"))
        .isEqualTo(joinLines("-UNAVAILABLE no primary", "+PONG"));
  }

  @ParameterizedTest
  @CsvSource({
    "DB.PUT a 1, DB.PUT <key> <value> PERMIT <permit>",
    "DB.PUT a 1 IFVERSION 0, DB.PUT <key> <value> PERMIT <permit>",
    "DB.PUT a 1 ID edit-1, DB.PUT <key> <value> PERMIT <permit>",
    "DB.DELETE a, DB.DELETE <key> PERMIT <permit>",
    "DB.DELETE a IFVERSION 0, DB.DELETE <key> PERMIT <permit>"
  })
  void showsBothCommandsToWriteWithoutPermit(String command, String expectedUsage) {
    assertThat(caller.sendCommands(command))
        .startsWith("-ERR")
        .contains("DB.PERMIT", expectedUsage);
    assertThat(client.transactions).isEmpty();
  }

  @Test
  void acceptsPlainWriteButNoIdInCommitMode() {
    assertThat(
            gateway.openResp(RedisWriteMode.COMMIT).sendCommands("DB.PUT a 1", "DB.PUT a 2 ID x"))
        .startsWith(joinLines(":1") + "-ERR");
  }

  @Test
  void saysThatConditionalWriteCanConflictWithItsFirstCopy() {
    client.putRow("a", "1");

    assertThat(caller.sendCommands("DB.PUT a 2 IFVERSION 1", "DB.PUT a 2 IFVERSION 1"))
        .startsWith(joinLines(":2") + "-CONFLICT")
        .contains("first copy");
  }

  @Test
  void returnsRecordedOutcomeAndReadsLaterEdit() {
    String first = createPut("a", "old");
    caller.sendCommands(first, createPut("a", "new"));

    assertThat(caller.sendCommands(first, "GET a", "DB.TOKEN"))
        .isEqualTo(joinLines(":1", "$3", "new", "$3", "1@2"));
  }

  @Test
  void refusesQueuedWriteAfterLaterEditOfAnotherConnection() {
    client.paused = true;
    caller.sendCommands("GET b", createPut("a", "old"));
    client.paused = false;
    gateway.openResp(RedisWriteMode.REJECT).sendCommands(createPut("a", "new"));

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines("$-1", "-SUPERSEDED later edit"));
  }

  @Test
  void refusesResendOfOverloadedWriteAfterLaterEdit() {
    String first = createPut("a", "old");
    String second = createPut("a", "new");
    client.errorForKey = _ -> new OverloadedException("full", Duration.ofMillis(5));
    assertThat(caller.sendCommands(first)).startsWith("-OVERLOADED retry_after_ms=5");
    client.errorForKey = _ -> null;
    caller.sendCommands(second);

    assertThat(gateway.openResp(RedisWriteMode.REJECT).sendCommands(first, second, "GET a"))
        .isEqualTo(joinLines("-SUPERSEDED later edit", ":1", "$3", "new"));
  }

  @Test
  void reportsUnknownOutcomeOfPermitDuringOutage() {
    client.errorForKey = _ -> new UnavailableException("no primary");

    assertThat(caller.sendCommands(createPut("a", "1")))
        .startsWith("-INDETERMINATE")
        .contains("same permit", "no primary")
        .doesNotContain("request_id");
  }

  @Test
  void pipelinesEachPermitAsItsOwnTransactionUntilKeyRepeats() {
    client.pipelinesCommits = true;
    client.paused = true;
    caller.sendCommands(createPut("a", "1"), createPut("b", "1"), createPut("a", "2"), "GET a");
    assertThat(client.commitOptions)
        .map(CommitOptions::predecessorId)
        .containsExactly(null, new Permit(1, 1).toRequestId());

    client.completeCallsInOrder();

    assertThat(caller.receiveText()).isEqualTo(joinLines(":1", ":2", ":3", "$1", "2"));
    assertThat(client.transactions)
        .map(TransactionRequest::findPermit)
        .containsExactly(new Permit(1, 1), new Permit(1, 2), new Permit(1, 3));
  }

  @Test
  void countsTimeInQueueTowardTimeout() {
    caller.channel().freezeTime();
    client.paused = true;
    caller.sendCommands(createPut("a", "1"), createPut("b", "1"));
    caller.channel().advanceTimeBy(2, TimeUnit.SECONDS);

    client.resume();

    assertThat(client.commitOptions)
        .map(CommitOptions::queuedNanos)
        .containsExactly(0L, TimeUnit.SECONDS.toNanos(2));
  }

  @Test
  void keepsQueueTimeOfLongSerialPipelineBelowOneSecond() {
    caller.channel().freezeTime();
    client.paused = true;
    caller.sendCommands(
        IntStream.range(0, 1000).mapToObj(index -> createPut("a", "1")).toArray(String[]::new));

    while (!client.pendingCalls.isEmpty()) {
      caller.channel().advanceTimeBy(50, TimeUnit.MILLISECONDS);
      client.pendingCalls.removeFirst().run();
      caller.receiveText();
    }

    assertThat(client.commitOptions)
        .hasSize(1000)
        .allMatch(options -> options.queuedNanos() < TimeUnit.SECONDS.toNanos(1));
  }

  @Test
  void limitsCommitsInFlightToWhatSerialDatabaseAppliesInTime() {
    // An origin refuses a commit that has waited for two seconds.
    assertThat(50 * findMaxInFlightCount(/* commitMillis= */ 50)).isLessThan(2000);
  }

  @Test
  void raisesCommitsInFlightWhileTheyAreFast() {
    assertThat(findMaxInFlightCount(/* commitMillis= */ 0)).isGreaterThan(200);
  }

  private int findMaxInFlightCount(int commitMillis) {
    caller.channel().freezeTime();
    client.pipelinesCommits = true;
    client.paused = true;
    caller.sendCommands(
        IntStream.range(0, 1000)
            .mapToObj(index -> createPut("key" + index, "1"))
            .toArray(String[]::new));
    int maxInFlightCount = 0;
    while (!client.pendingCalls.isEmpty()) {
      maxInFlightCount = Math.max(maxInFlightCount, client.pendingCalls.size());
      caller.channel().advanceTimeBy(commitMillis, TimeUnit.MILLISECONDS);
      client.pendingCalls.removeFirst().run();
      caller.receiveText();
    }
    assertThat(client.commitOptions).hasSize(1000);
    return maxInFlightCount;
  }

  @Test
  void commitsTransactionWhoseKeysAndValuesAreKeywords() {
    client.putRow("PUT", "1");

    assertThat(
            caller.sendCommands(
                createCommit("put IFVERSION DELETE delete PUT ifversion 1"), "MGET IFVERSION PUT"))
        .isEqualTo(joinLines("*2", ":2", ":2", "*2", "$6", "DELETE", "$-1"));
    assertThat(client.transactions).hasSize(1);
  }

  @Test
  void commitsLargestTransactionWithConditions() {
    String clauses =
        IntStream.range(0, Limits.MAX_TRANSACTION_ROW_COUNT)
            .mapToObj(index -> "PUT " + index + " v IFVERSION 0")
            .collect(Collectors.joining(" "));

    assertThat(caller.sendCommands(createCommit(clauses + " TOKEN 1@0")))
        .startsWith("*" + Limits.MAX_TRANSACTION_ROW_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "PUT a 1 PUT b, -ERR wrong number",
    "PUT a 1 SET b 1, -ERR unknown option",
    "IFVERSION 1 PUT a 1, -ERR unknown option",
    "PUT a 1 IFVERSION 0 IFVERSION 1, -ERR unknown option",
    "PUT a 1 DELETE a, -ERR writes[1] repeats",
    "TOKEN 1@1, -ERR transaction_row_count=0",
    "PUT a 1 DELETE b IFVERSION 9, -CONFLICT"
  })
  void commitsNothingOfInvalidTransaction(String clauses, String expectedPrefix) {
    assertThat(caller.sendCommands(createCommit(clauses)))
        .startsWith(expectedPrefix)
        .hasLineCount(1);
    assertThat(client.transactions).isEmpty();
  }

  @Test
  void commitsNothingOfTruncatedTransaction() {
    String command = EmbeddedGateway.encodeCommands(createCommit("PUT a 1 PUT b 1"));

    for (int length = 1; length < command.length(); length++) {
      Caller truncated = gateway.openResp(RedisWriteMode.REJECT);
      truncated.exchange(command.substring(0, length));
      truncated.channel().pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }

    assertThat(client.transactions).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(RedisWriteMode.class)
  void refusesEveryWriteInsideMulti(RedisWriteMode mode) {
    Caller writer = gateway.openResp(mode);
    client.putRow("a", "1");

    for (String command :
        List.of(
            createPut("a", "2"),
            createCommit("DELETE a"),
            "DB.PUT a 2",
            "DB.DELETE a IFVERSION 1",
            "DB.PERMIT")) {
      assertThat(writer.sendCommands("MULTI", command, "EXEC"))
          .matches("\\+OK\r\n-ERR .*DB.COMMIT <permit>.*\r\n-EXECABORT .*\r\n");
    }
    writer.sendCommands("MULTI", "SET a 2", "DEL a", "EXEC");
    assertThat(client.transactions).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXEC", "DISCARD"})
  void completesOpenBlockBeforeDrainCompletes(String lastCommand) {
    var drained = new AtomicBoolean();
    caller.sendCommands("MULTI", "GET a");
    gateway.registry.getTotals().drain(() -> drained.set(true));
    assertThat(caller.sendCommands("GET b")).isEqualTo(joinLines("+QUEUED"));
    assertThat(drained).isFalse();

    assertThat(caller.sendCommands(lastCommand)).doesNotStartWith("-").isNotEmpty();
    assertThat(drained).isTrue();
  }

  private String createPut(String key, String value) {
    return "DB.PUT " + key + " " + value + " PERMIT " + client.drawPermit();
  }

  private String createCommit(String clauses) {
    return "DB.COMMIT " + client.drawPermit() + " " + clauses;
  }

  private static String encodePermit(long number) {
    String permit = new Permit(1, number).format();
    return joinLines("$" + permit.length(), permit);
  }
}
