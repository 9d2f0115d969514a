package dev.fencecache.server.cache;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Holds reads whose entry lacks only the next batch of its stream, which is cheaper than a database
 * read. It proves nothing: each read is then handled as if it had just arrived.
 */
final class StreamWaiters {
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final int MAX_WAITER_COUNT = 16_384;
  private static final long MAX_UNWRITABLE_WAIT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final RequestError UNWRITABLE_ERROR =
      RequestError.of(ErrorCode.UNAVAILABLE, "the connection's earlier replies are still unsent");

  private record Waiter(Connection connection, CacheMessage.Get get, long arrivedAtNanos) {}

  private final NodeContext context;
  private final CacheState state;
  private final BiConsumer<Connection, CacheMessage.Get> readHandler;
  private final Consumer<CacheMessage.Get> floorRequester;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final Counter reachedCounter;
  private final Counter timeoutCounter;
  private boolean checkScheduled;

  StreamWaiters(
      NodeContext context,
      CacheState state,
      BiConsumer<Connection, CacheMessage.Get> readHandler,
      Consumer<CacheMessage.Get> floorRequester) {
    this.context = context;
    this.state = state;
    this.readHandler = readHandler;
    this.floorRequester = floorRequester;
    reachedCounter = context.getMetrics().getCounter("stream_waits_total", "outcome", "reached");
    timeoutCounter = context.getMetrics().getCounter("stream_waits_total", "outcome", "timed_out");
  }

  /** Holds a read that missed, or returns false if waiting would not make it a hit. */
  boolean tryAddRead(Connection connection, CacheMessage.Get get) {
    long appliedPosition = state.getAppliedPosition(get.slot());
    if (!get.awaitsStream()
        || waiters.size() >= MAX_WAITER_COUNT
        || appliedPosition == CacheState.NO_STREAM
        || state.findHit(get.callId(), get.key(), appliedPosition) == null) {
      return false;
    }
    waiters.add(new Waiter(connection, get, context.getClock().readNanos()));
    connection.send(new CacheMessage.StreamWait(get.callId()));
    floorRequester.accept(get);
    scheduleCheck();
    return true;
  }

  /** Checks the waiters once the current event, which has advanced the stream, has ended. */
  void handleBatch() {
    if (!waiters.isEmpty()) {
      context.execute(this::checkWaiters);
    }
  }

  void removeConnection(Connection connection) {
    waiters.removeIf(waiter -> waiter.connection().equals(connection));
  }

  /** Fails every waiter with {@code error}. */
  void close(RequestError error) {
    for (Waiter waiter; (waiter = waiters.poll()) != null; ) {
      waiter.connection().send(new ControlMessage.Failure(waiter.get().callId(), error));
    }
  }

  private void scheduleCheck() {
    if (!checkScheduled && !waiters.isEmpty()) {
      checkScheduled = true;
      context.schedule(
          CHECK_INTERVAL_NANOS,
          () -> {
            checkScheduled = false;
            scheduleCheck();
            checkWaiters();
          });
    }
  }

  private void checkWaiters() {
    long nowNanos = context.getClock().readNanos();
    for (int count = waiters.size(); count > 0; count--) {
      Waiter waiter = waiters.remove();
      CacheMessage.Get get = waiter.get();
      boolean reached = state.getAppliedPosition(get.slot()) >= get.floor();
      long waitNanos = nowNanos - waiter.arrivedAtNanos();
      if (!reached && waitNanos < CacheMessage.StreamWait.MAX_NANOS) {
        waiters.add(waiter);
        floorRequester.accept(get);
      } else if (waiter.connection().isWritable()) {
        (reached ? reachedCounter : timeoutCounter).increment();
        readHandler.accept(
            waiter.connection(),
            new CacheMessage.Get(
                get.callId(),
                get.key(),
                get.historyId(),
                get.floor(),
                get.maxValueBytes(),
                get.hitOnly()));
      } else if (waitNanos < MAX_UNWRITABLE_WAIT_NANOS) {
        waiters.add(waiter);
      } else {
        waiter.connection().send(new ControlMessage.Failure(get.callId(), UNWRITABLE_ERROR));
      }
    }
  }
}
