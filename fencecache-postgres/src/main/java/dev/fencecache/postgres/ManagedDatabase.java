package dev.fencecache.postgres;

import dev.fencecache.core.database.Database;

/** A {@link Database} that owns timers and connections. */
interface ManagedDatabase extends Database {
  /** Starts to connect, and keeps reconnecting after failures. */
  void start();

  /** Closes the connections. Thread-safe. */
  void close();
}
