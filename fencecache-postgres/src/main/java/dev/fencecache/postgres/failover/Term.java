package dev.fencecache.postgres.failover;

/**
 * Orders the primaries of one database. A promotion or {@code confirm_primary()} starts a term, and
 * a restart keeps it. See {@code start_term} in history.sql.
 *
 * @param databaseIdentity is the same for all physical copies, whose numbers alone are comparable
 */
public record Term(String databaseIdentity, long number) {}
