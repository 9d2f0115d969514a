package dev.fencecache.postgres.schema;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.postgres.jdbc.Sql;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A table with one writable key per row.
 *
 * @param key the primary key
 * @param columnNames the cached columns, those of {@code key} included; empty for every column
 * @param valueColumn the {@code bytea} column that is the value; null if that is the row as JSON
 */
public record CachedTable(
    String keyPrefix,
    TableName table,
    KeyColumns key,
    List<String> columnNames,
    @Nullable String valueColumn)
    implements Definition {
  /** Holds the keys under {@link Membership#RESERVED_PREFIX}. */
  public static final CachedTable RESERVED =
      new CachedTable(
          Membership.RESERVED_PREFIX,
          new TableName("fencecache", "reserved_row"),
          new KeyColumns(List.of("name"), List.of(KeyType.TEXT)),
          List.of("name", "value"),
          "value");

  @Override
  public List<Source> listSources() {
    boolean allColumns = columnNames.isEmpty();
    return List.of(
        new Source(
            table,
            key,
            allColumns ? key.names() : columnNames,
            allColumns,
            List.of(),
            List.of(),
            valueColumn == null ? Map.of() : Map.of(valueColumn, List.of("bytea NOT NULL")),
            key.names(),
            List.of()));
  }

  @Override
  public String describeName() {
    return "table=" + table;
  }

  @Override
  public String createValueExpression(Function<KeyColumns, String> conditionFactory) {
    return "(SELECT %s FROM (SELECT %s FROM %s t WHERE %s) r)"
        .formatted(
            valueColumn == null
                ? "convert_to(row_to_json(r.*)::text, 'UTF8')"
                : "coalesce(r." + Sql.quoteIdentifier(valueColumn) + ", '')::bytea",
            columnNames.isEmpty() ? "t.*" : Sql.joinIdentifiers("t.", columnNames),
            table.toSql(),
            conditionFactory.apply(key));
  }
}
