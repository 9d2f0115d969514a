package dev.fencecache.server.relay;

import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.runtime.Clock;
import java.util.ArrayList;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The retained suffix of one gap-free stream. Confined to the event loop. */
final class RelayLog {
  // Bounds the time for which one subscriber's replay can delay probes and other subscribers.
  private static final int MAX_SCANNED_RECORD_COUNT = 65_536;

  private final Clock clock;
  private final RelaySettings settings;
  private long historyId;
  // Invariant: the segments hold every record in (start, head]. Each is keyed by the end of its
  // interval; an interval without records has no segment.
  private final NavigableMap<Long, LogSegment> segments = new TreeMap<>();
  private long start;
  private long head;
  private long byteCount;

  RelayLog(Clock clock, RelaySettings settings, LogPosition start) {
    this.clock = clock;
    this.settings = settings;
    this.historyId = start.historyId();
    this.start = start.position();
    this.head = start.position();
  }

  long getHistoryId() {
    return historyId;
  }

  long getStart() {
    return start;
  }

  long getHead() {
    return head;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Appends the batch that follows {@link #getHead}, and evicts what is no longer retained. */
  void appendBatch(OutboxBatch batch) {
    if (batch.after() != head) {
      throw new IllegalArgumentException("after=" + batch.after() + " must equal head=" + head);
    }
    long nowNanos = clock.readNanos();
    head = batch.completeThrough();
    if (head > batch.after() && !batch.records().isEmpty()) {
      var segment = new LogSegment(batch, nowNanos);
      segments.put(head, segment);
      byteCount += segment.getByteCount();
    }
    while (segments.size() > 1
        && (byteCount > settings.maxRetainedBytes()
            || nowNanos - segments.firstEntry().getValue().getReceivedAtNanos()
                > settings.retention().toNanos())) {
      Map.Entry<Long, LogSegment> evicted = segments.pollFirstEntry();
      start = evicted.getKey();
      byteCount -= evicted.getValue().getByteCount();
    }
  }

  /**
   * Keeps the records that {@code lineage} shares. Returns false if it shares no retained position.
   */
  boolean tryAdoptHistory(Lineage lineage) {
    long position = lineage.findRetainedPosition(new LogPosition(historyId, head));
    if (position < start) {
      return false;
    }
    historyId = lineage.historyId();
    head = position;
    while (!segments.isEmpty() && segments.lastKey() > head) {
      LogSegment removed = segments.pollLastEntry().getValue();
      head = Math.min(head, removed.getAfter());
      byteCount -= removed.getByteCount();
    }
    return true;
  }

  /** Returns the position at which a new subscriber starts. */
  long findReplayPosition() {
    long nowNanos = clock.readNanos();
    long position = start;
    for (Map.Entry<Long, LogSegment> entry : segments.entrySet()) {
      if (nowNanos - entry.getValue().getReceivedAtNanos() <= StreamMessage.REPLAY_AGE.toNanos()) {
        break;
      }
      position = entry.getKey();
    }
    return position;
  }

  /** Returns the batch that follows {@code after}, which must be in {@code [start, head]}. */
  OutboxBatch readBatch(long after, SlotSet slots) {
    var records = new ArrayList<OutboxRecord>();
    int scannedCount = 0;
    for (Map.Entry<Long, LogSegment> entry : segments.tailMap(after, false).entrySet()) {
      LogSegment segment = entry.getValue();
      if (scannedCount >= MAX_SCANNED_RECORD_COUNT
          || records.size() >= settings.maxBatchRecordCount()) {
        return new OutboxBatch(historyId, after, segment.getAfter(), records);
      }
      segment.copyRecords(after, slots, records);
      scannedCount += segment.getRecordCount();
    }
    return new OutboxBatch(historyId, after, head, records);
  }
}
