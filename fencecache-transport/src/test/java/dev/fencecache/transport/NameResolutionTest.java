package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.ControlMessage.Ping;
import dev.fencecache.core.message.ControlMessage.Pong;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class NameResolutionTest extends TransportFixture {
  private static final int DEAD_HOST_COUNT = 20;
  private static final int ATTEMPTS_PER_HOST = 3;

  @Test
  void connectsWhileTheLookupsOfDeadHostsBlock() throws Exception {
    startServer(settings);
    var lookupEnd = new CompletableFuture<Void>();
    var deadLookupCount = new AtomicInteger();
    NameResolver.Lookup lookup =
        host -> {
          if (host.equals("healthy")) {
            return ANY_PORT.getAddress();
          }
          deadLookupCount.incrementAndGet();
          lookupEnd.join();
          throw new UnknownHostException(host);
        };
    var events = new LinkedBlockingQueue<Object>();
    var handler =
        new ConnectionHandler() {
          @Override
          public void onMessage(Connection connection, Message message) {
            events.add(message);
          }

          @Override
          public void onClose(Connection connection) {
            events.add(String.valueOf(connection.getCloseReason()));
          }
        };
    try (var client = new NettyRuntime("client-1", settings, new Metrics(), lookup)) {
      client.execute(
          () -> {
            for (int index = 0; index < ATTEMPTS_PER_HOST * DEAD_HOST_COUNT; index++) {
              client.connect(
                  new Member("cache-2", Role.CACHE, "dead-" + index % DEAD_HOST_COUNT, port),
                  handler);
            }
            client
                .connect(new Member("cache-1", Role.CACHE, "healthy", port), handler)
                .send(new Ping(1));
          });
      assertThat(events.take()).isEqualTo(new Pong(1, 0));

      lookupEnd.complete(null);
      for (int index = 0; index < ATTEMPTS_PER_HOST * DEAD_HOST_COUNT; index++) {
        assertThat(events.take()).asString().contains("UnknownHostException: dead-");
      }
      assertThat(deadLookupCount).hasValue(DEAD_HOST_COUNT);
    }
  }
}
