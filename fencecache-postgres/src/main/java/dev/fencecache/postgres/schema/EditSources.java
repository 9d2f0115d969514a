package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.schema.Definition.Source;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the edit keys of one table, which cover the columns that only views read. See {@code
 * permit.sql}.
 */
final class EditSources {
  private EditSources() {}

  /**
   * Returns a source for each edit key that a write can have. A primary key has one, which tells
   * all rows apart. Otherwise each key of a view has one, which its rows share.
   *
   * @param tableSource that of the cached table, if it is installed
   * @param singleRowSources those of views that show one row. Each key has its own edit key, since
   *     a deleted row can return to it under a new primary key.
   */
  static List<EditSource> listSources(
      @Nullable Source tableSource,
      List<Source> viewSources,
      List<String> primaryKeyNames,
      List<Source> singleRowSources) {
    if (tableSource != null && tableSource.allColumns()) {
      return List.of();
    }
    List<String> tableColumns = tableSource == null ? List.of() : tableSource.columnNames();
    List<String> rowKeyNames = tableSource == null ? primaryKeyNames : tableSource.key().names();
    var sourcesByKey = new LinkedHashMap<List<String>, EditSource>();
    for (Source source : viewSources) {
      List<String> viewOnlyColumns =
          source.columnNames().stream().filter(name -> !tableColumns.contains(name)).toList();
      if (tableSource != null && viewOnlyColumns.isEmpty() && !source.allColumns()) {
        continue;
      }
      List<String> keyNames = rowKeyNames.isEmpty() ? source.key().names() : rowKeyNames;
      EditSource earlier =
          sourcesByKey.getOrDefault(
              keyNames, new EditSource(source.table(), keyNames, keyNames, false));
      sourcesByKey.put(
          keyNames,
          new EditSource(
              source.table(),
              keyNames,
              Stream.concat(earlier.columnNames().stream(), viewOnlyColumns.stream())
                  .distinct()
                  .toList(),
              earlier.allColumns() || source.allColumns()));
    }
    if (tableSource == null) {
      for (Source source : singleRowSources) {
        List<String> keyNames = source.key().names();
        sourcesByKey.putIfAbsent(
            keyNames, new EditSource(source.table(), keyNames, keyNames, false));
      }
    }
    return List.copyOf(sourcesByKey.values());
  }
}
