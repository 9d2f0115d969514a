package dev.fencecache.postgres.schema;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The type in which a listing stores a sort column. None is a user's type, which a migration could
 * then not drop.
 */
public enum SortType {
  NUMBER("numeric", "smallint,integer,bigint,numeric"),
  FLOAT("float8", "real,double precision"),
  TEXT("text", "text,character varying,bpchar"),
  BOOLEAN("boolean", "boolean"),
  UUID("uuid", "uuid"),
  DATE("date", "date"),
  TIMESTAMP("timestamp", "timestamp without time zone"),
  TIMESTAMPTZ("timestamptz", "timestamp with time zone"),
  ENUM("real", "anyenum");

  /** Covers a value of a fixed size, or a header and {@link #MIN_DIGIT_COUNT}, with alignment. */
  static final int FIXED_BYTES = 24;

  /** The longest text of a {@code bigint}. */
  private static final int MIN_DIGIT_COUNT = 20;

  /** With a key of the greatest length, this many 4-byte characters fit into one index row. */
  private static final int MAX_CHARACTER_COUNT = 320;

  private final String sqlName;
  private final String sourceTypes;

  SortType(String sqlName, String sourceTypes) {
    this.sqlName = sqlName;
    this.sourceTypes = sourceTypes;
  }

  static Optional<SortType> findType(String sourceType) {
    return Arrays.stream(values())
        .filter(type -> type.listSourceTypes().contains(sourceType))
        .findFirst();
  }

  String getSqlName() {
    return sqlName;
  }

  List<String> listSourceTypes() {
    return List.of(sourceTypes.split(","));
  }

  /**
   * Returns the SQL for a bound on the bytes of the stored value beyond {@link #FIXED_BYTES}, or
   * nothing if the type has a fixed size.
   */
  Optional<String> createSizeBound(String column) {
    return switch (this) {
      case TEXT, NUMBER ->
          Optional.of("coalesce(octet_length(%s), 0)".formatted(createPrefix(column)));
      default -> Optional.empty();
    };
  }

  private String createPrefix(String column) {
    return "left(%s%s::text, %s)"
        .formatted(column, this == NUMBER ? "::numeric" : "", MAX_CHARACTER_COUNT);
  }

  /**
   * Returns the SQL for the stored value, which has at most {@link #FIXED_BYTES} plus the SQL
   * {@code freeBytes}. A character has up to 4 bytes, and a number's trailing zeros have none.
   * {@code coalesce} yields the base type of a domain.
   */
  String createValue(String column, String freeBytes) {
    return switch (this) {
      case TEXT ->
          "CASE WHEN octet_length(%1$s) <= %2$s THEN %1$s ELSE left(%1$s, greatest(%2$s, 0) / 4) END"
              .formatted(createPrefix(column), freeBytes);
      case NUMBER ->
          """
          CASE WHEN length(%1$s::numeric::text) > %2$s THEN (
                 SELECT (left(n.digits, n.kept) || translate(substr(n.digits, n.kept + 1), '123456789', '000000000'))::numeric
                   FROM (SELECT d.digits, length(d.digits) - length(ltrim(d.digits, '-0.')) + greatest(%2$s, least(%3$s, %4$s))
                           FROM (SELECT %1$s::numeric::text) d (digits)) n (digits, kept))
               ELSE %1$s::numeric END"""
              .formatted(column, MIN_DIGIT_COUNT, MAX_CHARACTER_COUNT, freeBytes);
      case ENUM ->
          ("(SELECT enumsortorder FROM pg_enum WHERE enumtypid = pg_typeof(coalesce(%1$s, NULL))"
                  + " AND enumlabel = concat(%1$s)::name AND %1$s IS NOT NULL)")
              .formatted(column);
      default -> column + "::" + sqlName;
    };
  }
}
