package example.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadResult;
import dev.fencecache.client.Session;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.InvalidTokenException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An application server for product pages. A cookie carries the seller's session token, so the
 * seller sees an edit at once on whichever server gets the next request.
 */
public final class CatalogServer {
  private static final Pattern PRODUCT_PATH = Pattern.compile("/products/(\\d{1,18})");
  private static final Pattern TOKEN_COOKIE = Pattern.compile("(?:^|; *)catalog_token=([^;]*)");
  private static final int MAX_PAGE_BYTES = 64 * 1024;
  private static final int THREAD_COUNT = 16;

  private final FenceCacheClient client;

  private record Response(int statusCode, byte[] body) {
    static Response ofText(int statusCode, String text) {
      return new Response(statusCode, (text + "\n").getBytes(UTF_8));
    }
  }

  private CatalogServer(FenceCacheClient client) {
    this.client = client;
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 2) {
      System.err.println("usage: java -jar catalog.jar HTTP_PORT SEED[,SEED...]");
      System.exit(2);
    }
    // One client serves every thread for the life of the process.
    FenceCacheClient client = FenceCacheClient.builder().seeds(arguments[1].split(",")).build();
    int port = Integer.parseInt(arguments[0]);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext("/", new CatalogServer(client)::handleExchange);
    server.setExecutor(Executors.newFixedThreadPool(THREAD_COUNT));
    server.start();
    System.out.println("http://127.0.0.1:" + server.getAddress().getPort() + "/products/");
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response = runInSession(exchange);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      // An HTTP cache would add its own lifetime to the five-second bound.
      exchange.getResponseHeaders().set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(response.statusCode(), response.body().length);
      exchange.getResponseBody().write(response.body());
    }
  }

  private Response runInSession(HttpExchange exchange) throws IOException {
    Headers responseHeaders = exchange.getResponseHeaders();
    try {
      Session session = client.resumeSession(readToken(exchange.getRequestHeaders()));
      Response response = routeRequest(exchange, session);
      writeToken(responseHeaders, session.exportToken());
      return response;
    } catch (InvalidTokenException | HistoryChangedException e) {
      writeToken(responseHeaders, "");
      return Response.ofText(409, "the session was reset; repeat the request");
    } catch (FenceCacheException e) {
      // A refusal is not a miss: reading the database here would overload it.
      responseHeaders.set("Retry-After", "1");
      return Response.ofText(503, e.getMessage());
    }
  }

  private static Response routeRequest(HttpExchange exchange, Session session) throws IOException {
    Matcher path = PRODUCT_PATH.matcher(exchange.getRequestURI().getPath());
    if (!path.matches()) {
      return Response.ofText(404, "the path must be /products/ID");
    }
    String key = "product:" + path.group(1);
    return switch (exchange.getRequestMethod()) {
      case "GET" -> readPage(session, key);
      case "PUT" ->
          writePage(session, key, exchange.getRequestBody().readNBytes(MAX_PAGE_BYTES + 1));
      default -> Response.ofText(405, "the method must be GET or PUT");
    };
  }

  private static Response readPage(Session session, String key) {
    ReadResult page = session.get(key);
    return page.isPresent()
        ? new Response(200, page.getValue())
        : Response.ofText(404, "no such product");
  }

  private static Response writePage(Session session, String key, byte[] page) {
    if (page.length > MAX_PAGE_BYTES) {
      return Response.ofText(413, "page_bytes must be at most " + MAX_PAGE_BYTES);
    }
    return Response.ofText(200, "committed version " + session.commitValue(key, page).getVersion());
  }

  private static String readToken(Headers requestHeaders) {
    String cookies = String.join("; ", requestHeaders.getOrDefault("Cookie", List.of()));
    Matcher cookie = TOKEN_COOKIE.matcher(cookies);
    return cookie.find() ? cookie.group(1) : "";
  }

  private static void writeToken(Headers responseHeaders, String token) {
    responseHeaders.set("Set-Cookie", "catalog_token=" + token + "; Path=/; HttpOnly; SameSite=Lax");
  }
}
