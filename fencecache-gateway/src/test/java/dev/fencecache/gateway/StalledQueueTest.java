package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.data.Key;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.resp.RedisWriteMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Commits wait behind a blocked commit while another connection writes one of their keys. */
class StalledQueueTest {
  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final Caller stalled = gateway.openResp(RedisWriteMode.REJECT);
  private final Caller other = gateway.openResp(RedisWriteMode.REJECT);

  @BeforeEach
  void freezeTime() {
    stalled.channel().freezeTime();
  }

  @Test
  void refusesOnlyOvertakenCommitAfterTimeout() {
    overtakeQueuedCommit();

    failBlockedCommit();

    assertThat(stalled.receiveText()).matches("(-UNAVAILABLE .*\r\n){2}:\\d+\r\n");
    assertThat(other.sendCommands("GET a")).isEqualTo(joinLines("$3", "new"));
    assertThat(stalled.sendCommands("DB.PUT a newest")).startsWith(":");
  }

  @Test
  void commitsWriteThatArrivedAfterOtherConnectionsWrite() {
    overtakeQueuedCommit();
    stalled.sendCommands("DB.PUT a newest");

    failBlockedCommit();

    assertThat(other.sendCommands("GET a")).isEqualTo(joinLines("$6", "newest"));
  }

  @Test
  void commitsOvertakenWriteIfNoCommitTimedOut() {
    overtakeQueuedCommit();

    gateway.client.resume();

    assertThat(stalled.receiveText()).matches("(:\\d+\r\n){3}");
  }

  @Test
  void refusesOnlyOvertakenCommitBehindFullQueueAfterTimeout() {
    overtakeCommitBehind("GET c", 300);

    failBlockedCommit();

    assertThat(receiveReplies()).containsPattern("\\$-1\r\n-UNAVAILABLE .*\r\n:\\d+\r\n$");
    assertThat(other.sendCommands("GET a")).isEqualTo(joinLines("$3", "new"));
    assertThat(stalled.sendCommands("DB.PUT a newest")).startsWith(":");
  }

  @Test
  void commitsOvertakenWriteBehindFullQueueIfNoCommitTimedOut() {
    overtakeCommitBehind("GET c", 300);

    gateway.client.resume();

    assertThat(receiveReplies()).doesNotContain("UNAVAILABLE").containsPattern("(:\\d+\r\n){2}$");
  }

  @Test
  void refusesNoCommitBeyondBacklogLimit() {
    overtakeCommitBehind("DB.PUT a 1", 17_000);

    failBlockedCommit();

    assertThat(receiveReplies().lines().skip(16_900))
        .isNotEmpty()
        .allMatch(line -> line.startsWith(":"));
    assertThat(other.sendCommands("GET a")).isEqualTo(joinLines("$3", "old"));
  }

  private void overtakeQueuedCommit() {
    overtakeCommitBehind("GET c", 0);
  }

  private void overtakeCommitBehind(String command, int commandCount) {
    var commands = new ArrayList<>(List.of("DB.PUT locked 1", "DB.PUT a old", "DB.PUT b old"));
    commands.addAll(1, Collections.nCopies(commandCount, command));
    gateway.client.paused = true;
    stalled.sendCommands(commands.toArray(String[]::new));
    runTimers();
    gateway.client.paused = false;
    other.sendCommands("DB.PUT a new");
  }

  private String receiveReplies() {
    String replies = stalled.receiveText();
    runTimers();
    return replies + stalled.receiveText();
  }

  private void runTimers() {
    for (int index = 0; index < 4; index++) {
      stalled.channel().advanceTimeBy(500, TimeUnit.MILLISECONDS);
      stalled.channel().runPendingTasks();
    }
  }

  private void failBlockedCommit() {
    gateway.client.errorForKey =
        key -> key.equals(Key.of("locked")) ? new UnavailableException("timeout") : null;
    gateway.client.resume();
  }
}
