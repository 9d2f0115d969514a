package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Sql;
import java.util.List;

/**
 * The rows which a row reaches by following {@code parentKey} within its own table: a field that
 * has the most distant first, or further rows of a {@link Join}.
 *
 * @param selection has only columns
 */
public record Ancestors(String name, KeyColumns parentKey, Selection selection, int maxDepth) {
  /** Returns the SQL for the array of the row {@code t0}. A cycle ends before the repeated row. */
  String createValue(TableName table, KeyColumns primaryKey) {
    return ViewExpression.createArray(
        """
        WITH RECURSIVE path (fencecache_keys, fencecache_element, %1$s) AS (
          SELECT ARRAY[%2$s COLLATE "C"], NULL::bytea, %3$s
          UNION ALL
          SELECT path.fencecache_keys || k.key, convert_to(row_to_json(r.*)::text, 'UTF8'), %4$s
            FROM path, LATERAL (SELECT * FROM %5$s t WHERE %6$s OFFSET 0) t,
                 LATERAL (SELECT %7$s) r, LATERAL (SELECT %8$s COLLATE "C") k (key)
           WHERE cardinality(path.fencecache_keys) <= %9$s AND k.key <> ALL (path.fencecache_keys))
        SELECT fencecache_element FROM path WHERE fencecache_element IS NOT NULL
         ORDER BY cardinality(fencecache_keys) DESC"""
            .formatted(
                Sql.joinIdentifiers("", parentKey.names()),
                primaryKey.createKeyExpression("", "t0."),
                Sql.joinIdentifiers("t0.", parentKey.names()),
                Sql.joinIdentifiers("t.", parentKey.names()),
                table.toSql(),
                new ColumnPairs(primaryKey, parentKey).createLookup("path."),
                selection.createSelectList("t.*"),
                primaryKey.createKeyExpression("", "t."),
                maxDepth));
  }

  /** Returns the query for the row that meets {@code condition} and its ancestors, each once. */
  String createRowQuery(TableName table, KeyColumns primaryKey, String condition) {
    return """
        WITH RECURSIVE path (depth, member) AS (
          SELECT 0, ROW(t.*)::%1$s FROM %1$s t WHERE %2$s
          UNION ALL
          SELECT path.depth + 1, ROW(t.*)::%1$s
            FROM path, LATERAL (SELECT * FROM %1$s t WHERE %4$s OFFSET 0) t
           WHERE path.depth < %5$s)
        SELECT DISTINCT ON (%3$s) t.* FROM path, LATERAL (SELECT (path.member).*) t"""
        .formatted(
            table.toSql(),
            condition,
            Sql.joinIdentifiers("t.", primaryKey.names()),
            new ColumnPairs(primaryKey, parentKey).createLookup("(path.member)."),
            maxDepth);
  }

  /** Returns the query for the primary keys of the rows that show the row {@code w.primary_key}. */
  String createDescendantQuery(TableName table, KeyColumns primaryKey) {
    return """
        WITH RECURSIVE path (fencecache_depth, %1$s) AS (
          SELECT 1, %2$s FROM %3$s t WHERE %4$s
          UNION ALL
          SELECT path.fencecache_depth + 1, %2$s
            FROM path, LATERAL (SELECT * FROM %3$s t WHERE %5$s OFFSET 0) t
           WHERE path.fencecache_depth < %6$s)
        TABLE path"""
        .formatted(
            Sql.joinIdentifiers("", primaryKey.names()),
            Sql.joinIdentifiers("t.", primaryKey.names()),
            table.toSql(),
            parentKey.createCondition(),
            new ColumnPairs(parentKey, primaryKey).createLookup("path."),
            maxDepth);
  }

  SourceBuilder createSourceBuilder(TableName table, KeyColumns primaryKey) {
    var source = new SourceBuilder(table, primaryKey);
    source.addLookupKey(parentKey);
    source.addColumns(selection, List.of());
    return source;
  }
}
