package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.data.Permit;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Parses the arguments that RESP and HTTP share. Throws {@link IllegalArgumentException}. */
public final class Arguments {
  private static final int MAX_QUOTED_LENGTH = 64;
  private static final Pattern NUMBER_SYNTAX = Pattern.compile("[0-9]{1,19}");

  private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");

  private Arguments() {}

  public static long parseNumber(String name, String text, long max) {
    return parseNumber(name, text, 0, max);
  }

  private static long parseNumber(String name, String text, long min, long max) {
    long value = NUMBER_SYNTAX.matcher(text).matches() ? Long.parseUnsignedLong(text) : -1;
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + "=" + quoteText(text) + " must be an integer between " + min + " and " + max);
    }
    return value;
  }

  /** Parses a staleness in milliseconds. */
  public static long parseStalenessNanos(String name, String millis) {
    long maxMillis = TimeUnit.NANOSECONDS.toMillis(ReadRequirement.MAX_STALENESS_NANOS);
    return TimeUnit.MILLISECONDS.toNanos(parseNumber(name, millis, maxMillis));
  }

  public static int parsePermitCount(String text) {
    return (int) parseNumber("count", text, 1, Permit.MAX_DRAW_COUNT);
  }

  /** Returns the start of untrusted text in quotes, as printable ASCII, for a message or a log. */
  public static String quoteText(String text) {
    String start = text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH));
    return "'" + UNPRINTABLE.matcher(start).replaceAll("?") + "'";
  }
}
