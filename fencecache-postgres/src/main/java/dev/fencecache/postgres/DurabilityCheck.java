package dev.fencecache.postgres;

import dev.fencecache.postgres.DeploymentCheck.Finding;
import dev.fencecache.postgres.DeploymentCheck.Severity;
import dev.fencecache.postgres.failover.AsynchronousStandbys;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.failover.SynchronousStandbyNames;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reports whether a failover can lose acknowledged commits. */
final class DurabilityCheck {
  // A logical subscriber or a backup tool confirms commits only if the setting has its name.
  private static final String QUERY =
      Sql.wrapInTransaction(
          """
          SELECT current_setting('synchronous_standby_names') AS standby_names,
                 current_setting('synchronous_commit') AS commit_level,
                 ARRAY(SELECT a.application_name FROM pg_stat_get_wal_senders() s, pg_stat_get_activity(s.pid) a
                        WHERE a.datid IS NOT NULL OR (s.flush_lsn IS NOT NULL AND s.replay_lsn IS NULL)
                 ) AS other_names,
                 ARRAY(SELECT a.application_name FROM pg_stat_get_wal_senders() s, pg_stat_get_activity(s.pid) a
                        WHERE a.datid IS NULL AND s.replay_lsn > pg_current_wal_flush_lsn()) AS diverged_names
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
    List<String> divergedNames = row.getStrings("diverged_names");
    if (!divergedNames.isEmpty()) {
      return new Finding(
          Severity.ERROR,
          "standbys=%s have replayed WAL that the primary lacks, as after its restore; rebuild them"
              .formatted(divergedNames));
    }
    String standbyNames = row.getString("standby_names");
    if (standbyNames.isBlank()) {
      return checkAsynchronousReplication(promotableCount, asynchronousStandbys);
    }
    String label = "synchronous_standby_names=" + Sql.quoteLiteral(standbyNames);
    var names = SynchronousStandbyNames.parseSetting(standbyNames);
    long confirmationCount = names.confirmationCount();
    List<String> otherNames = row.getStrings("other_names");
    long receiverCount = standbyCount + otherNames.stream().filter(names::containsName).count();
    String commitLevel = row.getString("commit_level");
    String sqlWarning =
        commitLevel.equals("on") || commitLevel.equals("remote_apply")
            ? ""
            : "; with synchronous_commit=%s it can lose commits in plain SQL"
                .formatted(commitLevel);
    if (sqlWarning.isEmpty() && standbyNames.contains("*") && !otherNames.isEmpty()) {
      sqlWarning =
          "; it can lose commits in plain SQL, for which * also matches receivers=" + otherNames;
    }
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
