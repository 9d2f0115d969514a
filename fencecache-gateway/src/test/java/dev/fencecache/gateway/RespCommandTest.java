package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.resp.RedisWriteMode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RespCommandTest {
  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final ScriptedClient client = gateway.client;
  private final Caller caller = gateway.openResp(RedisWriteMode.REJECT);

  @Test
  void readsAndCommitsRows() {
    assertThat(
            caller.sendCommands(
                "db.put a \0\r\n permit " + client.drawPermit(),
                "get a",
                "MGET a b",
                "EXISTS a b a",
                "DB.DELETE a PERMIT " + client.drawPermit(),
                "DB.GET a"))
        .isEqualTo(
            joinLines(
                ":1", "$3", "\0\r\n", "*2", "$3", "\0\r\n", "$-1", ":2", ":2", "*4", "$-1", ":0",
                ":1", "$3", "1@2"));
  }

  @Test
  void parsesInputThatArrivesByteByByte() {
    String input =
        EmbeddedGateway.encodeCommands("DB.PUT a  PERMIT " + client.drawPermit(), "GET a")
            + "\r\nPING\n";
    var output = new StringBuilder();

    input
        .chars()
        .forEach(character -> output.append(caller.exchange(Character.toString(character))));

    assertThat(output).hasToString(joinLines(":1", "$0", "", "+PONG"));
  }

  @Test
  void switchesProtocolOnlyForRepliesAfterHello() {
    client.paused = true;
    caller.sendCommands("GET a", "HELLO 3", "GET a", "HELLO 4");
    client.resume();

    assertThat(caller.receiveText())
        .startsWith(joinLines("$-1", "%7"))
        .contains(joinLines("proto", ":3"))
        .endsWith(joinLines("*0", "_", "-NOPROTO unsupported protocol version"));
  }

  @Test
  void passesReadOptionsToClient() {
    assertThat(caller.sendCommands("DB.GET a maxstale 250 TOKEN 1@7 PRIMARY"))
        .endsWith(joinLines("1@7"));
    assertThat(client.requirements)
        .containsExactly(new ReadRequirement(250_000_000, true, 0, new LogPosition(1, 7)));
  }

  @ParameterizedTest
  @CsvSource({
    "GET, -ERR wrong number of arguments for 'get'",
    "DB.PUT a, -ERR wrong number",
    "DB.PUT a 1 EX 5, -ERR unknown option",
    "DB.PUT a 1 IFVERSION -1, -ERR IFVERSION='-1'",
    "DB.PUT a 1 IFVERSION 9999999999999999999, -ERR IFVERSION=",
    "DB.PUT a 1 IFVERSION 5, -CONFLICT",
    "DB.PUT a 1 PERMIT 7, -ERR the permit with length=1 is malformed",
    "DB.PERMIT 0, -ERR count='0' must be an integer between 1 and 1000",
    "DB.PERMIT 1001, -ERR count='1001'",
    "DB.COMMIT PUT a 1, -ERR the permit",
    "DB.PUT  1, -ERR key_bytes=0",
    "DB.GET a MAXSTALE 5001, -ERR MAXSTALE='5001' must be an integer between 0 and 5000",
    "DB.GET a TOKEN x, -BADTOKEN",
    "FLUSHALL, -ERR unknown command 'flushall'",
    "CLIENT TRACKING ON, -ERR CLIENT TRACKING",
    "SELECT 1, -ERR DB index",
    "EXEC, -ERR EXEC without MULTI"
  })
  void refusesInvalidCommandOnOpenConnection(String command, String expectedPrefix) {
    assertThat(caller.sendCommands(command, "PING"))
        .startsWith(expectedPrefix)
        .endsWith("\r\n+PONG\r\n")
        .hasLineCount(2);
    assertThat(client.transactions).isEmpty();
  }

  @Test
  void keepsUntrustedTextOnOneErrorLine() {
    client.errorForKey = key -> new UnavailableException("key=" + key);

    assertThat(caller.sendCommands("x\r\n+OK", "GET y\r\n+OK")).hasLineCount(2);
  }

  @Test
  void reportsRefusalOfOneKeyAsErrorInsteadOfNull() {
    client.errorForKey =
        key ->
            key.equals(Key.of("b")) ? new OverloadedException("full", Duration.ofMillis(40)) : null;

    assertThat(caller.sendCommands("MGET a b", "EXISTS b", "GET a"))
        .isEqualTo(
            joinLines(
                "-OVERLOADED retry_after_ms=40 full", "-OVERLOADED retry_after_ms=40 full", "$-1"));
  }

  @Test
  void readsNoFurtherKeyOfCommandAfterOneHasFailed() {
    client.errorForKey = _ -> new OverloadedException("full", Duration.ofMillis(40));

    assertThat(caller.sendCommands("MGET a b c")).startsWith("-OVERLOADED");
    assertThat(client.requirements).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET a 1",
        "SETEX a 5 1",
        "MSET a 1",
        "GETSET a 1",
        "GETDEL a",
        "DEL a",
        "UNLINK a",
        "EXPIRE a 0"
      })
  void refusesCacheAsideWritesByDefault(String command) {
    assertThat(caller.sendCommands(command)).startsWith("-ERR").contains("DB.PERMIT");
    assertThat(client.transactions).isEmpty();
  }

  @Test
  void discardsFillsAndEvictionsInIgnoreMode() {
    client.putRow("a", "0");

    assertThat(
            gateway
                .openResp(RedisWriteMode.IGNORE)
                .sendCommands("SET a 1 PX 5", "UNLINK a", "GETEX a EX 5", "SET lock 1 NX"))
        .startsWith(joinLines("+OK", ":0", "$1", "0") + "-ERR");
    assertThat(client.transactions).isEmpty();
  }

  @Test
  void commitsOnlyWritesWithoutExpiryInCommitMode() {
    Caller committer = gateway.openResp(RedisWriteMode.COMMIT);

    assertThat(committer.sendCommands("SET a 1", "MSET b 1 c 1 b 2", "DEL c c"))
        .isEqualTo(joinLines("+OK", "+OK", ":1"));
    assertThat(committer.sendCommands("SET a 2 EX 5", "SETEX a 5 2", "EXPIRE a 0").lines())
        .hasSize(3)
        .allMatch(line -> line.startsWith("-ERR"));
    assertThat(committer.sendCommands("MGET a b c"))
        .isEqualTo(joinLines("*3", "$1", "1", "$1", "2", "$-1"));
  }

  @Test
  void runsMultiBlockOfReads() {
    client.putRow("a", "1");

    assertThat(caller.sendCommands("MULTI", "GET a", "PING", "EXEC"))
        .isEqualTo(joinLines("+OK", "+QUEUED", "+QUEUED", "*2", "$1", "1", "+PONG"));
  }

  @Test
  void separatesReadAndCommitCredentials() {
    Caller guest =
        new EmbeddedGateway(EmbeddedGateway.AUTHENTICATED).openResp(RedisWriteMode.COMMIT);

    assertThat(guest.sendCommands("GET a", "HELLO 3", "INFO").lines())
        .hasSize(3)
        .allMatch(line -> line.startsWith("-NOAUTH"));
    assertThat(guest.sendCommands("AUTH ", "HELLO 3 AUTH default x").lines())
        .hasSize(2)
        .allMatch(line -> line.startsWith("-WRONGPASS"));
    assertThat(guest.sendCommands("AUTH reader", "GET a")).isEqualTo(joinLines("+OK", "$-1"));
    assertThat(guest.sendCommands("DB.PUT a 1", "DEL a", "DB.PERMIT").lines())
        .hasSize(3)
        .allMatch(line -> line.startsWith("-NOPERM"));
    assertThat(guest.sendCommands("HELLO 3 AUTH default writer", "DB.PUT a 1"))
        .endsWith(joinLines("*0", ":1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POST / HTTP/1.1\r\nHost: localhost\r\n",
        "\026\003\001\002\000",
        "\000\003",
        "*1\r\n+x",
        "*-1",
        "*1\r\n$1\r\nab",
        "*99999999999"
      })
  void closesConnectionBeforeCommandThatFollowsAnotherProtocol(String prefix) {
    assertThat(caller.exchange(prefix + "\r\nDB.PUT a 1 PERMIT " + client.drawPermit() + "\r\n"))
        .startsWith("-ERR Protocol error")
        .hasLineCount(1);
    assertThat(caller.isOpen()).isFalse();
    assertThat(client.transactions).isEmpty();
  }

  @Test
  void refusesQuotedInlineArgument() {
    assertThat(caller.exchange("DB.PUT a \"1\"\r\n")).startsWith("-ERR").contains("quoted");
    assertThat(client.transactions).isEmpty();
  }
}
