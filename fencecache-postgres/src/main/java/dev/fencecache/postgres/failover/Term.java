package dev.fencecache.postgres.failover;

/**
 * Orders the primaries of one database, as far as they have evidence. A promotion or {@code
 * confirm_primary()} starts a term, and a restart keeps it. See {@code start_term} in history.sql.
 *
 * @param databaseIdentity is the same for all physical copies, whose numbers alone are comparable
 * @param knownNumber the highest number that its server had inherited or stored when it started
 * @param startMicros its server's clock when it started. A promoted server has its source's value
 *     until it starts a term.
 */
public record Term(String databaseIdentity, long number, long knownNumber, long startMicros) {
  /** Returns whether it inherited or stored {@code other}, or continues it on a later timeline. */
  boolean isKnownToFollow(Term other) {
    return databaseIdentity.equals(other.databaseIdentity)
        && number > other.number
        && (knownNumber >= other.number || startMicros == other.startMicros);
  }

  /** Returns whether the clocks order it after {@code other}, and no evidence contradicts them. */
  boolean isLaterByClock(Term other) {
    return databaseIdentity.equals(other.databaseIdentity)
        && startMicros > other.startMicros
        && !other.isKnownToFollow(this);
  }
}
