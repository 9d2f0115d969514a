package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Sql;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The columns and rows that a view takes from its tables.
 *
 * @param columnNames null for every column of the view's own table
 * @param fieldNames parallel to {@code columnNames}; null if they are the same
 */
public record Selection(
    @Nullable List<String> columnNames,
    @Nullable List<String> fieldNames,
    List<Filter> filters,
    List<SortKey> sortKeys,
    @Nullable Integer limit) {

  /**
   * One column of an {@code ORDER BY}.
   *
   * @param reversesNulls whether NULL sorts as the lowest value, and not as the highest
   */
  public record SortKey(String column, boolean descending, boolean reversesNulls) {
    SortKey(String column, boolean descending) {
      this(column, descending, false);
    }

    SortKey reverse() {
      return new SortKey(column, !descending, reversesNulls);
    }

    String toSql() {
      return Sql.quoteIdentifier(column) + formatDirection();
    }

    String formatDirection() {
      String nulls = descending ? " NULLS LAST" : " NULLS FIRST";
      return (descending ? " DESC" : "") + (reversesNulls ? nulls : "");
    }
  }

  /** Returns null for every column of the view's own table. */
  @Nullable List<String> findFieldNames() {
    return fieldNames == null ? columnNames : fieldNames;
  }

  Selection withSortKeys(List<SortKey> newSortKeys) {
    return new Selection(columnNames, fieldNames, filters, newSortKeys, limit);
  }

  /** Returns the {@code ORDER BY} clause for the rows {@code t} after a space, or nothing. */
  String createOrderClause() {
    return sortKeys.isEmpty()
        ? ""
        : sortKeys.stream()
            .map(sortKey -> "t." + sortKey.toSql())
            .collect(Collectors.joining(", ", " ORDER BY ", ""));
  }

  /** Returns the SQL that selects the fields from the row {@code t}, or else {@code allColumns}. */
  String createSelectList(String allColumns) {
    List<String> columns = columnNames;
    if (columns == null) {
      return allColumns;
    }
    List<String> fields = Objects.requireNonNullElse(fieldNames, columns);
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                "t.%s AS %s"
                    .formatted(
                        Sql.quoteIdentifier(columns.get(index)),
                        Sql.quoteIdentifier(fields.get(index))))
        .collect(Collectors.joining(", "));
  }
}
