package dev.fencecache.postgres.jdbc;

import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An immutable result row. The {@code get} methods require a value that is not NULL. */
public final class Row {
  private final Map<String, Integer> columnIndexes;
  private final @Nullable Object[] values;

  private Row(Map<String, Integer> columnIndexes, @Nullable Object[] values) {
    this.columnIndexes = columnIndexes;
    this.values = values;
  }

  static List<Row> readRows(ResultSet resultSet) throws SQLException {
    int columnCount = resultSet.getMetaData().getColumnCount();
    var columnIndexes = new HashMap<String, Integer>();
    for (int index = 0; index < columnCount; index++) {
      columnIndexes.put(resultSet.getMetaData().getColumnLabel(index + 1), index);
    }
    var rows = new ArrayList<Row>();
    while (resultSet.next()) {
      @Nullable Object[] values = new Object[columnCount];
      for (int index = 0; index < columnCount; index++) {
        Object value = resultSet.getObject(index + 1);
        values[index] = value instanceof Array array ? array.getArray() : value;
      }
      rows.add(new Row(columnIndexes, values));
    }
    return rows;
  }

  public boolean isNull(String column) {
    return findValue(column) == null;
  }

  /** Returns false for NULL. */
  public boolean isTrue(String column) {
    return Objects.equals(findValue(column), true);
  }

  public long getLong(String column) {
    return ((Number) getValue(column)).longValue();
  }

  public long[] getLongs(String column) {
    return Arrays.stream((Long[]) getValue(column)).mapToLong(Long::longValue).toArray();
  }

  public String getString(String column) {
    return getValue(column).toString();
  }

  public List<String> getStrings(String column) {
    return List.of((String[]) getValue(column));
  }

  public @Nullable String findString(String column) {
    return isNull(column) ? null : getString(column);
  }

  public byte @Nullable [] findBytes(String column) {
    return (byte[]) findValue(column);
  }

  private Object getValue(String column) {
    return Objects.requireNonNull(findValue(column), column);
  }

  private @Nullable Object findValue(String column) {
    return values[Objects.requireNonNull(columnIndexes.get(column), column)];
  }
}
