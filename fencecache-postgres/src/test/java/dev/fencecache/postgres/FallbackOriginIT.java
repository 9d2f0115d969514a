package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.local.LocalServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The fallback origin serves the primary while the primary's own origin does not. */
class FallbackOriginIT extends PostgresFixture {
  private List<Instance> instances;
  private TestOrigin origin;
  private TestOrigin backup;
  private LogPosition start;

  @BeforeEach
  void installProduct() throws SQLException {
    installTable("product");
    instances = List.of(createInstance(PRIMARY_ID, server));
  }

  @Test
  void continuesHistoryWhileOriginRestarts() throws Exception {
    startOrigins();
    TransactionRequest transaction =
        TestOrigin.createTransaction(TestOrigin.createWrite("product:1", "{}"));
    Receipt receipt = origin.startCommit(transaction).join();

    closeResource(origin);
    TestOrigin.waitUntil(backup::canProbe);

    Receipt repeated = backup.startCommit(transaction).join();
    assertThat(repeated.versions()).isEqualTo(receipt.versions());
    backup.commit(TestOrigin.createWrite("product:2", null));
    assertThat(backup.listInvalidations(start)).containsExactly("product:1", "product:2");
    TestOrigin restarted = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    assertThat(restarted.readOutbox(start).records()).isEqualTo(backup.readOutbox(start).records());
    restarted.startListener();
    backup.waitForMode(Mode.FOLLOWER);
    assertThat(backup.getState().primaryId()).isEqualTo(PRIMARY_ID);
  }

  @Test
  void keepsLogAcrossCleanRestartOfServer() throws IOException {
    startOrigins();

    server.stop();
    server.start();

    TestOrigin.waitUntil(origin::canProbe);
    assertThat(origin.getLineage().containsPosition(start)).isTrue();
  }

  @Test
  void servesPromotedStandbyThatHasNoOrigin() throws IOException {
    LocalServer standby = startStandby();
    instances = List.of(instances.getFirst(), createInstance("replica-1", standby));
    startOrigins();
    TestOrigin observer = startStandbyOrigin(standby);
    TestOrigin.waitUntil(() -> observer.getState().position() >= start.position());

    standby.runSql("SELECT pg_promote()", CONFIRM_SQL, "UPDATE product SET price = 12");

    TestOrigin.waitUntil(backup::canProbe);
    assertThat(backup.probe().historyId()).isNotEqualTo(start.historyId());
    assertThat(backup.getLineage().containsPosition(start)).isTrue();
    assertThat(backup.readText("product:1")).contains("12");
  }

  @Test
  void startsNewHistoryIfRestoredCopyLacksOnlyCommitsOfBackup() throws IOException {
    startOrigins();
    server.stop();
    runShell("cp -a data copy");
    server.start();
    TestOrigin.waitUntil(origin::canProbe);

    origin.runWhilePaused(
        () -> {
          TestOrigin.waitUntil(backup::canProbe);
          backup.commit(TestOrigin.createWrite("product:1", null));
          server.stop();
        });
    runShell("rm -r data && mv copy data");

    backup.runWhilePaused(
        () -> {
          server.launch();
          TestOrigin.waitUntil(origin::canProbe);
          assertThat(origin.probe().historyId()).isNotEqualTo(start.historyId());
        });
  }

  private void startOrigins() {
    origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    origin.startListener();
    start = origin.probe();
    backup = startOrigin("primary-2", Mode.FOLLOWER, instances);
  }
}
