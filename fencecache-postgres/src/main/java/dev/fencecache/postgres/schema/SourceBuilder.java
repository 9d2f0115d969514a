package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.schema.Definition.Source;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects how a view uses the columns of one table. The names are those of {@link Source}. */
final class SourceBuilder {
  private final TableName table;
  private final KeyColumns key;
  private final Set<String> columnNames;
  private final List<KeyColumns> referenceKeys = new ArrayList<>();
  private final Map<String, List<String>> allowedTypes = new LinkedHashMap<>();
  private final List<String> fixedColumns = new ArrayList<>();
  private final List<String> sortColumns = new ArrayList<>();
  private List<String> fieldNames = List.of();
  private boolean allColumns;

  SourceBuilder(TableName table, KeyColumns key) {
    this.table = table;
    this.key = key;
    columnNames = new LinkedHashSet<>(key.names());
  }

  void addColumn(String name) {
    columnNames.add(name);
  }

  /** Adds the columns of a {@code selection} from this table alone. See {@link #addAllColumns}. */
  void addColumns(Selection selection, List<String> otherFieldNames) {
    if (selection.columnNames() == null) {
      addAllColumns(otherFieldNames);
    } else {
      columnNames.addAll(selection.columnNames());
    }
  }

  /** {@code otherFieldNames} must not become the names of columns. */
  void addAllColumns(List<String> otherFieldNames) {
    allColumns = true;
    fieldNames = otherFieldNames;
  }

  /** Adds columns that must keep their key types. */
  void addKey(KeyColumns columns) {
    columnNames.addAll(columns.names());
    referenceKeys.add(columns);
  }

  /** Like {@link #addKey}, for columns whose collation decides which rows an index finds. */
  void addLookupKey(KeyColumns columns) {
    addKey(columns);
    sortColumns.addAll(columns.names());
  }

  void addFilter(String name, Filter filter) {
    addColumn(name);
    if (!filter.values().isEmpty()) {
      restrictTypes(name, filter.listAllowedTypes());
    }
  }

  /** With any such column, the table needs a unique index on them and the sort columns. */
  void addFixedColumn(String name) {
    addColumn(name);
    fixedColumns.add(name);
  }

  void addSortColumn(String name) {
    addColumn(name);
    sortColumns.add(name);
  }

  void restrictTypes(String name, List<String> types) {
    addColumn(name);
    allowedTypes.merge(
        name, types, (first, second) -> first.stream().filter(second::contains).toList());
  }

  Source build() {
    return new Source(
        table,
        key,
        List.copyOf(columnNames),
        allColumns,
        referenceKeys,
        fieldNames,
        allowedTypes,
        fixedColumns,
        sortColumns);
  }
}
