package dev.fencecache.postgres.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code table} whose {@code key} columns equal {@code parentColumns}.
 *
 * @param parentColumns parallel to {@code key}. Each is a column of the view's own table, or {@code
 *     JOIN.COLUMN} of an earlier join.
 * @param ancestors of the row whose primary key is {@code key}, which are joined too
 */
public record Join(
    String name,
    TableName table,
    KeyColumns key,
    List<String> parentColumns,
    @Nullable Ancestors ancestors) {
  Join(String name, TableName table, KeyColumns key, List<String> parentColumns) {
    this(name, table, key, parentColumns, null);
  }
}
