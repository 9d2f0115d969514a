package dev.fencecache.postgres;

import dev.fencecache.postgres.failover.DataDirectory;
import dev.fencecache.postgres.failover.Exclusion;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.PrimaryConfirmation;
import dev.fencecache.postgres.failover.ServerStatus;
import dev.fencecache.postgres.failover.StandbyCounter;
import dev.fencecache.postgres.failover.StandbyRecords;
import dev.fencecache.postgres.failover.UnlistedStandby;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.DefinitionCheck;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Verifies what the promises need from a PostgreSQL deployment. It changes nothing. */
public final class DeploymentCheck {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MAX_CHECKPOINT_AGE = Duration.ofSeconds(30);
  private static final String FSYNC_PROBLEM =
      " has fsync=off: a failover to it can lose acknowledged commits";
  private static final String SERVER_QUERY =
      Sql.wrapInTransaction(
          """
      SELECT (pg_control_system()).system_identifier || '/' || current_database() AS database,
             current_setting('fsync')::boolean AS has_fsync,
             current_setting('autovacuum')::boolean AS has_autovacuum,
             current_setting('hot_standby_feedback')::boolean AS has_feedback,
             quote_ident(current_user) AS role_name,
             pg_has_role('pg_read_all_stats', 'USAGE')
               OR current_setting('max_wal_senders') = '0' AS sees_acknowledgements,
             EXISTS (SELECT FROM pg_stat_wal_receiver) AS is_streaming,
             (SELECT count(*) FROM pg_stat_replication r
               WHERE application_name NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_receive_wal')
                 AND pid NOT IN (SELECT pid FROM pg_stat_activity WHERE datid IS NOT NULL)
             ) AS standby_count
      """);
  private static final String GROWTH_QUERY =
      """
      SELECT extract(epoch FROM now() - checkpoint_at)::bigint AS checkpoint_age_s,
             (SELECT count(*) FROM fencecache.outbox) AS outbox_row_count,
             pg_size_pretty(pg_total_relation_size('fencecache.outbox')) AS outbox_size,
             (SELECT count(*) FROM fencecache.key_version WHERE is_deleted) AS tombstone_count,
             pg_size_pretty(pg_total_relation_size('fencecache.key_version')) AS version_size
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
  private final Set<String> listedStandbyStartTimes = new HashSet<>();
  private final StandbyCounter standbyCounter = new StandbyCounter();
  private final boolean hasWriterEndpoint;
  private long connectedStandbyCount;

  private DeploymentCheck(boolean hasWriterEndpoint) {
    this.hasWriterEndpoint = hasWriterEndpoint;
  }

  /**
   * Checks the primary, its standbys and the tables.
   *
   * @param tableNames empty for every installed table and view
   */
  public static List<Finding> checkDeployment(
      JdbcUrl primaryUrl, List<Instance> standbys, List<String> tableNames) {
    return new DeploymentCheck(/* hasWriterEndpoint= */ false)
        .runChecks(primaryUrl, standbys, tableNames);
  }

  /** Like {@link #checkDeployment}, for a primary of the kind {@code WRITER_ENDPOINT}. */
  public static List<Finding> checkWriterEndpoint(
      JdbcUrl primaryUrl, List<Instance> standbys, List<String> tableNames) {
    return new DeploymentCheck(/* hasWriterEndpoint= */ true)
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

  private List<Finding> runChecks(
      JdbcUrl primaryUrl, List<Instance> standbys, List<String> tableNames) {
    try (Connection connection = primaryUrl.openConnection(SOCKET_TIMEOUT)) {
      if (ServerStatus.fetch(connection).isStandby()) {
        addFinding(Severity.ERROR, "primary=" + primaryUrl + " is a standby");
      } else {
        standbyCounter.addServer(connection, primaryUrl);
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
      if (PrimaryConfirmation.isNeeded(connection)) {
        addFinding(
            Severity.ERROR,
            "the primary was promoted and refuses writes; " + PrimaryConfirmation.REMEDY);
      }
      checkGrowth(Sql.queryRow(connection, GROWTH_QUERY));
      for (Exclusion exclusion : Exclusion.loadAll(connection)) {
        addFinding(
            Severity.WARNING,
            "node_id=%s is excluded: it must not be promoted before this warning is gone"
                .formatted(exclusion.nodeId()));
      }
      checkUnlistedStandbys(connection);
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
    connectedStandbyCount = server.getLong("standby_count");
    standbys.forEach(standby -> checkStandby(standby, server.getString("database")));
    if (!server.isTrue("sees_acknowledgements")) {
      addFinding(
          hasWriterEndpoint ? Severity.WARNING : Severity.ERROR,
          ("the role lacks pg_read_all_stats: a standby without a slot would stop %s. Have an administrator"
                  + " run GRANT pg_read_all_stats TO %s")
              .formatted(hasWriterEndpoint ? "commits" : "reads", server.getString("role_name")));
    }
    if (catalog.isInstalled()
        && connectedStandbyCount > 0
        && !Sql.queryRow(connection, "SELECT fencecache.has_ddl_trigger()")
            .isTrue("has_ddl_trigger")) {
      addFinding(
          Severity.WARNING,
          "the event trigger fencecache_check_ddl, which only a superuser can create, is missing or disabled:"
              + " a promoted standby accepts DDL before it is confirmed");
    }
    if (hasWriterEndpoint) {
      addFinding(
          Severity.OK,
          "writer endpoint: the platform must move it for all hosts at once, and its replication decides"
              + " whether a failover can lose commits in plain SQL");
    } else {
      checkFailover(connection, standbys);
    }
  }

  private void checkFailover(Connection connection, List<Instance> standbys) throws SQLException {
    long unlistedCount =
        Math.max(
            standbyCounter.countUnlistedStandbys(),
            connectedStandbyCount - listedStandbyStartTimes.size());
    findings.add(
        DurabilityCheck.checkDurability(
            connection,
            standbys.stream().filter(Instance::isPromotable).count() + unlistedCount,
            standbys.size() + unlistedCount));
    if (unlistedCount > 0) {
      addFinding(
          Severity.ERROR,
          ("standby_count=%d standbys are streaming, but only %d of them are given as replica URLs;"
                  + " reads would stop once another disconnects. Give each with --postgres-replica-url or"
                  + " --unpromotable-replica-url")
              .formatted(
                  listedStandbyStartTimes.size() + unlistedCount, listedStandbyStartTimes.size()));
    }
  }

  private void checkUnlistedStandbys(Connection connection) throws SQLException {
    StandbyRecords records = StandbyRecords.load(connection);
    Stream.concat(
            records.unpromotableNames().stream(),
            records.standbys().stream()
                .filter(UnlistedStandby::isExcluded)
                .map(UnlistedStandby::id))
        .distinct()
        .forEach(
            id ->
                addFinding(
                    Severity.WARNING,
                    "the unlisted standby=" + id + " is excluded: it must not be promoted"));
    for (UnlistedStandby standby : records.listCandidates()) {
      if (hasWriterEndpoint && standby.isConnected()) {
        continue;
      }
      addFinding(
          standby.isConnected() || hasWriterEndpoint ? Severity.WARNING : Severity.ERROR,
          "standby=%1$s %2$s, until \"fencecache postgres exclude %1$s\""
              .formatted(
                  standby.id(),
                  standby.isConnected()
                      ? "is an unlisted failover candidate: reads will stop when its connection ends"
                      : "may have been promoted: "
                          + (hasWriterEndpoint ? "commits" : "reads")
                          + " are stopped"));
    }
  }

  private void checkGrowth(Row growth) {
    long ageSeconds = growth.getLong("checkpoint_age_s");
    long rowCount = growth.getLong("outbox_row_count");
    addFinding(
        Severity.OK,
        "outbox: %d rows, %s; versions: %d tombstones, %s"
            .formatted(
                rowCount,
                growth.getString("outbox_size"),
                growth.getLong("tombstone_count"),
                growth.getString("version_size")));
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
      standbyCounter.addServer(connection, standby.url());
      connectedStandbyCount += server.getLong("standby_count");
      if (!server.isTrue("is_streaming")) {
        addFinding(Severity.WARNING, label + " is not streaming");
      } else {
        listedStandbyStartTimes.add(status.startTime());
        addFinding(
            Severity.OK,
            label
                + " is streaming"
                + (standby.isPromotable() ? " and is watched for promotion" : ""));
      }
      if (standby.isPromotable() && !server.isTrue("has_fsync")) {
        addFinding(Severity.ERROR, label + FSYNC_PROBLEM);
      }
      if (standby.isPromotable() && DataDirectory.find(connection) == null) {
        addFinding(
            Severity.WARNING,
            label
                + " has a data directory that this user and host cannot read; unless its origin can,"
                + " reads stop while it is down, until \"fencecache postgres exclude\"");
      }
      if (!server.isTrue("has_feedback")) {
        addFinding(
            Severity.WARNING,
            label + " has hot_standby_feedback=off: reads that it cancels go to the primary");
      }
    } catch (SQLException e) {
      addFinding(
          standby.isPromotable() ? Severity.ERROR : Severity.WARNING,
          label + " is unreachable: " + Sql.describeFailure(e));
    }
  }

  private void addFinding(Severity severity, String message) {
    findings.add(new Finding(severity, message));
  }
}
