package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.runtime.Connection;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with the connections' own event loop blocked. */
class PooledConnectionTest {
  private static final CacheMessage.Hit LARGE_HIT =
      new CacheMessage.Hit(1, new Answer(1, new byte[1 << 20], 1, 1, 1));

  private final NettyRuntime loop = new NettyRuntime("cache-1", TransportSettings.createDefault());
  private final Semaphore loopBlocker = new Semaphore(0);
  private final AtomicLong poolQueuedBytes = new AtomicLong();
  private final List<Object> sentMessages = new ArrayList<>();

  @BeforeEach
  void blockLoop() {
    loop.execute(loopBlocker::acquireUninterruptibly);
  }

  @AfterEach
  void closeLoop() {
    loopBlocker.release();
    loop.close();
  }

  @Test
  void isNotWritableUntilItsLoopHasTakenItsValues() {
    Connection connection = createConnection();

    connection.send(LARGE_HIT);

    assertThat(connection.isWritable()).isFalse();
    assertThat(createConnection().isWritable()).isTrue();
    loopBlocker.release();
    assertThat(loop.call(connection::isWritable)).isTrue();
  }

  @Test
  void isNotWritableWhileOtherConnectionsHaveQueuedTooMuch() {
    for (int count = 0; count < 32; count++) {
      createConnection().send(LARGE_HIT);
    }

    assertThat(createConnection().isWritable()).isFalse();
  }

  @Test
  void passesCallOnItsLoopToSocketAtOnceAfterQueuedCalls() throws Exception {
    Connection connection = createConnection();
    var pong = new ControlMessage.Pong(2, 0);
    var sentWithinTurn =
        new FutureTask<>(
            () -> {
              connection.send(pong);
              return List.copyOf(sentMessages);
            });
    loop.execute(sentWithinTurn);
    connection.send(LARGE_HIT);

    loopBlocker.release();

    // Only then does the socket's backpressure stop the requests that follow in this turn.
    assertThat(sentWithinTurn.get()).containsExactly(LARGE_HIT, pong);
    assertThat(loop.call(sentMessages::size)).isEqualTo(2);
  }

  /** Returns a connection whose socket is always writable. */
  private Connection createConnection() {
    var connection =
        new PooledConnection(loop, new StateLock(), poolQueuedBytes, (source, message) -> {});
    connection.setDelegate(
        (Connection)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Connection.class},
                (proxy, method, arguments) ->
                    !method.getName().equals("send") || sentMessages.add(arguments[0])));
    return connection;
  }
}
