package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.postgres.jdbc.Sql;
import java.util.UUID;

/** The exact names of a table and its schema. */
public record TableName(String schema, String name) {
  /** Returns the quoted, schema-qualified name. */
  public String toSql() {
    return Sql.quoteIdentifier(schema) + "." + Sql.quoteIdentifier(name);
  }

  /** Returns the name of the table's trigger function, which needs no quoting. */
  String toTriggerFunction() {
    return "record_" + UUID.nameUUIDFromBytes(toSql().getBytes(UTF_8)).toString().replace("-", "");
  }

  @Override
  public String toString() {
    return schema + "." + name;
  }
}
