package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.server.admin.NodeStatus;
import dev.fencecache.server.admin.PrometheusExporter;
import dev.fencecache.server.admin.Route;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** The routes that the admin port of every process has. */
final class MonitoringRoutes {
  private MonitoringRoutes() {}

  /** Returns the routes, and registers the gauge {@code ready}. */
  static List<Route> createRoutes(
      Member member, Metrics metrics, long startNanos, Supplier<NodeState> stateSource) {
    metrics.registerGauge("ready", () -> stateSource.get() == NodeState.SERVING ? 1 : 0);
    return List.of(
        PrometheusExporter.createRoute(
            metrics, "node", member.id(), "role", MemberConfig.formatRole(member.role())),
        Route.ofGet("/livez", Route.Access.PUBLIC, () -> Route.Response.ofText(200, "ok")),
        Route.ofGet("/readyz", Route.Access.PUBLIC, () -> reportReadiness(stateSource.get())),
        Route.ofGet(
            "/status",
            Route.Access.MONITORING,
            () ->
                Route.Response.ofJson(
                    NodeStatus.capture(
                        member,
                        stateSource.get(),
                        Duration.ofNanos(System.nanoTime() - startNanos),
                        metrics))));
  }

  private static Route.Response reportReadiness(NodeState state) {
    return Route.Response.ofText(
        state == NodeState.SERVING ? 200 : 503, state.name().toLowerCase(Locale.ROOT));
  }
}
