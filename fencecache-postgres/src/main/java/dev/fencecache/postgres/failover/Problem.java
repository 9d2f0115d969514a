package dev.fencecache.postgres.failover;

import java.util.Locale;

/**
 * A lasting reason why an origin refuses calls, or soon may. Each needs an operator or a repair.
 */
public enum Problem {
  UNREACHABLE(
      "the PostgreSQL server is down or its statements fail; start it, or see the origin's log"),
  UNCONFIRMED(
      "the PostgreSQL server was promoted and refuses writes; stop the old primary, then run"
          + " \"SELECT fencecache.confirm_primary()\" on this server"),
  UNPROMOTABLE(
      "a PostgreSQL standby that is declared unpromotable accepts writes; rebuild it, or remove it"
          + " from postgres.unpromotable_replicas and restart the origins"),
  SECOND_PRIMARY(
      "two PostgreSQL servers accept writes; stop the one that is not the primary. To keep that"
          + " one for other use, run \"member remove\" while it is stopped"),
  READ_ONLY(
      "the PostgreSQL server has default_transaction_read_only=on, as after its replacement; stop"
          + " it, or to keep it as the primary reset that setting"),
  REPLACED(
      "another PostgreSQL server has been promoted after this one; stop this one, or to keep"
          + " it stop the other and run \"SELECT fencecache.confirm_primary()\" on this one"),
  LATER_TIMELINE(
      "a PostgreSQL standby is on a later timeline, so another server has been promoted; stop this"
          + " primary, or to keep it stop or rebuild that standby"),
  ENDPOINT_UNVERIFIED(
      "a new connection to the writer endpoint does not reach the server in use; check the endpoint,"
          + " its pooler and max_connections"),
  ASYNCHRONOUS_STANDBY(
      "commits are refused, because synchronous_standby_names is empty and a failover could lose"
          + " them; set it, or set postgres.asynchronous_standbys to never_promoted or accept_loss"),
  REPLICATION_STALLED(
      "commits are refused, because the standbys in synchronous_standby_names confirm nothing; start"
          + " one, rebuild one that replays nothing, or change that setting, in which * matches only physical standbys"),
  REPLICATION_HIDDEN(
      "commits are refused, because the origins' role cannot see which standbys have them; grant it"
          + " pg_read_all_stats"),
  OUTDATED_FILE(
      "the configuration file has other replicas than the published member list; update the file and"
          + " the secrets, and restart the node"),
  FAILOVER_MODE_MISSING(
      "PostgreSQL has standbys or a writer endpoint, so \"fencecache postgres install\" needs"
          + " \"--failover fenced\" if a tool or platform stops the old primary before it promotes,"
          + " and otherwise \"--failover manual\"");

  /** The gauge that is 1 while an origin has the problem in its label {@code cause}. */
  public static final String METRIC_NAME = "postgres_problem";

  private final String description;

  Problem(String description) {
    this.description = description;
  }

  /** Returns the cause and the remedy. */
  public String getDescription() {
    return description;
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
