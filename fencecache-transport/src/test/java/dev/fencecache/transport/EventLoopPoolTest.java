package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.ControlMessage.Ping;
import dev.fencecache.core.message.ControlMessage.Pong;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.core.runtime.Timer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class EventLoopPoolTest {
  private static final int LOOP_COUNT = 3;
  private static final TransportSettings SETTINGS =
      TransportSettings.createDefault()
          .withAccessPolicy(AccessPolicy.NONE.withGrant(AccessPolicy.ANONYMOUS, Permission.READ));

  private final NettyRuntime server = new NettyRuntime("cache-1", SETTINGS);
  private final NettyRuntime client = new NettyRuntime("client-1", SETTINGS);
  private final ServerContext pool = server.createPool(LOOP_COUNT);
  private final List<Connection> connections = new ArrayList<>();
  private final List<BlockingQueue<Message>> replyQueues = new ArrayList<>();

  @AfterEach
  void closeRuntimes() {
    client.close();
    server.close();
  }

  @Test
  void servesReadsOnAllLoopsAtOnce() throws Exception {
    var barrier = new Phaser(LOOP_COUNT);
    connectToEachLoop(
        new ConnectionHandler() {
          @Override
          public void onOpen(Connection connection) {
            barrier.arrive();
          }

          @Override
          public void serveReads(int loopIndex, Connection connection, Queue<Message> messages) {
            barrier.arriveAndAwaitAdvance();
            messages.remove();
            connection.send(new Pong(loopIndex, 0));
          }

          @Override
          public void onMessage(Connection connection, Message message) {}
        });

    barrier.awaitAdvanceInterruptibly(0);

    sendPings(1);

    var replies = new ArrayList<Message>();
    for (BlockingQueue<Message> queue : replyQueues) {
      replies.add(queue.take());
    }
    assertThat(replies).containsExactlyInAnyOrder(new Pong(0, 0), new Pong(1, 0), new Pong(2, 0));
  }

  @Test
  void runsOtherEventsAloneAndKeepsTheOrderOfMessagesSentFromAnyLoop() throws Exception {
    int pingCount = 5000;
    var overlapCount = new AtomicInteger();
    var opened = new Phaser(LOOP_COUNT);
    connectToEachLoop(
        new ConnectionHandler() {
          private final List<Connection> accepted = new ArrayList<>();
          private final AtomicInteger activeCount = new AtomicInteger();
          private long sequence;

          @Override
          public void onOpen(Connection connection) {
            accepted.add(connection);
            opened.arrive();
          }

          @Override
          public void serveReads(int loopIndex, Connection connection, Queue<Message> messages) {
            overlapCount.addAndGet(activeCount.get());
          }

          @Override
          public void onMessage(Connection connection, Message message) {
            broadcastSequence();
            pool.execute(this::broadcastSequence);
            pool.schedule(0, this::broadcastSequence);
          }

          private void broadcastSequence() {
            overlapCount.addAndGet(activeCount.getAndIncrement());
            var pong = new Pong(++sequence, 0);
            accepted.forEach(target -> target.send(pong));
            activeCount.decrementAndGet();
          }
        });
    opened.awaitAdvanceInterruptibly(0);

    sendPings(pingCount);

    for (BlockingQueue<Message> queue : replyQueues) {
      for (long sequence = 1; sequence <= 3L * LOOP_COUNT * pingCount; sequence++) {
        assertThat(queue.take()).isEqualTo(new Pong(sequence, 0));
      }
    }
    assertThat(overlapCount).hasValue(0);
  }

  @Test
  void cancelsATimerThatIsWaitingForTheLock() throws Exception {
    connectToEachLoop(
        (connection, message) -> {
          Timer timer = pool.schedule(0, () -> connection.send(new Pong(1, 0)));
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
          timer.cancel();
          pool.schedule(0, () -> connection.send(new Pong(2, 0)));
        });

    for (int index = 0; index < LOOP_COUNT; index++) {
      Connection connection = connections.get(index);
      client.execute(() -> connection.send(new Ping(1)));
      assertThat(replyQueues.get(index).take()).isEqualTo(new Pong(2, 0));
    }
  }

  @Test
  void appliesAPartitionToEveryLoop() throws Exception {
    server.setFaults(new InjectedFaults(Set.of("client-1"), 0, 0, 0, InjectedFaults.UNTHROTTLED));
    connectToEachLoop((connection, message) -> connection.send(new Pong(1, 0)));

    sendPings(1);

    for (BlockingQueue<Message> queue : replyQueues) {
      assertThat(queue.poll(100, TimeUnit.MILLISECONDS)).isNull();
    }
    server.setFaults(InjectedFaults.NONE);
    for (BlockingQueue<Message> queue : replyQueues) {
      assertThat(queue.take()).isEqualTo(new Pong(1, 0));
    }
  }

  private void connectToEachLoop(ConnectionHandler handler) {
    int port =
        pool.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), handler).getPort();
    var member = new Member("cache-1", Role.CACHE, "localhost", port);
    for (int index = 0; index < LOOP_COUNT; index++) {
      var replies = new LinkedBlockingQueue<Message>();
      replyQueues.add(replies);
      connections.add(
          client.call(() -> client.connect(member, (source, reply) -> replies.add(reply))));
    }
  }

  private void sendPings(int pingCount) {
    for (int index = 0; index < pingCount; index++) {
      client.execute(() -> connections.forEach(connection -> connection.send(new Ping(1))));
    }
  }
}
