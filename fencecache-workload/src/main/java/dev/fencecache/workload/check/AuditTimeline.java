package dev.fencecache.workload.check;

import dev.fencecache.workload.log.LogRecord;
import java.util.List;

/** When the audit saw the outbox reach each position, at a resolution of 25 ms. */
public record AuditTimeline(List<Point> points) {
  private static final long RESOLUTION_MICROS = 25_000;

  /** The writes after the previous point through {@code position} were seen from this time on. */
  public record Point(long observedMicros, long position) {}

  void addBatch(LogRecord.AuditBatch batch) {
    // A promotion can lower the position. The points of the abandoned history are then dropped.
    while (!points.isEmpty() && points.getLast().position() > batch.completeThrough()) {
      points.removeLast();
    }
    if (batch.ids().length == 0) {
      return;
    }
    long observedMicros = batch.observedMicros();
    if (!points.isEmpty()
        && observedMicros - points.getLast().observedMicros() < RESOLUTION_MICROS) {
      observedMicros = points.removeLast().observedMicros();
    }
    points.add(new Point(observedMicros, batch.positions()[batch.positions().length - 1]));
  }

  /** Returns when the first write after {@code position} was seen, or a far future time. */
  private long findNextWriteMicros(long position) {
    int index = BinarySearch.countBelow(points.size(), i -> points.get(i).position(), position + 1);
    return index == points.size() ? WriteRecord.NEVER : points.get(index).observedMicros();
  }

  /** Returns the age at {@code timeMicros} of the first write after {@code position}, or 0. */
  public long computeLagMicros(long position, long timeMicros) {
    return Math.max(0, timeMicros - findNextWriteMicros(position));
  }
}
