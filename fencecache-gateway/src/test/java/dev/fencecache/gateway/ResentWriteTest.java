package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.command.ResendIndex;
import dev.fencecache.gateway.resp.RedisWriteMode;
import dev.fencecache.gateway.shared.ResendIndexFile;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that a library sends again because its reply was lost. */
class ResentWriteTest {
  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final Caller editor = openConnection("other");

  @ParameterizedTest
  @CsvSource({
    "Lettuce(spring), close, true",
    "ioredis, none, true",
    "redis-py, close, true",
    "other, reset, true",
    "other, close, false",
    "other, none, false",
    "jedis, reset, false"
  })
  void refusesRepeatOnChangedRowOnlyIfItMayBeResend(
      String library, String ending, boolean expectedRefusal) {
    Caller caller = openConnection(library);
    caller.sendCommands("DB.PUT a draft");
    if (ending.equals("reset")) {
      resetConnection(caller);
    } else if (ending.equals("close")) {
      caller.channel().pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
    caller.channel().advanceTimeBy(1, TimeUnit.SECONDS);
    caller.receiveText();
    editor.sendCommands("DB.PUT a final");

    assertThat(openConnection(library).sendCommands("DB.PUT a draft", "GET a"))
        .startsWith(expectedRefusal ? "-INDETERMINATE" : ":3")
        .endsWith(joinLines(expectedRefusal ? "final" : "draft"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DEL a", "DB.DELETE a", "MSET b 1 a 1", "MULTI;SET b 1;SET a 1;EXEC"})
  void keepsLaterEditAndAcceptsRepeatAfterRefusal(String commands) {
    sendAndReset(commands.split(";"));
    editor.sendCommands("DB.PUT a final");
    Caller caller = openConnection("other");

    assertThat(caller.sendCommands(commands.split(";"))).contains("-INDETERMINATE", "new ID");
    assertThat(editor.sendCommands("GET a")).endsWith(joinLines("final"));
    assertThat(caller.sendCommands(commands.split(";"))).doesNotContain("-");
  }

  @ParameterizedTest
  @CsvSource({"0, 0, -INDETERMINATE", "4, 1, -INDETERMINATE", "4, 2, :", "6, 0, :"})
  void refusesResendAfterRestartWithinRemainingRetention(
      int downtimeMinutes, int uptimeMinutes, String expectedReply, @TempDir Path directory) {
    sendAndReset("DB.PUT a draft");
    ResendIndex index = gateway.registry.getResendIndex();
    index.expireEntries(0);
    new ResendIndexFile(directory, () -> Instant.EPOCH)
        .writeEntries(index.exportEntries(TimeUnit.MINUTES.toNanos(4)));
    var file = new ResendIndexFile(directory, () -> Instant.ofEpochSecond(60L * downtimeMinutes));
    var restarted = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
    restarted.client.putRow("a", "draft");
    restarted.client.putRow("a", "final");

    restarted.registry.getResendIndex().importEntries(file.takeEntries(), 0);
    restarted.registry.getResendIndex().expireEntries(TimeUnit.MINUTES.toNanos(uptimeMinutes));

    assertThat(restarted.openResp(RedisWriteMode.REJECT).sendCommands("DB.PUT a draft"))
        .startsWith(expectedReply);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void ignoresTruncatedFileOfUnconfirmedWrites(@TempDir Path directory) throws IOException {
    sendAndReset("DB.PUT a draft");
    var file = new ResendIndexFile(directory, InstantSource.system());
    file.writeEntries(gateway.registry.getResendIndex().exportEntries(0));
    Path path = directory.resolve("unconfirmed-writes");
    byte[] bytes = Files.readAllBytes(path);

    for (int length = 0; length < bytes.length; length++) {
      Files.write(path, Arrays.copyOf(bytes, length));
      assertThat(file.takeEntries()).isEmpty();
    }
  }

  @Test
  void refusesResendOfWriteThatAnotherGatewayReported() {
    var other = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
    other
        .registry
        .getResendIndex()
        .setLostReplyListener(gateway.registry.getResendIndex()::addLostReply);
    Caller caller = other.openResp(RedisWriteMode.COMMIT);
    caller.sendCommands("CLIENT SETINFO LIB-NAME ioredis", "DB.PUT a draft");
    gateway.client.putRow("a", "draft");
    gateway.client.putRow("a", "final");
    resetConnection(caller);

    assertThat(openConnection("ioredis").sendCommands("DB.PUT a draft"))
        .startsWith("-INDETERMINATE");
  }

  @Test
  void commitsResendOnUnchangedRow() {
    sendAndReset("DB.PUT a 1");

    assertThat(sendAndReset("DB.PUT a 1")).isEqualTo(joinLines(":2"));
    assertThat(sendAndReset("DB.PUT a 1")).isEqualTo(joinLines(":3"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DB.PUT a 2 IFVERSION 1", "DB.DELETE a IFVERSION 1", "DB.PUT b 1 IFVERSION 0"})
  void reportsNoConflictOfResendWithItsOriginal(String command) {
    editor.sendCommands("DB.PUT a 1");
    sendAndReset(command);

    assertThat(sendAndClose("other", command)).startsWith("-INDETERMINATE");
    assertThat(sendAndClose("other", command)).startsWith("-CONFLICT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DB.PUT a 2 IFVERSION 1", "DB.PUT b 1 IFVERSION 0"})
  void reportsConflictWithIdenticalWriteOfOpenOrClosedConnection(String command) {
    editor.sendCommands("DB.PUT a 1");
    Caller winner = openConnection("ioredis");
    winner.sendCommands(command);
    assertThat(sendAndClose("ioredis", command)).startsWith("-CONFLICT");

    winner.channel().pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    assertThat(sendAndClose("ioredis", command)).startsWith("-CONFLICT");
  }

  @Test
  void repeatsConflictOfOriginal() {
    sendAndReset("DB.PUT a 1 IFVERSION 7");

    assertThat(sendAndReset("DB.PUT a 1 IFVERSION 7")).startsWith("-CONFLICT");
  }

  @Test
  void refusesResendThatWouldRevertOwnConditionalWrite() {
    sendAndClose("ioredis", "DB.PUT a 1", "DB.PUT a 2 IFVERSION 1");

    assertThat(sendAndClose("ioredis", "DB.PUT a 1")).startsWith("-INDETERMINATE");
  }

  @ParameterizedTest
  @CsvSource({"DB.PUT a balance=2, -INDETERMINATE", "GET a, :"})
  void refusesResentPartialUpdatesOnlyIfAnotherWriteWasBetweenThem(
      String otherCommand, String expectedReply) {
    gateway.client.hasExactReceipts = false;
    Caller caller = openConnection("ioredis");
    caller.sendCommands("DB.PUT a balance=1");
    editor.sendCommands(otherCommand);
    caller.sendCommands("DB.PUT a owner=Ann");
    caller.channel().pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

    assertThat(sendAndClose("ioredis", "DB.PUT a balance=1", "DB.PUT a owner=Ann"))
        .startsWith(expectedReply);
  }

  @Test
  void doesNotRecreateDeletedRow() {
    sendAndReset("DB.PUT a 1 IFVERSION 0");
    assertThat(sendAndReset("DB.PUT a 1 IFVERSION 0")).startsWith("-INDETERMINATE");
    editor.sendCommands("DB.DELETE a");

    assertThat(sendAndReset("DB.PUT a 1 IFVERSION 0")).startsWith("-INDETERMINATE");
  }

  @ParameterizedTest
  @CsvSource({"redis-py, :3", "other, :3", "ioredis, -INDETERMINATE"})
  void takesLaterRequestAsConfirmationUnlessLibraryMultiplexes(String library, String expected) {
    Caller caller = openConnection(library);
    caller.sendCommands("DB.PUT a 1");
    caller.sendCommands("PING");
    resetConnection(caller);
    editor.sendCommands("DB.PUT a 2");

    assertThat(openConnection(library).sendCommands("DB.PUT a 1")).startsWith(expected);
  }

  @Test
  void acceptsRepeatOnOtherPooledConnection() {
    Caller pooled = openConnection("redis-py");
    openConnection("redis-py").sendCommands("DB.PUT a 1");
    editor.sendCommands("DB.PUT a 2");

    String reply = pooled.sendCommands("DB.PUT a 1");
    pooled.channel().advanceTimeBy(100, TimeUnit.MILLISECONDS);

    assertThat(reply + pooled.receiveText()).isEqualTo(joinLines(":3"));
  }

  @ParameterizedTest
  @CsvSource({"redis-py, true, 2", "ioredis, true, 2", "ioredis, false, 1", "other, true, 1"})
  void refusesFirstCopyThatArrivesAfterItsResendOnlyIfItsLibraryHasClosed(
      String library, boolean endsInput, String expectedValue) {
    Caller older = openConnection(library);
    Caller resender = openConnection(library);
    resender.sendCommands("DB.PUT a 1");
    resender.sendCommands("DB.PUT a 2");
    older.channel().freezeTime();

    older.sendCommands("DB.PUT a 1");
    if (endsInput) {
      older.channel().pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
    older.channel().advanceTimeBy(1, TimeUnit.SECONDS);
    older.receiveText();

    assertThat(editor.sendCommands("GET a")).endsWith(joinLines(expectedValue));
  }

  @ParameterizedTest
  @CsvSource({
    "redis-py, DB.PUT a 1, -UNAVAILABLE",
    "redis-py, DB.PUT a 1 ID x, :",
    "other, DB.PUT a 1, :"
  })
  void refusesWriteWithoutIdThatArrivesWithCloseOfSynchronousLibrary(
      String library, String command, String expectedReply) {
    Caller caller = openConnection(library);
    // Like epoll, this runs no task between the input and its end.
    var inputCloser =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelReadComplete(ChannelHandlerContext context) {
            context
                .fireChannelReadComplete()
                .fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
          }
        };
    caller.channel().pipeline().addFirst(inputCloser);

    assertThat(caller.sendCommands(command)).startsWith(expectedReply);
  }

  @ParameterizedTest
  @CsvSource({"redis-py, true, 0", "ioredis, true, 0", "redis-py, false, 2"})
  void refusesFirstCopyOfResendToAnotherGatewayOnlyIfItsLibraryCloses(
      String library, boolean endsInput, int expectedCommitCount) {
    EmbeddedGateway peer = createPeerGateway();
    Caller older = peer.openResp(RedisWriteMode.REJECT);
    older.sendCommands("CLIENT SETINFO LIB-NAME " + library);
    openConnection(library).sendCommands("DB.PUT a 1", "DB.PUT b 1");
    older.channel().freezeTime();

    older.sendCommands("DB.PUT a 1", "DB.PUT b 1");
    older.channel().advanceTimeBy(50, TimeUnit.MILLISECONDS);
    older.receiveText();
    if (endsInput) {
      older.channel().pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
    older.channel().advanceTimeBy(1, TimeUnit.SECONDS);
    older.receiveText();

    assertThat(peer.client.transactions).hasSize(expectedCommitCount);
  }

  @Test
  void doesNotDelayRepeatOnConnectionThatWasActiveAfterReportOfAnotherGateway() {
    Caller older = createPeerGateway().openResp(RedisWriteMode.REJECT);
    older.sendCommands("CLIENT SETINFO LIB-NAME ioredis");
    openConnection("ioredis").sendCommands("DB.PUT a 1");
    older.channel().freezeTime();
    older.sendCommands("PING");

    assertThat(older.sendCommands("DB.PUT a 1")).isEqualTo(joinLines(":1"));
  }

  @Test
  void doesNotDelayRepeatOnConnectionThatWasActiveAfterOtherOneOpened() {
    Caller older = openConnection("ioredis");
    openConnection("ioredis").sendCommands("DB.PUT a 1");
    older.channel().freezeTime();
    older.sendCommands("PING");

    assertThat(older.sendCommands("DB.PUT a 1")).isEqualTo(joinLines(":2"));
  }

  @Test
  void resolvesOriginalInProgressUnderItsRequestId() {
    gateway.client.paused = true;
    sendAndReset("DB.PUT a 1");
    editor.sendCommands("DB.PUT a 1");
    gateway.client.resume();

    assertThat(editor.receiveText()).startsWith(":");
    assertThat(gateway.client.transactions.get(1).requestId())
        .isEqualTo(gateway.client.transactions.getFirst().requestId());
  }

  @Test
  void acceptsRepeatAfterRetention() {
    sendAndReset("DB.PUT a 1");
    editor.sendCommands("DB.PUT a 2");
    gateway.registry.getResendIndex().expireEntries(0);
    gateway.registry.getResendIndex().expireEntries(Duration.ofMinutes(10).toNanos());

    assertThat(editor.sendCommands("DB.PUT a 1")).isEqualTo(joinLines(":3"));
  }

  @Test
  void refusesResentHttpWrite() {
    String request = "PUT /v1/keys/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n1";
    Caller caller = gateway.openHttp();
    caller.exchange(request);
    resetConnection(caller);
    editor.sendCommands("DB.PUT a 2");

    assertThat(gateway.openHttp().exchange(request)).startsWith("HTTP/1.1 504");
  }

  @Test
  void reportsUnknownOutcomeOfChosenIdDuringOutage() {
    gateway.client.errorForKey = key -> new UnavailableException("the primary is unreachable");

    assertThat(editor.sendCommands("DB.PUT a 1 ID edit-1")).startsWith("-INDETERMINATE");
    assertThat(editor.sendCommands("DB.PUT a 1")).startsWith("-UNAVAILABLE");
  }

  @Test
  void refusesPipelinedSuccessorOfUnresolvedCommitOfItsKey() {
    gateway.client.paused = true;
    editor.sendCommands("DB.PUT a 1 ID first", "DB.PUT a 2 ID second", "DB.PUT b 1 ID third");
    gateway.client.errorForKey = key -> new UnavailableException("the primary is unreachable");
    gateway.client.pendingCalls.removeFirst().run();
    gateway.client.errorForKey = key -> null;
    gateway.client.resume();

    assertThat(editor.receiveText().lines().map(reply -> reply.split(" ", 2)[0]))
        .containsExactly("-INDETERMINATE", "-INDETERMINATE", ":1");
  }

  @Test
  void refusesPipelinedSuccessorOfOverloadedCommitOfItsKey() {
    gateway.client.paused = true;
    editor.sendCommands("DB.PUT a 1 ID first", "DB.PUT a 2 ID second", "DB.PUT b 1 ID third");
    gateway.client.errorForKey = key -> new OverloadedException("full", Duration.ofMillis(1));
    gateway.client.pendingCalls.removeFirst().run();
    gateway.client.errorForKey = key -> null;
    gateway.client.resume();

    assertThat(editor.receiveText().lines().map(reply -> reply.split(" ", 2)[0]))
        .containsExactly("-OVERLOADED", "-OVERLOADED", ":1");
  }

  @ParameterizedTest
  @CsvSource({"ioredis, true, -OVERLOADED", "ioredis, false, :2", "jedis, true, :2"})
  void repeatsOverloadOnceIfItsReplyMayHaveBeenLost(
      String library, boolean reconnects, String expectedReply) {
    Caller caller = openConnection(library);
    gateway.client.errorForKey = key -> new OverloadedException("full", Duration.ofMillis(1));
    caller.sendCommands("DB.PUT a 1 ID first");
    gateway.client.errorForKey = key -> null;
    caller.sendCommands("DB.PUT a 2 ID second");
    Caller resender = reconnects ? openConnection(library) : caller;

    assertThat(resender.sendCommands("DB.PUT a 1 ID first", "DB.PUT a 2 ID second").lines())
        .satisfiesExactly(
            reply -> assertThat(reply).startsWith(expectedReply),
            reply -> assertThat(reply).startsWith(":"));
    assertThat(resender.sendCommands("DB.PUT a 1 ID first")).startsWith(":");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DB.PUT a 1 ID first", "DB.PUT a 1 ID first;DB.PUT a 2 ID second"})
  void commitsResentPipelineInOrderIfNoWriteFollowedItsOverloads(String refusedCommands) {
    Caller caller = openConnection("ioredis");
    sendWhileOverloaded(caller, refusedCommands.split(";"));
    caller.sendCommands("DB.PUT b 1 ID other-key");
    resetConnection(caller);

    assertThat(
            openConnection("ioredis")
                .sendCommands("DB.PUT a 1 ID first", "DB.PUT a 2 ID second", "DB.PUT a 3 ID third"))
        .isEqualTo(joinLines(":2", ":3", ":4"));
  }

  @Test
  void repeatsOverloadWhileLaterWriteOfItsKeyIsInProgress() {
    Caller caller = openConnection("ioredis");
    sendWhileOverloaded(caller, "DB.PUT a 1 ID first");
    gateway.client.paused = true;
    caller.sendCommands("DB.PUT a 2 ID second");

    assertThat(openConnection("ioredis").sendCommands("DB.PUT a 1 ID first"))
        .startsWith("-OVERLOADED");
  }

  @ParameterizedTest
  @CsvSource({"9, -OVERLOADED", "10, :"})
  void repeatsOverloadOnlyWithinRetention(int elapsedMinutes, String expectedReply) {
    sendWriteAfterOverload();
    gateway.registry.getResendIndex().expireEntries(0);
    gateway.registry.getResendIndex().expireEntries(TimeUnit.MINUTES.toNanos(elapsedMinutes));

    assertThat(openConnection("ioredis").sendCommands("DB.PUT a 1 ID first"))
        .startsWith(expectedReply);
  }

  @ParameterizedTest
  @CsvSource({"PING, -OVERLOADED", "QUIT, :", "DB.PUT a 1 ID first, :"})
  void repeatsOverloadOfAnotherGatewayUnlessItsReplyWasRead(
      String lastCommand, String expectedReply) {
    EmbeddedGateway other = createPeerGateway();
    Caller caller = sendWriteAfterOverload();
    caller.sendCommands(lastCommand);
    resetConnection(caller);
    Caller resender = other.openResp(RedisWriteMode.REJECT);

    assertThat(resender.sendCommands("DB.PUT a 1 ID first")).startsWith(expectedReply);
    assertThat(resender.sendCommands("DB.PUT a 1 ID first")).startsWith(":");
  }

  @Test
  void reportsOverloadIfLaterWriteStartsAfterEndOfInput() {
    EmbeddedGateway other = createPeerGateway();
    Caller caller = openConnection("ioredis");
    sendWhileOverloaded(caller, "DB.PUT a 1 ID first");
    gateway.client.paused = true;
    caller.sendCommands("DB.PUT b 1 ID other-key", "DB.PUT a 2 ID second");
    caller.channel().pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    gateway.client.resume();

    assertThat(other.openResp(RedisWriteMode.REJECT).sendCommands("DB.PUT a 1 ID first"))
        .startsWith("-OVERLOADED");
  }

  @ParameterizedTest
  @CsvSource({"9, -OVERLOADED", "10, :"})
  void repeatsOverloadAfterRestartWithinRetention(
      int downtimeMinutes, String expectedReply, @TempDir Path directory) {
    sendWriteAfterOverload();
    new ResendIndexFile(directory, () -> Instant.EPOCH)
        .writeEntries(gateway.registry.getResendIndex().exportEntries(0));
    var file = new ResendIndexFile(directory, () -> Instant.ofEpochSecond(60L * downtimeMinutes));
    var restarted = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);

    restarted.registry.getResendIndex().importEntries(file.takeEntries(), 0);

    assertThat(restarted.openResp(RedisWriteMode.REJECT).sendCommands("DB.PUT a 1 ID first"))
        .startsWith(expectedReply);
  }

  @Test
  void discardsOldestOverloadAboveWriteLimit() {
    Caller caller = sendWriteAfterOverload();
    for (int index = 0; index < ResendIndex.MAX_WRITE_COUNT; index++) {
      sendWhileOverloaded(caller, "DB.PUT b 1 ID edit-" + index);
    }
    caller.sendCommands("DB.PUT b 2 ID last");

    assertThat(gateway.registry.getResendIndex().exportEntries(0))
        .hasSize(ResendIndex.MAX_WRITE_COUNT);
    assertThat(openConnection("ioredis").sendCommands("DB.PUT a 1 ID first")).startsWith(":");
  }

  @ParameterizedTest
  @ValueSource(strings = {"redis-py", "ioredis", "Lettuce", "other"})
  void acceptsEarlierValuesFromOneConnectionPerWrite(String library) {
    for (String command :
        "SET a on;SET a off;SET a on;SET a on;DEL a;SET a off;DEL a".split(";", -1)) {
      assertThat(sendAndClose(library, command)).isIn(joinLines("+OK"), joinLines(":1"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DEL a;SET a 1", "MSET a 1 b 1;DEL a", "DB.PUT c 1 IFVERSION 0;DEL c"})
  void acceptsRerunOfProgramThatWritesKeyTwice(String commands) {
    editor.sendCommands("DB.PUT a 0");
    for (int runIndex = 0; runIndex < 3; runIndex++) {
      assertThat(sendAndClose("ioredis", commands.split(";")))
          .doesNotContain("-")
          .contains(joinLines(":1"));
    }
  }

  @Test
  void countsRowsOfRepeatedDeleteAfterWriteOfOneKey() {
    sendAndClose("redis-py", "DEL a b");
    sendAndClose("redis-py", "SET a 1");

    assertThat(sendAndClose("redis-py", "DEL a b")).isEqualTo(joinLines(":1"));
  }

  @Test
  void keepsEditOfOneKeyWhenResendOfAnotherKeyCommits() {
    sendAndClose("ioredis", "SET a 1", "MSET a 2 b 2");
    editor.sendCommands("DB.PUT b final");

    assertThat(sendAndClose("ioredis", "SET a 1", "MSET a 2 b 2")).contains("-INDETERMINATE");
  }

  @Test
  void refusesRepeatAfterOrderlyCloseOnlyUntilLibraryHasReconnected() {
    sendAndClose("redis-py", "DB.PUT a 1");
    editor.sendCommands("DB.PUT a 2");
    assertThat(sendAndClose("redis-py", "DB.PUT a 1")).startsWith("-INDETERMINATE");
    gateway.registry.getResendIndex().expireEntries(0);
    gateway.registry.getResendIndex().expireEntries(Duration.ofSeconds(6).toNanos());

    assertThat(sendAndClose("redis-py", "DB.PUT a 1")).isEqualTo(joinLines(":3"));
  }

  @Test
  void takesQuitAsConfirmation() {
    openConnection("ioredis").sendCommands("DB.PUT a 1", "QUIT");
    editor.sendCommands("DB.PUT a 2");

    assertThat(sendAndClose("ioredis", "DB.PUT a 1")).isEqualTo(joinLines(":3"));
  }

  @Test
  void acceptsRepeatOfHalfClosedInlineCommand() {
    Caller caller = gateway.openResp(RedisWriteMode.COMMIT);
    gateway.client.paused = true;
    caller.exchange("DB.PUT a 1\n");
    caller.channel().pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    gateway.client.resume();
    editor.sendCommands("DB.PUT a 2");

    assertThat(editor.sendCommands("DB.PUT a 1")).isEqualTo(joinLines(":3"));
  }

  @Test
  void acceptsRepeatIfRowHasSameValueInLaterVersion() {
    sendAndReset("DB.PUT a 1");
    editor.sendCommands("DB.PUT a 1 ID edit-1");

    assertThat(editor.sendCommands("DB.PUT a 1")).isEqualTo(joinLines(":3"));
  }

  @Test
  void withdrawsReportOfSupersededWrite() {
    EmbeddedGateway other = createPeerGateway();
    sendAndClose("ioredis", "SET a on");
    sendAndClose("ioredis", "SET a off");

    assertThat(
            other
                .openResp(RedisWriteMode.COMMIT)
                .sendCommands("CLIENT SETINFO LIB-NAME ioredis", "SET a on"))
        .isEqualTo(joinLines("+OK", "+OK"));
  }

  @Test
  void namesNoRequestIdThatCannotBeRepeated() {
    sendAndReset("DB.PUT a 1");
    editor.sendCommands("DB.PUT a 2");
    assertThat(editor.sendCommands("DB.PUT a 1"))
        .startsWith("-INDETERMINATE")
        .doesNotContain("request_id");

    gateway.client.errorForKey =
        key -> new CommitOutcomeUnknownException("no reply", new UUID(1, 1));
    assertThat(editor.sendCommands("DEL a"))
        .startsWith("-INDETERMINATE")
        .doesNotContain("request_id");
  }

  private EmbeddedGateway createPeerGateway() {
    var peer = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
    gateway
        .registry
        .getResendIndex()
        .setLostReplyListener(peer.registry.getResendIndex()::addLostReply);
    return peer;
  }

  private Caller sendWriteAfterOverload() {
    Caller caller = openConnection("ioredis");
    sendWhileOverloaded(caller, "DB.PUT a 1 ID first");
    assertThat(caller.sendCommands("DB.PUT a 2 ID second")).startsWith(":");
    return caller;
  }

  private void sendWhileOverloaded(Caller caller, String... commands) {
    gateway.client.errorForKey = key -> new OverloadedException("full", Duration.ofMillis(1));
    caller.sendCommands(commands);
    gateway.client.errorForKey = key -> null;
  }

  private String sendAndClose(String library, String... commands) {
    Caller caller = openConnection(library);
    String replies = caller.sendCommands(commands);
    caller.channel().advanceTimeBy(1, TimeUnit.SECONDS);
    replies += caller.receiveText();
    caller.channel().pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    return replies;
  }

  private Caller openConnection(String library) {
    Caller caller = gateway.openResp(RedisWriteMode.COMMIT);
    caller.sendCommands("CLIENT SETINFO LIB-NAME " + library);
    return caller;
  }

  private String sendAndReset(String... commands) {
    Caller caller = openConnection("other");
    String replies = caller.sendCommands(commands);
    resetConnection(caller);
    return replies;
  }

  private static void resetConnection(Caller caller) {
    caller.channel().pipeline().fireExceptionCaught(new IOException("Connection reset"));
  }
}
