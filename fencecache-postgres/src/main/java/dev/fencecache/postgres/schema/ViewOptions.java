package dev.fencecache.postgres.schema;

import java.util.List;

/**
 * A user's declaration of a view. Embedded rows are declared like a list whose key columns are
 * their {@code on} columns.
 *
 * @param tableName as in SQL: optionally qualified, and folded unless quoted
 * @param keyColumns empty for the primary key
 */
public record ViewOptions(
    String name,
    String tableName,
    List<String> keyColumns,
    boolean list,
    Selection selection,
    List<ReferenceOptions> references,
    List<ViewOptions> embeds) {

  /** Declares the field {@code name} as the value of another view. */
  public record ReferenceOptions(String name, String viewName, List<String> columnNames) {}
}
