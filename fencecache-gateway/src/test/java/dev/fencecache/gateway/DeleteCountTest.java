package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.resp.RedisWriteMode;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In commit mode, {@code DEL} returns the number of rows that existed, as in Redis. */
class DeleteCountTest {
  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final ScriptedClient client = gateway.client;
  private final Caller caller = gateway.openResp(RedisWriteMode.COMMIT);

  @Test
  void countsEachExistingRowOnce() {
    assertThat(caller.sendCommands("MSET a 1 b 1 c 1", "DEL a a x b", "UNLINK c", "DEL a", "GET b"))
        .isEqualTo(joinLines("+OK", ":2", ":1", ":0", "$-1"));
  }

  @Test
  void countsRowForOnlyOneOfTwoConcurrentCallers() {
    client.putRow("a", "1");
    Caller otherCaller = gateway.openResp(RedisWriteMode.COMMIT);
    client.paused = true;
    caller.sendCommands("DEL a");
    otherCaller.sendCommands("DEL a");

    client.resume();

    assertThat(caller.receiveText() + otherCaller.receiveText()).isEqualTo(joinLines(":1", ":0"));
  }

  @Test
  void countsRowThatIsCreatedAfterTheRead() {
    client.paused = true;
    caller.sendCommands("DEL a");
    client.pendingCalls.removeFirst().run();
    client.putRow("a", "1");

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines(":1"));
    assertThat(client.requirements.getLast().primaryOnly()).isTrue();
  }

  @Test
  void commitsNothingIfRowChangesDuringEveryAttempt() {
    client.paused = true;
    caller.sendCommands("DEL a");

    while (!client.pendingCalls.isEmpty()) {
      client.pendingCalls.removeFirst().run();
      client.putRow("a", "1");
    }

    assertThat(caller.receiveText()).startsWith("-OVERLOADED").contains("DB.DELETE");
    assertThat(client.transactions).isEmpty();
  }

  @Test
  void commitsNothingIfReadFails() {
    client.errorForKey =
        key -> key.equals(Key.of("b")) ? new FreshnessUnprovenException("no probe") : null;

    assertThat(caller.sendCommands("DEL a b c", "PING"))
        .startsWith("-UNAVAILABLE")
        .endsWith(joinLines("+PONG"));
    assertThat(client.transactions).isEmpty();
  }

  @Test
  void countsRowsOfLargestTransaction() {
    client.putRow("7", "1");
    String keys =
        IntStream.range(0, Limits.MAX_TRANSACTION_ROW_COUNT)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(" "));

    assertThat(caller.sendCommands("DEL " + keys)).isEqualTo(joinLines(":1"));
  }
}
