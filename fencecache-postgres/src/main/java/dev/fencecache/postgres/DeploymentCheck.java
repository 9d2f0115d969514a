package dev.fencecache.postgres;

import dev.fencecache.postgres.failover.AsynchronousStandbys;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.failover.ServerStatus;
import dev.fencecache.postgres.failover.WalStreams;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.DefinitionCheck;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Verifies what the promises need from a PostgreSQL deployment. It changes nothing. */
public final class DeploymentCheck {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MAX_CHECKPOINT_AGE = Duration.ofSeconds(30);
  private static final String FSYNC_PROBLEM =
      " has fsync=off: a failover to it can lose acknowledged commits";
  private static final String SERVER_QUERY =
      Sql.wrapInTransaction(
          """
      SELECT concat((pg_control_system()).system_identifier, '/', current_database()) AS database,
             current_setting('fsync')::boolean AS has_fsync,
             current_setting('autovacuum')::boolean AS has_autovacuum,
             quote_ident(current_user) AS role_name,
             pg_has_role('pg_read_all_stats', 'USAGE') AS sees_replication
      """);
  private static final String GROWTH_QUERY =
      """
      SELECT extract(epoch FROM now() - checkpoint_at)::bigint AS checkpoint_age_s,
             (SELECT count(*) FROM fencecache.outbox) AS outbox_row_count,
             pg_size_pretty(pg_total_relation_size('fencecache.outbox')) AS outbox_size,
             pg_size_pretty(pg_total_relation_size('fencecache.write_summary')) AS version_size
        FROM fencecache.history
      """;

  /** Only an {@code ERROR} fails the check. */
  public enum Severity {
    OK,
    WARNING,
    ERROR
  }

  /** One line of the report. */
  public record Finding(Severity severity, String message) {}

  private final List<Finding> findings = new ArrayList<>();
  private final boolean hasWriterEndpoint;
  private final @Nullable AsynchronousStandbys asynchronousStandbys;

  /** The listed servers that have answered in their expected role. */
  private final Map<JdbcUrl, WalStreams> streamsByUrl = new HashMap<>();

  /** Creates a check of a deployment with these values of the {@code postgres} settings. */
  public DeploymentCheck(
      boolean hasWriterEndpoint, @Nullable AsynchronousStandbys asynchronousStandbys) {
    this.hasWriterEndpoint = hasWriterEndpoint;
    this.asynchronousStandbys = asynchronousStandbys;
  }

  /** Like {@link #runChecks}, with the default settings. */
  public static List<Finding> checkDeployment(
      JdbcUrl primaryUrl, List<Instance> standbys, List<String> tableNames) {
    return new DeploymentCheck(/* hasWriterEndpoint= */ false, null)
        .runChecks(primaryUrl, standbys, tableNames);
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code url} leads to a standby of the database
   * at {@code primaryUrl} that has {@code fsync} on.
   */
  public static void requireStandby(JdbcUrl url, JdbcUrl primaryUrl) {
    try (Connection connection = url.openConnection(SOCKET_TIMEOUT);
        Connection primary = primaryUrl.openConnection(SOCKET_TIMEOUT)) {
      if (!ServerStatus.fetch(connection).isStandby()) {
        throw new IllegalArgumentException("instance=" + url + " is not a standby");
      }
      Row server = Sql.queryRow(connection, SERVER_QUERY);
      if (!server
          .getString("database")
          .equals(Sql.queryRow(primary, SERVER_QUERY).getString("database"))) {
        throw new IllegalArgumentException(
            "standby=" + url + " is not a physical copy of primary=" + primaryUrl);
      }
      if (!server.isTrue("has_fsync")) {
        throw new IllegalArgumentException("standby=" + url + FSYNC_PROBLEM);
      }
    } catch (SQLException e) {
      throw new IllegalArgumentException(
          "standby=" + url + " or its primary is unreachable: " + Sql.describeFailure(e), e);
    }
  }

  /**
   * Checks the primary, its standbys and the tables. Call it once.
   *
   * @param tableNames empty for every installed table and view
   */
  public List<Finding> runChecks(
      JdbcUrl primaryUrl, List<Instance> standbys, List<String> tableNames) {
    try (Connection connection = primaryUrl.openConnection(SOCKET_TIMEOUT)) {
      ServerStatus status = ServerStatus.fetch(connection);
      if (status.isStandby()) {
        addFinding(Severity.ERROR, "primary=" + primaryUrl + " is a standby");
      } else {
        streamsByUrl.put(primaryUrl, status.streams());
        checkPrimary(connection, standbys, tableNames);
      }
    } catch (SQLException e) {
      addFinding(Severity.ERROR, "primary=" + primaryUrl + ": " + Sql.describeFailure(e));
    }
    return findings;
  }

  private void checkPrimary(Connection connection, List<Instance> standbys, List<String> tableNames)
      throws SQLException {
    TableCatalog catalog = TableCatalog.load(connection);
    catalog.requireCurrentFormat();
    DefinitionCheck.Report report =
        DefinitionCheck.checkDefinitions(connection, catalog, tableNames);
    report.confirmations().forEach(message -> addFinding(Severity.OK, message));
    report.warnings().forEach(message -> addFinding(Severity.WARNING, message));
    report.errors().forEach(message -> addFinding(Severity.ERROR, message));
    if (catalog.isInstalled()) {
      if (InstanceStatus.needsConfirmation(connection)) {
        addFinding(Severity.ERROR, Problem.UNCONFIRMED.getDescription());
      }
      checkGrowth(Sql.queryInTransaction(connection, GROWTH_QUERY).getFirst());
    } else if (tableNames.isEmpty()) {
      addFinding(Severity.ERROR, "no table is installed; run \"fencecache postgres install\"");
    }
    Row server = Sql.queryRow(connection, SERVER_QUERY);
    if (!server.isTrue("has_fsync")) {
      addFinding(Severity.ERROR, "fsync=off: a power loss can undo acknowledged writes");
    }
    if (!server.isTrue("has_autovacuum")) {
      addFinding(
          Severity.WARNING, "autovacuum=off: the space of deleted outbox rows is not reused");
    }
    standbys.forEach(standby -> checkStandby(standby, server.getString("database")));
    long unlistedCount = countUnlistedStandbys();
    boolean hasStandbys = !standbys.isEmpty() || unlistedCount > 0;
    if (hasStandbys && !server.isTrue("sees_replication")) {
      addFinding(
          asynchronousStandbys == null ? Severity.ERROR : Severity.WARNING,
          ("the role lacks pg_read_all_stats, so origins cannot verify a standby's confirmations or"
                  + " tell it from a backup. Have an administrator run GRANT pg_read_all_stats TO %s")
              .formatted(server.getString("role_name")));
    }
    if (catalog.isInstalled()) {
      checkFailoverMode(FailoverMode.load(connection), hasStandbys || hasWriterEndpoint);
    }
    findings.add(
        DurabilityCheck.checkDurability(
            connection,
            standbys.stream().filter(Instance::isPromotable).count() + unlistedCount,
            standbys.size() + unlistedCount,
            asynchronousStandbys));
  }

  /** Counts the WAL senders for which no listed standby names their server as its upstream. */
  private long countUnlistedStandbys() {
    long unlistedCount = 0;
    for (var upstream : streamsByUrl.entrySet()) {
      long listedCount =
          streamsByUrl.entrySet().stream()
              .filter(
                  standby ->
                      standby
                          .getValue()
                          .streamsFrom(standby.getKey(), upstream.getValue(), upstream.getKey()))
              .count();
      unlistedCount += Math.max(0, upstream.getValue().senderIds().size() - listedCount);
    }
    return unlistedCount;
  }

  private void checkFailoverMode(@Nullable FailoverMode mode, boolean isRequired) {
    if (mode == FailoverMode.FENCED) {
      addFinding(
          Severity.OK,
          "failover=fenced: the failover tool must stop the old primary before it promotes");
    } else if (mode == FailoverMode.MANUAL) {
      addFinding(
          Severity.OK, "failover=manual: a promoted server refuses writes until confirm_primary()");
    } else if (isRequired) {
      addFinding(Severity.ERROR, Problem.FAILOVER_MODE_MISSING.getDescription());
    }
  }

  private void checkGrowth(Row growth) {
    long ageSeconds = growth.getLong("checkpoint_age_s");
    long rowCount = growth.getLong("outbox_row_count");
    addFinding(
        Severity.OK,
        "outbox: %d rows, %s; versions: %s"
            .formatted(
                rowCount, growth.getString("outbox_size"), growth.getString("version_size")));
    if (ageSeconds > MAX_CHECKPOINT_AGE.toSeconds()) {
      addFinding(
          Severity.WARNING,
          ("no origin has truncated the outbox for %d s, and it grows by %.1f rows/s;"
                  + " start the cluster or uninstall")
              .formatted(ageSeconds, (double) rowCount / (double) ageSeconds));
    }
  }

  private void checkStandby(Instance standby, String primaryDatabase) {
    String label = "standby=" + standby.url();
    try (Connection connection = standby.url().openConnection(SOCKET_TIMEOUT)) {
      ServerStatus status = ServerStatus.fetch(connection);
      Row server = Sql.queryRow(connection, SERVER_QUERY);
      if (!server.getString("database").equals(primaryDatabase)) {
        addFinding(Severity.ERROR, label + " is not a physical copy of the primary's database");
        return;
      } else if (!status.isStandby()) {
        addFinding(
            hasWriterEndpoint ? Severity.WARNING : Severity.ERROR,
            label + " accepts writes: it is the primary or has been promoted");
        return;
      }
      streamsByUrl.put(standby.url(), status.streams());
      if (status.isStreaming()) {
        addFinding(Severity.OK, label + " is streaming");
      } else {
        addFinding(Severity.WARNING, label + " is not streaming");
      }
      if (standby.isPromotable() && !server.isTrue("has_fsync")) {
        addFinding(Severity.ERROR, label + FSYNC_PROBLEM);
      }
    } catch (SQLException e) {
      addFinding(Severity.WARNING, label + " is unreachable: " + Sql.describeFailure(e));
    }
  }

  private void addFinding(Severity severity, String message) {
    findings.add(new Finding(severity, message));
  }
}
