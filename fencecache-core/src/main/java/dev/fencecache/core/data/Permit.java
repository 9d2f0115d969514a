package dev.fencecache.core.data;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The right to make one edit, and that edit's position in the order of edits. The primary draws
 * {@code number} after it is asked, and refuses the edit if a row that it names has a later one.
 */
public record Permit(long historyId, long number) {
  public static final int MAX_DRAW_COUNT = 1000;

  private static final Pattern SYNTAX = Pattern.compile("p([0-9a-f]{16})-([0-7][0-9a-f]{15})");

  /**
   * Parses the result of {@link #format}.
   *
   * @throws IllegalArgumentException if {@code text} is not a permit
   */
  public static Permit parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "the permit with length="
              + text.length()
              + " is malformed; pass a drawn permit unchanged");
    }
    return new Permit(
        HexFormat.fromHexDigitsToLong(matcher.group(1)),
        HexFormat.fromHexDigitsToLong(matcher.group(2)));
  }

  /** Returns URL-safe text, which users treat as opaque. */
  public String format() {
    return "p" + HexFormat.of().toHexDigits(historyId) + "-" + HexFormat.of().toHexDigits(number);
  }

  public RequestId toRequestId() {
    return new RequestId(historyId, number);
  }
}
