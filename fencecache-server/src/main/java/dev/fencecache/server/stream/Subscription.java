package dev.fencecache.server.stream;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.Connection;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The serving side of one subscription. Confined to the event loop. */
public final class Subscription {
  private static final long IDLE_BATCH_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  private final Connection connection;
  private final StreamMessage.Subscribe request;
  private final Clock clock;
  private @Nullable LogPosition cursor;
  private long sentAtNanos;
  private boolean ended;

  Subscription(Connection connection, StreamMessage.Subscribe request, Clock clock) {
    this.connection = connection;
    this.request = request;
    this.clock = clock;
    this.cursor = request.after();
    this.sentAtNanos = clock.readNanos() - IDLE_BATCH_INTERVAL_NANOS;
  }

  public StreamMessage.Subscribe getRequest() {
    return request;
  }

  /** Returns the position that the next batch follows, or null if the source chooses it. */
  public @Nullable LogPosition getCursor() {
    return cursor;
  }

  public boolean isEnded() {
    return ended;
  }

  /** Returns false if the subscriber is slow. It is then skipped, and nothing is queued for it. */
  public boolean isWritable() {
    return !ended && connection.isWritable();
  }

  /** Returns whether the subscriber needs a batch, even an empty one, to see the source alive. */
  public boolean isIdleBatchDue() {
    return clock.readNanos() - sentAtNanos >= IDLE_BATCH_INTERVAL_NANOS;
  }

  /** Sends {@code batch} and moves the cursor to its end. */
  public void sendBatch(OutboxBatch batch) {
    cursor = new LogPosition(batch.historyId(), batch.completeThrough());
    sentAtNanos = clock.readNanos();
    connection.send(new StreamMessage.StreamBatch(request.callId(), batch));
  }

  /** Sends the subscribed slots' part of {@code allCounts}, which must cover every slot. */
  public void sendSlotCounts(SlotCounts allCounts) {
    if (isWritable() && request.withHeartbeats() && request.slots().size() > 0) {
      connection.send(
          new StreamMessage.SlotHeartbeat(
              request.callId(), allCounts.selectSlots(request.slots())));
    }
  }

  Connection getConnection() {
    return connection;
  }

  void markEnded() {
    ended = true;
  }
}
