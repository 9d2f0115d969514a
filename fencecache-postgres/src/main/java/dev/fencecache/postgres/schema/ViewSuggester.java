package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives a first file of views from a table's foreign keys and unique indexes. Every reader can
 * read every view, so the file shows only the tables and columns that the caller includes, and
 * their keys. It notes what it leaves out, which includes each part that the installer would
 * refuse.
 */
public final class ViewSuggester {
  private static final List<String> ALL_COLUMNS = List.of("*");
  private static final int EMBED_LIMIT = 100;
  private static final int LIST_LIMIT = 24;

  /** The columns are in the order of the referenced table's primary key, if they are that key. */
  private static final String FOREIGN_KEY_QUERY =
      """
      SELECT DISTINCT coalesce(pg_partition_root(f.conrelid), f.conrelid)::regclass::text AS child,
             f.confrelid::regclass::text AS parent,
             array_agg(c.attname::text ORDER BY array_position(k.conkey, p.attnum), p.attnum) AS columns,
             array_agg(p.attname::text ORDER BY array_position(k.conkey, p.attnum), p.attnum) AS key
        FROM pg_constraint f CROSS JOIN unnest(f.conkey, f.confkey) pair (child, parent)
        JOIN pg_attribute c ON c.attrelid = f.conrelid AND c.attnum = pair.child
        JOIN pg_attribute p ON p.attrelid = f.confrelid AND p.attnum = pair.parent
        LEFT JOIN pg_constraint k ON k.conrelid = f.confrelid AND k.contype = 'p'
       WHERE f.contype = 'f' AND f.conparentid = 0
         AND CASE ?::text WHEN 'child' THEN coalesce(pg_partition_root(f.conrelid), f.conrelid)
                          ELSE f.confrelid END = to_regclass(?)
       GROUP BY f.oid, 1, 2 ORDER BY 1, 3
      """;

  private static final String UNIQUE_QUERY =
      """
      SELECT DISTINCT ARRAY(SELECT attname::text FROM generate_series(0, indnkeyatts - 1) n
                              JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[n]
                             ORDER BY n) AS columns
        FROM pg_index
       WHERE indrelid = to_regclass(?) AND indisunique AND NOT indisprimary
         AND indexprs IS NULL AND indpred IS NULL ORDER BY 1
      """;

  /** The text of the file, and what it leaves out. */
  public record Suggestion(String json, List<String> notes) {}

  private final Connection connection;
  private final String rootTable;
  private final TableInspector root;
  private final ObjectNode views = JsonNodeFactory.instance.objectNode();
  private final Set<String> usedViewNames = new HashSet<>();
  private final Map<ObjectNode, String> namesByReferencedView = new HashMap<>();
  private final Set<String> notes = new LinkedHashSet<>();

  /** By the table's name as {@code regclass} prints it. */
  private final Map<String, List<String>> includedColumns = new LinkedHashMap<>();

  private final Set<String> reachedTables = new HashSet<>();

  private ViewSuggester(
      Connection connection, String tableName, Map<String, List<String>> columnsByTable)
      throws SQLException {
    this.connection = connection;
    this.rootTable = tableName;
    this.root = new TableInspector(connection, tableName);
    for (Map.Entry<String, List<String>> entry : columnsByTable.entrySet()) {
      var table = new TableInspector(connection, entry.getKey());
      List<String> names =
          entry.getValue().equals(ALL_COLUMNS) ? table.listStoredColumnNames() : entry.getValue();
      // getColumn rejects an unknown name.
      names.forEach(table::getColumn);
      includedColumns.put(normalizeTableName(entry.getKey()), names);
    }
    // Installing a view under an existing name would replace it.
    for (Definition installed : TableCatalog.load(connection).definitions()) {
      usedViewNames.add(installed.keyPrefix().replaceFirst(":.*", ""));
    }
  }

  /**
   * Suggests a page for the table whose SQL name is {@code tableName}, with lookups and lists.
   *
   * @param columnsByTable by SQL name, the tables that readers may see and their columns; {@code *}
   *     stands for all columns
   */
  public static Suggestion suggestViews(
      Connection connection, String tableName, Map<String, List<String>> columnsByTable)
      throws SQLException {
    var suggester = new ViewSuggester(connection, tableName, columnsByTable);
    suggester.addViews();
    return new Suggestion(
        wrapViews(suggester.views).toPrettyString(), List.copyOf(suggester.notes));
  }

  private void addViews() throws SQLException {
    root.defineKey(root.getPrimaryKey());
    String pageName = reserveViewName(root.getTable().name() + "_page");
    List<String> columnNames = selectColumns(rootTable, root);
    reachedTables.add(normalizeTableName(rootTable));
    ObjectNode page = createRows(rootTable, columnNames);
    views.set(pageName, page);
    var fieldNames = new HashSet<>(root.listColumnNames());
    addReferences(page, fieldNames, List.of());
    for (Row foreignKey : listForeignKeys("parent", rootTable)) {
      if (foreignKey.getStrings("key").equals(root.getPrimaryKey())
          && reachTable(foreignKey.getString("child"))) {
        addEmbed(pageName, page, fieldNames, foreignKey);
      }
    }
    for (Row index : Sql.queryRows(connection, UNIQUE_QUERY, rootTable)) {
      addLookup(pageName, columnNames, index.getStrings("columns"), false);
    }
    for (Row foreignKey : listForeignKeys("child", rootTable)) {
      addLookup(pageName, columnNames, foreignKey.getStrings("columns"), true);
    }
    includedColumns.keySet().stream()
        .filter(name -> !reachedTables.contains(name))
        .forEach(
            name ->
                notes.add(
                    "Left out: table=%s, since no foreign key links it to table=%s or an embedded table"
                        .formatted(name, rootTable)));
  }

  /** Returns whether a table that a foreign key leads to is included. Notes one that is not. */
  private boolean reachTable(String tableName) {
    reachedTables.add(tableName);
    boolean isIncluded = includedColumns.containsKey(tableName);
    if (!isIncluded) {
      notes.add(
          "Left out: table=%1$s. To add it, pass --include '%1$s=COLUMN,...'".formatted(tableName));
    }
    return isIncluded;
  }

  /** Returns the primary key and the included columns of a table, and notes the others. */
  private List<String> selectColumns(String tableName, TableInspector table) throws SQLException {
    var visibleNames = new HashSet<>(table.findPrimaryKey());
    visibleNames.addAll(includedColumns.getOrDefault(normalizeTableName(tableName), List.of()));
    List<String> storedNames = table.listStoredColumnNames();
    List<String> omittedNames =
        storedNames.stream().filter(name -> !visibleNames.contains(name)).toList();
    if (!omittedNames.isEmpty()) {
      notes.add(
          "Left out: the columns %1$s of table=%2$s. Name those that readers may see in --include '%2$s=COLUMN,...'"
              .formatted(String.join(",", omittedNames), tableName));
    }
    return storedNames.stream().filter(visibleNames::contains).toList();
  }

  private String normalizeTableName(String tableName) throws SQLException {
    return Sql.queryRow(connection, "SELECT to_regclass(?)::text AS name", tableName)
        .getString("name");
  }

  private void addEmbed(String pageName, ObjectNode page, Set<String> fieldNames, Row foreignKey)
      throws SQLException {
    String childName = foreignKey.getString("child");
    List<String> on = foreignKey.getStrings("columns");
    ObjectNode embed =
        createRows(childName, List.of())
            .<ObjectNode>set("on", createArray(on))
            .put("limit", EMBED_LIMIT);
    ObjectNode trial = createRows(rootTable, List.of());
    trial.withObjectProperty("embed").set(childName, embed);
    if (isAccepted(pageName, trial)) {
      var child = new TableInspector(connection, childName);
      embed.set(
          "columns",
          createArray(
              selectColumns(childName, child).stream()
                  .filter(name -> !on.contains(name))
                  .toList()));
      addReferences(embed, new HashSet<>(child.listColumnNames()), on);
      page.withObjectProperty("embed").set(reserveName(fieldNames, child.getTable().name()), embed);
    }
  }

  private void addReferences(ObjectNode rows, Set<String> fieldNames, List<String> skippedColumns)
      throws SQLException {
    for (Row foreignKey : listForeignKeys("child", rows.get("table").textValue())) {
      List<String> on = foreignKey.getStrings("columns");
      String viewName =
          on.equals(skippedColumns) || !reachTable(foreignKey.getString("parent"))
              ? null
              : addReferencedView(foreignKey);
      if (viewName != null) {
        String stem = on.getFirst().replaceFirst("(?<=.)(_id|Id)$", "");
        rows.withObjectProperty("reference")
            .putObject(
                reserveName(
                    fieldNames, on.size() > 1 || fieldNames.contains(stem) ? viewName : stem))
            .put("view", viewName)
            .set("on", createArray(on));
      }
    }
  }

  /** Returns the name of the view of the referenced table, or null if it would be refused. */
  private @Nullable String addReferencedView(Row foreignKey) throws SQLException {
    String parentName = foreignKey.getString("parent");
    List<String> key = foreignKey.getStrings("key");
    ObjectNode view = createRows(parentName, List.of()).set("key", createArray(key));
    if (!isAccepted(toViewName(parentName), view)) {
      return null;
    }
    var parent = new TableInspector(connection, parentName);
    view.set("columns", createArray(selectColumns(parentName, parent)));
    if (key.equals(parent.findPrimaryKey())) {
      view.remove("key");
    }
    String name =
        namesByReferencedView.computeIfAbsent(view, _ -> reserveViewName(parent.getTable().name()));
    views.set(name, view);
    return name;
  }

  private void addLookup(
      String pageName, List<String> columnNames, List<String> key, boolean isList)
      throws SQLException {
    // A lookup would let readers test the values of a column that the page leaves out.
    if (!columnNames.containsAll(key)) {
      return;
    }
    ObjectNode view = createRows(rootTable, root.getPrimaryKey()).set("key", createArray(key));
    if (isList) {
      // Whole pages could exceed the limits of an expansion.
      view.put("list", true).put("limit", LIST_LIMIT).set("columns", createArray(columnNames));
    } else {
      view.putObject("reference")
          .putObject(reserveName(new HashSet<>(root.getPrimaryKey()), "page"))
          .put("view", pageName)
          .set("on", createArray(root.getPrimaryKey()));
    }
    String name = reserveViewName(root.getTable().name() + "_by_" + String.join("_", key));
    if (isAccepted(name, view)) {
      views.set(name, view);
    }
  }

  private boolean isAccepted(String name, ObjectNode view) throws SQLException {
    byte[] json = wrapViews(views.objectNode().set(name, view)).toString().getBytes(UTF_8);
    try {
      ViewInspector.inspectView(connection, ViewFile.parseViews(json).getFirst());
      return true;
    } catch (IllegalArgumentException e) {
      notes.add("Left out: " + e.getMessage());
      return false;
    }
  }

  private List<Row> listForeignKeys(String side, String tableName) throws SQLException {
    return Sql.queryRows(connection, FOREIGN_KEY_QUERY, side, tableName);
  }

  private String reserveViewName(String name) {
    return reserveName(usedViewNames, toViewName(name));
  }

  private static String toViewName(String name) {
    return name.substring(0, Math.min(name.length(), 120)).replaceAll("[^\\p{L}\\p{N}_]", "_");
  }

  private static String reserveName(Set<String> usedNames, String name) {
    String candidate = name;
    for (int suffix = 2; !usedNames.add(candidate); suffix++) {
      candidate = name + "_" + suffix;
    }
    return candidate;
  }

  private static ObjectNode createRows(String tableName, List<String> columnNames) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("table", tableName)
        .set("columns", createArray(columnNames));
  }

  private static JsonNode createArray(List<String> elements) {
    return Definition.MAPPER.valueToTree(elements);
  }

  private static ObjectNode wrapViews(ObjectNode views) {
    return JsonNodeFactory.instance.objectNode().set("views", views);
  }
}
