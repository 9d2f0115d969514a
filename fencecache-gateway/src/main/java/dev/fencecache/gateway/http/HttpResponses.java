package dev.fencecache.gateway.http;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.gateway.command.CommandQueue;
import dev.fencecache.gateway.command.ErrorKind;
import dev.fencecache.gateway.command.ErrorReply;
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
  static final String TOKEN_HEADER = "Fencecache-Token";
  static final String VERSION_HEADER = "Fencecache-Version";

  private HttpResponses() {}

  /** Adds the token for everything that the connection of {@code queue} has written and read. */
  static FullHttpResponse addToken(FullHttpResponse response, CommandQueue queue) {
    response.headers().set(TOKEN_HEADER, queue.exportToken());
    return response;
  }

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
    return createError(ErrorReply.of(error));
  }

  static FullHttpResponse createError(ErrorReply error) {
    ErrorKind kind = error.kind();
    HttpResponseStatus status =
        switch (kind) {
          case OVERLOADED, UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
          case INDETERMINATE -> HttpResponseStatus.GATEWAY_TIMEOUT;
          case SUPERSEDED, EXPIRED, HISTORYCHANGED -> HttpResponseStatus.CONFLICT;
          case CONFLICT -> HttpResponseStatus.PRECONDITION_FAILED;
          case BADTOKEN, REJECTED -> HttpResponseStatus.BAD_REQUEST;
        };
    FullHttpResponse response = createError(status, kind.name(), error.message());
    if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      long retryAfterMillis = error.retryAfter() == null ? 0 : error.retryAfter().toMillis();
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
      response.headers().set("ETag", entityTag).set(VERSION_HEADER, read.getAnswer().version());
    }
    response.headers().set("Fencecache-Age-Ms", read.getAgeMillis());
    return response;
  }
}
