package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No call to PostgreSQL outlasts its timeout, whatever the URL's parameters are. */
class ConnectionIT extends PostgresFixture {
  private static final Duration TASK_TIMEOUT = Duration.ofSeconds(2);

  @Test
  void failsTaskWhoseLoginHangs() throws IOException {
    var listener = registerResource(new ServerSocket(0, 8, InetAddress.getLoopbackAddress()));
    SqlExecutor executor =
        createExecutor(
            "jdbc:postgresql://127.0.0.1:" + listener.getLocalPort() + "/shop?sslmode=disable",
            Duration.ofMillis(200));

    assertThatThrownBy(startTask(executor, _ -> true)::join)
        .hasCauseInstanceOf(SQLTimeoutException.class)
        .cause()
        .extracting(cause -> CommitFailure.getKind((SQLException) cause))
        .isEqualTo(CommitFailure.Kind.ABORTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"disable", "require"})
  void endsTaskWhoseSendIsBlocked(String sslMode) throws Exception {
    server.stop();
    runShell(
        """
        cd data && openssl req -x509 -nodes -subj /CN=localhost -keyout server.key -out server.crt \
        && chown --reference=. server.key server.crt && echo 'ssl = on' >> postgresql.conf
        """);
    server.start();
    beginTransaction("SELECT pg_advisory_xact_lock(1)");
    SqlExecutor executor = createExecutor(server.getUrl() + "&sslmode=" + sslMode, TASK_TIMEOUT);
    TestOrigin.waitUntil(() -> startTask(executor, _ -> true).exceptionally(_ -> false).join());
    var hasReturned = new CompletableFuture<Boolean>();

    CompletableFuture<?> result =
        startTask(
            executor,
            session -> {
              try {
                return Sql.runStatements(
                    session,
                    "SELECT pg_advisory_xact_lock(1); SELECT length(?)",
                    new byte[32 << 20]);
              } finally {
                hasReturned.complete(true);
              }
            });

    assertThat(hasReturned).succeedsWithin(Duration.ofSeconds(30));
    assertThatThrownBy(result::join)
        .cause()
        .extracting(cause -> CommitFailure.getKind((SQLException) cause))
        .isEqualTo(CommitFailure.Kind.UNKNOWN_OUTCOME);
  }

  @Test
  void releasesLocksOfTaskThatStalls() {
    SqlExecutor executor = createExecutor(server.getUrl(), Duration.ofMinutes(1));

    CompletableFuture<Boolean> isValid =
        startTask(
            executor,
            session -> {
              Sql.runStatements(session, "BEGIN; SELECT pg_advisory_xact_lock(1)");
              TestOrigin.waitUntil(
                  () -> queryLong(connection, "pg_try_advisory_xact_lock(1)::integer") == 1);
              return session.isValid(0);
            });

    assertThat(isValid.join()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "socketTimeout=5",
        "stringtype=unspecified",
        "targetServerType=secondary",
        "readOnly=true&readOnlyMode=always",
        "maxResultBuffer=1"
      })
  void ignoresParameterThatChangesHowStatementsRun(String parameter) throws SQLException {
    Connection session =
        registerResource(
            new JdbcUrl(server.getUrl() + "&" + parameter).openConnection(Duration.ofMinutes(1)));

    assertThat(session.getNetworkTimeout()).isEqualTo(60_000);
    assertThat(
            Sql.queryRow(session, "DELETE FROM product RETURNING pg_typeof(?)::text AS type", "1")
                .getString("type"))
        .isEqualTo("character varying");
  }

  private SqlExecutor createExecutor(String url, Duration timeout) {
    var runtime = registerResource(new NettyRuntime(PRIMARY_ID, TransportSettings.createDefault()));
    return registerResource(new SqlExecutor(new JdbcUrl(url), timeout, runtime));
  }

  private static <T> CompletableFuture<T> startTask(
      SqlExecutor executor, SqlExecutor.Task<T> task) {
    var result = new CompletableFuture<T>();
    executor.submitTask(task, result::complete, result::completeExceptionally);
    return result.orTimeout(1, TimeUnit.MINUTES);
  }
}
