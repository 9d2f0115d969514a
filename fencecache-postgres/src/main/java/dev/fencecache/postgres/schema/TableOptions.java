package dev.fencecache.postgres.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user's request to cache a table.
 *
 * @param name the table's name as in SQL: optionally qualified, and folded unless quoted
 * @param columnNames exact names of the columns to cache; empty for every column
 * @param valueColumn a {@code bytea} column to use as the value instead of the row as JSON
 * @param keyPrefix null for the table's name and a colon
 */
public record TableOptions(
    String name,
    List<String> columnNames,
    @Nullable String valueColumn,
    @Nullable String keyPrefix) {
  public TableOptions {
    if (valueColumn != null && !columnNames.isEmpty()) {
      throw new IllegalArgumentException(
          "columns=%s and value_column=%s exclude each other".formatted(columnNames, valueColumn));
    }
  }

  /** Returns the options that cache {@code columnNames}, or every column, as JSON. */
  public static TableOptions of(String name, String... columnNames) {
    return new TableOptions(name, List.of(columnNames), null, null);
  }

  /** Returns these options, with those that are unset taken from {@code installed}. */
  TableOptions inheritOptions(CachedTable installed) {
    String prefix = keyPrefix == null ? installed.keyPrefix() : keyPrefix;
    if (valueColumn != null || !columnNames.isEmpty()) {
      return new TableOptions(name, columnNames, valueColumn, prefix);
    }
    return installed.valueColumn() == null
        ? new TableOptions(name, installed.columnNames(), null, prefix)
        : new TableOptions(name, List.of(), installed.valueColumn(), prefix);
  }
}
