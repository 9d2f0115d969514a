package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.FailoverCandidates;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An origin whose file predates a change of the replicas gives no wrong answer. */
class OutdatedConfigurationIT extends PostgresFixture {
  private static final String STANDBY_ID = "replica-1";
  private static final long FINGERPRINT = 7;
  private static final int CLUSTER_ID = 8;
  private static final long FILE_VERSION = 1;

  private LocalServer standby;
  private List<Instance> instances;

  @BeforeEach
  void storeStoppedCandidate() throws Exception {
    installTable("product");
    standby = startStandby();
    instances = List.of(createInstance(PRIMARY_ID, server), createInstance(STANDBY_ID, standby));
    standby.stop();
    waitUntil(() -> queryLong(connection, "SELECT count(*) FROM pg_stat_replication") == 0);
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
  }

  @Test
  void refusesRequestsUntilAddedCandidateIsRemoved() throws SQLException {
    storeMemberList(2, STANDBY_ID, FINGERPRINT, CLUSTER_ID);

    TestOrigin origin = startOriginWithoutCandidate();

    waitForRounds();
    assertThat(countStoredIds()).isEqualTo(2);
    assertThat(origin.canProbe()).isFalse();
    assertThat(canCommit(origin)).isFalse();

    storeMemberList(3, "replica-2", FINGERPRINT, CLUSTER_ID);
    waitUntil(() -> canCommit(origin));
    assertThat(countStoredIds()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"1, 7, 8", "2, 9, 8", "2, 7, 9"})
  void servesIfMemberListPrecedesFileOrIsOfOtherCluster(
      long version, long fingerprint, int clusterId) throws SQLException {
    storeMemberList(version, STANDBY_ID, fingerprint, clusterId);

    TestOrigin origin = startOriginWithoutCandidate();

    waitUntil(() -> canCommit(origin));
    assertThat(countStoredIds()).isOne();
  }

  @Test
  void servesNoPromotedServerOfRemovedReplica() throws Exception {
    storeMemberList(2, "replica-2", FINGERPRINT, CLUSTER_ID);
    standby.start();
    waitForReplay(standby, server);
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
    Connection primarySession = connection;
    connection = registerResource(standby.openConnection());
    String historyQuery = "SELECT id FROM fencecache.history";
    // Each poll of a server reads this table. A first round would begin a history.
    String pollQuery = "SELECT pg_stat_get_numscans('fencecache.installation'::regclass)";
    long firstCount = queryLong(connection, pollQuery);

    TestOrigin origin = startOriginWithFile(STANDBY_ID, instances);

    waitUntil(
        () ->
            queryLong(connection, pollQuery) > firstCount + 10
                || origin.getState().mode() == Mode.PRIMARY);
    assertThat(queryLong(connection, historyQuery))
        .isEqualTo(queryLong(primarySession, historyQuery));
    assertThat(origin.canProbe()).isFalse();

    server.stop();
    storeMemberList(3, STANDBY_ID, FINGERPRINT, CLUSTER_ID);
    waitUntil(origin::canProbe);
  }

  @Test
  void fallbackOriginKeepsCandidateThatItsFileListsAsUnpromotable() throws SQLException {
    TestOrigin backup = startOriginWithFile("primary-2", listUnpromotableInstances());

    waitForRounds();
    assertThat(countStoredIds()).isEqualTo(2);
    assertThat(backup.canProbe()).isFalse();
    assertThat(canCommit(backup)).isFalse();

    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    waitUntil(() -> canCommit(backup));
  }

  @Test
  void primaryOriginMakesCandidateUnpromotable() {
    TestOrigin origin = startOriginWithFile(PRIMARY_ID, listUnpromotableInstances());

    waitUntil(() -> canCommit(origin));
    assertThat(countStoredIds()).isOne();
  }

  @Test
  void excludesRemovedReplicaThatOriginStillWatches() throws Exception {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    assertThat(origin.canProbe()).isFalse();

    new FailoverCandidates(instances.subList(0, 1)).excludeInstance(STANDBY_ID);

    waitUntil(() -> canCommit(origin));
    assertThat(origin.getExcludedInstanceCount()).isOne();

    closeResource(origin);
    TestOrigin restarted = startOriginWithoutCandidate();
    waitUntil(() -> canCommit(restarted));
    assertThat(restarted.getExcludedInstanceCount()).isZero();
  }

  private List<Instance> listUnpromotableInstances() {
    return List.of(
        instances.getFirst(), new Instance(STANDBY_ID, instances.getLast().url(), false));
  }

  /** Each round that sequences a write draws a number. The second follows the end of the first. */
  private void waitForRounds() throws SQLException {
    String drawQuery = "pg_sequence_last_value('fencecache.write_number')";
    for (int roundCount = 0; roundCount < 2; roundCount++) {
      long lastNumber = queryLong(connection, drawQuery);
      runSql("UPDATE product SET price = price + 1");
      waitUntil(() -> queryLong(connection, drawQuery) > lastNumber);
    }
  }

  private TestOrigin startOriginWithoutCandidate() {
    return startOriginWithFile(PRIMARY_ID, instances.subList(0, 1));
  }

  private TestOrigin startOriginWithFile(String nodeId, List<Instance> listedInstances) {
    return registerResource(
        new TestOrigin(
            nodeId,
            PostgresSettings.withDefaults(listedInstances, READS_PER_SECOND)
                .withConfigurationCheck(
                    new ConfigurationCheck(FILE_VERSION, FINGERPRINT, CLUSTER_ID))));
  }

  private void storeMemberList(long version, String replicaId, long fingerprint, int clusterId)
      throws SQLException {
    var members = List.of(new Member(replicaId, Role.REPLICA, "127.0.0.1", 7400));
    byte[] row =
        MembershipCodec.encodeRow(
            new MembershipRow(
                new Membership(version, members, 1), ReadPolicy.CACHE_ALL, fingerprint, clusterId));
    Sql.runStatements(
        connection,
        """
        INSERT INTO fencecache.reserved_row VALUES ('members', decode(?, 'hex'))
        ON CONFLICT (name) DO UPDATE SET value = excluded.value
        """,
        HexFormat.of().formatHex(row));
  }

  private long countStoredIds() {
    return queryLong(connection, "SELECT cardinality(promotable_ids) FROM fencecache.history");
  }
}
