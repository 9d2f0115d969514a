package dev.fencecache.workload.traffic;

import dev.fencecache.workload.format.Workload.Keyspace;
import java.util.regex.Pattern;

/** Converts between row ids and the keys of a {@code key_format}. Thread-safe. */
public final class KeyFormat {
  /** The result of {@link #parseId} for a key of another format. */
  public static final int NO_ID = -1;

  private final String[] literals;
  private final int literalLength;

  public KeyFormat(String keyFormat) {
    literals = keyFormat.split(Pattern.quote(Keyspace.ID_PLACEHOLDER), -1);
    literalLength = String.join("", literals).length();
  }

  public String formatKey(int id) {
    return literals.length == 2
        ? literals[0] + id + literals[1]
        : String.join(Integer.toString(id), literals);
  }

  /** Returns the text before the first id. */
  public String getPrefix() {
    return literals[0];
  }

  /** Returns whether a key is the prefix and the id, so that the primary key can be a number. */
  public boolean hasNumericPrimaryKey() {
    return literals.length == 2 && literals[1].isEmpty();
  }

  /** Returns the key without its prefix. */
  public String formatPrimaryKey(int id) {
    return formatKey(id).substring(getPrefix().length());
  }

  public int parseId(String key) {
    int digitCount = (key.length() - literalLength) / (literals.length - 1);
    if (digitCount < 1 || !key.startsWith(literals[0])) {
      return NO_ID;
    }
    try {
      int id = Integer.parseInt(key, literals[0].length(), literals[0].length() + digitCount, 10);
      return id >= 0 && formatKey(id).equals(key) ? id : NO_ID;
    } catch (NumberFormatException e) {
      return NO_ID;
    }
  }
}
