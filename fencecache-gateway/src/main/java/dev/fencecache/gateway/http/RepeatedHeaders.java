package dev.fencecache.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a {@code GET} whose version and header fields are, byte for byte, those of an earlier
 * one on its connection. Most clients send nothing else, and such a request needs no decoding. Only
 * Netty's decoder ever interprets a header, so the two cannot disagree. Not thread-safe.
 */
final class RepeatedHeaders {
  private static final int METHOD = ByteBuffer.wrap("GET ".getBytes(US_ASCII)).getInt();
  private static final int MAX_TARGET_BYTES = 2048;

  // An idle connection retains this much outside the buffer limit.
  private static final int MAX_SUFFIX_BYTES = 768;
  private static final int MAX_FIELD_COUNT = 16;

  // Everything after the target, through the empty line.
  private byte[] suffix = {};
  private @Nullable HttpRequest request;

  /** Returns the bytes of {@code input} if they could be one whole {@code GET}, and else null. */
  static byte @Nullable [] copyCandidate(ByteBuf input) {
    int length = input.readableBytes();
    return length > Integer.BYTES
            && length <= MAX_TARGET_BYTES + MAX_SUFFIX_BYTES
            && input.getInt(input.readerIndex()) == METHOD
        ? ByteBufUtil.getBytes(input)
        : null;
  }

  /** Returns the request that {@code candidate} is, or null if it must be decoded. */
  @Nullable HttpRequest matchRequest(byte[] candidate) {
    int targetEnd = findTargetEnd(candidate);
    if (request == null || targetEnd < 0 || candidate.length - targetEnd != suffix.length) {
      return null;
    }
    // The fields hold a credential, so the comparison takes constant time.
    int difference = 0;
    for (int index = 0; index < suffix.length; index++) {
      difference |= suffix[index] ^ candidate[targetEnd + index];
    }
    return difference == 0
        ? new DefaultHttpRequest(
            request.protocolVersion(),
            HttpMethod.GET,
            new String(candidate, Integer.BYTES, targetEnd - Integer.BYTES, ISO_8859_1),
            request.headers(),
            /* validateRequestLine= */ false)
        : null;
  }

  /**
   * Records that the decoder has turned all of {@code candidate} into {@code decoded}, with no
   * body.
   */
  void recordRequest(byte[] candidate, HttpRequest decoded) {
    int targetEnd = findTargetEnd(candidate);
    if (targetEnd - Integer.BYTES == decoded.uri().length()
        && candidate.length - targetEnd <= MAX_SUFFIX_BYTES
        && decoded.headers().size() <= MAX_FIELD_COUNT) {
      suffix = Arrays.copyOfRange(candidate, targetEnd, candidate.length);
      request = decoded;
    }
  }

  /** Returns the index of the space after a target of visible ASCII that starts with '/', or -1. */
  private static int findTargetEnd(byte[] candidate) {
    int limit = Math.min(candidate.length, MAX_TARGET_BYTES);
    int index = Integer.BYTES;
    while (index < limit && candidate[index] > ' ' && candidate[index] <= '~') {
      index++;
    }
    return index < limit && candidate[index] == ' ' && candidate[Integer.BYTES] == '/' ? index : -1;
  }
}
