package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Sql;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The columns {@code on} of a join, an aggregate, an embed or ancestors, each with the column of
 * {@code parentKey} that it equals.
 */
record ColumnPairs(KeyColumns on, KeyColumns parentKey) {
  /** Throws {@link IllegalArgumentException} unless each pair has one type that can join tables. */
  static ColumnPairs pairColumns(KeyColumns on, KeyColumns parentKey) {
    if (!on.supportsLookup()) {
      throw new IllegalArgumentException(
          "on=%s has an enum or citext column, which cannot join tables; compare it in \"where\", or add it to \"key\""
              .formatted(on.names()));
    } else if (!on.types().equals(parentKey.types())) {
      throw new IllegalArgumentException(
          "on=%s of the form %s must equal %s of the form %s"
              .formatted(
                  on.names(), on.describeForm(), parentKey.names(), parentKey.describeForm()));
    }
    return new ColumnPairs(on, parentKey);
  }

  /** Returns the pairs in the order of {@code target}, a permutation of {@code parentKey}. */
  ColumnPairs orderBy(KeyColumns target) {
    List<String> names =
        target.names().stream()
            .map(name -> on.names().get(parentKey.names().indexOf(name)))
            .toList();
    return new ColumnPairs(new KeyColumns(names, target.types()), target);
  }

  /**
   * Returns the SQL that the row {@code t} belongs to the parent row with {@code qualifier}. A
   * subquery gives a text the default collation, which yields to that of {@code t} and its index.
   * Key columns have deterministic collations, so all of them find the same rows.
   */
  String createLookup(String qualifier) {
    return IntStream.range(0, on.names().size())
        .mapToObj(
            index -> {
              String value = qualifier + Sql.quoteIdentifier(parentKey.names().get(index));
              KeyType type = on.types().get(index);
              return "t.%s = %s"
                  .formatted(
                      Sql.quoteIdentifier(on.names().get(index)),
                      type == KeyType.TEXT || type == KeyType.BPCHAR
                          ? "(SELECT %s COLLATE \"default\")".formatted(value)
                          : value);
            })
        .collect(Collectors.joining(" AND "));
  }
}
