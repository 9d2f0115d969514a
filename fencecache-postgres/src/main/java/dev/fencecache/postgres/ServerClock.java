package dev.fencecache.postgres;

import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A lower bound of the server's {@code clock_timestamp()}, from a recent sample. Thread-safe. */
final class ServerClock {
  /** Limits the effect of a step of the server's clock. */
  private static final Duration MAX_SAMPLE_AGE = Duration.ofSeconds(1);

  private static final String TIME_QUERY =
      Sql.wrapInTransaction("SELECT fencecache.get_clock_version() AS server_micros");

  private record Sample(long serverMicros, ClockReading receivedAt) {}

  private final Clock clock;
  private volatile @Nullable Sample lastSample;

  ServerClock(Clock clock) {
    this.clock = clock;
  }

  /** Returns a value that {@code fencecache.get_clock_version} reaches by {@code localNanos}. */
  long convertTime(Connection connection, long localNanos) throws SQLException {
    Sample sample = lastSample;
    if (sample == null || sample.receivedAt.isOlderThan(MAX_SAMPLE_AGE, clock)) {
      long serverMicros = Sql.queryRow(connection, TIME_QUERY).getLong("server_micros");
      sample = new Sample(serverMicros, ClockReading.of(clock));
      lastSample = sample;
    }
    return sample.serverMicros
        + TimeUnit.NANOSECONDS.toMicros(localNanos - sample.receivedAt.nanos());
  }

  void discardSample() {
    lastSample = null;
  }
}
