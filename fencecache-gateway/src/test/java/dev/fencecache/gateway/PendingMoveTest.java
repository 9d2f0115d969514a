package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.connection.MoveRequests;
import dev.fencecache.gateway.resp.RedisWriteMode;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

/** A pending command's callback runs on the loop that started it, so the connection stays there. */
class PendingMoveTest {
  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final Caller caller = gateway.openResp(RedisWriteMode.REJECT);
  private final EventLoop targetLoop = new EmbeddedChannel().eventLoop();

  @Test
  void movesOnlyAfterPendingCommandIsAnswered() {
    gateway.client.putRow("a", "1");
    caller.exchange("PING\r\n".repeat(100));
    gateway.client.paused = true;
    MoveRequests.requestMove(
        gateway.registry, gateway.registry.getTotals().createRegistry(gateway.client, targetLoop));

    assertThat(caller.sendCommands("GET a")).isEmpty();
    assertThat(caller.channel().eventLoop()).isNotSameAs(targetLoop);

    gateway.client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines("$1", "1"));
    assertThat(caller.channel().eventLoop()).isSameAs(targetLoop);
  }
}
