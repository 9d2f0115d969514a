package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.PostgresSettings.Instance;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.local.LocalServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The old primary stops proving freshness when a standby is, or may have been, promoted. */
class PromotionIT extends PostgresFixture {
  private static final String STANDBY_ID = "replica-1";

  private LocalServer standby;
  private List<Instance> instances;

  @BeforeEach
  void installAndStartStandby() throws SQLException, IOException {
    installTable("product");
    standby = startStandby();
    instances = List.of(createInstance(PRIMARY_ID, server), createInstance(STANDBY_ID, standby));
  }

  @Test
  void refusesFirstProbeAfterPromotionOfLaggingStandby() {
    TestOrigin oldPrimary = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    TestOrigin newPrimary = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    standby.changeSetting("primary_conninfo", "");
    TestOrigin.waitUntil(
        () -> queryLong(connection, "SELECT count(*) FROM pg_stat_replication") == 0);
    server.runSql("INSERT INTO product SELECT generate_series(3, 1000)");
    Receipt lostReceipt = oldPrimary.commit(TestOrigin.createWrite("product:1", null));
    LogPosition lostPosition = oldPrimary.probe();

    standby.runSql("SELECT pg_promote()", "UPDATE product SET price = 12");

    assertThatThrownBy(oldPrimary::probe).hasMessageContaining("NOT_PRIMARY");
    assertThatThrownBy(() -> oldPrimary.commit(TestOrigin.createWrite("product:2", null)))
        .hasMessageContaining("NOT_PRIMARY");
    assertThat(oldPrimary.getState().primaryId()).isEqualTo(STANDBY_ID);
    TestOrigin.waitUntil(newPrimary::canProbe);
    assertThat(newPrimary.readText("product:1")).contains("12");
    assertThat(newPrimary.read("product:1").version()).isGreaterThan(lostReceipt.versions()[0]);
    assertThatThrownBy(() -> newPrimary.readOutbox(lostPosition))
        .hasMessageContaining("HISTORY_MISMATCH");

    standby.crash();
    assertThat(oldPrimary.canProbe()).isFalse();
    assertThat(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances).canProbe()).isFalse();
  }

  @Test
  void servesFromPromotedStandbyWithoutContactToOldPrimary() {
    long historyId = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances).probe().historyId();
    TestOrigin standbyOrigin = startStandbyOrigin(standby);
    TestOrigin.waitUntil(() -> standbyOrigin.getState().historyId() == historyId);
    server.crash();
    standby.runSql("SELECT pg_promote()");

    assertThat(startOrigin(STANDBY_ID, Mode.PRIMARY, instances).probe().historyId())
        .isNotEqualTo(historyId);
  }

  @Test
  void refusesProbesIfStandbyStoppedWhileUnobserved() {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    origin.probe();

    origin.runWhilePaused(
        () -> {
          standby.runSql("SELECT pg_promote()", "UPDATE product SET price = 12");
          standby.crash();
        },
        PromotionGuard.MAX_UNOBSERVED_TIME);

    assertThatThrownBy(origin::probe).hasMessageContaining("may have been promoted");
    assertThat(origin.canProbe()).isFalse();
  }

  @Test
  void keepsProbingWhileStandbyIsStopped() {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    LogPosition start = origin.probe();

    standby.crash();

    assertThat(origin.probe()).isEqualTo(start);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesProbesWhileStandbyIsSilentOnlyIfItIsPromotable(boolean promotable) {
    var standbyInstance = new Instance(STANDBY_ID, new JdbcUrl(standby.getUrl()), promotable);
    TestOrigin origin =
        startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(instances.getFirst(), standbyInstance));
    origin.probe();
    String pids =
        standby.listProcesses().stream()
            .map(process -> Long.toString(process.pid()))
            .collect(Collectors.joining(" "));

    runShell("kill -STOP " + pids + " || true");
    try {
      assertThat(origin.canProbe()).isEqualTo(!promotable);
    } finally {
      runShell("kill -CONT " + pids + " || true");
    }

    TestOrigin.waitUntil(origin::canProbe);
  }
}
