package dev.fencecache.core.link;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.Callback;

/** Anything that can obtain a database probe. */
@FunctionalInterface
public interface ProbeSource {
  /** Yields a position at or after that of every write committed before this call. */
  void probe(Callback<LogPosition> callback);
}
