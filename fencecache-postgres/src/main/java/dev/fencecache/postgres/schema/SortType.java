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

  /** Returns the SQL for the stored value. {@code coalesce} yields the base type of a domain. */
  String createValue(String column, int maxCharacterCount) {
    return switch (this) {
      case TEXT -> "left(%s::text, %s)".formatted(column, maxCharacterCount);
      case ENUM ->
          ("(SELECT enumsortorder FROM pg_enum WHERE enumtypid = pg_typeof(coalesce(%1$s, NULL))"
                  + " AND enumlabel = concat(%1$s)::name)")
              .formatted(column);
      default -> column + "::" + sqlName;
    };
  }
}
