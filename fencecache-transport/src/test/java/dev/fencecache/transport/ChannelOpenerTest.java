package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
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
}
