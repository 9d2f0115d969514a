package dev.fencecache.gateway.http;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.gateway.command.ErrorKind;
import dev.fencecache.gateway.command.KeyRead;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import org.jspecify.annotations.Nullable;

/** Builds the responses of the HTTP API. */
final class HttpResponses {
  private HttpResponses() {}

  /** Creates a response that caches must revalidate and that browsers neither render nor embed. */
  static FullHttpResponse create(
      HttpResponseStatus status, CharSequence contentType, ByteBuf body) {
    FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
    HttpHeaders headers = response.headers();
    headers.set("Cache-Control", "private, no-cache");
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cross-Origin-Resource-Policy", "same-origin");
    if (!status.equals(HttpResponseStatus.NO_CONTENT)
        && !status.equals(HttpResponseStatus.NOT_MODIFIED)) {
      headers.set("Content-Type", contentType).setInt("Content-Length", body.readableBytes());
    }
    return response;
  }

  static FullHttpResponse createEmpty(HttpResponseStatus status) {
    return create(status, HttpHeaderValues.APPLICATION_OCTET_STREAM, Unpooled.EMPTY_BUFFER);
  }

  static FullHttpResponse createError(
      HttpResponseStatus status, String code, @Nullable String message) {
    return create(status, HttpHeaderValues.APPLICATION_JSON, JsonBodies.formatError(code, message));
  }

  static FullHttpResponse createError(FenceCacheException error) {
    ErrorKind kind = ErrorKind.of(error);
    HttpResponseStatus status =
        switch (kind) {
          case OVERLOADED, UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
          case INDETERMINATE -> HttpResponseStatus.GATEWAY_TIMEOUT;
          case SUPERSEDED, EXPIRED -> HttpResponseStatus.CONFLICT;
          case CONFLICT -> HttpResponseStatus.PRECONDITION_FAILED;
          case HISTORYCHANGED -> HttpResponseStatus.CONFLICT;
          case BADTOKEN, REJECTED -> HttpResponseStatus.BAD_REQUEST;
        };
    FullHttpResponse response = createError(status, kind.name(), ErrorKind.formatMessage(error));
    if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      long retryAfterMillis =
          error instanceof OverloadedException overload ? overload.getRetryAfter().toMillis() : 0;
      response.headers().set("Retry-After", Math.max(1, Math.ceilDiv(retryAfterMillis, 1000)));
    }
    return response;
  }

  /** Creates the response to a successful read of one key. */
  static FullHttpResponse createForRow(KeyRead read, HttpHeaders requestHeaders) {
    byte[] value = read.getAnswer().value();

    FullHttpResponse response;
    if (value == null) {
      response = createError(HttpResponseStatus.NOT_FOUND, "NOROW", "there is no such row");
    } else {
      String entityTag =
          read.isExpanded()
              ? Preconditions.computeEntityTag(value)
              : Preconditions.formatEntityTag(read.getAnswer().version());
      HttpResponseStatus status = Preconditions.evaluateRead(requestHeaders, entityTag);
      response =
          status.equals(HttpResponseStatus.OK)
              ? create(
                  status, HttpHeaderValues.APPLICATION_OCTET_STREAM, Unpooled.wrappedBuffer(value))
              : createEmpty(status);
      response.headers().set("ETag", entityTag);
    }
    response.headers().set("Fencecache-Age-Ms", read.getAgeMillis());
    return response;
  }
}
