package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives a first file of views from a table's foreign keys and unique indexes. It leaves out each
 * part that the installer would refuse, and notes why.
 */
public final class ViewSuggester {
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
  private final List<String> notes = new ArrayList<>();

  private ViewSuggester(Connection connection, String tableName) throws SQLException {
    this.connection = connection;
    this.rootTable = tableName;
    this.root = new TableInspector(connection, tableName);
    // Installing a view under an existing name would replace it.
    for (Definition installed : TableCatalog.load(connection).definitions()) {
      usedViewNames.add(installed.keyPrefix().replaceFirst(":.*", ""));
    }
  }

  /** Suggests a page for the table whose SQL name is {@code tableName}, with lookups and lists. */
  public static Suggestion suggestViews(Connection connection, String tableName)
      throws SQLException {
    var suggester = new ViewSuggester(connection, tableName);
    suggester.addViews();
    return new Suggestion(wrapViews(suggester.views).toPrettyString(), suggester.notes);
  }

  private void addViews() throws SQLException {
    root.defineKey(root.getPrimaryKey());
    String pageName = reserveViewName(root.getTable().name() + "_page");
    ObjectNode page = createRows(rootTable, root.listStoredColumnNames());
    views.set(pageName, page);
    var fieldNames = new HashSet<>(root.listColumnNames());
    addReferences(page, fieldNames, List.of());
    for (Row foreignKey : listForeignKeys("parent", rootTable)) {
      if (foreignKey.getStrings("key").equals(root.getPrimaryKey())) {
        addEmbed(pageName, page, fieldNames, foreignKey);
      }
    }
    for (Row index : Sql.queryRows(connection, UNIQUE_QUERY, rootTable)) {
      addLookup(pageName, index.getStrings("columns"), false);
    }
    for (Row foreignKey : listForeignKeys("child", rootTable)) {
      addLookup(pageName, foreignKey.getStrings("columns"), true);
    }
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
              child.listStoredColumnNames().stream().filter(name -> !on.contains(name)).toList()));
      addReferences(embed, new HashSet<>(child.listColumnNames()), on);
      page.withObjectProperty("embed").set(reserveName(fieldNames, child.getTable().name()), embed);
    }
  }

  private void addReferences(ObjectNode rows, Set<String> fieldNames, List<String> skippedColumns)
      throws SQLException {
    for (Row foreignKey : listForeignKeys("child", rows.get("table").textValue())) {
      List<String> on = foreignKey.getStrings("columns");
      String viewName = on.equals(skippedColumns) ? null : addReferencedView(foreignKey);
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
    view.set("columns", createArray(parent.listStoredColumnNames()));
    if (key.equals(parent.findPrimaryKey())) {
      view.remove("key");
    }
    String name =
        namesByReferencedView.computeIfAbsent(view, _ -> reserveViewName(parent.getTable().name()));
    views.set(name, view);
    return name;
  }

  private void addLookup(String pageName, List<String> key, boolean isList) throws SQLException {
    ObjectNode view = createRows(rootTable, root.getPrimaryKey()).set("key", createArray(key));
    if (isList) {
      // Whole pages could exceed the limits of an expansion.
      view.put("list", true)
          .put("limit", LIST_LIMIT)
          .set("columns", createArray(root.listStoredColumnNames()));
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
