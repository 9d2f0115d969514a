package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.Problem;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Probes continue while the server grants no new connection. */
class ConnectionLimitIT extends PostgresFixture {
  private TestOrigin origin;

  @BeforeEach
  void startUnprivilegedOrigin() throws SQLException {
    installTable("product");
    origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(createUnprivilegedInstance()));
  }

  @AfterEach
  void resetSettings() {
    server.changeSetting("synchronous_standby_names", "");
  }

  @Test
  void probesWhileAllOtherConnectionsWaitForStandby() throws SQLException {
    runSql("SET synchronous_commit = local; ALTER ROLE clerk CONNECTION LIMIT 0");
    server.changeSetting("synchronous_standby_names", "absent");

    for (int index = 0; index < 20; index++) {
      // Each round that finds a write starts a barrier.
      runSql("UPDATE product SET stock = stock + 1 WHERE id = 2");
      var _ = origin.startCommit(createTransaction(createWrite("product:" + (10 + index), "{}")));
      long position = queryLong(connection, "SELECT max(position) FROM fencecache.batch");
      runSql("UPDATE product SET stock = stock + 1 WHERE id = 2");

      assertThat(origin.probe().position()).isGreaterThan(position);
    }
  }

  @Test
  void keepsItsConnectionsAfterFailedRound() throws SQLException {
    assertThat(origin.readText("product:1")).contains("10");
    runSql("ALTER ROLE clerk CONNECTION LIMIT 0");
    Connection roundBlocker = beginTransaction("SELECT fencecache.lock_log()");
    runSql("UPDATE product SET price = 11");
    waitUntil(() -> origin.hasProblem(Problem.UNREACHABLE));

    roundBlocker.rollback();

    waitUntil(origin::canProbe);
    waitUntil(() -> origin.startRead("product:1").handle((answer, _) -> answer != null).join());
  }
}
