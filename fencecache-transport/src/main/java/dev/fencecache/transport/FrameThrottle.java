package dev.fencecache.transport;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits the memory of clients' incomplete large frames without discarding them. Above the limit
 * only the largest, the <b>leader</b>, is read, so that it completes and frees its memory. A leader
 * that is slow while others wait is closed. Confined to the event loop.
 */
final class FrameThrottle {
  private static final int MIN_THROTTLED_BYTES = 256 * 1024;

  /** Netty doubles a buffer, in steps of at most this size. */
  private static final int MAX_GROWTH_BYTES = 4 << 20;

  private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MIN_BYTES_PER_CHECK = 128 * 1024;

  private final NodeContext context;
  private final Map<NettyConnection, Integer> receivedBytes = new HashMap<>();
  private long capacityBytes;
  private @Nullable NettyConnection leader;
  private @Nullable Timer checkTimer;

  FrameThrottle(NodeContext context) {
    this.context = context;
  }

  boolean isLeader(NettyConnection connection) {
    return connection.equals(leader);
  }

  boolean isPaused(NettyConnection connection) {
    return leader != null && !isLeader(connection) && receivedBytes.containsKey(connection);
  }

  /** Records that {@code connection} holds {@code byteCount} bytes that it has not decoded. */
  void recordBytes(NettyConnection connection, int byteCount, long maxCapacityBytes) {
    boolean large = byteCount >= MIN_THROTTLED_BYTES;
    if (!large && receivedBytes.isEmpty()) {
      return;
    }
    Integer previous =
        large ? receivedBytes.put(connection, byteCount) : receivedBytes.remove(connection);
    capacityBytes +=
        estimateCapacity(large ? byteCount : 0) - estimateCapacity(previous == null ? 0 : previous);
    if (capacityBytes <= maxCapacityBytes) {
      setLeader(null);
    } else if (leader == null || !receivedBytes.containsKey(leader)) {
      setLeader(Collections.max(receivedBytes.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
  }

  /** An upper bound without steps, since concurrent frames reach each step together. */
  private static long estimateCapacity(int byteCount) {
    return (long) byteCount + Math.min(byteCount, MAX_GROWTH_BYTES);
  }

  private void setLeader(@Nullable NettyConnection newLeader) {
    if (leader == null && newLeader == null) {
      return;
    }
    if (checkTimer != null) {
      checkTimer.cancel();
    }
    leader = newLeader;
    if (newLeader != null) {
      scheduleCheck(newLeader, /* wasSlow= */ false);
    }
    List.copyOf(receivedBytes.keySet()).forEach(NettyConnection::updateReading);
  }

  private void scheduleCheck(NettyConnection connection, boolean wasSlow) {
    int startBytes = receivedBytes.getOrDefault(connection, 0);
    checkTimer =
        context.schedule(
            CHECK_INTERVAL_NANOS, () -> checkProgress(connection, startBytes, wasSlow));
  }

  /** One slow interval can be a pause of this process. */
  private void checkProgress(NettyConnection connection, int startBytes, boolean wasSlow) {
    int byteCount = receivedBytes.getOrDefault(connection, 0) - startBytes;
    boolean slow = byteCount < MIN_BYTES_PER_CHECK;
    if (!slow || !wasSlow || receivedBytes.size() == 1) {
      scheduleCheck(connection, slow);
    } else {
      connection.abort(
          "slow_frame",
          "a large frame grew by byte_count=" + byteCount + " in 1 s while others waited");
    }
  }
}
