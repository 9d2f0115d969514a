package dev.fencecache.workload.database;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The rows and the reference clock through which the machines of a run start together. */
public interface BarrierStore extends AutoCloseable {
  /** Sets each of the rows {@code names} to {@code value}. */
  CompletableFuture<?> writeRows(List<String> names, byte[] value, Duration timeout);

  /** Returns the values by name, without the rows that are absent or cannot be read now. */
  Map<String, byte[]> readRows(List<String> names);

  /** Returns a reading of the first primary group member's clock, unless it does not answer. */
  OptionalLong readClockMillis();

  /** Ends a series of {@link #readClockMillis} calls. */
  default void releaseClock() {}

  @Override
  void close();
}
