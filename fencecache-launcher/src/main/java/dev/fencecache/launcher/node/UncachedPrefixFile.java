package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.server.origin.RetainedPrefixes;
import java.nio.file.Path;
import java.util.List;

/**
 * An origin's copy of the published uncached prefixes. The database loses them if it is restored to
 * a time before their publication. Thread-safe.
 */
final class UncachedPrefixFile extends StateFile<RetainedPrefixes> {
  UncachedPrefixFile(Path nodeDirectory) {
    super(
        nodeDirectory.resolve("uncached-prefixes.json"),
        RetainedPrefixes.class,
        new RetainedPrefixes(0, List.of()),
        "the database and the other origins supply the prefixes",
        "run `config publish` after any restore");
  }

  RetainedPrefixes getPrefixes() {
    return getState();
  }

  /** Starts to write the prefixes of {@code membership} if it is newer. Does not block. */
  synchronized void savePrefixes(Membership membership) {
    if (membership.version() > getState().version()) {
      saveState(new RetainedPrefixes(membership.version(), membership.uncachedPrefixes()));
    }
  }
}
