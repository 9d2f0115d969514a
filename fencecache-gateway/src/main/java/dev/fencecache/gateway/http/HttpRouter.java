package dev.fencecache.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.data.Key;
import dev.fencecache.gateway.command.Arguments;
import dev.fencecache.gateway.command.Command;
import dev.fencecache.gateway.command.CommandQueue;
import dev.fencecache.gateway.command.ErrorKind;
import dev.fencecache.gateway.command.ReadCommand;
import dev.fencecache.gateway.command.ReadParameters;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Translates one connection's authorized HTTP requests into commands. */
final class HttpRouter {
  private static final String KEY_PATH_PREFIX = "/v1/keys/";
  private static final String BATCH_PATH = "/v1/batch-get";
  private static final String SYNC_PATH = "/v1/sync";
  private static final String VALUES_PARAMETER = "values";
  private static final List<String> POST_PATHS =
      List.of(BATCH_PATH, SYNC_PATH, CommitRoutes.PERMITS_PATH, CommitRoutes.COMMIT_PATH);

  private final CommandQueue queue;
  private final Supplier<ByteBufAllocator> allocatorSource;
  private final long maxReplyBytes;
  private final CommitRoutes commitRoutes;

  HttpRouter(
      CommandQueue queue,
      Supplier<ByteBufAllocator> allocatorSource,
      long maxReplyBytes,
      boolean acceptsPlainWrites) {
    this.queue = queue;
    this.allocatorSource = allocatorSource;
    this.maxReplyBytes = maxReplyBytes;
    this.commitRoutes = new CommitRoutes(queue, acceptsPlainWrites);
  }

  /** Compares the path as {@link #routeRequest} does. */
  static boolean hasPath(HttpRequest request, String path) {
    return new QueryStringDecoder(request.uri(), ISO_8859_1).rawPath().equals(path);
  }

  /**
   * Returns the command that passes the request's response to {@code responder}, or throws {@link
   * HttpError}.
   */
  Command routeRequest(HttpRequest request, byte[] body, Consumer<HttpReply> responder) {
    try {
      // ISO-8859-1 maps each percent-encoded byte to one character, so binary keys survive.
      var uri = new QueryStringDecoder(request.uri(), ISO_8859_1);
      if (uri.rawPath().startsWith(KEY_PATH_PREFIX)) {
        return routeRowRequest(request, uri, body, responder);
      }
      if (!POST_PATHS.contains(uri.rawPath())) {
        throw new HttpError(
            HttpResponseStatus.NOT_FOUND,
            "NOROUTE",
            "the path must be "
                + KEY_PATH_PREFIX
                + "{key} or one of "
                + String.join(", ", POST_PATHS));
      }
      if (!request.method().equals(HttpMethod.POST)) {
        throw rejectMethod("POST");
      }
      return switch (uri.rawPath()) {
        case CommitRoutes.PERMITS_PATH -> commitRoutes.routeDraw(uri, responder);
        case CommitRoutes.COMMIT_PATH -> {
          checkNoQuery(request, uri);
          yield commitRoutes.routeTransaction(body, request.headers(), responder);
        }
        case SYNC_PATH ->
            new ReadCommand(
                queue,
                List.of(),
                ReadParameters.createSync(request.headers().get(HttpResponses.TOKEN_HEADER)),
                maxReplyBytes,
                read -> responder.accept(createSyncResponse(read)));
        default -> {
          boolean embedsJson = uri.parameters().containsKey(VALUES_PARAMETER);
          yield new ReadCommand(
              queue,
              JsonBodies.parseKeys(body),
              parseReadParameters(request, uri),
              maxReplyBytes,
              read -> responder.accept(createBatchResponse(read, embedsJson)));
        }
      };
    } catch (IllegalArgumentException e) {
      throw new HttpError(
          HttpResponseStatus.BAD_REQUEST,
          ErrorKind.REJECTED.name(),
          String.valueOf(e.getMessage()));
    }
  }

  private Command routeRowRequest(
      HttpRequest request, QueryStringDecoder uri, byte[] body, Consumer<HttpReply> responder) {
    Key key = Key.wrap(uri.path().substring(KEY_PATH_PREFIX.length()).getBytes(ISO_8859_1));
    return switch (request.method().name()) {
      case "GET", "HEAD" -> {
        HttpHeaders conditions = Preconditions.copyReadConditions(request.headers());
        yield new ReadCommand(
            queue,
            List.of(key),
            parseReadParameters(request, uri),
            maxReplyBytes,
            read -> responder.accept(createRowResponse(read, conditions)));
      }
      case "PUT", "DELETE" -> {
        checkNoQuery(request, uri);
        byte[] value = request.method().equals(HttpMethod.PUT) ? body : null;
        yield commitRoutes.routeWrite(key, value, request.headers(), responder);
      }
      default -> throw rejectMethod("GET, HEAD, PUT, DELETE");
    };
  }

  private static ReadParameters parseReadParameters(HttpRequest request, QueryStringDecoder uri) {
    long maxStalenessNanos = ReadParameters.DEFAULT.maxStalenessNanos();
    boolean primaryOnly = false;
    for (Map.Entry<String, List<String>> parameter : uri.parameters().entrySet()) {
      String name = parameter.getKey();
      String value = String.join(",", parameter.getValue());
      if (name.equals("max_staleness_ms")) {
        maxStalenessNanos = Arguments.parseStalenessNanos(name, value);
      } else if (name.equals("primary") && (value.equals("true") || value.equals("false"))) {
        primaryOnly = Boolean.parseBoolean(value);
      } else if (!name.equals(VALUES_PARAMETER) || !value.equals("json")) {
        throw new IllegalArgumentException(
            "query parameter "
                + Arguments.quoteText(name + "=" + value)
                + " must be max_staleness_ms=N, primary=true, primary=false or values=json");
      }
    }
    return new ReadParameters(
        maxStalenessNanos, primaryOnly, request.headers().get(HttpResponses.TOKEN_HEADER));
  }

  private HttpReply createRowResponse(ReadCommand read, HttpHeaders requestHeaders) {
    FenceCacheException error = read.findFirstError();
    return error == null
        ? addToken(HttpResponses.createForRow(read.getRead(0), requestHeaders))
        : HttpResponses.createError(error);
  }

  private HttpReply createSyncResponse(ReadCommand read) {
    FenceCacheException error = read.findFirstError();
    return error == null
        ? addToken(HttpResponses.createEmpty(HttpResponseStatus.NO_CONTENT))
        : HttpResponses.createError(error);
  }

  /** Reports errors by key, unless no key has an answer. */
  private HttpReply createBatchResponse(ReadCommand read, boolean embedsJson) {
    FenceCacheException error = read.findFirstError();
    if (error != null
        && IntStream.range(0, read.getKeyCount())
            .noneMatch(index -> read.getRead(index).hasAnswer())) {
      return HttpResponses.createError(error);
    }
    return addToken(
        new HttpReply(
            HttpResponseStatus.OK,
            HttpResponses.JSON_TYPE,
            BatchResults.encodeResults(read, embedsJson, allocatorSource.get())));
  }

  private HttpReply addToken(HttpReply response) {
    return HttpResponses.addToken(response, queue);
  }

  /** An unescaped '?' or '#' in a key would otherwise write another row. */
  private static void checkNoQuery(HttpRequest request, QueryStringDecoder uri) {
    if (uri.rawPath().length() != request.uri().length()) {
      throw new IllegalArgumentException("a write takes no query; percent-encode the key");
    }
  }

  private static HttpError rejectMethod(String allowedMethods) {
    return new HttpError(
        HttpResponseStatus.METHOD_NOT_ALLOWED,
        "NOROUTE",
        "the method must be one of: " + allowedMethods,
        Map.of("Allow", allowedMethods));
  }
}
