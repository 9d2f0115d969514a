package dev.fencecache.gateway.http;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Write;
import dev.fencecache.gateway.command.Arguments;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Maps {@code ETag}, {@code If-Match} and {@code If-None-Match} to row versions. */
final class Preconditions {
  private static final Pattern ENTITY_TAG = Pattern.compile("(W/)?\"([^\"]*)\"");

  private Preconditions() {}

  static String formatEntityTag(long version) {
    return "\"" + version + "\"";
  }

  /** Returns the tag of a value whose version does not identify it. */
  static String computeEntityTag(byte[] value) {
    byte[] hash = Hashing.xxh3_128().hashBytesTo128Bits(value).toByteArray();
    return "\"" + HexFormat.of().formatHex(hash) + "\"";
  }

  /**
   * Returns a write's {@link Write#expectedVersion}, or throws {@link IllegalArgumentException}.
   */
  static long parseExpectedVersion(HttpHeaders headers) {
    String ifMatch = findHeader(headers, HttpHeaderNames.IF_MATCH);
    String ifNoneMatch = findHeader(headers, HttpHeaderNames.IF_NONE_MATCH);
    if (ifNoneMatch != null) {
      if (ifMatch != null || !ifNoneMatch.equals("*")) {
        throw new IllegalArgumentException("If-None-Match of a write must be *, without If-Match");
      }
      return Answer.NO_VERSION;
    }
    if (ifMatch == null) {
      return Write.ANY_VERSION;
    }
    Matcher tag = ENTITY_TAG.matcher(ifMatch);
    if (!tag.matches() || tag.group(1) != null) {
      throw new IllegalArgumentException(
          "If-Match="
              + Arguments.quoteText(ifMatch)
              + " of a write must be one version in double quotes");
    }
    return Arguments.parseNumber("If-Match", tag.group(2), Long.MAX_VALUE);
  }

  /** Returns only the headers that {@link #evaluateRead} uses, for a pending read to retain. */
  static HttpHeaders copyReadConditions(HttpHeaders headers) {
    if (!headers.contains(HttpHeaderNames.IF_MATCH)
        && !headers.contains(HttpHeaderNames.IF_NONE_MATCH)) {
      return EmptyHttpHeaders.INSTANCE;
    }
    return new DefaultHttpHeaders()
        .add(HttpHeaderNames.IF_MATCH, headers.getAll(HttpHeaderNames.IF_MATCH))
        .add(HttpHeaderNames.IF_NONE_MATCH, headers.getAll(HttpHeaderNames.IF_NONE_MATCH));
  }

  /** Returns the status of a read that found {@code entityTag}: 200, 304 or 412. */
  static HttpResponseStatus evaluateRead(HttpHeaders headers, String entityTag) {
    String ifMatch = findHeader(headers, HttpHeaderNames.IF_MATCH);
    if (ifMatch != null && !containsTag(ifMatch, entityTag, /* acceptWeak= */ false)) {
      return HttpResponseStatus.PRECONDITION_FAILED;
    }
    String ifNoneMatch = findHeader(headers, HttpHeaderNames.IF_NONE_MATCH);
    return ifNoneMatch != null && containsTag(ifNoneMatch, entityTag, /* acceptWeak= */ true)
        ? HttpResponseStatus.NOT_MODIFIED
        : HttpResponseStatus.OK;
  }

  private static boolean containsTag(String tags, String entityTag, boolean acceptWeak) {
    String expected = entityTag.substring(1, entityTag.length() - 1);
    return tags.equals("*")
        || ENTITY_TAG
            .matcher(tags)
            .results()
            .anyMatch(tag -> (acceptWeak || tag.group(1) == null) && tag.group(2).equals(expected));
  }

  static @Nullable String findHeader(HttpHeaders headers, CharSequence name) {
    return headers.contains(name) ? String.join(",", headers.getAll(name)) : null;
  }
}
