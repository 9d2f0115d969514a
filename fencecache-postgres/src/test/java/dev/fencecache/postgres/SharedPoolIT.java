package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.ViewFile;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The origin and the application share one pool of PgBouncer. */
class SharedPoolIT extends PostgresFixture {
  private TestPooler pooler;
  private JdbcUrl url;
  private TestOrigin origin;

  private void installAndStart(int poolSize) throws Exception {
    installTable("product");
    pooler = registerResource(new TestPooler(server, poolSize));
    url = new JdbcUrl(pooler.getUrl());
    origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(new Instance(PRIMARY_ID, url, true)));
  }

  @Test
  void answersProbesWhileApplicationFillsPool() throws Exception {
    startWithReservation();
    LogPosition start = fillPool();

    runSql("DELETE FROM product WHERE id = 1");
    assertThat(origin.listInvalidations(start)).containsExactly("product:1");
  }

  @Test
  void suspendsListingWhileApplicationFillsPool() throws Exception {
    String views = "{\"views\": {\"menu\": {\"table\": \"product\", \"list\": true, \"key\": []}}}";
    new Installer(connection).installViews(ViewFile.parseViews(views.getBytes(UTF_8)));
    startWithReservation();
    TestOrigin.waitUntil(
        () ->
            queryLong(connection, "SELECT count(*) FROM fencecache.listing WHERE state = 'current'")
                == 1);
    LogPosition start = fillPool();

    runSql("DELETE FROM product WHERE id = 1");
    assertThat(origin.listInvalidations(start))
        .contains("product:1")
        .containsAnyOf("menu:", "menu:*");
  }

  /** Returns a position from before the pool was full. */
  private LogPosition fillPool() throws Exception {
    runSql("CREATE TABLE seller ()");
    beginTransaction("LOCK seller");
    var sessions = new ArrayList<Connection>();
    while (sessions.size() <= TestPooler.POOL_SIZE) {
      sessions.add(url.openConnection(Duration.ZERO));
    }
    startBlockedQuery(sessions.removeFirst());
    waitForBlockedSession();
    runProbes();
    LogPosition start = origin.probe();

    sessions.forEach(SharedPoolIT::startBlockedQuery);
    TestOrigin.waitUntil(
        () ->
            queryLong(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted")
                >= TestPooler.POOL_SIZE - 1);
    runProbes();
    return start;
  }

  @Test
  void leavesPreviousDatabaseWhileSessionWaitsForLock() throws Exception {
    startWithReservation();
    runSql("CREATE TABLE seller ()");
    beginTransaction("LOCK seller");
    startBlockedQuery(url.openConnection(Duration.ZERO));
    waitForBlockedSession();
    runProbes();

    pooler.switchDatabase("template1");

    // That database has no installation.
    TestOrigin.waitUntil(() -> !origin.canProbe());
    assertThat(queryLong(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted")).isOne();
  }

  @Test
  void letsPoolerPause() throws Exception {
    startWithReservation();
    runProbes();

    assertThat(CompletableFuture.runAsync(() -> pooler.runCommand("PAUSE")))
        .succeedsWithin(Duration.ofSeconds(30));

    pooler.runCommand("RESUME");
    TestOrigin.waitUntil(origin::canProbe);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reservesNoConnectionOfSmallPool(int poolSize) throws Exception {
    installAndStart(poolSize);
    runProbes();

    for (int sampleIndex = 0; sampleIndex < 10; sampleIndex++) {
      origin.probe();
      Thread.sleep(Duration.ofMillis(20));
      assertThat(countReservations()).isZero();
    }
  }

  private void startWithReservation() throws Exception {
    installAndStart(TestPooler.POOL_SIZE);
    TestOrigin.waitUntil(() -> origin.canProbe() && countReservations() == 1);
  }

  /** A reservation ends with the statement that sets its timeout. */
  private long countReservations() {
    return queryLong(
        connection,
        "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction' AND query ~ '10s'");
  }

  /** The probes span several renewals of the reservation, and a timeout of the origin's polls. */
  private void runProbes() throws InterruptedException {
    for (int probeCount = 0; probeCount < 3; probeCount++) {
      Thread.sleep(Duration.ofMillis(600));
      origin.probe();
    }
  }

  private static void startBlockedQuery(Connection session) {
    Thread.startVirtualThread(
        new FutureTask<>(
            () -> {
              try (session) {
                return Sql.runStatements(session, "TABLE seller");
              }
            }));
  }
}
