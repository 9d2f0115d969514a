package dev.fencecache.postgres.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user's declaration of a view. Embedded rows are declared like a list whose key columns are
 * their {@code on} columns.
 *
 * @param tableName as in SQL: optionally qualified, and folded unless quoted
 * @param keyColumns null for the primary key
 * @param parentColumns parallel to an embed's {@code keyColumns}; null if its {@code on} is an
 *     array
 */
public record ViewOptions(
    String name,
    String tableName,
    @Nullable List<String> keyColumns,
    @Nullable List<String> parentColumns,
    boolean list,
    Selection selection,
    List<ReferenceOptions> references,
    List<ViewOptions> embeds,
    List<JoinOptions> joins,
    List<AggregateOptions> aggregates,
    List<AncestorOptions> ancestors,
    @Nullable Paging paging,
    @Nullable Distinct distinct) {

  /** Declares the field {@code name} as the value of another view. */
  public record ReferenceOptions(
      String name, String viewName, List<String> columnNames, @Nullable String page) {}

  /** Declares {@link Ancestors}. */
  public record AncestorOptions(
      String name, List<String> parentColumns, Selection selection, int maxDepth) {
    static AncestorOptions of(Ancestors path) {
      return new AncestorOptions(
          path.name(), path.parentKey().names(), path.selection(), path.maxDepth());
    }
  }

  /**
   * Declares a {@link Join}.
   *
   * @param parentColumns null for the primary key of the view's table
   */
  public record JoinOptions(
      String name,
      String tableName,
      List<String> columnNames,
      @Nullable List<String> parentColumns,
      @Nullable AncestorOptions ancestors) {
    static JoinOptions of(Join join) {
      return new JoinOptions(
          join.name(),
          join.table().toSql(),
          join.key().names(),
          join.parentColumns(),
          join.ancestors() == null ? null : AncestorOptions.of(join.ancestors()));
    }
  }

  /** Declares an {@link Aggregate}. */
  public record AggregateOptions(
      JoinOptions join, List<Filter> filters, List<Aggregate.Output> outputs) {}
}
