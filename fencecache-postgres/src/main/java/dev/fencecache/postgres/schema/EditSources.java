package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.schema.Definition.Source;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
   * @param rowKeyNames the key of the cached table, or else the primary key, if that has a hash
   */
  static List<EditSource> listSources(
      @Nullable Source tableSource, List<Source> viewSources, List<String> rowKeyNames) {
    if (tableSource != null && tableSource.allColumns()) {
      return List.of();
    }
    List<String> tableColumns = tableSource == null ? List.of() : tableSource.columnNames();
    var sourcesByKey = new LinkedHashMap<List<String>, EditSource>();
    for (Source source : viewSources) {
      List<String> viewOnlyColumns =
          source.columnNames().stream().filter(name -> !tableColumns.contains(name)).toList();
      if (tableSource != null && viewOnlyColumns.isEmpty() && !source.allColumns()) {
        continue;
      }
      List<String> keyNames = rowKeyNames.isEmpty() ? source.key().names() : rowKeyNames;
      addSource(
          sourcesByKey,
          new EditSource(source.table(), keyNames, viewOnlyColumns, source.allColumns()));
    }
    return List.copyOf(sourcesByKey.values());
  }

  /** Merges {@code source} with the one that has its key, whose columns begin with the key's. */
  private static void addSource(Map<List<String>, EditSource> sourcesByKey, EditSource source) {
    List<String> keyNames = source.keyNames();
    EditSource earlier =
        sourcesByKey.getOrDefault(
            keyNames, new EditSource(source.table(), keyNames, keyNames, false));
    sourcesByKey.put(
        keyNames,
        new EditSource(
            source.table(),
            keyNames,
            Stream.concat(earlier.columnNames().stream(), source.columnNames().stream())
                .distinct()
                .toList(),
            earlier.allColumns() || source.allColumns()));
  }
}
