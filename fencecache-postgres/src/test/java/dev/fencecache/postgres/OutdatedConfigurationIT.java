package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.postgres.failover.CommitGuard;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.PrimaryLocator;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An origin whose file predates a change of the replicas gives no wrong answer and loses no commit.
 */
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
    storeMemberList(connection, version, "replica-2", fingerprint, clusterId);

    TestOrigin origin = startOriginWithFile(STANDBY_ID, instances);

    waitUntil(origin::canProbe);
    assertThat(origin.readText("product:1")).contains("10");
  }

  @ParameterizedTest
  @ValueSource(strings = {STANDBY_ID, "primary-2"})
  void servesNoPromotedServerOfRemovedReplica(String nodeId) throws Exception {
    storeMemberList(connection, 2, "replica-2", FINGERPRINT, CLUSTER_ID);
    String historyQuery = "SELECT id FROM fencecache.history";
    long historyId = queryLong(connection, historyQuery);
    server.stop();

    TestOrigin origin = startOriginWithFile(nodeId, instances);

    waitUntil(() -> origin.hasProblem(Problem.OUTDATED_FILE));
    // The first poll reports the problem, which can precede the origin's first round.
    origin.assertRefusesProbes(Duration.ofSeconds(2));
    assertThat(queryLong(connection, historyQuery)).isEqualTo(historyId);

    storeMemberList(connection, 3, STANDBY_ID, FINGERPRINT, CLUSTER_ID);
    origin.adoptMembership(createMembership(3, STANDBY_ID));
    assertThat(origin.listProblems()).contains(Problem.OUTDATED_FILE);
    origin.assertRefusesProbes(Duration.ofSeconds(2));
    assertThat(queryLong(connection, historyQuery)).isEqualTo(historyId);
  }

  @Test
  void servesPrimaryOnceAdoptedListLacksPromotedReplica() {
    TestOrigin origin = startOriginWithFile(PRIMARY_ID, instances);
    waitUntil(() -> origin.hasProblem(Problem.SECOND_PRIMARY));

    origin.adoptMembership(createMembership(2, "replica-2"));
    origin.adoptMembership(createMembership(3, STANDBY_ID));

    waitUntil(origin::canProbe);
    assertThat(origin.listProblems()).contains(Problem.OUTDATED_FILE);
  }

  @ParameterizedTest
  @ValueSource(strings = {PRIMARY_ID, "primary-2"})
  void startsOnPrimaryIfOnlyItsMemberListShowsRemoval(String nodeId) throws SQLException {
    storeMemberList(openSession(), 2, "replica-2", FINGERPRINT, CLUSTER_ID);
    runSql("UPDATE product SET price = 99");

    TestOrigin origin = startOriginWithFile(nodeId, instances);

    waitUntil(() -> origin.canProbe() && origin.hasProblem(Problem.OUTDATED_FILE));
    assertThat(origin.readText("product:1")).contains("10");
    assertThat(createSettings(instances).createLocator().findPrimary().nodeId())
        .isEqualTo(PRIMARY_ID);
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLICA", "PRIMARY_GROUP"})
  void refusesOnlyCommitsWhileAdoptedListHasReplicaThatFileLacks(Role role) {
    TestOrigin origin = startOriginWithFile(PRIMARY_ID, List.of(instances.getFirst()));
    var fallback = new Member("primary-2", Role.PRIMARY_GROUP, "127.0.0.1", 7400);
    origin.adoptMembership(new Membership(2, List.of(fallback), 1));
    waitUntil(() -> canCommit(origin));

    origin.adoptMembership(
        new Membership(3, List.of(fallback, new Member("replica-2", role, "127.0.0.1", 7401)), 1));

    assertThat(canCommit(origin)).as("commit that the added standby lacks").isFalse();
    assertThat(origin.canProbe()).isTrue();
    assertThat(origin.listProblems()).contains(Problem.OUTDATED_FILE);
  }

  @Test
  void refusesCommandWhileStoredListHasReplicaThatFileLacks() throws SQLException {
    Connection session = openSession();
    storeMemberList(session, 2, "replica-2", FINGERPRINT, CLUSTER_ID);
    PrimaryLocator locator = createSettings(List.of(instances.getFirst())).createLocator();
    var guard = new CommitGuard(locator, locator.findPrimary());

    assertThatThrownBy(() -> guard.checkNewCommit(session)).hasMessageContaining("replica-2");
  }

  private TestOrigin startOriginWithFile(String nodeId, List<Instance> listedInstances) {
    return registerResource(new TestOrigin(nodeId, createSettings(listedInstances)));
  }

  private static PostgresSettings createSettings(List<Instance> listedInstances) {
    return PostgresSettings.withDefaults(listedInstances, READS_PER_SECOND)
        .withConfigurationCheck(new ConfigurationCheck(FILE_VERSION, FINGERPRINT, CLUSTER_ID));
  }

  private static Membership createMembership(long version, String replicaId) {
    return new Membership(
        version, List.of(new Member(replicaId, Role.REPLICA, "127.0.0.1", 7400)), 1);
  }

  private static void storeMemberList(
      Connection session, long version, String replicaId, long fingerprint, int clusterId)
      throws SQLException {
    byte[] row =
        MembershipCodec.encodeRow(
            new MembershipRow(
                createMembership(version, replicaId),
                ReadPolicy.CACHE_ALL,
                fingerprint,
                clusterId));
    Sql.runStatements(
        session,
        """
        INSERT INTO fencecache.reserved_row VALUES ('members', decode(?, 'hex'))
        ON CONFLICT (name) DO UPDATE SET value = excluded.value
        """,
        HexFormat.of().formatHex(row));
  }
}
