package dev.fencecache.launcher.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.core.data.Limits;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An amount of memory, written as a byte count or with a unit, such as {@code 256MiB}. */
public record ByteSize(long byteCount) {
  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,15}) ?(|B|KiB|MiB|GiB|TiB)");
  private static final List<String> UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB");

  public static ByteSize ofMebibytes(long count) {
    return new ByteSize(count << 20);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static ByteSize fromJson(JsonNode value) {
    return parse(value.isTextual() ? value.textValue() : value.toString());
  }

  public static ByteSize parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "size=" + text + " must be an integer followed by one of " + UNITS + ", such as 256MiB");
    }
    long count = Long.parseLong(matcher.group(1));
    int shift = 10 * Math.max(0, UNITS.indexOf(matcher.group(2)));
    Limits.checkRange("size", count, 0, Long.MAX_VALUE >> shift);
    return new ByteSize(count << shift);
  }

  /** Returns the size in the largest unit that represents it exactly. */
  @JsonValue
  @Override
  public String toString() {
    int unitIndex =
        byteCount == 0 ? 0 : Math.min(UNITS.size() - 1, Long.numberOfTrailingZeros(byteCount) / 10);
    return (byteCount >> (10 * unitIndex)) + UNITS.get(unitIndex);
  }
}
