package dev.fencecache.postgres.schema;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** Compares declared views with the installed ones. It changes nothing. */
public final class ViewDiff {
  private ViewDiff() {}

  /** Returns one line for each view that only one side has, and for each field that differs. */
  public static List<String> listDifferences(Connection connection, List<ViewOptions> declaredViews)
      throws SQLException {
    TableCatalog catalog = TableCatalog.load(connection);
    catalog.requireCurrentFormat();
    var lines = new ArrayList<String>();
    for (ViewOptions options : declaredViews) {
      CachedView declared = ViewInspector.defineView(connection, options);
      Definition installed = catalog.findView(options.name()).orElse(null);
      if (installed == null) {
        lines.add("+ view=" + options.name() + " is not installed");
      } else {
        compareNodes(
            "~ view=" + options.name() + " ",
            Definition.MAPPER.valueToTree(installed),
            Definition.MAPPER.valueToTree(declared),
            lines);
      }
    }
    for (Definition installed : catalog.getUserDefinitions()) {
      if (installed instanceof CachedView view
          && declaredViews.stream().noneMatch(options -> options.name().equals(view.name()))) {
        lines.add("- view=" + view.name() + " is not in the file");
      }
    }
    return lines;
  }

  private static void compareNodes(
      String path, JsonNode installed, JsonNode declared, List<String> lines) {
    String prefix = path.endsWith(" ") ? path : path + ".";
    if (installed.isObject() && declared.isObject()) {
      var names = new LinkedHashSet<String>();
      installed.fieldNames().forEachRemaining(names::add);
      declared.fieldNames().forEachRemaining(names::add);
      names.forEach(
          name -> compareNodes(prefix + name, installed.path(name), declared.path(name), lines));
    } else if (installed.path(0).isObject() && installed.size() == declared.size()) {
      for (int index = 0; index < installed.size(); index++) {
        String name = installed.get(index).path("name").asText(String.valueOf(index));
        compareNodes(prefix + name, installed.get(index), declared.path(index), lines);
      }
    } else if (!installed.equals(declared)) {
      lines.add("%s: installed=%s file=%s".formatted(path, installed, declared));
    }
  }
}
