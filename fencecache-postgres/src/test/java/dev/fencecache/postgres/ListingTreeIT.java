package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares listings over a random graph of parents, which can have cycles, with their joins. The
 * reader keeps each value until the log invalidates it. The variable {@code LISTING_SEED_COUNT}
 * runs more seeds.
 */
class ListingTreeIT extends ListingFixture {
  private static final int TRANSACTION_COUNT = 30;
  private static final int ID_COUNT = 6;
  private static final String VIEWS =
      """
      "crumbs": {"table": "node", "columns": ["rank"],
                 "ancestors": {"path": {"on": ["parent_id"], "columns": ["id", "rank"], "max_depth": 3}}},
      "subtree": {
        "table": "node", "list": true, "key": ["above.id"], "order_by": ["rank desc"], "columns": ["id", "above.rank"],
        "join": {"above": {"table": "node", "on": {"id": "parent_id"}, "ancestors": {"on": ["parent_id"], "max_depth": 2}}},
        "where": {"or": [{"rank": {"<": 3}}, {"above.rank": {">": 2}, "rank": {"!=": 5}}]}},
      "cheapest": {
        "table": "product", "list": true, "key": ["node.id"], "distinct": true, "limit": 3,
        "order_by": ["offers.min_price", "node.rank"], "columns": ["id", "link.category_id"],
        "join": {"link": {"table": "link", "on": ["product_id"]},
                 "node": {"table": "node", "on": {"id": "link.category_id"}, "ancestors": {"on": ["parent_id"], "max_depth": 2}}},
        "aggregate": {"offers": {"table": "offer", "on": {"channel_id": "link.category_id", "product_id": "id"}, "min": ["price"],
                                 "where": {"or": [{"stock": {">": 3}}, {"price": {"<": 3}}]}}}},
      "ranks": {
        "table": "product", "list": true, "key": ["id"], "order_by": ["node.rank"], "columns": ["node.id"],
        "distinct": {"on": ["node.rank"], "order_by": ["node.id desc"]},
        "join": {"link": {"table": "link", "on": ["product_id"]},
                 "node": {"table": "node", "on": {"id": "link.category_id"}, "ancestors": {"on": ["parent_id"]}}}}
      """;

  /** Each {@code N} becomes a random id. */
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO node VALUES (N, N, N), (N, N, N) ON CONFLICT DO NOTHING",
          "DELETE FROM node WHERE id = N",
          "UPDATE node SET parent_id = nullif(N, 1) WHERE id IN (N, N)",
          "UPDATE node SET rank = nullif(N, 1) WHERE id = N",
          "UPDATE node SET id = (SELECT min(n) FROM generate_series(1, 7) n WHERE n NOT IN (SELECT id FROM node))"
              + " WHERE id = N AND (SELECT count(*) FROM node) < 7",
          "INSERT INTO link VALUES (N, N), (N, N)",
          "UPDATE link SET category_id = N WHERE product_id = N",
          "DELETE FROM link WHERE product_id = N AND category_id < N",
          "INSERT INTO offer SELECT N, id, N, N FROM node ON CONFLICT DO NOTHING",
          "UPDATE offer SET price = N, stock = N WHERE channel_id = N");

  static LongStream listSeeds() {
    return LongStream.rangeClosed(
        1, Long.parseLong(System.getenv().getOrDefault("LISTING_SEED_COUNT", "1")));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void invalidatesEachValueThatDiffersFromItsJoin(long seed) throws SQLException {
    var random = new Random(seed);
    runSql(
        """
        CREATE TABLE node (id integer PRIMARY KEY, parent_id integer, rank integer); CREATE INDEX ON node (parent_id);
        CREATE TABLE link (product_id integer, category_id integer);
        CREATE INDEX ON link (product_id); CREATE INDEX ON link (category_id, product_id);
        INSERT INTO node SELECT id, id - 1, id FROM generate_series(1, 6) id; INSERT INTO link SELECT id, id FROM node
        """);
    installViews(VIEWS);
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    var keys = new ArrayList<String>();
    for (String prefix : List.of("crumbs:", "subtree:", "cheapest:", "ranks:")) {
      LongStream.rangeClosed(1, ID_COUNT).forEach(id -> keys.add(prefix + id));
    }
    Map<String, String> cache = new HashMap<>();
    LogPosition cursor = origin.probe();

    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      String transaction = createTransaction(random);
      runSql(transaction);
      LogPosition head = origin.probe();
      for (String key : origin.listInvalidations(cursor)) {
        String prefix = key.substring(0, key.length() - 1);
        cache
            .keySet()
            .removeIf(key.endsWith("*") ? other -> other.startsWith(prefix) : key::equals);
      }
      cursor = head;

      List<String> expectedValues = readValues(connection, keys, 1);
      for (String key : keys) {
        assertThat(cache.computeIfAbsent(key, _ -> String.valueOf(readExpanded(origin, key))))
            .as("key=%s after %s", key, transaction)
            .isEqualTo(String.valueOf(expectedValues.get(keys.indexOf(key))));
      }
    }
  }

  private static String createTransaction(Random random) {
    var sql = new StringBuilder("BEGIN; ");
    for (int remainingCount = random.nextInt(4); remainingCount >= 0; remainingCount--) {
      sql.append(WRITES.get(random.nextInt(WRITES.size()))).append("; ");
    }
    return Pattern.compile("\\bN\\b")
        .matcher(sql.append("COMMIT"))
        .replaceAll(_ -> Integer.toString(1 + random.nextInt(ID_COUNT)));
  }
}
