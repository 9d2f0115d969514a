package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who ensures that at most one server accepts changes to the cached tables. The database stores the
 * choice, and behaves as {@link #MANUAL} without one.
 */
public enum FailoverMode {
  /** The operator. A promoted server refuses writes until {@code confirm_primary()}. */
  MANUAL,
  /** The failover tool, which stops the old primary first. A promoted server accepts writes. */
  FENCED;

  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverMode.class);
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(3);

  // Every format has the table, and only the current one has the column.
  private static final String QUERY =
      Sql.wrapInTransaction(
          "SELECT to_jsonb(h) ->> 'failover_mode' AS mode FROM fencecache.history h");

  // A standby that is down still has its slot or its name in synchronous_standby_names.
  private static final String REPLICATION_QUERY =
      Sql.wrapInTransaction(
          """
          SELECT current_setting('synchronous_standby_names') <> ''
              OR EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT active) AS is_configured
          """);

  // Format 4 recorded the standbys.
  private static final String RECORDED_STANDBY_QUERY =
      Sql.wrapInTransaction(
          """
          SELECT coalesce(jsonb_array_length(to_jsonb(h) -> 'promotable_ids'), 0) > 1 AS is_recorded
            FROM fencecache.history h
          """);

  /** Returns the stored choice, or null if nobody has chosen or nothing is installed. */
  public static @Nullable FailoverMode load(Connection connection) throws SQLException {
    return ServerStatus.fetch(connection).isInstalled()
        ? Sql.queryRows(connection, QUERY).stream()
            .findFirst()
            .map(row -> decodeMode(row.findString("mode")))
            .orElse(null)
        : null;
  }

  /** Throws {@link IllegalArgumentException} if the server has standbys and no stored choice. */
  public static void requireChoice(Connection connection) throws SQLException {
    if (load(connection) == null && hasStandbys(connection)) {
      throw new IllegalArgumentException(Problem.FAILOVER_MODE_MISSING.getDescription());
    }
  }

  /**
   * Throws {@link IllegalStateException} if a cluster on {@code instances} needs a choice, and a
   * primary that answers has none.
   */
  public static void requireChoice(List<Instance> instances) {
    boolean isRequired =
        instances.size() > 1 || instances.getFirst().kind() == Instance.Kind.WRITER_ENDPOINT;
    for (Instance instance : instances.stream().filter(Instance::canServeAsPrimary).toList()) {
      try (Connection connection = instance.url().openConnection(SOCKET_TIMEOUT)) {
        ServerStatus status = ServerStatus.fetch(connection);
        if (!status.isStandby()
            && status.isInstalled()
            && load(connection) == null
            && (isRequired || hasStandbys(connection))) {
          throw new IllegalStateException(Problem.FAILOVER_MODE_MISSING.getDescription());
        }
      } catch (SQLException e) {
        // Its origin reports a missing choice once the server answers.
        LOGGER.debug("instance={} did not answer", instance.url(), e);
      }
    }
  }

  private static boolean hasStandbys(Connection connection) throws SQLException {
    ServerStatus status = ServerStatus.fetch(connection);
    return status.getStandbyCount() > 0
        || Sql.queryRow(connection, REPLICATION_QUERY).isTrue("is_configured")
        || (status.isInstalled()
            && Sql.queryRows(connection, RECORDED_STANDBY_QUERY).stream()
                .anyMatch(row -> row.isTrue("is_recorded")));
  }

  static @Nullable FailoverMode decodeMode(@Nullable String name) {
    return name == null ? null : valueOf(name.toUpperCase(Locale.ROOT));
  }

  /** Returns the statement that stores this choice in an installed database. */
  public String createStatement() {
    return "SELECT fencecache.set_failover_mode('" + this + "');\n";
  }

  public void store(Connection connection) throws SQLException {
    Sql.runStatements(connection, createStatement());
  }

  /** Returns the spelling of the database and the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
