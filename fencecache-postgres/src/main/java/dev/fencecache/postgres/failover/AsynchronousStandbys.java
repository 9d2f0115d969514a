package dev.fencecache.postgres.failover;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * An operator's reason to acknowledge commits while {@code synchronous_standby_names} is empty. It
 * covers all present and future standbys.
 */
public enum AsynchronousStandbys {
  /** A standby that can lack a commit is never promoted. */
  NEVER_PROMOTED,
  /** A failover may lose acknowledged commits. */
  ACCEPT_LOSS;

  /** Returns the spelling of the configuration file and the command line. */
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
