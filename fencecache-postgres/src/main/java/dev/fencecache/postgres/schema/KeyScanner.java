package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.data.Limits;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Lists the keys of a table or view that have rows. Each page is one short index scan, so a slow
 * reader holds no snapshot and no lock. Not thread-safe.
 */
public final class KeyScanner {
  private static final int PAGE_KEY_COUNT = 1000;
  private static final Pattern ROW_ESTIMATE = Pattern.compile(" rows=(\\d+) width=\\d+\\)$");

  private final Connection connection;
  private final Definition definition;
  private final Definition.KeyLocation location;

  /** The text of each column of the last key; empty before the first page. */
  private List<String> cursor = List.of();

  private boolean hasNextPage = true;

  private KeyScanner(Connection connection, Definition definition) {
    this.connection = connection;
    this.definition = definition;
    location = definition.locateKeys();
  }

  /**
   * Returns scanners for the named tables and views, or with no name for all that are installed. A
   * view follows those that it references.
   */
  public static List<KeyScanner> createScanners(
      Connection connection, List<String> tableNames, List<String> viewNames) throws SQLException {
    TableCatalog catalog = TableCatalog.load(connection);
    catalog.requireCurrentFormat();
    var definitions = new LinkedHashSet<Definition>();
    for (String name : tableNames) {
      definitions.add(
          catalog
              .findTable(connection, name)
              .orElseThrow(() -> createUnknownError(catalog, "table=" + name)));
    }
    for (String name : viewNames) {
      definitions.add(
          catalog.findView(name).orElseThrow(() -> createUnknownError(catalog, "view=" + name)));
    }
    if (definitions.isEmpty()) {
      definitions.addAll(catalog.getUserDefinitions());
    }
    return definitions.stream()
        .sorted(Comparator.comparingInt(definition -> computeReferenceDepth(catalog, definition)))
        .map(definition -> new KeyScanner(connection, definition))
        .toList();
  }

  public Definition getDefinition() {
    return definition;
  }

  /** Returns the planner's estimate. */
  public long estimateKeyCount() throws SQLException {
    Matcher matcher =
        ROW_ESTIMATE.matcher(
            Sql.queryUserTables(
                    connection, definition.listTableNames(), "EXPLAIN " + createKeyQuery())
                .getFirst()
                .getString("QUERY PLAN"));
    return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
  }

  public boolean hasNextPage() {
    return hasNextPage;
  }

  /** Returns the next keys, without those that no client can name. */
  public List<String> fetchNextPage() throws SQLException {
    KeyColumns key = location.columns();
    String columns = Sql.joinIdentifiers("t.", key.names());
    String parameters =
        key.types().stream()
            .map(type -> "?::" + type.getSqlName())
            .collect(Collectors.joining(", "));
    List<Row> rows =
        Sql.queryUserTables(
            connection,
            definition.listTableNames(),
            "SELECT %1$s AS key, ARRAY[%2$s]::text[] AS cursor FROM (%3$s%4$s ORDER BY %2$s LIMIT %5$s) t ORDER BY %2$s"
                .formatted(
                    key.createKeyExpression("", "t."),
                    columns,
                    createKeyQuery(),
                    cursor.isEmpty() ? "" : " AND (%s) > (%s)".formatted(columns, parameters),
                    PAGE_KEY_COUNT),
            cursor.toArray());
    hasNextPage = rows.size() == PAGE_KEY_COUNT;
    if (hasNextPage) {
      cursor = rows.getLast().getStrings("cursor");
    }
    return rows.stream()
        .map(row -> row.getString("key"))
        .map(text -> text + location.suffix())
        .filter(definition::acceptsKey)
        .map(definition.keyPrefix()::concat)
        .filter(text -> text.getBytes(UTF_8).length <= Limits.MAX_KEY_BYTES)
        .toList();
  }

  private String createKeyQuery() {
    return "SELECT DISTINCT %s FROM %s t WHERE %s AND %s"
        .formatted(
            Sql.joinIdentifiers("t.", location.columns().names()),
            location.table().toSql(),
            location.columns().createNotNullTest("t."),
            location.condition());
  }

  private static int computeReferenceDepth(TableCatalog catalog, Definition definition) {
    return definition instanceof CachedView view
        ? view.listAllReferences().stream()
            .flatMap(reference -> catalog.findView(reference.viewName()).stream())
            .mapToInt(target -> 1 + computeReferenceDepth(catalog, target))
            .max()
            .orElse(0)
        : 0;
  }

  private static IllegalArgumentException createUnknownError(TableCatalog catalog, String name) {
    return new IllegalArgumentException(
        name
            + " is not installed; expected one of "
            + catalog.getUserDefinitions().stream().map(Definition::describeName).toList());
  }
}
