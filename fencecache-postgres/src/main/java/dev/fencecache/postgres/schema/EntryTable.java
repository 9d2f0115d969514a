package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Definition.KeyLocation;
import dev.fencecache.postgres.schema.Listing.SortColumn;
import dev.fencecache.postgres.schema.Selection.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates the SQL that creates and reads the table of one listing's items. */
final class EntryTable {
  /** The items that follow a list's pages in a new window, so that a removal needs no scan. */
  private static final int SPARE_ITEM_COUNT = 16;

  private final CachedView view;
  private final Listing listing;

  EntryTable(CachedView view, Listing listing) {
    this.view = view;
    this.listing = listing;
  }

  static String getSortColumnName(int sortIndex) {
    return "sort_" + (sortIndex + 1);
  }

  /** Returns the name of the table and of its refresh function, which needs no quoting. */
  String getName() {
    return "listing_"
        + UUID.nameUUIDFromBytes(view.keyPrefix().getBytes(UTF_8)).toString().replace("-", "");
  }

  String toSql() {
    return "fencecache." + getName();
  }

  KeyLocation locateKeys() {
    return new KeyLocation(
        new TableName("fencecache", getName()),
        new KeyColumns(List.of("key"), List.of(KeyType.TEXT)),
        "true",
        listing.paging() == null ? "" : "1");
  }

  /** Returns the number of items in one value. */
  int getPageSize() {
    if (listing.paging() != null) {
      return listing.paging().pageSize();
    }
    int limit = Objects.requireNonNullElse(view.selection().limit(), Integer.MAX_VALUE);
    return view.list() ? Math.min(limit, ViewExpression.MAX_ROW_COUNT) : 1;
  }

  /** Returns the sort columns, each after a comma. */
  String joinSortColumns() {
    return joinSortColumns(_ -> "");
  }

  String createDefinition() {
    return """
        CREATE TABLE %1$s (
          root text COLLATE "C" NOT NULL, key text COLLATE "C", key_hash smallint NOT NULL, item bytea NOT NULL,
          item_digest bytea NOT NULL, stable_from timestamptz, stable_until timestamptz%2$s
        ) WITH (vacuum_truncate = off, autovacuum_vacuum_scale_factor = 0.02);
        ALTER TABLE %1$s REPLICA IDENTITY FULL;
        CREATE INDEX ON %1$s (root);
        CREATE INDEX ON %1$s (%3$s);
        CREATE INDEX ON %1$s (stable_from) WHERE stable_from IS NOT NULL;
        CREATE INDEX ON %1$s (stable_until) WHERE stable_until IS NOT NULL;
        SELECT fencecache.guard_listing_table('%1$s', 'AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE', 'record');
        """
        .formatted(toSql(), joinSortColumns(this::formatSortType), createOrder());
  }

  int getPageCount() {
    return listing.paging() == null ? 1 : listing.paging().maxPageCount();
  }

  /**
   * Returns the query for the window of the list {@code c.key}, as the columns of its summary. It
   * reads one further item: if that equals the last, the window does not have all equal ones. The
   * index has no room for roots, so a second scan fetches that of the last item, by its digest.
   */
  String createPageScan() {
    int itemCount = getPageSize() * getPageCount();
    int windowSize = itemCount + (listing.paging() == null ? 0 : SPARE_ITEM_COUNT);
    return """
        SELECT fencecache.digest_pages(substr(digests, 1, 16 * %1$s), %2$s) AS page_digests,
               CASE WHEN hashes[%3$s + 1] IS NOT NULL THEN (
                 SELECT root FROM %5$s WHERE key = c.key AND item_digest = digest_array[%3$s] ORDER BY %6$s
                 LIMIT 1 OFFSET cardinality(array_positions(digest_array[:%3$s], digest_array[%3$s])) - 1) END AS last_root,
               CASE WHEN (hashes[%3$s] = hashes[%3$s + 1]) IS NOT TRUE THEN hashes[:%3$s] END AS item_hashes
          FROM (SELECT string_agg(item_digest, '') AS digests, array_agg(item_digest) AS digest_array,
                       array_agg(fencecache.hash_item(item_digest)) AS hashes
                  FROM (%4$s) e) items"""
        .formatted(
            itemCount,
            getPageSize(),
            windowSize,
            createScan("item_digest", "c.key", windowSize + 1),
            toSql(),
            createOrder());
  }

  /**
   * Returns the SQL for the digest of the last entry before {@code c}, none of whose sort columns
   * is NULL. Each alternative is one index seek, and the nearest comes first.
   */
  String createPredecessorDigest() {
    List<SortKey> sortKeys = view.selection().sortKeys();
    var conditions = new ArrayList<String>();
    String equalities = "key = c.key";
    for (int index = 0; index < sortKeys.size(); index++) {
      SortKey sortKey = sortKeys.get(index);
      String column = getSortColumnName(index);
      if (sortKey.descending() != sortKey.reversesNulls()) {
        conditions.addFirst("%s AND %s IS NULL".formatted(equalities, column));
      }
      conditions.addFirst(
          "%1$s AND %2$s %3$s c.%2$s"
              .formatted(equalities, column, sortKey.descending() ? ">" : "<"));
      equalities += " AND %1$s = c.%1$s".formatted(column);
    }
    conditions.addFirst(equalities + " AND item_digest < c.item_digest");
    String reverseOrder =
        "key DESC%s, item_digest DESC"
            .formatted(joinSortColumns(index -> sortKeys.get(index).reverse().formatDirection()));
    return conditions.stream()
        .map(
            condition ->
                "(SELECT item_digest FROM %s WHERE %s ORDER BY %s LIMIT 1)"
                    .formatted(toSql(), condition, reverseOrder))
        .collect(Collectors.joining(",\n             ", "coalesce(", ")"));
  }

  /** Returns the SQL for the value of {@code w.primary_key}. */
  String createValue() {
    if (listing.paging() == null) {
      return wrapItems(createScan("item", "w.primary_key", getPageSize()), "w.primary_key");
    }
    String items =
        createScan("item", "p.list_key", getPageSize())
            + " OFFSET (p.page::bigint - 1) * "
            + getPageSize();
    return """
        (SELECT CASE p.page WHEN '%s'
                THEN convert_to(coalesce(
                       (SELECT item_count FROM fencecache.listing_summary WHERE key = %s || p.list_key), 0)::text, 'UTF8')
                ELSE %s END
           FROM (SELECT part AS page, left(w.primary_key, -length(part)) AS list_key
                   FROM split_part(w.primary_key, ':', -1) part) p)"""
        .formatted(
            Paging.COUNT_PART, Sql.quoteLiteral(view.keyPrefix()), wrapItems(items, "p.list_key"));
  }

  /** Returns the SQL for the value with the rows of {@code itemQuery}, of the list {@code key}. */
  String wrapItems(String itemQuery, String key) {
    String items = view.list() ? ViewExpression.createArray(itemQuery) : "(" + itemQuery + ")";
    if (listing.paging() == null) {
      return items;
    }
    // The count is a key of its own, so that a change to it invalidates no page.
    String countKey =
        "concat(%s, %s, '%s')"
            .formatted(Sql.quoteLiteral(view.keyPrefix()), key, Paging.COUNT_PART);
    return "('{\"total_count\":' || %s || ',\"items\":' || %s || '}')"
        .formatted(ViewExpression.createReference(countKey), items);
  }

  private String createScan(String column, String key, int rowCount) {
    return "SELECT %s FROM %s WHERE key = %s ORDER BY %s LIMIT %s"
        .formatted(column, toSql(), key, createOrder(), rowCount);
  }

  /** The digest makes the order total, and lets a comparison of pages read only the index. */
  String createOrder() {
    return "key%s, item_digest"
        .formatted(
            joinSortColumns(index -> view.selection().sortKeys().get(index).formatDirection()));
  }

  private String formatSortType(int sortIndex) {
    SortColumn column = listing.sortColumns().get(sortIndex);
    return " "
        + column.type().getSqlName()
        + (column.collation() == null ? "" : " COLLATE " + column.collation());
  }

  private String joinSortColumns(IntFunction<String> suffixFactory) {
    return IntStream.range(0, listing.sortColumns().size())
        .mapToObj(index -> ", " + getSortColumnName(index) + suffixFactory.apply(index))
        .collect(Collectors.joining());
  }
}
