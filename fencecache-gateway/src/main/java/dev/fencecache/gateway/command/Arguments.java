package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestId;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Parses the arguments that RESP and HTTP share. Throws {@link IllegalArgumentException}. */
public final class Arguments {
  private static final int MAX_QUOTED_LENGTH = 64;
  private static final int MAX_REQUEST_ID_BYTES = 256;
  private static final Pattern NUMBER_SYNTAX = Pattern.compile("[0-9]{1,19}");

  private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");

  private Arguments() {}

  public static long parseNumber(String name, String text, long max) {
    long value = NUMBER_SYNTAX.matcher(text).matches() ? Long.parseUnsignedLong(text) : -1;
    if (value < 0 || value > max) {
      throw new IllegalArgumentException(
          name + "=" + quoteText(text) + " must be an integer between 0 and " + max);
    }
    return value;
  }

  /** Parses a staleness in milliseconds. */
  public static long parseStalenessNanos(String name, String millis) {
    long maxMillis = TimeUnit.NANOSECONDS.toMillis(ReadRequirement.MAX_STALENESS_NANOS);
    return TimeUnit.MILLISECONDS.toNanos(parseNumber(name, millis, maxMillis));
  }

  public static RequestId parseRequestId(byte[] bytes) {
    Limits.checkRange("request_id_bytes", bytes.length, 1, MAX_REQUEST_ID_BYTES);
    return RequestId.fromIdempotencyKey(bytes);
  }

  /** Returns the start of untrusted text in quotes, as printable ASCII, for a message or a log. */
  public static String quoteText(String text) {
    String start = text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH));
    return "'" + UNPRINTABLE.matcher(start).replaceAll("?") + "'";
  }
}
