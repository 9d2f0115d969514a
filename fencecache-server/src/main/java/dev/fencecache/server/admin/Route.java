package dev.fencecache.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One resource of an {@link AdminServer}.
 *
 * @param handler maps the request body to the response; throws {@link IllegalArgumentException} or
 *     {@link UncheckedIOException} if the body is invalid
 */
public record Route(String method, String path, Access access, Function<byte[], Response> handler) {
  /** The credential that a request must present. */
  public enum Access {
    PUBLIC,
    /** The monitoring or admin credential, if the cluster uses authentication. */
    MONITORING,
    /** The admin credential, always. */
    ADMIN
  }

  /** An HTTP response. */
  public record Response(int statusCode, String contentType, byte[] body) {
    public static Response ofText(int statusCode, String text) {
      return new Response(statusCode, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
    }

    public static Response ofJson(Object value) {
      return new Response(200, "application/json", Json.formatCompact(value));
    }
  }

  public static Route ofGet(String path, Access access, Supplier<Response> handler) {
    return new Route("GET", path, access, body -> handler.get());
  }
}
