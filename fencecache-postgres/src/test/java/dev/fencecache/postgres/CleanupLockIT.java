package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.SlotCounts;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** The cleanup beside another transaction that changes the summaries. */
class CleanupLockIT extends PostgresFixture {
  private static final String LONG_WAIT_COUNT =
      """
      SELECT count(*) FROM pg_locks
       WHERE locktype = 'advisory' AND waitstart < clock_timestamp() - interval '400 ms'
      """;

  @Test
  void outwaitsSlowFold() throws Exception {
    installTable("product");
    TestOrigin origin = startPrimaryOrigin();
    runSql("UPDATE product SET price = 11");
    origin.probe();
    SlotCounts checkpoint = origin.readSlotCounts();
    closeResource(origin);
    var instances = List.of(createInstance(PRIMARY_ID, server));
    var cleaner =
        new LogCleaner(
            null, new CatalogCache(), PostgresSettings.withDefaults(instances, READS_PER_SECOND));
    Connection session = openSession();
    var cleanup = new FutureTask<>(() -> cleaner.runCleanup(session, checkpoint));
    Connection fold = beginTransaction("SELECT fencecache.lock_summaries()");

    Thread.startVirtualThread(cleanup);
    TestOrigin.waitUntil(() -> cleanup.isDone() || queryLong(connection, LONG_WAIT_COUNT) > 0);
    fold.commit();
    cleanup.get();

    assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.outbox")).isZero();
  }
}
