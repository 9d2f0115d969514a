package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.Callback;
import dev.fencecache.postgres.schema.DefinitionCheck;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableCatalog;
import dev.fencecache.postgres.schema.TableOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A table's trouble reaches no other table, and the installation disturbs no other program. */
class TableIsolationIT extends ViewFixture {
  @Test
  void servesOtherTablesWhileOneIsLocked() throws SQLException {
    installViews(CATALOG_VIEWS);
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();
    Connection migration = beginTransaction("LOCK TABLE variant");
    var blockedReads = new ArrayList<CompletableFuture<Answer>>();
    var otherReads = new ArrayList<CompletableFuture<Answer>>();

    for (int index = 0; index < 200; index++) {
      blockedReads.add(origin.startRead("page:" + index));
      otherReads.add(origin.startRead("top:" + index));
    }

    assertThat(otherReads).allMatch(read -> read.join().value() != null);
    assertThat(origin.listInvalidations(start)).isEmpty();
    assertThatThrownBy(blockedReads.getFirst()::join)
        .hasMessageContainingAll("UNAVAILABLE", "view=page", "lock");
    migration.commit();
    TestOrigin.waitUntil(() -> blockedReads.stream().allMatch(CompletableFuture::isDone));
    assertThat(readExpanded(origin, "page:42")).contains("L-1");
  }

  @Test
  void readsAndWritesOtherPartitionsWhileOneIsLocked() throws SQLException {
    runSql(
        """
        CREATE TABLE sale (day date, name text, amount integer, PRIMARY KEY (day, name))
          PARTITION BY RANGE (day);
        CREATE TABLE sale_archive PARTITION OF sale FOR VALUES FROM (MINVALUE) TO ('2026-01-01');
        CREATE TABLE sale_current PARTITION OF sale FOR VALUES FROM ('2026-01-01') TO (MAXVALUE);
        INSERT INTO sale VALUES ('2025-01-01', 'a', 1), ('2026-03-01', 'it''s: ?', 2), ('2026-03-01', 'b', 3)
        """);
    installTable("sale");
    installViews("\"amount\": {\"table\": \"sale\", \"columns\": [\"amount\"]}");
    TestOrigin origin = startPrimaryOrigin();
    Connection maintenance = beginTransaction("LOCK TABLE sale_archive");

    CompletableFuture<Answer> blockedRead = origin.startRead("sale:2025-01-01:a");
    assertThat(origin.readText("amount:2026-03-01:it's%3A ?")).isEqualTo("{\"amount\":2}");
    origin.commit(TestOrigin.createWrite("sale:2026-03-01:it's%3A ?", null));
    origin.commit(
        TestOrigin.createWrite("sale:2026-03-01:b", null),
        TestOrigin.createWrite("sale:2026-03-01:c", "{\"amount\":4}"));

    assertThat(origin.readText("sale:2026-03-01:b")).isNull();
    assertThat(origin.readText("amount:2026-03-01:c")).isEqualTo("{\"amount\":4}");
    assertThatThrownBy(blockedRead::join).hasMessageContainingAll("UNAVAILABLE", "lock");
    maintenance.commit();
    assertThat(origin.readText("amount:2025-01-01:a")).isEqualTo("{\"amount\":1}");
  }

  @Test
  void refusesUnrecordedTableBeforeItUsesReadCapacity() throws SQLException {
    installViews(CATALOG_VIEWS);
    TestOrigin origin = startPrimaryOrigin();
    runSql("ALTER TABLE variant DISABLE TRIGGER USER");
    List<Key> keys = List.of(Key.of("page:43"), Key.of("top:7"));

    // A refusal is remembered only briefly, so a stalled attempt is repeated.
    TestOrigin.waitUntil(
        () ->
            origin
                .<List<Key>>startCall(
                    (database, callback) ->
                        database.read(
                            List.of(Key.of("page:42")),
                            Callback.of(
                                _ -> callback.onSuccess(List.of()),
                                _ ->
                                    callback.onSuccess(
                                        keys.stream()
                                            .filter(
                                                key -> database.findRefusal(List.of(key)) != null)
                                            .toList()))))
                .join()
                .equals(keys.subList(0, 1)));
  }

  @Test
  void refusesToAddTablesToPublicationOfAllTables() throws SQLException {
    runSql("CREATE PUBLICATION everything FOR ALL TABLES");
    try {
      assertThatThrownBy(() -> installTable("product"))
          .hasMessageContainingAll("publication=everything", "FOR TABLES IN SCHEMA");

      new Installer(connection, List.of("everything")).installTables(TableOptions.of("product"));

      assertThat(
              DefinitionCheck.checkDefinitions(connection, TableCatalog.load(connection), List.of())
                  .warnings())
          .singleElement()
          .asString()
          .contains("publication=everything");
      // A published table without a replica identity refuses updates and deletes.
      assertThat(
              queryLong(
                  connection,
                  """
                  SELECT count(*) FROM pg_class c
                   WHERE relnamespace = 'fencecache'::regnamespace AND relkind = 'r' AND relreplident <> 'f'
                     AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary)
                  """))
          .isZero();
    } finally {
      runSql("DROP PUBLICATION everything");
    }
  }

  @Test
  void restoresDumpOfOneTableElsewhereWithoutItsTrigger() throws SQLException {
    installTable("seller");
    runSql("CREATE DATABASE elsewhere");

    server.runProgram("pg_dump", "--format=custom", "--table=seller", "--file=seller.dump");
    server.runProgram("pg_restore", "--list", "--file=all.list", "seller.dump");
    runShell("grep -v 'TRIGGER .* fencecache_' all.list > seller.list");
    server.runProgram(
        "pg_restore",
        "--exit-on-error",
        "--use-list=seller.list",
        "--dbname=elsewhere",
        "seller.dump");

    assertThat(server.runProgram("psql", "--dbname=elsewhere", "--command=TABLE seller"))
        .contains("Acme");
  }
}
