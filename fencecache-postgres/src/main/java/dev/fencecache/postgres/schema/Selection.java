package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Sql;
import java.util.ArrayList;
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

    /** Returns the types in which {@code value} always means the same, unlike a date's "today". */
    List<String> listAllowedTypes() {
      var types =
          new ArrayList<>(
              List.of(
                  "boolean",
                  "smallint",
                  "integer",
                  "bigint",
                  "numeric",
                  "text",
                  "character varying",
                  "bpchar",
                  "uuid",
                  "anyenum"));
      if (value != null && KeyType.DATE.isCanonical(value)) {
        types.add("date");
      }
      if (value != null && KeyType.TIMESTAMPTZ.isCanonical(value)) {
        types.add("timestamp with time zone");
      }
      return types;
    }
  }

  /** One column of an {@code ORDER BY}. */
  public record SortKey(String column, boolean descending) {
    String toSql() {
      return Sql.quoteIdentifier(column) + (descending ? " DESC" : "");
    }
  }
}
