package dev.fencecache.postgres;

import dev.fencecache.core.data.Key;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Definition;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Shows how PostgreSQL computes the value of a key on a miss. */
public final class QueryExplainer {
  /**
   * The computation of one key. Its references are keys of their own.
   *
   * @param definitionName such as {@code view=page}
   * @param query empty, like {@code planLines}, if the key is spelled so that it can name no row
   */
  public record Explanation(
      String definitionName, List<String> tableNames, String query, List<String> planLines) {}

  private QueryExplainer() {}

  /** Runs the query once. Throws {@link IllegalArgumentException} for an unknown prefix. */
  public static Explanation explainKey(Connection connection, Key key) throws SQLException {
    TableCatalog catalog = TableCatalog.load(connection);
    catalog.requireCurrentFormat();
    Definition definition = catalog.findDefinition(key);
    if (definition == null) {
      throw new IllegalArgumentException(catalog.describeInvalidKey(key));
    }
    String primaryKey = TableCatalog.findPrimaryKey(definition, key);
    if (primaryKey == null) {
      return new Explanation(definition.describeName(), definition.listTableNames(), "", List.of());
    }
    String query =
        "SELECT %s FROM (SELECT %s::text) w (primary_key)"
            .formatted(definition.createValueExpression(), Sql.quoteLiteral(primaryKey));
    String statements =
        "SELECT fencecache.load_indexes(%s); EXPLAIN (ANALYZE, BUFFERS, COSTS OFF) %s"
            .formatted(Sql.quoteLiteral(definition.keyPrefix()), query);
    List<String> planLines =
        Sql.queryRows(connection, Sql.wrapInTransaction(statements, "statement_timeout=10s"))
            .stream()
            .map(row -> row.getString("QUERY PLAN"))
            .toList();
    return new Explanation(
        definition.describeName(), definition.listTableNames(), query, planLines);
  }
}
