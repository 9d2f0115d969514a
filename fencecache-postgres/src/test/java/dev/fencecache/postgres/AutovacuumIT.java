package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The installer's locks conflict with that of an autovacuum worker. */
class AutovacuumIT extends PostgresFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void installsTableUnderAutovacuum(boolean isPartitioned) throws SQLException {
    server.changeSetting("autovacuum_naptime", "1");
    runSql(
        """
        CREATE TABLE event (id int PRIMARY KEY)
          WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
        CREATE TABLE all_events (id int PRIMARY KEY) PARTITION BY RANGE (id)
        """);
    if (isPartitioned) {
      runSql("ALTER TABLE all_events ATTACH PARTITION event DEFAULT");
    }
    runSql("INSERT INTO event SELECT generate_series(1, 200000)");
    String workerQuery =
        "SELECT count(*) FROM pg_stat_progress_vacuum WHERE relid = 'event'::regclass";
    TestOrigin.waitUntil(() -> queryLong(connection, workerQuery) > 0);
    String table = isPartitioned ? "all_events" : "event";

    installTable(table);

    assertThat(startPrimaryOrigin().readText(table + ":7")).isEqualTo("{\"id\":7}");
  }
}
