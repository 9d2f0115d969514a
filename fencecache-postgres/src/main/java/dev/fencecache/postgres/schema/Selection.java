package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Sql;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns and rows that a view takes from one table.
 *
 * @param columnNames null for every column
 */
public record Selection(
    @Nullable List<String> columnNames,
    List<Filter> filters,
    List<SortKey> sortKeys,
    @Nullable Integer limit) {

  /** Requires a column to equal the constant with the text {@code value}, or else to be NULL. */
  public record Filter(String column, @Nullable String value) {
    String toSql() {
      return Sql.quoteIdentifier(column)
          + (value == null ? " IS NULL" : " = " + Sql.quoteLiteral(value));
    }
  }

  /** One column of an {@code ORDER BY}. */
  public record SortKey(String column, boolean descending) {
    String toSql() {
      return Sql.quoteIdentifier(column) + (descending ? " DESC" : "");
    }
  }
}
