package dev.fencecache.postgres.jdbc;

/** The isolation levels that PostgreSQL distinguishes. */
public enum IsolationLevel {
  READ_COMMITTED,
  REPEATABLE_READ,
  SERIALIZABLE;

  /** Returns the level that a value of {@code default_transaction_isolation} selects. */
  public static IsolationLevel parseSetting(String value) {
    return switch (value) {
      case "serializable" -> SERIALIZABLE;
      case "repeatable read" -> REPEATABLE_READ;
      default -> READ_COMMITTED;
    };
  }

  String toSql() {
    return name().replace('_', ' ');
  }
}
