package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Sql;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A field that holds an object with {@code outputs}, over the joined rows that meet the filters.
 */
public record Aggregate(Join join, List<Filter> filters, List<Output> outputs) {
  /** An aggregate function, which a views file spells in lower case. */
  public enum Function {
    COUNT,
    SUM,
    MIN,
    MAX,
    AVG;

    String getSqlName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One function of a column, or {@code COUNT} of the rows without one. */
  public record Output(Function function, @Nullable String column) {
    String createFieldName() {
      return function.getSqlName() + (column == null ? "" : "_" + column);
    }

    /** A sum of floats depends on the order of the rows, so it could differ within one version. */
    List<String> listAllowedTypes() {
      Stream<SortType> types =
          function == Function.SUM || function == Function.AVG
              ? Stream.of(SortType.NUMBER)
              : Stream.of(
                  SortType.NUMBER,
                  SortType.FLOAT,
                  SortType.DATE,
                  SortType.TIMESTAMP,
                  SortType.TIMESTAMPTZ);
      return types.flatMap(type -> type.listSourceTypes().stream()).toList();
    }

    /**
     * Of equal extremes, such as 1.0 and 1.00, their text decides and not the order of the rows.
     */
    private String toSql(String condition) {
      String value = column == null ? "*" : "t." + Sql.quoteIdentifier(column);
      String expression =
          switch (function) {
            case COUNT, SUM -> function.getSqlName() + "(%1$s) FILTER (WHERE %2$s)";
            case AVG -> "trim_scale(avg(%1$s) FILTER (WHERE %2$s))";
            case MIN, MAX ->
                "(array_agg(%1$s ORDER BY %1$s "
                    + (function == Function.MAX ? "DESC" : "ASC")
                    + ", concat(%1$s) COLLATE \"C\") FILTER (WHERE %1$s IS NOT NULL AND %2$s))[1]";
          };
      return expression.formatted(value, condition)
          + " AS "
          + Sql.quoteIdentifier(createFieldName());
    }
  }

  boolean usesClock() {
    return filters.stream().anyMatch(Filter::usesClock);
  }

  Stream<Filter> streamFilters(boolean usesClock) {
    return Filter.selectFilters(filters, Filter::usesClock, usesClock);
  }

  /** Returns the SQL for one row with the outputs, over the rows that meet {@code keyCondition}. */
  String createQuery(String keyCondition) {
    String clockCondition = Filter.createCondition(streamFilters(/* usesClock= */ true));
    return createQuery(
        outputs.stream()
            .map(output -> output.toSql(clockCondition))
            .collect(Collectors.joining(", ")),
        keyCondition);
  }

  /** Returns the SQL that selects from the rows {@code t} that count at some time. */
  String createQuery(String selectList, String keyCondition) {
    return "SELECT %s FROM %s t WHERE %s AND %s"
        .formatted(
            selectList,
            join.table().toSql(),
            keyCondition,
            Filter.createCondition(streamFilters(/* usesClock= */ false)));
  }

  SourceBuilder createSourceBuilder(KeyColumns recordedKey) {
    var source = new SourceBuilder(join.table(), recordedKey);
    source.addLookupKey(join.key());
    filters.forEach(filter -> source.addFilter(filter.column(), filter));
    for (Output output : outputs) {
      if (output.column != null) {
        source.restrictTypes(output.column, output.listAllowedTypes());
      }
    }
    return source;
  }
}
