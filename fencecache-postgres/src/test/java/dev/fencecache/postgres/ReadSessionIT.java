package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.ReadTransaction;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session that runs many reads keeps their settings, and nothing else may run under them. */
class ReadSessionIT extends PostgresFixture {
  private static final int READ_COUNT = 100;
  private static final String SETTINGS_QUERY =
      """
      SELECT pg_catalog.string_agg(pg_catalog.concat(name, '=', setting), ',' ORDER BY name) AS settings
        FROM pg_catalog.pg_settings WHERE name <> 'default_transaction_isolation'""";
  private static final ReadTransaction SETTINGS_READ =
      createRead(SETTINGS_QUERY, /* usesRoleSettings= */ false);

  private SqlExecutor executor;

  @BeforeEach
  void connectToPrimary() {
    createExecutor(server.getUrl());
  }

  private void createExecutor(String serverUrl) {
    var runtime = registerResource(new NettyRuntime(PRIMARY_ID, TransportSettings.createDefault()));
    var url =
        new JdbcUrl(
            serverUrl
                + "&options=-c%20TimeZone=Asia/Tokyo%20-c%20default_transaction_isolation=serializable");
    executor = registerResource(new SqlExecutor(url, Duration.ofMinutes(1), runtime));
  }

  @Test
  void keepsSameSettingsAsTransactionWouldSet() {
    List<String> settings = runReadTask(ReadSessionIT::repeatRead);

    assertThat(settings).containsOnly(settings.getFirst());
    assertThat(settings.getFirst())
        .contains("TimeZone=UTC", "transaction_isolation=read committed");
    assertThat(runReadTask(ReadSessionIT::showTimeZone)).isEqualTo("UTC");
  }

  @Test
  void keepsAndResetsSettingsOnStandbyThatRefusesDefaultIsolationLevel() throws IOException {
    createExecutor(startStandby().getUrl());
    runReadTask(ReadSessionIT::repeatRead);
    assertThat(runReadTask(ReadSessionIT::showTimeZone)).isEqualTo("UTC");

    String settings =
        runOtherTask(
            session ->
                Sql.queryRow(session, Sql.wrapInTransaction(SETTINGS_QUERY)).getString("settings"));

    assertThat(settings).contains("TimeZone=Asia/Tokyo");
  }

  @Test
  void resetsSettingsBeforeOtherTask() {
    String defaults = runOtherTask(ReadSessionIT::querySettings);
    runReadTask(ReadSessionIT::repeatRead);

    assertThat(runOtherTask(ReadSessionIT::showTimeZone)).isEqualTo("Asia/Tokyo");
    assertThat(runOtherTask(ReadSessionIT::querySettings)).isEqualTo(defaults);
  }

  @Test
  void resetsSettingsBeforeOtherStatementOfReadTask() {
    String defaults = runOtherTask(ReadSessionIT::querySettings);
    runReadTask(ReadSessionIT::repeatRead);

    assertThat(runReadTask(ReadSessionIT::querySettings)).isEqualTo(defaults);
  }

  @Test
  void resetsSettingsAfterFailedRead() {
    runReadTask(ReadSessionIT::repeatRead);
    ReadTransaction failingRead = createRead("SELECT 1 / 0", /* usesRoleSettings= */ false);

    assertThatThrownBy(() -> runReadTask(failingRead::runStatements))
        .hasMessageContaining("division by zero");

    assertThat(runOtherTask(ReadSessionIT::showTimeZone)).isEqualTo("Asia/Tokyo");
  }

  @Test
  void appliesSettingsOfEachRead() {
    runReadTask(ReadSessionIT::repeatRead);
    var otherRead =
        new ReadTransaction(SETTINGS_QUERY, /* usesRoleSettings= */ false, "lock_timeout=77");
    ReadTransaction roleRead =
        createRead(
            "SELECT current_setting('fencecache.role_search_path') AS settings",
            /* usesRoleSettings= */ true);

    String otherSettings = runReadTask(session -> runRead(session, otherRead));
    assertThat(otherSettings).contains("lock_timeout=77", "TimeZone=Asia/Tokyo");
    runReadTask(ReadSessionIT::repeatRead);
    String rolePath = runReadTask(session -> runRead(session, roleRead));
    assertThat(rolePath).contains("public");
  }

  @Test
  void keepsNoSettingsOnSessionThatHasItsOwn() {
    runOtherTask(session -> Sql.runStatements(session, "SET TimeZone = 'Europe/Paris'"));

    runReadTask(ReadSessionIT::repeatRead);

    assertThat(runOtherTask(ReadSessionIT::showTimeZone)).isEqualTo("Europe/Paris");
  }

  @Test
  void noticesMigrationAndCommitsWithRoleSettingsAfterManyReads() throws SQLException {
    runSql("ALTER TABLE product ADD search_path text DEFAULT current_setting('search_path')");
    installTable("product");
    TestOrigin origin = startPrimaryOrigin();
    for (int index = 0; index < 2 * READ_COUNT; index++) {
      origin.read("product:1");
    }
    long version = origin.read("product:2").version();

    runSql("ALTER TABLE product ALTER price TYPE bigint USING price + 1");
    assertThat(origin.read("product:2").version()).isGreaterThan(version);
    for (int index = 0; index < 2 * READ_COUNT; index++) {
      assertThat(origin.readText("product:2")).contains("\"price\":21");
    }
    origin.startCommit(createTransaction(createWrite("product:3", "{}"))).join();

    assertThat(origin.readText("product:3")).contains("public");
  }

  private static ReadTransaction createRead(String query, boolean usesRoleSettings) {
    return new ReadTransaction(query, usesRoleSettings, ReadStatement.listSettings());
  }

  private static String runRead(Connection session, ReadTransaction read) throws SQLException {
    return read.runStatements(session).getFirst().getFirst().getString("settings");
  }

  private static List<String> repeatRead(Connection session) throws SQLException {
    var settings = new ArrayList<String>();
    for (int index = 0; index < READ_COUNT; index++) {
      settings.add(runRead(session, SETTINGS_READ));
    }
    return settings;
  }

  private static String querySettings(Connection session) throws SQLException {
    return Sql.queryRow(session, SETTINGS_QUERY).getString("settings");
  }

  /** Bypasses {@link Sql}, so it shows the session's own value. */
  private static String showTimeZone(Connection session) throws SQLException {
    try (var statement = session.createStatement();
        var resultSet = statement.executeQuery("SHOW TimeZone")) {
      resultSet.next();
      return resultSet.getString(1);
    }
  }

  private <T> T runReadTask(SqlExecutor.Task<T> task) {
    var result = new CompletableFuture<T>();
    executor.submitReadTask(task, result::complete, result::completeExceptionally);
    return result.join();
  }

  private <T> T runOtherTask(SqlExecutor.Task<T> task) {
    var result = new CompletableFuture<T>();
    executor.submitTask(task, result::complete, result::completeExceptionally);
    return result.join();
  }
}
