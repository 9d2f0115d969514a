package dev.fencecache.cli.importing;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.text.Utf8;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the key and the value among a record's columns. Names match regardless of letter case and
 * surrounding white space.
 *
 * @param keyColumn null for the column named "key", or else "id"
 * @param valueColumn null for the whole record as JSON, unless its only other column is "value"
 */
record ColumnMapping(@Nullable String keyColumn, String keyPrefix, @Nullable String valueColumn) {
  static final int NOT_FOUND = -1;

  private static final Pattern OUTER_SPACE =
      Pattern.compile("^[\\h\\v\\uFEFF\\u200B]+|[\\h\\v\\uFEFF\\u200B]+$");

  int findKeyIndex(List<String> names) {
    if (keyColumn != null) {
      return findIndex(names, keyColumn);
    }
    int index = findIndex(names, "key");
    return index == NOT_FOUND ? findIndex(names, "id") : index;
  }

  /** Returns the index of the value, or {@link #NOT_FOUND} if the value is the whole record. */
  int findValueIndex(long lineNumber, List<String> names) {
    if (valueColumn == null) {
      int index = names.size() == 2 ? findIndex(names, "value") : NOT_FOUND;
      return index == findKeyIndex(names) ? NOT_FOUND : index;
    }
    int index = findIndex(names, valueColumn);
    if (index == NOT_FOUND) {
      throw new InputException(
          lineNumber, "--value-column=" + valueColumn + " is not among the columns " + names);
    }
    return index;
  }

  /**
   * Returns whether the default choice of a value, {@code name}, is a column of the key's table.
   */
  boolean isTableColumn(
      @Nullable PostgresTarget target, long lineNumber, String keyText, String name) {
    return valueColumn == null
        && target != null
        && target.findColumn(createRow(lineNumber, keyText, "").key(), name) != null;
  }

  InputException createMissingKeyError(long lineNumber, List<String> names) {
    return new InputException(
        lineNumber,
        "no column is named %s among %s; name the key's column with --key-column"
            .formatted(keyColumn == null ? "\"key\" or \"id\"" : "\"" + keyColumn + "\"", names));
  }

  Row createRow(long lineNumber, String keyText, String valueText) {
    return createRow(lineNumber, keyText, () -> Utf8.encodeText("the value", valueText));
  }

  Row createRow(long lineNumber, String keyText, byte[] value) {
    return createRow(lineNumber, keyText, () -> value);
  }

  private Row createRow(long lineNumber, String keyText, Supplier<byte[]> valueEncoder) {
    String key = keyPrefix + keyText;
    if (keyText.isEmpty()) {
      throw new InputException(lineNumber, "the key is empty");
    }
    if (key.startsWith(Membership.RESERVED_PREFIX)) {
      throw new InputException(
          lineNumber, "the key prefix " + Membership.RESERVED_PREFIX + " is reserved");
    }
    try {
      Limits.checkRange(
          "key_bytes", Utf8.encodeText("the key", key).length, 1, Limits.MAX_KEY_BYTES);
      byte[] value = valueEncoder.get();
      Limits.checkRange("value_bytes", value.length, 0, Limits.MAX_VALUE_BYTES);
      return new Row(lineNumber, key, value);
    } catch (IllegalArgumentException e) {
      throw new InputException(lineNumber, e.getMessage(), e);
    }
  }

  /** Removes surrounding white space, including the no-break and zero-width kinds. */
  static String stripSpace(String text) {
    return OUTER_SPACE.matcher(text).replaceAll("");
  }

  static int findIndex(List<String> names, String expected) {
    int exactIndex = names.indexOf(expected);
    return exactIndex != NOT_FOUND
        ? exactIndex
        : IntStream.range(0, names.size())
            .filter(index -> stripSpace(names.get(index)).equalsIgnoreCase(expected))
            .findFirst()
            .orElse(NOT_FOUND);
  }
}
