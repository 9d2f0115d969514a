package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static dev.fencecache.postgres.TestOrigin.getOutcome;
import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.Exclusion;
import dev.fencecache.postgres.failover.FailoverCandidates;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.local.LocalServer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A commit is acknowledged only once every failover candidate has flushed it. */
class CandidateFlushIT extends PostgresFixture {
  private static final String STANDBY_ID = "replica-1";

  private final TransactionRequest transaction =
      createTransaction(createWrite("product:1", "{\"price\": 11}"));
  private LocalServer standby;
  private List<Instance> instances;

  @BeforeEach
  void installAndStartStandby() throws Exception {
    installTable("product");
    standby = startStandby();
    instances = List.of(createInstance(PRIMARY_ID, server), createInstance(STANDBY_ID, standby));
  }

  @Test
  void acknowledgesNoAttemptUntilLaggingCandidateIsExcluded() {
    stopStreaming(standby);
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);

    assertThat(getOutcome(origin.startCommit(transaction)))
        .as("commit that a candidate lacks")
        .isEqualTo("INDETERMINATE");

    TestOrigin other = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    var repeated = other.startCommit(transaction);
    assertThatThrownBy(() -> origin.commit(createWrite("product:2", null)))
        .hasMessageContainingAll("UNAVAILABLE", "postgres exclude " + STANDBY_ID);
    assertThat(getOutcome(repeated)).isEqualTo("INDETERMINATE");
    assertThat(origin.readText("product:2")).isNotNull();
    assertThat(origin.canProbe()).isTrue();
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    origin.probe();
    assertThat(getOutcome(origin.startCommit(transaction))).isEqualTo("OK");
  }

  @Test
  void requiresFirstRoundOnlyOnCandidate() {
    var unpromotable = new Instance(STANDBY_ID, instances.getLast().url(), false);
    TestOrigin candidate = startOrigin(STANDBY_ID, Mode.UNAVAILABLE, instances);
    TestOrigin reader =
        startOrigin(STANDBY_ID, Mode.UNAVAILABLE, List.of(instances.getFirst(), unpromotable));

    waitUntil(reader::isOptionalForStartup);

    assertThat(candidate.isOptionalForStartup()).isFalse();
  }

  @Test
  void acknowledgesCommitThatCandidateHasNotReplayed() throws Exception {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    waitForReplay(standby, server);
    standby.runSql("SELECT pg_wal_replay_pause()");

    waitUntil(() -> getOutcome(origin.startCommit(transaction)).equals("OK"));

    server.crash();
    standby.runSql("SELECT pg_promote()");
    assertThat(
            queryLong(
                registerResource(standby.openConnection()),
                "SELECT price FROM product WHERE id = 1"))
        .isEqualTo(11);
  }

  @Test
  void acknowledgesNoCommitWhileCandidateHasOtherWalOnSameTimeline() throws Exception {
    LocalServer successor = startStandby();
    successor.runSql("SELECT pg_promote()", CONFIRM_SQL);
    standby.runSql(
        "SELECT pg_promote()",
        CONFIRM_SQL,
        "CREATE TABLE report AS SELECT generate_series(1, 100000)");
    LocalServer diverged = registerResource(standby.createStandby(findFreePort()));
    diverged.start();
    standby.crash();

    TestOrigin origin =
        startOrigin(
            PRIMARY_ID,
            Mode.PRIMARY,
            List.of(createInstance(PRIMARY_ID, successor), createInstance(STANDBY_ID, diverged)));

    assertThat(canCommit(origin)).as("commit that a diverged candidate lacks").isFalse();
  }

  @Test
  void includesNoStandbyThatLacksAcknowledgedCommit() throws Exception {
    stopStreaming(standby);
    var candidates = new FailoverCandidates(instances);
    candidates.excludeInstance(STANDBY_ID);
    assertThat(canCommit(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances))).isTrue();

    assertThatThrownBy(() -> candidates.includeInstance(STANDBY_ID))
        .hasMessageContaining("lacks the primary's WAL");

    assertThat(Exclusion.loadAll(connection))
        .extracting(Exclusion::isEnding)
        .containsExactly(false);
  }

  @Test
  void endsExclusionOnlyOnceOtherCandidateHasItsMark() throws Exception {
    LocalServer returning = startStandby();
    instances =
        List.of(instances.getFirst(), instances.getLast(), createInstance("replica-2", returning));
    returning.stop();
    stopStreaming(standby);
    var candidates = new FailoverCandidates(instances);
    candidates.excludeInstance("replica-2");
    returning.start();
    String markQuery = "SELECT cardinality(ending_exclusions) FROM fencecache.history";

    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);

    waitUntil(() -> queryLong(connection, markQuery) == 1);
    assertThat(canCommit(origin)).isFalse();
    assertThat(Exclusion.loadAll(connection)).extracting(Exclusion::isEnding).containsExactly(true);
    candidates.excludeInstance(STANDBY_ID);
    waitUntil(() -> queryLong(connection, markQuery) == 0);
    assertThat(Exclusion.loadAll(connection))
        .extracting(Exclusion::nodeId)
        .containsExactly(STANDBY_ID);
  }

  @Test
  void doesNotWaitForUnpromotableStandby() {
    stopStreaming(standby);
    var unpromotable = new Instance(STANDBY_ID, instances.getLast().url(), false);

    TestOrigin origin =
        startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(instances.getFirst(), unpromotable));

    assertThat(getOutcome(origin.startCommit(transaction))).isEqualTo("OK");
  }
}
