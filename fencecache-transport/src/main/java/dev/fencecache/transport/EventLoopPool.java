package dev.fencecache.transport;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Timer;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs one state machine on several event loops. Each connection belongs to one loop, which does
 * its system calls, TLS and decoding. The state machine still handles one event at a time, under a
 * lock; only {@link ConnectionHandler#serveReads} runs on several loops at once.
 */
final class EventLoopPool implements ServerContext {
  private final List<NettyRuntime> loops;
  private final NettyRuntime mainLoop;
  private final StateLock lock = new StateLock();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final RandomGenerator random;

  /** Creates a pool whose first loop runs the tasks and timers and accepts connections. */
  EventLoopPool(List<NettyRuntime> loops) {
    this.loops = List.copyOf(loops);
    mainLoop = loops.get(0);
    random = new SplittableRandom(mainLoop.call(() -> mainLoop.getRandom().nextLong()));
  }

  @Override
  public InetSocketAddress listen(InetSocketAddress address, ConnectionHandler handler) {
    return mainLoop.bindListener(
        address,
        channel -> {
          NettyRuntime loop =
              Collections.min(loops, Comparator.comparingInt(NettyRuntime::getAdoptedCount));
          loop.adoptChannel(channel, new PooledConnection(loop, lock, queuedBytes, handler));
        });
  }

  @Override
  public Connection connect(Member member, ConnectionHandler handler) {
    NettyRuntime loop =
        loops.stream()
            .filter(candidate -> candidate.getEventLoop().inEventLoop())
            .findFirst()
            .orElseThrow();
    var connection = new PooledConnection(loop, lock, queuedBytes, handler);
    connection.setDelegate(loop.connect(member, connection));
    return connection;
  }

  @Override
  public <T> T call(Supplier<T> supplier) {
    return mainLoop.call(() -> lock.callExclusively(supplier));
  }

  @Override
  public void execute(Runnable task) {
    mainLoop.execute(() -> lock.runExclusively(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return new PooledTimer(delayNanos, task);
  }

  @Override
  public String getNodeId() {
    return mainLoop.getNodeId();
  }

  @Override
  public Clock getClock() {
    return mainLoop;
  }

  @Override
  public Metrics getMetrics() {
    return mainLoop.getMetrics();
  }

  @Override
  public InjectedFaults getFaults() {
    return mainLoop.getFaults();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  /** A timer that can still be cancelled while its task waits for the lock. */
  private final class PooledTimer implements Timer, Runnable {
    private final Runnable task;
    private final Timer delegate;
    private boolean cancelled;

    PooledTimer(long delayNanos, Runnable task) {
      this.task = task;
      delegate = mainLoop.schedule(delayNanos, () -> lock.runExclusively(this));
    }

    @Override
    public void run() {
      if (!cancelled) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      delegate.cancel();
    }
  }
}
