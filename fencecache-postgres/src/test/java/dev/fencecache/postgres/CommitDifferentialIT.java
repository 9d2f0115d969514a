package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.TableOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies random transactions to two copies of a random schema: all at once through an origin, and
 * one by one as single SQL statements. {@code -Dfencecache.commitSeedCount=N} runs more seeds.
 */
class CommitDifferentialIT extends PostgresFixture {
  private static final int BATCH_COUNT = 10;
  private static final int BATCH_SIZE = 5;
  private static final int MAX_ID = 4;
  private static final Map<String, List<String>> COLUMNS_BY_TABLE =
      Map.of("account", List.of("rank", "manager_id"), "entry", List.of("account_id", "amount"));
  private static final String TABLES =
      """
      CREATE TABLE %1$s.account (
        id integer PRIMARY KEY, rank integer, manager_id integer, total integer DEFAULT 0);
      CREATE TABLE %1$s.entry (
        id integer PRIMARY KEY, account_id integer, amount integer DEFAULT 1, ordinal bigint);
      INSERT INTO %1$s.account VALUES (1, 1), (2, 2), (3, 3)
      """;

  /** A schema has at most one element of each list. */
  private static final List<List<String>> FEATURES =
      List.of(
          List.of(
              "ALTER TABLE %1$s.account ADD UNIQUE (rank)",
              "ALTER TABLE %1$s.account ADD UNIQUE (rank) INITIALLY DEFERRED",
              "ALTER TABLE %1$s.account ADD FOREIGN KEY (manager_id) REFERENCES %1$s.account"),
          Stream.of("", "ON DELETE CASCADE", "ON DELETE SET NULL", "INITIALLY DEFERRED")
              .map(
                  "ALTER TABLE %1$s.entry ADD FOREIGN KEY (account_id) REFERENCES %1$s.account "
                      ::concat)
              .toList(),
          List.of(
              """
              CREATE SEQUENCE %1$s.ordinal;
              ALTER TABLE %1$s.entry ALTER ordinal SET DEFAULT nextval('%1$s.ordinal')
              """,
              "ALTER TABLE %1$s.entry ALTER ordinal SET DEFAULT txid_current()"),
          List.of(
              """
              CREATE RULE add_amount AS ON UPDATE TO %1$s.entry DO ALSO
              UPDATE %1$s.account SET total = mod(total * 3 + NEW.amount, 997) WHERE id = NEW.account_id
              """,
              createTrigger(
                  "ROW",
                  "UPDATE %1$s.account SET total = mod(total * 3 + (SELECT sum(amount) FROM %1$s.entry), 997)"),
              createTrigger("STATEMENT", "UPDATE %1$s.account SET total = total + 1"),
              createTrigger(
                  "ROW",
                  """
                  UPDATE %1$s.account SET total = total + 1
                   WHERE current_setting('app.is_counted', true) IS DISTINCT FROM 'on';
                  PERFORM set_config('app.is_counted', 'on', true)
                  """)));

  /** Deletes the row if {@code values} is null. */
  private record RowWrite(String table, int id, Map<String, Integer> values) {
    Write toWrite() {
      return createWrite(
          table + ":" + id,
          values == null
              ? null
              : values.entrySet().stream()
                  .map(field -> "\"" + field.getKey() + "\":" + field.getValue())
                  .collect(joining(",", "{", "}")));
    }

    String toSql(boolean isPresent) {
      if (values == null) {
        return "DELETE FROM reference." + table + " WHERE id = " + id;
      }
      return (isPresent
              ? "UPDATE reference.%s SET (%s) = ROW(%s) WHERE id = %s"
              : "INSERT INTO reference.%s (%s, id) VALUES (%s, %s)")
          .formatted(
              table,
              String.join(",", values.keySet()),
              values.values().stream().map(String::valueOf).collect(joining(",")),
              id);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("fencecache.commitSeedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commitsHaveEffectOfPlainSql(int seed) throws SQLException {
    compareWithPlainSql(seed, 1, "read committed");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void largeCommitsHaveEffectOfPlainSql(int seed) throws SQLException {
    compareWithPlainSql(seed, 64, "read committed");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commitsWithOneSnapshotHaveEffectOfPlainSql(int seed) throws SQLException {
    compareWithPlainSql(seed, 1, seed % 2 == 0 ? "serializable" : "repeatable read");
  }

  /** A batch of one write uses its plan, and larger batches are ordered only by predecessors. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void pipelinedWritesHaveEffectOfPlainSql(int seed) throws SQLException {
    compareWithPlainSql(seed, 0, "read committed");
  }

  private void compareWithPlainSql(int seed, int commonKeyCount, String isolationLevel)
      throws SQLException {
    var random = new SplittableRandom(seed);
    String schema = generateSchema(random);
    runSql("DROP SCHEMA IF EXISTS reference CASCADE; CREATE SCHEMA reference");
    runSql(schema.formatted("public"));
    runSql(schema.formatted("reference"));
    installTables(TableOptions.of("product"), TableOptions.of("account"), TableOptions.of("entry"));
    registerResource(() -> runSql("ALTER DATABASE postgres RESET ALL"));
    runSql(
        "ALTER DATABASE postgres SET default_transaction_isolation = "
            + Sql.quoteLiteral(isolationLevel));
    TestOrigin origin = startPrimaryOrigin();
    Connection reference = beginTransaction("SELECT");

    for (int batch = 0; batch < (commonKeyCount == 0 ? 4 : 1) * BATCH_COUNT; batch++) {
      boolean isPipelined = commonKeyCount == 0;
      var transactions =
          Stream.generate(() -> generateWrites(random))
              .map(writes -> isPipelined ? writes.subList(0, 1) : writes)
              .limit(isPipelined && batch % 4 > 0 ? 1 : BATCH_SIZE)
              .toList();
      var requests =
          transactions.stream().map(writes -> toTransaction(writes, commonKeyCount)).toList();
      var commits =
          origin.startCommits(isPipelined ? origin.chainTransactions(requests) : requests);
      for (int index = 0; index < commits.size(); index++) {
        String outcome = TestOrigin.getOutcome(commits.get(index));
        // On a stalled machine a commit can exceed its queue time, and must then have no effect.
        if (!outcome.equals("OVERLOADED") && !outcome.equals("BEHIND")) {
          assertThat(outcome)
              .as("outcome %s of %s in %s", index, transactions, schema)
              .isEqualTo(applyAsSql(reference, transactions.get(index)));
        }
      }
      assertThat(listRows("public"))
          .as("rows after %s in %s", transactions, schema)
          .isEqualTo(listRows("reference"));
    }
  }

  private static String createTrigger(String level, String body) {
    return "CREATE FUNCTION %1$s.count_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "
        + body
        + "; RETURN NULL; END $$; CREATE TRIGGER count_write AFTER INSERT OR UPDATE ON %1$s.entry"
        + " FOR EACH "
        + level
        + " EXECUTE FUNCTION %1$s.count_write()";
  }

  private static String generateSchema(SplittableRandom random) {
    return FEATURES.stream()
        .filter(_ -> random.nextInt(5) < 2)
        .map(choices -> choices.get(random.nextInt(choices.size())))
        .collect(joining(";", TABLES + ";", ""));
  }

  private static List<RowWrite> generateWrites(SplittableRandom random) {
    var writes = new ArrayList<RowWrite>();
    for (int remainingCount = random.nextInt(1, 4); remainingCount > 0; remainingCount--) {
      String table = random.nextBoolean() ? "account" : "entry";
      int id = random.nextInt(1, MAX_ID + 1);
      var values = new TreeMap<String, Integer>();
      for (String column : COLUMNS_BY_TABLE.get(table)) {
        if (random.nextBoolean()) {
          values.put(column, random.nextInt(1, MAX_ID + 1));
        }
      }
      if (writes.stream().noneMatch(write -> write.table.equals(table) && write.id == id)) {
        writes.add(new RowWrite(table, id, values.isEmpty() ? null : values));
      }
    }
    return writes;
  }

  /** The common keys fix the order of the concurrent transactions. */
  private static TransactionRequest toTransaction(List<RowWrite> writes, int commonKeyCount) {
    return createTransaction(
        Stream.concat(
                IntStream.rangeClosed(1, commonKeyCount)
                    .mapToObj(id -> createWrite("product:" + id, "{}")),
                writes.stream().map(RowWrite::toWrite))
            .toArray(Write[]::new));
  }

  private static String applyAsSql(Connection session, List<RowWrite> writes) throws SQLException {
    try {
      for (RowWrite write : writes) {
        String query = "SELECT count(*) FROM reference." + write.table + " WHERE id = " + write.id;
        Sql.runStatements(session, write.toSql(queryLong(session, query) > 0));
      }
      session.commit();
      return "OK";
    } catch (SQLException e) {
      session.rollback();
      assertThat(e.getSQLState()).as(e.getMessage()).startsWith("23");
      return "INVALID_REQUEST";
    }
  }

  /** Rollbacks leave gaps among the ordinals, so only their order is compared. */
  private List<String> listRows(String schemaName) throws SQLException {
    return Sql.queryRow(
            connection,
            """
            SELECT ARRAY(SELECT a::text FROM %1$s.account a ORDER BY id)
                || ARRAY(SELECT 'entry' || (id, account_id, amount, rank() OVER (ORDER BY ordinal))
                           FROM %1$s.entry ORDER BY id) AS texts
            """
                .formatted(schemaName))
        .getStrings("texts");
  }
}
