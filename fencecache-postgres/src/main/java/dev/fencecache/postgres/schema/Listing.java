package dev.fencecache.postgres.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The further parts of a view whose items are stored in an entry table; see {@code listing.sql}.
 *
 * @param rootKey the columns that identify a row of the view's own table, or a few rows
 * @param hasPrimaryKey whether {@code rootKey} is the primary key
 * @param sortColumns parallel to the view's sort keys
 */
public record Listing(
    KeyColumns rootKey,
    boolean hasPrimaryKey,
    List<Join> joins,
    List<Ancestors> ancestors,
    List<SortColumn> sortColumns,
    @Nullable Paging paging,
    @Nullable Distinct distinct) {

  /** {@code collation} is a qualified SQL name, and null unless the type is text. */
  public record SortColumn(SortType type, @Nullable String collation) {}
}
