package dev.fencecache.postgres.schema;

import static dev.fencecache.postgres.jdbc.Sql.quoteIdentifier;
import static dev.fencecache.postgres.jdbc.Sql.quoteLiteral;

import dev.fencecache.postgres.jdbc.Sql;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The columns whose values follow the prefix in a key. Several are separated by colons, with {@code
 * :} and {@code %} percent-encoded within each.
 *
 * @param types parallel to {@code names}
 */
public record KeyColumns(List<String> names, List<KeyType> types) {
  /** Returns whether {@code text} is the one spelling of some values of the columns. */
  boolean isCanonical(String text) {
    return switch (types.size()) {
      case 0 -> text.isEmpty();
      case 1 -> types.getFirst().isCanonical(text);
      default -> hasCanonicalParts(text);
    };
  }

  /** Like {@link #isCanonical}, for a text in which even a single part is encoded. */
  boolean hasCanonicalParts(String text) {
    String[] parts = text.split(":", -1);
    return parts.length == types.size()
        && IntStream.range(0, parts.length)
            .allMatch(
                index -> {
                  String decoded = decodeText(parts[index]);
                  return decoded.replace("%", "%25").replace(":", "%3A").equals(parts[index])
                      && types.get(index).isCanonical(decoded);
                });
  }

  boolean supportsLookup() {
    return types.stream().allMatch(KeyType::supportsLookup);
  }

  /** Returns the form of a key after its prefix, such as {@code <bigint>:<text>}. */
  String describeForm() {
    return joinParts(":", index -> "<" + types.get(index).getSqlName() + ">");
  }

  /** Returns the SQL for the key of a row in which {@link #createNotNullTest} holds. */
  String createKeyExpression(String prefix, String qualifier) {
    String parts =
        switch (types.size()) {
          case 0 -> "''";
          case 1 -> formatPart(qualifier, 0);
          default -> createEncodedParts(qualifier);
        };
    return "pg_catalog.concat(%s, %s)".formatted(quoteLiteral(prefix), parts);
  }

  /** Returns the SQL for the text between the prefix and the page number in a page's key. */
  String createPagePrefix(String qualifier) {
    return names.isEmpty()
        ? "''::text"
        : "concat(%s, ':')".formatted(createEncodedParts(qualifier));
  }

  private String createEncodedParts(String qualifier) {
    return joinParts(", ':', ", index -> encodePart(qualifier, index));
  }

  String createNotNullTest(String qualifier) {
    return names.isEmpty()
        ? "true"
        : joinParts(
            " AND ", index -> qualifier + quoteIdentifier(names.get(index)) + " IS NOT NULL");
  }

  /**
   * Returns the SQL condition that two rows have the same key, or that one has none. It is NULL if
   * a column no longer has its key type, whose {@code =} could hold for two spellings. The test of
   * the types is constant in the plan.
   */
  String createSameOrNullTest(String oldQualifier, String newQualifier) {
    IntFunction<String> oldColumn = index -> oldQualifier + quoteIdentifier(names.get(index));
    IntFunction<String> newColumn = index -> newQualifier + quoteIdentifier(names.get(index));
    return "CASE WHEN %s THEN (%s) IS NOT FALSE END"
        .formatted(
            joinParts(" AND ", index -> types.get(index).createTypeTest(oldColumn.apply(index))),
            joinParts(
                " AND ",
                index ->
                    types
                        .get(index)
                        .createEqualityTest(oldColumn.apply(index), newColumn.apply(index))));
  }

  /**
   * Returns the SQL list of the values that the canonical text {@code w.primary_key} denotes. It is
   * immutable, so a plan for one key locks only that key's partition.
   */
  String createValueList() {
    return joinParts(", ", index -> types.get(index).createImmutableCast(decodePart(index)));
  }

  /** Returns the SQL condition that the row {@code t} has the key {@code w.primary_key}. */
  public String createCondition() {
    return createComparison("=");
  }

  /** Like {@link #createCondition()}, with another SQL {@code operator}. */
  String createComparison(String operator) {
    return createComparison(operator, this::decodePart);
  }

  /** Returns the SQL condition that the row {@code t} has the canonical {@code primaryKey}. */
  public String createConstantCondition(@Nullable String primaryKey) {
    return createComparison("=", index -> quotePart(primaryKey, index));
  }

  /** Returns the SQL literal of one column's text in the canonical {@code primaryKey}. */
  String quotePart(@Nullable String primaryKey, int index) {
    return quoteLiteral(
        primaryKey == null || types.size() == 1
            ? primaryKey
            : decodeText(primaryKey.split(":", -1)[index]));
  }

  private String createComparison(String operator, IntFunction<String> partFormatter) {
    return "(%s) %s (%s)"
        .formatted(
            Sql.joinIdentifiers("t.", names),
            operator,
            joinParts(
                ", ", index -> partFormatter.apply(index) + "::" + types.get(index).getSqlName()));
  }

  static String decodeText(String part) {
    return part.replace("%3A", ":").replace("%25", "%");
  }

  private String formatPart(String qualifier, int index) {
    return types.get(index).createTextExpression(qualifier + quoteIdentifier(names.get(index)));
  }

  private String encodePart(String qualifier, int index) {
    KeyType type = types.get(index);
    String text = formatPart(qualifier, index);
    return type.needsEncoding()
        ? "pg_catalog.replace(pg_catalog.replace(pg_catalog.concat("
            + text
            + ") COLLATE pg_catalog.\"C\", '%', '%25'), ':', '%3A')"
        : text;
  }

  /** Returns the SQL for one column's text in {@code w.primary_key}. */
  String decodePart(int index) {
    return types.size() == 1
        ? "w.primary_key"
        : "pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, ':', "
            + (index + 1)
            + "), '%3A', ':'), '%25', '%')";
  }

  private String joinParts(String separator, IntFunction<String> formatter) {
    return IntStream.range(0, names.size())
        .mapToObj(formatter)
        .collect(Collectors.joining(separator));
  }
}
