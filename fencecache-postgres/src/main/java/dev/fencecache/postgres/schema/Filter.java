package dev.fencecache.postgres.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.fencecache.postgres.jdbc.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One condition of {@code where}.
 *
 * @param values the text of the constants. Without any, the column is compared with NULL.
 * @param acceptsNull whether a NULL also meets the condition
 * @param alternative the number, from 1, of its object in {@code or}; 0 if every row must meet it
 */
public record Filter(
    String column, Operator operator, List<String> values, boolean acceptsNull, int alternative) {
  Filter(String column, Operator operator, List<String> values, boolean acceptsNull) {
    this(column, operator, values, acceptsNull, 0);
  }

  /** The value that denotes the database's clock in an ordering comparison. */
  static final String NOW = "now";

  /** The variable of {@code listing-template.sql} that holds the time. No column can shadow it. */
  static final String CLOCK_VARIABLE = "refresh.listing_time";

  /** A FROM item that provides {@link #CLOCK_VARIABLE} to other statements. */
  static final String CLOCK_SOURCE = "(SELECT statement_timestamp()) refresh (listing_time)";

  /** A comparison, with its spelling in a views file and in SQL. */
  public enum Operator {
    EQUAL("="),
    NOT_EQUAL("!="),
    IN("in"),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">=");

    private final String symbol;

    Operator(String symbol) {
      this.symbol = symbol;
    }

    String getSymbol() {
      return symbol;
    }

    boolean isOrdering() {
      return this != EQUAL && this != NOT_EQUAL && this != IN;
    }
  }

  /** Requires {@code column} to equal {@code value}, or else to be NULL. */
  static Filter ofEquality(String column, @Nullable String value) {
    return new Filter(column, Operator.EQUAL, value == null ? List.of() : List.of(value), false);
  }

  /** Schema formats 3 and 4 store an equality with its one {@code value}. */
  @JsonCreator
  static Filter decodeJson(
      @JsonProperty("column") String column,
      @JsonProperty("operator") @Nullable Operator operator,
      @JsonProperty("values") List<String> values,
      @JsonProperty("acceptsNull") boolean acceptsNull,
      @JsonProperty("alternative") int alternative,
      @JsonProperty("value") @Nullable String value) {
    return operator == null
        ? ofEquality(column, value)
        : new Filter(column, operator, values, acceptsNull, alternative);
  }

  /**
   * Returns the SQL that the row {@code t} meets {@code filters}, which has every alternative or
   * none.
   */
  static String createCondition(Stream<Filter> filters) {
    TreeMap<Integer, String> conditions =
        filters.collect(
            Collectors.groupingBy(
                Filter::alternative,
                TreeMap::new,
                Collectors.mapping(Filter::toSql, Collectors.joining(" AND "))));
    String common = Objects.requireNonNullElse(conditions.remove(0), "true");
    return conditions.isEmpty()
        ? common
        : "%s AND (%s)".formatted(common, String.join(" OR ", conditions.values()));
  }

  /**
   * Returns the filters with that result of {@code test}, which is true for all alternatives if it
   * is for one.
   */
  static Stream<Filter> selectFilters(
      List<Filter> filters, Predicate<Filter> test, boolean result) {
    boolean alternativeResult =
        filters.stream().filter(filter -> filter.alternative > 0).anyMatch(test);
    return filters.stream()
        .filter(
            filter -> result == (filter.alternative > 0 ? alternativeResult : test.test(filter)));
  }

  Filter withAlternative(int number) {
    return new Filter(column, operator, values, acceptsNull, number);
  }

  /** Returns whether the column has one value, or NULL, in all rows that meet this condition. */
  boolean fixesColumn() {
    return alternative == 0 && operator == Operator.EQUAL && (values.isEmpty() || !acceptsNull);
  }

  boolean usesClock() {
    return operator.isOrdering() && values.equals(List.of(NOW));
  }

  /** Returns the SQL for the row {@code t}. */
  private String toSql() {
    String quotedColumn = "t." + Sql.quoteIdentifier(column);
    if (values.isEmpty()) {
      return quotedColumn + (operator == Operator.EQUAL ? " IS NULL" : " IS NOT NULL");
    }
    String operand =
        usesClock()
            ? CLOCK_VARIABLE
            : values.stream().map(Sql::quoteLiteral).collect(Collectors.joining(", "));
    String comparison = "%s %s (%s)".formatted(quotedColumn, operator.symbol, operand);
    return acceptsNull ? "(%s OR %s IS NULL)".formatted(comparison, quotedColumn) : comparison;
  }

  /**
   * Returns the SQL for the first time at which a comparison with the clock has its final result.
   * The limit keeps a date within the range of a timestamp, and stands in for NULL.
   */
  String createTransitionTime() {
    boolean excludesColumnTime = operator == Operator.LESS || operator == Operator.GREATER_OR_EQUAL;
    return "(least(t.%s, '9999-12-31')::timestamptz%s)"
        .formatted(Sql.quoteIdentifier(column), excludesColumnTime ? " + '1 microsecond'" : "");
  }

  /**
   * Returns the types in which {@code values} always mean the same, unlike a date's "today". The
   * order of text and enums can change without a write.
   */
  List<String> listAllowedTypes() {
    if (usesClock()) {
      return List.of("date", "timestamp without time zone", "timestamp with time zone");
    }
    var types = new ArrayList<>(List.of("smallint", "integer", "bigint", "numeric"));
    types.addAll(
        operator.isOrdering()
            ? List.of("real", "double precision")
            : List.of("boolean", "text", "character varying", "bpchar", "uuid", "anyenum"));
    if (values.stream().allMatch(KeyType.DATE::isCanonical)) {
      types.add("date");
    }
    if (values.stream().allMatch(KeyType.TIMESTAMPTZ::isCanonical)) {
      types.add("timestamp with time zone");
    }
    return types;
  }
}
