package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Settings of the database or role, which a session keeps from its login. */
class LoginSettingsIT extends PostgresFixture {
  @AfterEach
  void resetSettings() throws SQLException {
    runSql("ALTER DATABASE postgres RESET ALL; ALTER ROLE postgres RESET ALL");
  }

  @ParameterizedTest
  @CsvSource({
    "DATABASE postgres SET default_transaction_read_only = on, DATABASE postgres RESET ALL",
    "DATABASE postgres SET default_transaction_read_only = on, ROLE postgres SET default_transaction_read_only = off",
    "ROLE postgres SET role = pg_monitor, ROLE postgres RESET role"
  })
  void replacesSessionsAfterSettingIsUndone(String change, String remedy) throws SQLException {
    installTable("product");
    TestOrigin origin = startPrimaryOrigin();
    runSql("ALTER " + change);
    runSql(
        "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity"
            + " WHERE application_name = 'fencecache-origin' AND pid <> pg_backend_pid()");
    String sessionQuery =
        "SELECT count(*) FROM pg_stat_activity"
            + " WHERE application_name = 'fencecache-origin' AND pid <> pg_backend_pid()";
    TestOrigin.waitUntil(() -> queryLong(connection, sessionQuery + " AND query = 'ROLLBACK'") > 0);

    runSql("ALTER " + remedy);
    runSql("UPDATE product SET price = 77 WHERE id = 1");

    TestOrigin.waitUntil(() -> canCommit(origin));
    assertThat(origin.readText("product:1")).contains("77");
  }
}
