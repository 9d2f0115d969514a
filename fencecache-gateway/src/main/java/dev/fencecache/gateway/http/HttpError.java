package dev.fencecache.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;

/** A request that the gateway itself refuses. */
final class HttpError extends RuntimeException {
  private final HttpResponseStatus status;
  private final String code;
  private final Map<String, String> headers;

  HttpError(HttpResponseStatus status, String code, String message) {
    this(status, code, message, Map.of());
  }

  HttpError(HttpResponseStatus status, String code, String message, Map<String, String> headers) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.status = status;
    this.code = code;
    this.headers = headers;
  }

  HttpReply toResponse() {
    HttpReply response = HttpResponses.createError(status, code, getMessage());
    headers.forEach(response::addHeader);
    return response;
  }
}
