package dev.fencecache.postgres.schema;

import java.math.BigInteger;
import java.time.YearMonth;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The SQL type to which a part of a key is cast for a lookup, and that part's one spelling. */
public enum KeyType {
  BIGINT("0|-?[1-9][0-9]{0,18}"),
  TEXT("[^\\x00]*"),
  UUID("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"),
  BOOL("true|false"),
  BPCHAR("([^\\x00]*[^\\x00 ])?"),
  ENUM("[^\\x00]*"),
  CITEXT("[^\\x00]*"),
  DATE(createDateForm("")),
  TIMESTAMPTZ(createDateForm("T([01][0-9]|2[0-3])(:[0-5][0-9]){2}(\\.[0-9]{0,5}[1-9])?Z"));

  private final Pattern canonicalForm;

  KeyType(String canonicalForm) {
    this.canonicalForm = Pattern.compile(canonicalForm);
  }

  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * Returns whether a cast of the text finds the rows. That needs a user's type or operator for an
   * enum and {@code citext}, so only a listing, which stores each key's text, has such keys.
   */
  boolean supportsLookup() {
    return this != ENUM && this != CITEXT;
  }

  /** Returns whether the text can have the characters that a key of several parts encodes. */
  boolean needsEncoding() {
    return this != BIGINT && this != UUID && this != BOOL && this != DATE;
  }

  /**
   * Returns whether {@link #createTextExpression} prints some value as {@code text}. Another
   * spelling, such as {@code 007}, must not find the row, because no invalidation would name it.
   */
  boolean isCanonical(String text) {
    Matcher matcher = canonicalForm.matcher(text);
    return matcher.matches()
        && switch (this) {
          case BIGINT -> new BigInteger(text).bitLength() < Long.SIZE;
          case TEXT, UUID, BOOL, BPCHAR, ENUM, CITEXT -> true;
          case DATE -> isValidDate(matcher, 5_874_897);
          case TIMESTAMPTZ -> isValidDate(matcher, 294_276);
        };
  }

  /**
   * Returns an expression that {@code concat} prints canonically in any session. It runs no cast
   * that a user could define, even after the column's type has changed: {@code array_larger}
   * accepts only two arrays of the same type.
   */
  String createTextExpression(String column) {
    String checked =
        "(pg_catalog.array_larger(ARRAY[%s], '{}'::pg_catalog.%s[]))[1]"
            .formatted(column, getSqlName());
    return switch (this) {
      case BIGINT, TEXT, UUID, ENUM -> column;
      case BOOL -> "CASE WHEN " + checked + " THEN 'true' ELSE 'false' END";
      case BPCHAR -> "pg_catalog.rtrim(pg_catalog.concat(" + column + "))";
      case CITEXT ->
          "pg_catalog.lower(pg_catalog.concat(" + column + ") COLLATE pg_catalog.\"default\")";
      case DATE -> createIsoText(checked);
      case TIMESTAMPTZ ->
          "pg_catalog.regexp_replace(%s, 'T[0-9:.]+', E'\\\\&Z')"
              .formatted(createIsoText("pg_catalog.timezone('UTC', " + checked + ")"));
    };
  }

  /** Returns the SQL condition that {@code column} has this type, which a table's key can have. */
  String createTypeTest(String column) {
    String typeNames =
        switch (this) {
          case BIGINT -> "pg_catalog.int2,pg_catalog.int4,pg_catalog.int8";
          case TEXT -> "pg_catalog.text,pg_catalog.varchar";
          default -> "pg_catalog." + getSqlName();
        };
    return "fencecache.has_type(CASE WHEN false THEN %s END, '{%s}')".formatted(column, typeNames);
  }

  /** Returns the SQL condition that two values of this type have the same spelling. */
  String createEqualityTest(String left, String right) {
    String collation = this == TEXT ? " COLLATE pg_catalog.\"C\"" : "";
    return left + " OPERATOR(pg_catalog.=) " + right + collation;
  }

  /** Returns an immutable expression for the value that the canonical {@code text} denotes. */
  String createImmutableCast(String text) {
    return switch (this) {
      case BIGINT -> text + "::bigint";
      case TEXT, UUID, BOOL, BPCHAR -> text + "::pg_catalog." + getSqlName();
      case ENUM, CITEXT -> throw new IllegalStateException("type=" + this + " has no cast");
      case DATE -> "fencecache.parse_date(" + text + ")";
      case TIMESTAMPTZ -> "fencecache.parse_timestamp(" + text + ")";
    };
  }

  private static String createIsoText(String value) {
    return "pg_catalog.btrim(pg_catalog.concat(pg_catalog.to_json(" + value + ")), '\"')";
  }

  private static String createDateForm(String timeForm) {
    return "-?infinity|(?<year>[0-9]{4}|[1-9][0-9]{4,6})-(?<month>0[1-9]|1[0-2])-(?<day>[0-9]{2})"
        + timeForm
        + "(?<era> BC)?";
  }

  private static boolean isValidDate(Matcher date, int maxYear) {
    if (date.group("year") == null) {
      return true;
    }
    int year = Integer.parseInt(date.group("year"));
    boolean isCommonEra = date.group("era") == null;
    return year >= 1
        && year <= (isCommonEra ? maxYear : 4713)
        && YearMonth.of(isCommonEra ? year : 1 - year, Integer.parseInt(date.group("month")))
            .isValidDay(Integer.parseInt(date.group("day")));
  }
}
