package dev.fencecache.launcher.status;

import dev.fencecache.server.admin.Route;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** The routes of the live status page. */
public final class StatusPage {
  private StatusPage() {}

  public static List<Route> createRoutes(ClusterMonitor monitor) {
    return List.of(
        createResourceRoute("/", "status.html", "text/html"),
        createResourceRoute("/status.css", "status.css", "text/css"),
        createResourceRoute("/status.js", "status.js", "text/javascript"),
        Route.ofGet(
            "/cluster",
            Route.Access.MONITORING,
            () -> Route.Response.ofJson(monitor.fetchStatus())));
  }

  private static Route createResourceRoute(String path, String resourceName, String mediaType) {
    return Route.ofGet(
        path,
        Route.Access.MONITORING,
        () -> {
          try (InputStream resource = StatusPage.class.getResourceAsStream(resourceName)) {
            return new Route.Response(200, mediaType + "; charset=utf-8", resource.readAllBytes());
          } catch (IOException e) {
            throw new IllegalStateException("resource=" + resourceName + " is unreadable", e);
          }
        });
  }
}
