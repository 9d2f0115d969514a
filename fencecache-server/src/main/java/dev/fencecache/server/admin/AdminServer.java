package dev.fencecache.server.admin;

import com.sun.management.UnixOperatingSystemMXBean;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.fencecache.server.admin.Route.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP server of an admin port. It has its own threads, so it answers during overload. */
public final class AdminServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdminServer.class);
  private static final int MAX_BODY_BYTES = 256 * 1024;
  private static final int MAX_CONNECTION_COUNT = computeMaxConnectionCount();

  static {
    // The JDK's server takes its limits only from system properties.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "30");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "32768");
    System.setProperty("jdk.httpserver.maxConnections", String.valueOf(MAX_CONNECTION_COUNT));
  }

  private final HttpServer server;
  private final AdminAuthorizer authorizer;
  private final Map<String, Route> routes = new HashMap<>();

  // A thread for each active connection, so that a slow client delays no other.
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          0,
          MAX_CONNECTION_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("admin-", 1).daemon().factory());

  /** Starts to serve {@code routes}, over TLS if {@code tlsContext} is not null. */
  public AdminServer(
      InetSocketAddress address,
      @Nullable SSLContext tlsContext,
      AdminAuthorizer authorizer,
      List<Route> routes) {
    this.authorizer = authorizer;
    routes.forEach(route -> this.routes.put(route.path(), route));
    try {
      server =
          tlsContext == null ? HttpServer.create(address, 0) : createTlsServer(address, tlsContext);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot listen on admin address=" + address + ": " + e.getMessage(), e);
    }
    server.setExecutor(executor);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  /** Callers need no credential to connect, so they get only a small share of the descriptors. */
  private static int computeMaxConnectionCount() {
    long descriptorCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
    return Math.clamp(descriptorCount / 8, 8, 256);
  }

  private static HttpServer createTlsServer(InetSocketAddress address, SSLContext tlsContext)
      throws IOException {
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
    return server;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      boolean headOnly = exchange.getRequestMethod().equals("HEAD");
      Response response = createResponse(exchange, headOnly ? "GET" : exchange.getRequestMethod());
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.contentType());
      headers.set("Cache-Control", "no-store");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set(
          "Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'");
      exchange.sendResponseHeaders(response.statusCode(), headOnly ? -1 : response.body().length);
      if (!headOnly) {
        exchange.getResponseBody().write(response.body());
      }
    }
  }

  private Response createResponse(HttpExchange exchange, String method) throws IOException {
    Route route = routes.get(exchange.getRequestURI().getPath());
    if (route == null) {
      return Response.ofText(
          404, "unknown path; expected one of " + new TreeSet<>(routes.keySet()));
    }
    if (!route.method().equals(method)) {
      exchange.getResponseHeaders().set("Allow", route.method());
      return Response.ofText(405, "path=" + route.path() + " requires method=" + route.method());
    }
    if (!authorizer.isAllowed(route.access(), exchange.getRequestHeaders())) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"fencecache\"");
      return Response.ofText(
          401,
          "path=%s requires the %s credential as a bearer token or password"
              .formatted(route.path(), route.access().name().toLowerCase(Locale.ROOT)));
    }
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      return Response.ofText(413, "body_bytes must be at most " + MAX_BODY_BYTES);
    }
    try {
      return route.handler().apply(body);
    } catch (IllegalArgumentException | UncheckedIOException e) {
      return Response.ofText(400, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      LOGGER.error("request for path={} failed", route.path(), e);
      return Response.ofText(500, "internal error; see the node's log");
    }
  }
}
