package dev.fencecache.postgres.schema;

import java.math.BigInteger;
import java.util.Locale;
import java.util.regex.Pattern;

/** The SQL type to which a key's text is cast for a lookup. */
public enum KeyType {
  BIGINT("0|-?[1-9][0-9]{0,18}"),
  TEXT("[^\\x00]*"),
  UUID("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  private final Pattern canonicalForm;

  KeyType(String canonicalForm) {
    this.canonicalForm = Pattern.compile(canonicalForm);
  }

  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * Returns whether PostgreSQL prints some value of this type as {@code text}. Another spelling,
   * such as {@code 007}, must not find the row, because no invalidation would ever name it.
   */
  boolean isCanonical(String text) {
    return canonicalForm.matcher(text).matches()
        && (this != BIGINT || new BigInteger(text).bitLength() < Long.SIZE);
  }
}
