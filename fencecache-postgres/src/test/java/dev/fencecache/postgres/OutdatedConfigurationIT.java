package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An origin whose file predates the removal of a replica gives no wrong answer. */
class OutdatedConfigurationIT extends PostgresFixture {
  private static final String STANDBY_ID = "replica-1";
  private static final long FINGERPRINT = 7;
  private static final int CLUSTER_ID = 8;
  private static final long FILE_VERSION = 1;

  private LocalServer standby;
  private List<Instance> instances;

  @BeforeEach
  void promoteStandbyForOtherUse() throws Exception {
    installTable("product");
    closeResource(startPrimaryOrigin());
    standby = startStandby();
    instances = List.of(createInstance(PRIMARY_ID, server), createInstance(STANDBY_ID, standby));
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
    connection = registerResource(standby.openConnection());
  }

  @ParameterizedTest
  @CsvSource({"1, 7, 8", "2, 9, 8", "2, 7, 9"})
  void servesIfMemberListPrecedesFileOrIsOfOtherCluster(
      long version, long fingerprint, int clusterId) throws SQLException {
    storeMemberList(version, "replica-2", fingerprint, clusterId);

    TestOrigin origin = startOriginWithFile(STANDBY_ID, instances);

    waitUntil(origin::canProbe);
    assertThat(origin.readText("product:1")).contains("10");
  }

  @ParameterizedTest
  @ValueSource(strings = {STANDBY_ID, "primary-2"})
  void servesNoPromotedServerOfRemovedReplica(String nodeId) throws Exception {
    storeMemberList(2, "replica-2", FINGERPRINT, CLUSTER_ID);
    String historyQuery = "SELECT id FROM fencecache.history";
    long historyId = queryLong(connection, historyQuery);
    server.stop();

    TestOrigin origin = startOriginWithFile(nodeId, instances);

    waitUntil(() -> origin.hasProblem(Problem.UNREACHABLE));
    assertThat(queryLong(connection, historyQuery)).isEqualTo(historyId);
    assertThat(origin.canProbe()).isFalse();

    storeMemberList(3, STANDBY_ID, FINGERPRINT, CLUSTER_ID);
    waitUntil(origin::canProbe);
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
}
