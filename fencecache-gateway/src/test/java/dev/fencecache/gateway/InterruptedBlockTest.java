package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.resp.RedisWriteMode;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code MULTI} block whose connection ends before its {@code EXEC}. */
class InterruptedBlockTest {
  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final Caller caller = gateway.openResp(RedisWriteMode.REJECT);

  @BeforeEach
  void announceLettuce() {
    caller.channel().freezeTime();
    caller.sendCommands("CLIENT SETINFO lib-name Lettuce(spring-data-redis_v4)");
  }

  @Test
  void completesOpenBlockBeforeDrainCompletes() {
    var drained = new AtomicBoolean();
    caller.sendCommands("MULTI", "DB.PUT a 1");

    gateway.registry.drain(() -> drained.set(true));

    assertThat(caller.sendCommands("DB.PUT b 1", "EXEC", "MULTI"))
        .isEqualTo(joinLines("+QUEUED", "*2", ":1", ":1"));
    assertThat(drained).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXEC", "DISCARD"})
  void commitsNoRemainderOfBlockFromEarlierConnection(String lastCommand) {
    caller.sendCommands("DB.PUT b 1", "DB.DELETE c");
    advanceTime(100);

    assertThat(caller.sendCommands(lastCommand).lines())
        .hasSize(3)
        .allMatch(reply -> reply.startsWith("-INDETERMINATE"));
    advanceTime(1000);
    assertThat(gateway.client.transactions).isEmpty();
    assertThat(caller.sendCommands("DB.PUT b 2")).isEqualTo(joinLines(":1"));
  }

  @Test
  void commitsNoWriteThatLettuceResendsAfterExecOfItsBlock() {
    assertThat(caller.sendCommands("DB.PUT b 1", "EXEC", "DB.PUT a 1").lines())
        .hasSize(3)
        .allMatch(reply -> reply.startsWith("-INDETERMINATE"));
    assertThat(gateway.client.transactions).isEmpty();
  }

  @Test
  void commitsWholeBlockThatFollowsRemainder() {
    assertThat(caller.sendCommands("DB.PUT b 1", "EXEC", "MULTI", "DB.PUT c 1", "EXEC"))
        .endsWith(joinLines("*1", ":1"));
  }

  @Test
  void reportsUnknownOutcomeForResentExec() {
    assertThat(caller.sendCommands("EXEC")).startsWith("-INDETERMINATE");
    assertThat(caller.sendCommands("EXEC")).startsWith("-ERR EXEC without MULTI");
  }

  @Test
  void delaysOnlyFirstCommitsOfConnection() {
    caller.sendCommands("DB.PUT a 1");
    advanceTime(200);

    assertThat(caller.sendCommands("DB.PUT a 2")).endsWith(joinLines(":2"));
  }

  @Test
  void releasesFirstCommitWhenReadFollows() {
    assertThat(caller.sendCommands("DB.PUT a 1", "GET a")).isEqualTo(joinLines(":1", "$1", "1"));
  }

  @Test
  void answersFirstCommitWhenInputEnds() {
    caller.sendCommands("DB.PUT a 1");
    caller.channel().pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

    assertThat(caller.receiveText()).isEqualTo(joinLines(":1"));
  }

  @Test
  void commitsNoSlowRemainderOfBlockThatThisGatewaySawInterrupted() {
    caller.sendCommands("MULTI", "DB.PUT a 1");
    caller.channel().pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    Caller reconnected = gateway.openResp(RedisWriteMode.REJECT);
    reconnected.channel().freezeTime();
    reconnected.sendCommands("CLIENT SETINFO lib-name Lettuce", "DB.PUT b 1");
    reconnected.channel().advanceTimeBy(20, TimeUnit.SECONDS);

    assertThat(reconnected.receiveText()).isEmpty();
    assertThat(reconnected.sendCommands("EXEC")).startsWith("-INDETERMINATE");
    assertThat(gateway.client.transactions).isEmpty();
  }

  @Test
  void refusesDelayedCommitAfterLaterWriteOfItsKey() {
    interruptBlock("Lettuce");
    Caller delayed = openConnection("Lettuce");
    delayed.sendCommands("DB.PUT a old", "DB.PUT b old", "DB.PUT c old");
    delayed.channel().advanceTimeBy(5, TimeUnit.SECONDS);
    delayed.channel().runPendingTasks();
    Caller other = openConnection("Jedis");
    other.sendCommands("DB.PUT b new");

    delayed.channel().advanceTimeBy(25, TimeUnit.SECONDS);

    assertThat(delayed.receiveText()).matches(":\\d+\r\n-UNAVAILABLE .*\r\n:\\d+\r\n");
    assertThat(other.sendCommands("GET b")).isEqualTo(joinLines("$3", "new"));
    assertThat(delayed.sendCommands("DB.PUT b newest")).startsWith(":");
  }

  @Test
  void commitsBrieflyDelayedWriteAfterConcurrentWriteOfItsKey() {
    interruptBlock("Lettuce");
    Caller delayed = openConnection("Lettuce");
    delayed.sendCommands("DB.PUT b 1");
    openConnection("Jedis").sendCommands("DB.PUT b 2");

    assertThat(delayed.sendCommands("GET b")).isEqualTo(joinLines(":2", "$1", "1"));
  }

  @Test
  void delaysFirstCommitOnlyBrieflyLongAfterInterruption() {
    caller.sendCommands("MULTI", "DB.PUT a 1");
    caller.channel().pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    Caller pooled = gateway.openResp(RedisWriteMode.REJECT);
    pooled.channel().advanceTimeBy(31, TimeUnit.SECONDS);
    pooled.channel().runPendingTasks();
    String replies = pooled.sendCommands("CLIENT SETINFO lib-name Lettuce", "DB.PUT b 1");
    pooled.channel().advanceTimeBy(1, TimeUnit.SECONDS);

    assertThat(replies + pooled.receiveText()).isEqualTo(joinLines("+OK", ":1"));
  }

  @Test
  void refusesRemainderOfIoredisBlockWithoutWaitingForExec() {
    interruptBlock("ioredis");
    Caller reconnected = openConnection("ioredis");

    assertThat(reconnected.sendCommands("DB.PUT b 1", "DB.PUT c 1").lines())
        .hasSize(2)
        .allMatch(reply -> reply.startsWith("-INDETERMINATE"));
    reconnected.channel().advanceTimeBy(200, TimeUnit.MILLISECONDS);
    reconnected.channel().runPendingTasks();
    assertThat(reconnected.sendCommands("DB.PUT d 1")).isEqualTo(joinLines(":1"));
  }

  @Test
  void commitsWholeIoredisBlockAfterInterruption() {
    interruptBlock("ioredis");

    assertThat(openConnection("ioredis").sendCommands("MULTI", "DB.PUT a 1", "EXEC"))
        .endsWith(joinLines("*1", ":1"));
  }

  @ParameterizedTest
  @CsvSource({"Lettuce, ioredis", "ioredis, Lettuce"})
  void ignoresInterruptedBlockOfOtherLibrary(String interruptedLibrary, String library) {
    interruptBlock(interruptedLibrary);
    Caller other = openConnection(library);
    String replies = other.sendCommands("DB.PUT b 1");
    other.channel().advanceTimeBy(200, TimeUnit.MILLISECONDS);

    assertThat(replies + other.receiveText()).isEqualTo(joinLines(":1"));
  }

  private void interruptBlock(String library) {
    Caller interrupted = openConnection(library);
    interrupted.sendCommands("MULTI", "DB.PUT a 1");
    interrupted.channel().pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
  }

  private Caller openConnection(String library) {
    Caller connection = gateway.openResp(RedisWriteMode.REJECT);
    connection.channel().freezeTime();
    connection.sendCommands("CLIENT SETINFO lib-name " + library);
    return connection;
  }

  private void advanceTime(long durationMillis) {
    caller.channel().advanceTimeBy(durationMillis, TimeUnit.MILLISECONDS);
    caller.channel().runPendingTasks();
  }
}
