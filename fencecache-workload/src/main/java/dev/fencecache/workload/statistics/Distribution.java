package dev.fencecache.workload.statistics;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;

/** A mergeable distribution of durations with an exact maximum. Not thread-safe. */
public final class Distribution {
  private final Histogram histogram;
  private long maxMicros;

  Distribution(int significantDigitCount) {
    histogram = new Histogram(significantDigitCount);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  Distribution(byte[] encoding) {
    ByteBuffer buffer = ByteBuffer.wrap(encoding);
    maxMicros = buffer.getLong();
    histogram = Histogram.decodeFromByteBuffer(buffer, 0);
  }

  @JsonValue
  byte[] toBytes() {
    ByteBuffer buffer =
        ByteBuffer.allocate(Long.BYTES + histogram.getNeededByteBufferCapacity())
            .putLong(maxMicros);
    // The summary is compressed as a whole, which removes the repeated headers.
    histogram.encodeIntoByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  void recordMicros(long durationMicros) {
    histogram.recordValue(durationMicros);
    maxMicros = Math.max(maxMicros, durationMicros);
  }

  void addAll(Distribution other) {
    if (other.getCount() > 0) {
      histogram.add(other.histogram);
      maxMicros = Math.max(maxMicros, other.maxMicros);
    }
  }

  public long getCount() {
    return histogram.getTotalCount();
  }

  /** Returns 0 if the distribution is empty. */
  public double getPercentileMillis(double percentile) {
    return Math.min(maxMicros, histogram.getValueAtPercentile(percentile)) / 1e3;
  }

  public double getMaxMillis() {
    return maxMicros / 1e3;
  }
}
