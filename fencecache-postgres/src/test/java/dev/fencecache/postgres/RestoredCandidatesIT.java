package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.FailoverCandidates;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.local.LocalServer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restored dump, commits wait for the standbys for which they waited before it. */
class RestoredCandidatesIT extends PostgresFixture {
  private static final String STANDBY_ID = "replica-1";
  private static final String NO_EXCLUSIONS = "\"excluded_ids\": []";
  private static final String NO_STANDBYS = "\"standbys\": []";

  private LocalServer standby;
  private List<Instance> instances;
  private TestOrigin origin;

  @BeforeEach
  void installAndStartStandby() throws Exception {
    installTable("product");
    standby = startStandby();
    instances = List.of(createInstance(PRIMARY_ID, server), createInstance(STANDBY_ID, standby));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsUnlistedStandbyThatIsDown(boolean dumpHasPermanentExclusion) throws Exception {
    var url = new JdbcUrl(server.getUrl());
    instances = List.of(new Instance(PRIMARY_ID, url, Instance.Kind.WRITER_ENDPOINT));
    origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    waitUntil(() -> origin.getCandidateSnapshot().contains("sender_ids"));
    String name =
        server.runProgram("psql", "-XAtc", "SELECT name FROM fencecache.unlisted_standby").strip();
    if (dumpHasPermanentExclusion) {
      new FailoverCandidates(instances).excludePermanently(name);
      waitUntil(() -> origin.getCandidateSnapshot().contains(NO_STANDBYS));
    }
    dumpDatabase("dump.sql");
    if (dumpHasPermanentExclusion) {
      new FailoverCandidates(instances).includeInstance(name);
    }
    standby.stop();
    waitUntil(() -> origin.getCandidateSnapshot().contains("\"sender_ids\": []"));

    restoreDump("dump.sql", () -> {});

    assertThat(canCommit(origin)).isFalse();
    standby.start();
    waitUntil(() -> canCommit(origin));
  }

  @Test
  void deletesEndedExclusionOfEachRestoredDump() throws Exception {
    origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    dumpDatabase("earlier.sql");
    excludeStandby();
    dumpDatabase("later.sql");
    new FailoverCandidates(instances).includeInstance(STANDBY_ID);
    waitUntil(() -> origin.getCandidateSnapshot().contains(NO_EXCLUSIONS));
    standby.stop();

    restoreDump("earlier.sql", () -> {});
    // A change of the snapshot shows that the origin has polled the restored database.
    runSql("INSERT INTO fencecache.reserved_row VALUES ('unpromotable/other', '')");
    waitUntil(() -> origin.getCandidateSnapshot().contains("unpromotable/other"));
    restoreDump("later.sql", () -> {});

    assertThat(canCommit(origin)).isFalse();
  }

  @Test
  void excludesNoCandidateThatWasPrimaryOfDump() throws Exception {
    origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    waitUntil(() -> origin.getCandidateSnapshot().contains(NO_EXCLUSIONS));
    dumpDatabase("dump.sql");
    standby.stop();

    restoreDump(
        "dump.sql",
        () -> server.runSql("UPDATE fencecache.history SET primary_id = '" + STANDBY_ID + "'"));

    assertThat(canCommit(origin)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsCurrentExclusion(boolean isDeclaredAfterRestore) throws Exception {
    origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    waitUntil(() -> origin.getCandidateSnapshot().contains(NO_EXCLUSIONS));
    standby.stop();
    if (!isDeclaredAfterRestore) {
      excludeStandby();
    }
    dumpDatabase("dump.sql");

    restoreDump(
        "dump.sql",
        () -> {
          if (isDeclaredAfterRestore) {
            new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
          }
        });

    waitUntil(() -> canCommit(origin));
  }

  @Test
  void deletesEndedExclusionThroughFallbackOriginThatNeverServed() throws Exception {
    TestOrigin primaryOrigin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    primaryOrigin.startListener();
    origin =
        registerResource(
            new TestOrigin(
                "primary-2", PostgresSettings.withDefaults(instances, READS_PER_SECOND)));
    excludeStandby();
    dumpDatabase("dump.sql");
    new FailoverCandidates(instances).includeInstance(STANDBY_ID);
    waitUntil(() -> origin.getCandidateSnapshot().contains(NO_EXCLUSIONS));
    standby.stop();
    closeResource(primaryOrigin);

    restoreDump("dump.sql", () -> {});

    assertThat(canCommit(origin)).isFalse();
  }

  private void excludeStandby() {
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    waitUntil(() -> origin.getCandidateSnapshot().contains("[\"" + STANDBY_ID + "\"]"));
  }

  private static void dumpDatabase(String fileName) {
    server.runProgram("pg_dump", "--clean", "--if-exists", "--file=" + fileName);
  }

  /** Runs {@code action} between the restore and the restart of the origin. */
  private void restoreDump(String fileName, Runnable action) throws Exception {
    closeResource(origin);
    restoreInOneTransaction("--file=" + fileName);
    action.run();
    origin = registerResource(origin.restartOrigin());
    origin.waitForMode(Mode.PRIMARY);
  }
}
