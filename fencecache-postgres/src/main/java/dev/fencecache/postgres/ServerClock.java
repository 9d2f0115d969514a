package dev.fencecache.postgres;

import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.RemoteClock;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Samples the server's {@code clock_timestamp()} on demand. Thread-safe. */
final class ServerClock {
  /** Limits the effect of a step of the server's clock. */
  private static final Duration MAX_SAMPLE_AGE = Duration.ofSeconds(1);

  private static final String TIME_QUERY =
      Sql.wrapInTransaction("SELECT fencecache.get_clock_version() AS server_micros");

  private final RemoteClock remoteClock;

  ServerClock(Clock clock) {
    this.remoteClock = new RemoteClock(clock, MAX_SAMPLE_AGE);
  }

  /** Returns a value that {@code fencecache.get_clock_version} reaches by {@code localNanos}. */
  long convertTime(Connection connection, long localNanos) throws SQLException {
    if (!remoteClock.hasRecentSample()) {
      long serverMicros = Sql.queryRow(connection, TIME_QUERY).getLong("server_micros");
      remoteClock.recordSample(TimeUnit.MICROSECONDS.toNanos(serverMicros));
    }
    return TimeUnit.NANOSECONDS.toMicros(remoteClock.convertTime(localNanos));
  }

  void discardSample() {
    remoteClock.discardSample();
  }
}
