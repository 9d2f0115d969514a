package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createWrite;
import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Migration;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** The locks of an origin or a command end although it has stopped. */
class AbandonedSessionIT extends PostgresFixture {
  private static final String UPDATE_SQL = "UPDATE public.product SET price = 0 WHERE id = ";
  private static final String WAITER_QUERY =
      "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  @BeforeEach
  void installProduct() throws SQLException {
    installTable("product");
  }

  @AfterEach
  void resetSettings() {
    server.changeSetting("synchronous_standby_names", "");
  }

  @Test
  void endsOnlyOriginsWaitForStandby() throws Exception {
    server.changeSetting("synchronous_standby_names", "absent");
    Connection command = openSessionAs("shop");
    waitUntil(() -> startUpdate(command, Sql.wrapInTransaction(UPDATE_SQL + 1)));
    // A pooler leaves an origin's name on the server's session for a client that sets none.
    assertThat(startUpdate(openSessionAs(JdbcUrl.ORIGIN_NAME), "INSERT INTO product VALUES (3)"))
        .isTrue();
    assertThat(
            startUpdate(openSessionAs(JdbcUrl.ORIGIN_NAME), Sql.wrapInTransaction(UPDATE_SQL + 2)))
        .isTrue();

    startPrimaryOrigin();

    waitUntil(() -> queryLong(connection, "SELECT price FROM product WHERE id = 2") == 0);
    assertThat(queryLong(connection, WAITER_QUERY + " AND application_name = 'shop'")).isOne();
    assertThat(queryLong(connection, WAITER_QUERY + " AND query LIKE 'INSERT%'")).isOne();
  }

  @Test
  void endsOnlyOriginsTransactionThatWaitsForInput() throws SQLException {
    startCopy("shop", Sql.beginTransaction() + ";" + UPDATE_SQL + 1);
    startCopy(JdbcUrl.ORIGIN_NAME, Sql.beginTransaction() + ";" + UPDATE_SQL + 2);
    startCopy(JdbcUrl.ORIGIN_NAME, "BEGIN; INSERT INTO product VALUES (3)");
    String query =
        "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND wait_event = 'ClientRead'";
    waitUntil(() -> queryLong(connection, query) == 3);

    assertThat(SessionCleaner.interruptSessions(connection, Duration.ofHours(1))).isEmpty();
    assertThat(SessionCleaner.interruptSessions(connection, Duration.ZERO)).hasSize(1);

    runSql("UPDATE product SET price = 1 WHERE id = 2");
    assertThat(queryLong(connection, query + " AND application_name = 'shop'")).isOne();
  }

  @Test
  void limitsIdleTimeOfImportAndMigration() throws SQLException {
    runSql(
        "ALTER TABLE product ADD CHECK (id < 3 OR current_setting('idle_in_transaction_session_timeout') <> '0')");
    var guard = createGuard(List.of(createInstance(PRIMARY_ID, server)));
    try (var writer = new BulkWriter(guard, Duration.ofMinutes(1))) {
      assertThat(writer.addWrites(List.of(createWrite("product:3", "{}")))).isNull();
    }

    assertThat(Migration.planAfter(openSession(), "INSERT INTO product VALUES (4)", _ -> "planned"))
        .isEqualTo("planned");
  }

  @Test
  void holdsNoRowLockWhileImportWaitsForStandby() throws SQLException {
    var guard = createGuard(List.of(createInstance(PRIMARY_ID, server)));
    try (var writer = new BulkWriter(guard, Duration.ofMinutes(1))) {
      assertThat(writer.addWrites(List.of(createWrite("product:1", "{}")))).isNull();
      server.changeSetting("synchronous_standby_names", "absent");
      Connection session = openSession();
      waitUntil(() -> startUpdate(session, UPDATE_SQL + 2));
      var commit = new FutureTask<>(() -> catchThrowable(writer::commit));
      Thread.startVirtualThread(commit);
      waitUntil(() -> queryLong(connection, WAITER_QUERY) == 2);

      Sql.runStatements(
          openSession(),
          "SET synchronous_commit = local; SELECT FROM product WHERE id = 1 FOR UPDATE NOWAIT");

      waitUntil(
          () -> {
            queryLong(
                connection,
                "SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
            return commit.isDone();
          });
      assertThat(commit.resultNow()).isInstanceOf(BulkWriter.UnknownOutcomeException.class);
    }
  }

  private Connection openSessionAs(String applicationName) throws SQLException {
    var url = new JdbcUrl(server.getUrl() + "&ApplicationName=" + applicationName);
    return registerResource(url.openConnection(Duration.ZERO));
  }

  /** No timeout applies to an active statement that waits for its client. */
  private void startCopy(String applicationName, String statements) throws SQLException {
    Connection session = openSessionAs(applicationName);
    Sql.runStatements(session, statements);
    session.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY public.product FROM STDIN");
  }

  /** Returns once the update waits for a standby, and then true, or has ended. */
  private boolean startUpdate(Connection session, String statements) {
    long waiterCount = queryLong(connection, WAITER_QUERY);
    var update = new FutureTask<>(() -> Sql.runStatements(session, statements));
    Thread.startVirtualThread(update);
    waitUntil(() -> update.isDone() || queryLong(connection, WAITER_QUERY) > waiterCount);
    return !update.isDone();
  }
}
