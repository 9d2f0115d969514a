package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.CommitStatement.Outcome;
import dev.fencecache.postgres.CommitStatement.Request;
import dev.fencecache.postgres.CommitStatement.Result;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table with so many partitions and indexes that few statements may lock them all at once. */
class LockTableIT extends PostgresFixture {
  private TestOrigin origin;

  @BeforeEach
  void createPartitions() throws SQLException {
    // Its 1,620 relations take over a quarter of the lock table.
    runSql(
        """
        CREATE TABLE sale (id integer PRIMARY KEY, amount integer) PARTITION BY LIST (id);
        DO $$ BEGIN
          FOR id IN 1..60 LOOP
            EXECUTE format('CREATE TABLE sale_%1$s PARTITION OF sale FOR VALUES IN (%1$s)', id);
          END LOOP;
          FOR number IN 1..25 LOOP
            EXECUTE 'CREATE INDEX ON sale (amount)';
          END LOOP;
        END $$
        """);
    installTable("sale");
    installTable("product");
    origin = startPrimaryOrigin();
  }

  @Test
  void locksOnlyOwnPartitionsOfCommitsWithoutSlot() throws SQLException {
    Write first = createWrite("sale:1", "{\"amount\":1}");
    Write second = createWrite("sale:2", "{\"amount\":2}");
    Write other = createWrite("product:1", "{}");
    Connection slotHolder =
        beginTransaction(
            "SELECT pg_advisory_xact_lock('fencecache.request'::regclass::integer, number)"
                + " FROM generate_series(1, 24) number; LOCK TABLE sale_60");

    List<Result> group = applyTransactions(createRequest(first), createRequest(other));
    List<Result> alone = applyTransactions(createRequest(first, second));
    slotHolder.commit();

    assertThat(group).extracting(Result::outcome).containsOnly(Outcome.NOT_SHAREABLE);
    assertThat(group).extracting(Result::detail).containsExactly("", null);
    assertThat(alone).extracting(Result::outcome).containsExactly(Outcome.APPLIED);
    assertThat(applyTransactions(createRequest(first), createRequest(second)))
        .extracting(Result::outcome)
        .containsExactly(Outcome.APPLIED, Outcome.APPLIED);
  }

  @Test
  void delaysOnlyReadOfPartitionedTableUntilSlotIsFree() throws Exception {
    var catalogCache = new CatalogCache();
    catalogCache.reloadCatalog(connection);
    var share = new LockTableShare();
    var query =
        new RowQuery(catalogCache, share, Duration.ZERO, Duration.ZERO, /* isIsolated= */ false);
    List<Key> keys = IntStream.range(1, 9).mapToObj(id -> Key.of("sale:" + id)).toList();
    Connection session = openSession();
    Runnable releaseSlot = share.acquireSlot(1);

    var read = new FutureTask<>(() -> query.readRows(session, keys, Integer.MAX_VALUE));
    Thread.startVirtualThread(read);

    TestOrigin.waitUntil(share::hasWaitingStatement);
    assertThat(query.readRows(connection, List.of(Key.of("product:1")), Integer.MAX_VALUE))
        .hasSize(1);
    releaseSlot.run();
    assertThat(read.get().values()).hasSize(8).allMatch(RowQuery.Sequenced.class::isInstance);
  }

  private Request createRequest(Write... writes) {
    return new Request(createTransaction(writes), origin.probe().position(), null);
  }

  private List<Result> applyTransactions(Request... requests) throws SQLException {
    return CommitStatement.applyTransactions(
        connection,
        TableCatalog.load(connection),
        List.of(requests),
        10_000,
        Duration.ofMinutes(10));
  }
}
