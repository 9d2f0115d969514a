package dev.fencecache.transport;

import dev.fencecache.core.runtime.Timer;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Orders the TLS handshakes that wait for the CPU. In arrival order, callers with a short timeout
 * would all time out just before their turn, and then queue again. Most turns therefore go to the
 * newest, and the rest to the oldest, so that none waits forever. Confined to its event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A handshake reports its failure to its pipeline.
final class HandshakeQueue {
  /** After this many, the loop accepts connections and completes the handshakes in progress. */
  private static final int BATCH_SIZE = 4;

  private final EventLoop eventLoop;
  private final ArrayDeque<Runnable> handshakes = new ArrayDeque<>();
  private boolean batchScheduled;

  HandshakeQueue(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Queues {@code handshake}, which must not throw, until its turn or its cancellation. */
  Timer addHandshake(Runnable handshake) {
    handshakes.add(handshake);
    scheduleBatch();
    return () -> handshakes.remove(handshake);
  }

  private void scheduleBatch() {
    if (!batchScheduled && !handshakes.isEmpty()) {
      batchScheduled = true;
      eventLoop.schedule(this::runBatch, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void runBatch() {
    batchScheduled = false;
    for (int count = 1; count <= BATCH_SIZE && !handshakes.isEmpty(); count++) {
      (count < BATCH_SIZE ? handshakes.removeLast() : handshakes.removeFirst()).run();
    }
    scheduleBatch();
  }
}
