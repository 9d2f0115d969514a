package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.Permission;
import io.netty.channel.epoll.Epoll;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InlineTaskTest {
  private static final int THREAD_COUNT = 3;
  private static final int REQUESTS_PER_THREAD = 1000;

  private final NettyRuntime client =
      new NettyRuntime("client-1", TransportSettings.createDefault());
  private final NettyRuntime server =
      new NettyRuntime(
          "cache-1",
          TransportSettings.createDefault()
              .withAccessPolicy(
                  AccessPolicy.NONE.withGrant(AccessPolicy.ANONYMOUS, Permission.READ)));
  private int eventCount;

  @BeforeEach
  void startEventLoop() {
    assumeTrue(Epoll.isAvailable());
    client.execute(() -> {});
  }

  @AfterEach
  void closeRuntimes() {
    client.close();
    server.close();
  }

  @Test
  void sendsFromCallingThreadsAndExcludesOtherEvents() {
    int port =
        server
            .listen(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                (source, ping) -> source.send(new ControlMessage.Pong(ping.callId())))
            .getPort();
    var replies = new Semaphore(0);
    Connection connection =
        client.call(
            () ->
                client.connect(
                    new Member("cache-1", Role.CACHE, "localhost", port),
                    (source, pong) -> {
                      countEvent();
                      replies.release();
                    }));
    Runnable sender =
        () -> {
          for (int count = 0; count < REQUESTS_PER_THREAD; count++) {
            runInline(
                () -> {
                  countEvent();
                  connection.send(new ControlMessage.Ping(1));
                });
            replies.acquireUninterruptibly();
          }
        };

    IntStream.range(0, THREAD_COUNT)
        .mapToObj(index -> CompletableFuture.runAsync(sender, task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(client.call(() -> eventCount)).isEqualTo(2 * THREAD_COUNT * REQUESTS_PER_THREAD);
  }

  @Test
  void runsTimersAndTasksOfInlineTaskOnTheLoopThread() {
    Thread loopThread = client.call(Thread::currentThread);
    for (int count = 0; count < 500; count++) {
      var timerThread = new CompletableFuture<Thread>();
      runInline(() -> client.schedule(10_000, () -> timerThread.complete(Thread.currentThread())));
      assertThat(timerThread.join()).isSameAs(loopThread);

      var taskThread = new CompletableFuture<Thread>();
      runInline(() -> client.execute(() -> taskThread.complete(Thread.currentThread())));
      assertThat(taskThread.join()).isSameAs(loopThread);
    }
  }

  @Test
  void refusesTaskWhileLoopIsBusyAndAfterClose() {
    var started = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    client.execute(
        () -> {
          started.complete(client.tryRunInline(this::countEvent));
          released.join();
        });

    assertThat(started.join()).isFalse();
    assertThat(client.tryRunInline(this::countEvent)).isFalse();
    released.complete(true);
    client.close();
    assertThat(client.tryRunInline(this::countEvent)).isFalse();
  }

  @Test
  void continuesLoopAfterInlineTaskThrows() {
    assertThatThrownBy(() -> runInline(() -> Integer.parseInt("text")))
        .isInstanceOf(NumberFormatException.class);

    assertThat(client.call(() -> true)).isTrue();
  }

  private void runInline(Runnable task) {
    while (!client.tryRunInline(task)) {
      LockSupport.parkNanos(1000);
    }
  }

  /** Loses counts unless the events exclude each other. */
  private void countEvent() {
    int previousCount = eventCount;
    LockSupport.parkNanos(1000);
    eventCount = previousCount + 1;
  }
}
