package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.schema.Definition.Source;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the edit keys of one table, which cover the columns that only views read. See {@code
 * permit.sql}.
 */
final class EditSources {
  private EditSources() {}

  /**
   * Returns a source for each edit key that a write can have. If some definition has the primary
   * key as its key, there is at most one, which tells all rows apart. Otherwise each key of a view
   * has one, which its rows share.
   *
   * @param tableSource that of the cached table, if it is installed
   */
  static List<Source> listSources(
      @Nullable Source tableSource, List<Source> viewSources, List<String> primaryKeyNames) {
    if (tableSource != null && tableSource.allColumns()) {
      return List.of();
    }
    List<String> tableColumns = tableSource == null ? List.of() : tableSource.columnNames();
    KeyColumns rowKey =
        tableSource == null ? findKey(viewSources, primaryKeyNames) : tableSource.key();
    var buildersByKey = new LinkedHashMap<KeyColumns, SourceBuilder>();
    for (Source source : viewSources) {
      List<String> viewOnlyColumns =
          source.columnNames().stream().filter(name -> !tableColumns.contains(name)).toList();
      if (tableSource != null && viewOnlyColumns.isEmpty() && !source.allColumns()) {
        continue;
      }
      SourceBuilder builder =
          buildersByKey.computeIfAbsent(
              rowKey == null ? source.key() : rowKey,
              key -> new SourceBuilder(source.table(), key));
      viewOnlyColumns.forEach(builder::addColumn);
      if (source.allColumns()) {
        builder.addAllColumns(List.of());
      }
    }
    return buildersByKey.values().stream().map(SourceBuilder::build).toList();
  }

  private static @Nullable KeyColumns findKey(List<Source> sources, List<String> columnNames) {
    return sources.stream()
        .map(Source::key)
        .filter(key -> !columnNames.isEmpty())
        .filter(key -> Set.copyOf(key.names()).equals(Set.copyOf(columnNames)))
        .findFirst()
        .orElse(null);
  }
}
