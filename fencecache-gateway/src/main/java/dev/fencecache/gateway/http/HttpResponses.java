package dev.fencecache.gateway.http;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.gateway.command.CommandQueue;
import dev.fencecache.gateway.command.ErrorKind;
import dev.fencecache.gateway.command.ErrorReply;
import dev.fencecache.gateway.command.KeyRead;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/** Builds the responses of the HTTP API. */
final class HttpResponses {
  static final String TOKEN_HEADER = "Fencecache-Token";
  static final String VERSION_HEADER = "Fencecache-Version";
  static final String JSON_TYPE = "application/json";
  private static final String BINARY_TYPE = "application/octet-stream";

  private HttpResponses() {}

  /** Adds the token for everything that the connection of {@code queue} has written and read. */
  static HttpReply addToken(HttpReply response, CommandQueue queue) {
    response.addHeader(TOKEN_HEADER, queue.exportToken());
    return response;
  }

  static HttpReply createEmpty(HttpResponseStatus status) {
    return new HttpReply(status, BINARY_TYPE, Unpooled.EMPTY_BUFFER);
  }

  static HttpReply createError(HttpResponseStatus status, String code, @Nullable String message) {
    return new HttpReply(status, JSON_TYPE, JsonBodies.formatError(code, message));
  }

  static HttpReply createError(FenceCacheException error) {
    return createError(ErrorReply.of(error));
  }

  static HttpReply createError(ErrorReply error) {
    ErrorKind kind = error.kind();
    HttpResponseStatus status =
        switch (kind) {
          case OVERLOADED, UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
          case INDETERMINATE -> HttpResponseStatus.GATEWAY_TIMEOUT;
          case SUPERSEDED, EXPIRED, HISTORYCHANGED -> HttpResponseStatus.CONFLICT;
          case CONFLICT -> HttpResponseStatus.PRECONDITION_FAILED;
          case BADTOKEN, REJECTED -> HttpResponseStatus.BAD_REQUEST;
        };
    HttpReply response = createError(status, kind.name(), error.message());
    if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      long retryAfterMillis = error.retryAfter() == null ? 0 : error.retryAfter().toMillis();
      response.addHeader("Retry-After", Math.max(1, Math.ceilDiv(retryAfterMillis, 1000)));
    }
    return response;
  }

  /** Creates the response to a successful read of one key. */
  static HttpReply createForRow(KeyRead read, HttpHeaders requestHeaders) {
    byte[] value = read.getAnswer().value();

    HttpReply response;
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
              ? new HttpReply(
                  status, read.isJson() ? JSON_TYPE : BINARY_TYPE, Unpooled.wrappedBuffer(value))
              : createEmpty(status);
      response.addHeader("ETag", entityTag).addHeader(VERSION_HEADER, read.getAnswer().version());
    }
    response.addHeader("Fencecache-Age-Ms", read.getAgeMillis());
    return response;
  }
}
