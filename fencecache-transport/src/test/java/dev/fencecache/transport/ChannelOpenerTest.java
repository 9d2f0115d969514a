package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChannelOpenerTest extends TransportFixture {
  /** An asynchronous dependent of the attempt would let its thread run the other dependents. */
  @Test
  void completesEveryAttemptOnTheTargetEventLoop() {
    startServer(settings);
    var member = new Member("cache-1", Role.CACHE, "localhost", port);
    NettyRuntime client = startRuntime("client-1", settings);
    Set<Thread> threads = ConcurrentHashMap.newKeySet();

    client
        .call(
            () -> {
              var attempt = client.opener.connectChannel(member, null, client.getEventLoop());
              Runnable slowDependent =
                  () -> {
                    threads.add(Thread.currentThread());
                    LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
                  };
              CompletableFuture<Void> first = attempt.thenRun(slowDependent);
              return CompletableFuture.allOf(first, attempt.thenRun(slowDependent));
            })
        .join();

    assertThat(threads).containsExactly(client.call(Thread::currentThread));
  }

  @Test
  void reportsNoInternalErrorWhenClosedDuringConnectionAttempts() {
    startServer(settings);
    var member = new Member("cache-1", Role.CACHE, "127.0.0.1", port);
    NettyRuntime client = startRuntime("client-1", settings);
    var attempts =
        Stream.generate(() -> client.opener.connectChannel(member, null, client.getEventLoop()))
            .limit(50)
            .collect(Collectors.toCollection(ArrayList::new));

    client.opener.close().awaitUninterruptibly();
    attempts.add(client.opener.connectChannel(member, null, client.getEventLoop()));

    assertThat(attempts)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .extracting(attempt -> attempt.handle((channel, error) -> error).join())
        .isNotEmpty()
        .hasOnlyElementsOfType(IOException.class);
  }

  @Test
  void acceptsWholeBacklogBeforeRunningAnyTask() throws IOException {
    server = startRuntime("gateway-1", settings);
    var acceptedCount = new AtomicInteger();
    var countAtFirstTask = new CompletableFuture<Integer>();
    Channel listener =
        server.opener.bindListener(
            ANY_PORT,
            channel -> {
              acceptedCount.incrementAndGet();
              channel.eventLoop().execute(() -> countAtFirstTask.complete(acceptedCount.get()));
            });
    var address = (InetSocketAddress) listener.localAddress();
    var loopBlocked = new CompletableFuture<Void>();
    var loopRelease = new CompletableFuture<Void>();
    listener
        .eventLoop()
        .execute(
            () -> {
              loopBlocked.complete(null);
              loopRelease.join();
            });
    loopBlocked.join();

    try {
      for (int index = 0; index < 40; index++) {
        new Socket(address.getAddress(), address.getPort()).close();
      }
    } finally {
      loopRelease.complete(null);
    }

    // The kernel can still be completing the last connections.
    assertThat(countAtFirstTask.join()).isGreaterThan(20);
  }
}
