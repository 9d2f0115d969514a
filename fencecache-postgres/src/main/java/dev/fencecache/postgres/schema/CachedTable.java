package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.postgres.jdbc.Sql;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of one table map to keys and values.
 *
 * @param keyPrefix what precedes the primary key in a row's key
 * @param columnNames the cached columns, {@code keyColumn} included; empty for every column
 * @param valueColumn the {@code bytea} column that is the value; null if that is the row as JSON
 */
public record CachedTable(
    String keyPrefix,
    String schemaName,
    String tableName,
    String keyColumn,
    KeyType keyType,
    List<String> columnNames,
    @Nullable String valueColumn) {
  /** Holds the keys under {@link ClusterView#RESERVED_PREFIX}. */
  public static final CachedTable RESERVED =
      new CachedTable(
          ClusterView.RESERVED_PREFIX,
          "fencecache",
          "reserved_row",
          "name",
          KeyType.TEXT,
          List.of("name", "value"),
          "value");

  /** Returns the quoted, schema-qualified name. */
  public String getSqlName() {
    return Sql.quoteIdentifier(schemaName) + "." + Sql.quoteIdentifier(tableName);
  }

  /** Returns the name of the trigger function, which needs no quoting. */
  String getTriggerFunction() {
    return "record_"
        + UUID.nameUUIDFromBytes(getSqlName().getBytes(UTF_8)).toString().replace("-", "");
  }
}
