package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.schema.Selection.SortKey;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps one of the joined rows that a row of a listing's own table has in one list.
 *
 * @param columnNames keeps one row for each of their values instead
 * @param sortKeys choose that row, and the view's order breaks their ties
 */
public record Distinct(List<String> columnNames, List<SortKey> sortKeys) {
  Stream<String> streamPaths() {
    return Stream.concat(columnNames.stream(), sortKeys.stream().map(SortKey::column));
  }
}
