package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.resp.RedisWriteMode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replies whose reads complete in another order than that of their commands. */
class ReplyOrderTest {
  private static final String LARGE_VALUE = "x".repeat(1_000_000);
  private static final String HTTP_GET = "GET /v1/keys/a HTTP/1.1\r\nHost: localhost\r\n\r\n";

  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final ScriptedClient client = gateway.client;
  private final Caller caller = gateway.openResp(RedisWriteMode.REJECT);

  @BeforeEach
  void readFirstVersion() {
    client.putRow("a", "1");
    caller.sendCommands("GET a");
  }

  @Test
  void reportsHistoryChangeInFirstReplyWhenLaterCommandDetectsIt() {
    client.paused = true;
    caller.sendCommands("GET a");
    client.historyId++;
    caller.sendCommands("GET a");

    client.resume();

    assertThat(caller.receiveText()).startsWith("-HISTORYCHANGED").endsWith(joinLines("$1", "1"));
  }

  @Test
  void reportsLostCommitToOtherConnectionsOfPool() {
    Caller httpCaller = gateway.openHttp();
    httpCaller.exchange(HTTP_GET);
    gateway.openResp(RedisWriteMode.COMMIT).sendCommands("DB.PUT a 2", "QUIT");
    client.nearCacheKeys.add(Key.of("a"));

    client.forks = List.of(new LogPosition(client.historyId++, 1));

    assertThat(caller.sendCommands("GET a")).startsWith("-HISTORYCHANGED");
    assertThat(caller.sendCommands("GET a")).startsWith("$1");
    assertThat(httpCaller.exchange(HTTP_GET)).startsWith("HTTP/1.1 409");
    assertThat(httpCaller.exchange(HTTP_GET)).startsWith("HTTP/1.1 200");
  }

  @Test
  void reportsLossThatAnotherLoopLearnsDuringNearRead() {
    gateway.openResp(RedisWriteMode.COMMIT).sendCommands("DB.PUT a 2");
    client.nearCacheKeys.add(Key.of("a"));
    client.beforeNearRead =
        () -> {
          client.forks = List.of(new LogPosition(1, 1));
          client.historyId = 2;
        };

    assertThat(caller.sendCommands("GET a")).startsWith("-HISTORYCHANGED");
  }

  @Test
  void rechecksNearHitThatWaitedForEarlierReply() {
    client.nearCacheKeys.add(Key.of("a"));
    client.paused = true;
    caller.sendCommands("GET b", "MGET a");
    client.putRow("a", "2");
    client.stalenessFloor = 2;

    client.resume();

    assertThat(caller.receiveText()).endsWith(joinLines("$1", "2"));
  }

  @Test
  void rechecksNearHitThatWaitedForSocket() {
    client.nearCacheKeys.add(Key.of("a"));
    client.delaysProbeReplies = true;
    Caller slow = gateway.openResp(RedisWriteMode.REJECT);
    slow.sendCommands("MGET a");
    slow.setWritable(false);
    client.resume();
    client.putRow("a", "2");
    client.stalenessFloor = 2;

    slow.setWritable(true);

    assertThat(slow.receiveText()).endsWith(joinLines("$1", "2"));
  }

  @Test
  void rechecksEveryElementWhenExecReplyIsComplete() {
    client.paused = true;
    caller.sendCommands("MULTI", "GET a", "PING", "GET b", "EXEC");
    client.pendingCalls.removeFirst().run();
    client.putRow("a", "2");
    client.stalenessFloor = 2;

    client.resume();

    assertThat(caller.receiveText()).endsWith(joinLines("$1", "2", "+PONG", "$-1"));
    assertThat(gateway.getBufferedBytes()).isZero();
  }

  @Test
  void keepsVersionsInOrderWithinExecReply() {
    client.paused = true;
    caller.sendCommands("MULTI", "GET a", "GET a", "GET a", "EXEC");
    client.pendingCalls.remove(1).run();
    client.putRow("a", "2");

    client.resume();

    assertThat(caller.receiveText()).endsWith(joinLines("$1", "2").repeat(3));
  }

  @Test
  void appliesReplyLimitToWholeExecReply() {
    client.putRow("a", LARGE_VALUE);

    String replies = caller.sendCommands("MULTI", "GET a", "GET a", "GET a", "EXEC");

    assertThat(replies.replace(LARGE_VALUE, "")).containsOnlyOnce("-REJECTED");
    assertThat(gateway.getBufferedBytes()).isZero();
  }

  @Test
  void sendsReadsOfOldestCommandWhileLaterCommandsExceedByteLimit() {
    client.putRow("large", LARGE_VALUE);
    client.putTemplate("view", "a");
    client.paused = true;
    caller.sendCommands("GET a", "GET view", "GET large", "GET large");
    client.pendingCalls.remove(3).run();
    // After a large answer, the window leaves most of these unsent, ahead of the view's part.
    caller.sendCommands("EXISTS" + " a".repeat(10));
    client.pendingCalls.remove(1).run();
    client.pendingCalls.remove(1).run();
    caller.sendCommands("EXISTS" + " a".repeat(1000));

    client.resume();

    assertThat(caller.receiveText().replace(LARGE_VALUE, ""))
        .contains("[1]")
        .endsWith(joinLines(":1000"));
  }
}
