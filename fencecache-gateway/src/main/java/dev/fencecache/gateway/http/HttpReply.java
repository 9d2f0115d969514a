package dev.fencecache.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * A response that caches must revalidate and that browsers neither render nor embed. It encodes
 * itself, since most of its header is constant (journal/gateway-loops.md). No header value is text
 * from a caller.
 */
final class HttpReply {
  private static final Map<HttpResponseStatus, byte[]> CONSTANT_PREFIXES =
      new ConcurrentHashMap<>();

  private final HttpResponseStatus status;
  private final ByteBuf body;
  private final StringBuilder headers = new StringBuilder(256);

  /** Takes ownership of {@code body}. */
  HttpReply(HttpResponseStatus status, String contentType, ByteBuf body) {
    this.status = status;
    this.body = body;
    if (!status.equals(HttpResponseStatus.NO_CONTENT)
        && !status.equals(HttpResponseStatus.NOT_MODIFIED)) {
      addHeader("Content-Type", contentType).addHeader("Content-Length", body.readableBytes());
    }
  }

  HttpReply addHeader(String name, String value) {
    headers.append(name).append(": ").append(value).append("\r\n");
    return this;
  }

  HttpReply addHeader(String name, long value) {
    headers.append(name).append(": ").append(value).append("\r\n");
    return this;
  }

  /** Passes the response's buffers to {@code sink}, which takes ownership. Call it once. */
  void encode(ByteBufAllocator allocator, boolean omitBody, Consumer<ByteBuf> sink) {
    byte[] prefix = CONSTANT_PREFIXES.computeIfAbsent(status, HttpReply::encodePrefix);
    byte[] rest = headers.append("\r\n").toString().getBytes(ISO_8859_1);
    // A socket needs direct memory, so a body on the heap is copied in any case.
    int copiedBytes = omitBody || body.isDirect() ? 0 : body.readableBytes();
    sink.accept(
        allocator
            .ioBuffer(prefix.length + rest.length + copiedBytes)
            .writeBytes(prefix)
            .writeBytes(rest)
            .writeBytes(body, copiedBytes));
    if (omitBody || !body.isReadable()) {
      body.release();
    } else {
      sink.accept(body);
    }
  }

  private static byte[] encodePrefix(HttpResponseStatus status) {
    return """
        HTTP/1.1 %s\r
        Cache-Control: private, no-cache\r
        X-Content-Type-Options: nosniff\r
        Cross-Origin-Resource-Policy: same-origin\r
        """
        .formatted(status)
        .getBytes(US_ASCII);
  }
}
