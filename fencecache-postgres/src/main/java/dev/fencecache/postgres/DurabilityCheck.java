package dev.fencecache.postgres;

import dev.fencecache.postgres.DeploymentCheck.Finding;
import dev.fencecache.postgres.DeploymentCheck.Severity;
import dev.fencecache.postgres.failover.AsynchronousStandbys;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reports whether a failover can lose acknowledged commits. */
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
   * @param promotableCount how many of the {@code standbyCount} standbys can be promoted
   */
  static Finding checkDurability(
      Connection primary,
      long promotableCount,
      long standbyCount,
      @Nullable AsynchronousStandbys asynchronousStandbys)
      throws SQLException {
    Row row = Sql.queryRow(primary, QUERY);
    String standbyNames = row.getString("standby_names");
    if (standbyNames.isBlank()) {
      return checkAsynchronousReplication(promotableCount, asynchronousStandbys);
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
          ("%s waits for %d of %d receivers: a failover can lose acknowledged commits unless it"
                  + " promotes a standby that confirmed them all%s")
              .formatted(label, confirmationCount, receiverCount, sqlWarning));
    }
    return sqlWarning.isEmpty()
        ? new Finding(Severity.OK, label + ": a failover loses no acknowledged commit")
        : new Finding(
            Severity.WARNING,
            label + ": a failover loses no commit that fencecache acknowledged" + sqlWarning);
  }

  private static Finding checkAsynchronousReplication(
      long promotableCount, @Nullable AsynchronousStandbys choice) {
    if (promotableCount == 0 || choice == AsynchronousStandbys.NEVER_PROMOTED) {
      return new Finding(
          Severity.OK, "no asynchronous standby is promoted, so no failover loses commits");
    }
    return new Finding(
        Severity.WARNING,
        choice == null
            ? Problem.ASYNCHRONOUS_STANDBY.getDescription()
            : "synchronous_standby_names is empty: a failover can lose acknowledged commits");
  }
}
