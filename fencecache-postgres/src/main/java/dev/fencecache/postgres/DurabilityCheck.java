package dev.fencecache.postgres;

import dev.fencecache.postgres.DeploymentCheck.Finding;
import dev.fencecache.postgres.DeploymentCheck.Severity;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reports whether a failover can lose commits in plain SQL, which wait for no candidate. */
final class DurabilityCheck {
  /** Without this prefix, {@code synchronous_standby_names} requires one confirmation. */
  private static final Pattern CONFIRMATION_COUNT =
      Pattern.compile("\\s*(?:FIRST|ANY)?\\s*(\\d+)\\s*\\(", Pattern.CASE_INSENSITIVE);

  // A logical subscriber or pg_receivewal can confirm a commit instead of a standby.
  private static final String QUERY =
      Sql.wrapInTransaction(
          """
          SELECT standby_names, current_setting('synchronous_commit') AS commit_level,
                 (SELECT count(*) FROM pg_stat_replication
                   WHERE (application_name IN ('pg_receivewal', 'barman_receive_wal')
                          OR pid IN (SELECT pid FROM pg_stat_activity WHERE datid IS NOT NULL))
                     AND (strpos(standby_names, '*') > 0
                          OR strpos(lower(standby_names), lower(application_name)) > 0)
                 ) AS other_receiver_count
            FROM current_setting('synchronous_standby_names') standby_names
          """);

  private DurabilityCheck() {}

  /**
   * Checks the settings of the primary.
   *
   * @param candidateCount how many of the {@code standbyCount} standbys can be promoted
   */
  static Finding checkDurability(Connection primary, long candidateCount, long standbyCount)
      throws SQLException {
    Row row = Sql.queryRow(primary, QUERY);
    String standbyNames = row.getString("standby_names");
    if (standbyNames.isBlank()) {
      return candidateCount == 0
          ? new Finding(
              Severity.OK, "no standby is a failover candidate, so no promotion can lose commits")
          : new Finding(
              Severity.WARNING,
              "synchronous_standby_names is empty: a failover can lose acknowledged commits in plain SQL");
    }
    String label = "synchronous_standby_names=" + Sql.quoteLiteral(standbyNames);
    Matcher matcher = CONFIRMATION_COUNT.matcher(standbyNames);
    long confirmationCount = matcher.lookingAt() ? Long.parseLong(matcher.group(1)) : 1;
    long receiverCount = standbyCount + row.getLong("other_receiver_count");
    String commitLevel = row.getString("commit_level");
    String sqlWarning =
        commitLevel.equals("on") || commitLevel.equals("remote_apply")
            ? ""
            : "; with synchronous_commit=%s it can lose commits in plain SQL"
                .formatted(commitLevel);
    if (confirmationCount < receiverCount) {
      return new Finding(
          Severity.WARNING,
          ("%s waits for %d of %d receivers: in plain SQL, a failover can lose acknowledged commits unless it"
                  + " promotes a standby that confirmed them all%s")
              .formatted(label, confirmationCount, receiverCount, sqlWarning));
    }
    return sqlWarning.isEmpty()
        ? new Finding(Severity.OK, label + ": a failover loses no acknowledged commit")
        : new Finding(
            Severity.WARNING,
            label + ": a failover loses no commit that fencecache acknowledged" + sqlWarning);
  }
}
