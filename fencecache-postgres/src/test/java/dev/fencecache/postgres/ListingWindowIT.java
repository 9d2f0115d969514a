package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the invalidations of a list whose length varies around its window with plain SQL. */
class ListingWindowIT extends ViewFixture {
  private static final int PAGE_SIZE = 3;
  private static final int PAGE_COUNT = 5;
  private static final int EDIT_COUNT = 150;

  @ParameterizedTest
  @CsvSource({
    "tier, rank desc, id, 30",
    "tier desc, rank nulls first, id, 60",
    "tier desc nulls last, rank, code, 60"
  })
  void invalidatesEveryChangedPage(String firstOrder, String secondOrder, String field, int idCount)
      throws SQLException {
    runSql("CREATE TABLE item (id integer PRIMARY KEY, tier integer, rank integer, code integer)");
    installViews(
        """
        "items": {"table": "item", "list": true, "key": [], "columns": ["%s"], "order_by": ["%s", "%s"],
                  "page_size": %s, "max_pages": %s}
        """
            .formatted(field, firstOrder, secondOrder, PAGE_SIZE, PAGE_COUNT));
    String query =
        "SELECT %s AS value FROM item ORDER BY %s, %s, id"
            .formatted(field, firstOrder, secondOrder);
    TestOrigin origin = startPrimaryOrigin();
    TestOrigin.waitUntil(
        () ->
            queryLong(connection, "SELECT count(*) FROM fencecache.listing WHERE state = 'current'")
                == 1);
    var random = new Random(idCount);
    List<List<Long>> oldPages = queryPages(query);
    int shiftCount = 0;

    for (int editIndex = 0; editIndex < EDIT_COUNT; editIndex++) {
      LogPosition start = origin.probe();
      int rowCount = 1 + random.nextInt(3);
      runSql(createEdits(random, idCount, rowCount));

      List<String> invalidations = origin.listInvalidations(start);
      List<List<Long>> pages = queryPages(query);
      var changedKeys = new ArrayList<String>();
      for (int index = 0; index < PAGE_COUNT; index++) {
        if (!pages.get(index).equals(oldPages.get(index))) {
          changedKeys.add("items:" + (index + 1));
        }
      }
      if (!invalidations.contains("items:*")) {
        assertThat(invalidations)
            .as("pages that edit=%s changed", editIndex)
            .containsAll(changedKeys);
        if (rowCount == 1 && field.equals("id")) {
          assertThat(invalidations)
              .filteredOn(key -> !key.endsWith("count"))
              .isSubsetOf(changedKeys);
        }
      }
      shiftCount +=
          (int)
              queryLong(
                  connection,
                  "SELECT count(*) FROM fencecache.listing_summary WHERE page_digests IS NULL");
      oldPages = pages;
    }

    assertThat(shiftCount).isGreaterThan(EDIT_COUNT / 10);
  }

  private static String createEdits(Random random, int idCount, int rowCount) {
    var statements = new ArrayList<String>();
    for (int index = 0; index < rowCount; index++) {
      int id = random.nextInt(idCount);
      statements.add("DELETE FROM item WHERE id = " + id);
      if (random.nextInt(10) < 7) {
        statements.add(
            "INSERT INTO item VALUES (%s, nullif(%s, 0) / 4, nullif(%s, 0) / 2, %s)"
                .formatted(
                    id, random.nextInt(12), random.nextInt(12), random.nextInt(idCount * 2)));
      }
    }
    return "BEGIN;" + String.join(";", statements) + ";COMMIT";
  }

  private List<List<Long>> queryPages(String query) throws SQLException {
    List<Long> values =
        Sql.queryRows(connection, query).stream().map(row -> row.getLong("value")).toList();
    return IntStream.range(0, PAGE_COUNT)
        .mapToObj(index -> values.stream().skip((long) index * PAGE_SIZE).limit(PAGE_SIZE).toList())
        .toList();
  }
}
