package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The server needs at least 5 ms for each request, and peers keep several in progress. */
class BacklogReportTest extends TransportFixture {
  private static final int CONCURRENCY = 8;

  @BeforeEach
  void startSlowServer() {
    server = startRuntime("cache-1", settings);
    port =
        server
            .listen(
                ANY_PORT,
                (connection, message) -> {
                  connection.send(new ControlMessage.Pong(message.callId(), 0));
                  connection.flush();
                  LockSupport.parkNanos(5_000_000);
                })
            .getPort();
  }

  @Test
  void reportsABacklog() throws InterruptedException {
    Peer peer = startPeer(true);

    Object event = peer.events.take();
    while (event instanceof ControlMessage.Pong) {
      event = peer.exchange(createGet(true));
    }

    assertThat(event).isInstanceOf(CacheMessage.Backlog.class);
  }

  @Test
  void sendsOnlyRepliesToAPeerThatAcceptsNoBacklog() throws InterruptedException {
    Peer peer = startPeer(false);

    for (int count = 0; count < 10 * CONCURRENCY; count++) {
      assertThat(peer.exchange(createGet(false))).isInstanceOf(ControlMessage.Pong.class);
    }
  }

  private Peer startPeer(boolean acceptsBacklog) {
    var peer = new Peer(settings);
    for (int count = 0; count < CONCURRENCY; count++) {
      peer.send(createGet(acceptsBacklog));
    }
    return peer;
  }

  private static CacheMessage.Get createGet(boolean acceptsBacklog) {
    return new CacheMessage.Get(
        1, Key.of("a"), 1, 1, 1, /* hitOnly= */ false, /* awaitsStream= */ false, acceptsBacklog);
  }
}
