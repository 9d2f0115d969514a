package dev.fencecache.store.migration;

import java.io.IOException;

/** Files of format 1 or 2 allow several states, and nothing shows which one clients have seen. */
public final class AmbiguousStateException extends IOException {
  private static final long serialVersionUID = 1;

  /** Creates the error, whose message continues {@code cause} with the operator's next step. */
  public AmbiguousStateException(String cause) {
    super(
        "cannot upgrade the store: "
            + cause
            + ", and nothing shows which state the earlier release served. No row was changed. Stop"
            + " all nodes, and run `fencecache restore FILE` with this release. FILE is the result"
            + " of `fencecache backup` with the earlier release, from after the last write; if"
            + " there is none, start that release again to create it");
  }
}
