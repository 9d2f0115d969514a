package dev.fencecache.launcher.node;

import dev.fencecache.postgres.failover.FailoverState;
import java.nio.file.Path;

/** An origin's {@link FailoverState} on disk. Thread-safe. */
final class FailoverStateFile extends StateFile<FailoverState> implements FailoverState.Store {
  FailoverStateFile(Path nodeDirectory) {
    super(
        nodeDirectory.resolve("postgres-failover.json"),
        FailoverState.class,
        FailoverState.EMPTY,
        "the servers and the other origins supply the exclusions",
        "a restart of this origin forgets which PostgreSQL servers are excluded or replaced");
  }
}
