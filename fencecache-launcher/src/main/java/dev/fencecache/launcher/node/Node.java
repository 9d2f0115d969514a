package dev.fencecache.launcher.node;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.gateway.shared.GatewayMessageCodec;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.config.CredentialIds;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.status.ClusterMonitor;
import dev.fencecache.launcher.status.StatusPage;
import dev.fencecache.server.admin.AdminServer;
import dev.fencecache.server.admin.Json;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.server.admin.Route;
import dev.fencecache.store.StoreCodec;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.PemReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node of any role, with its event loop and admin port. */
final class Node implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
  private static final long READINESS_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  private final long startNanos = System.nanoTime();
  private final AtomicReference<NodeState> state = new AtomicReference<>(NodeState.STARTING);
  private final Deployment deployment;
  private final MemberConfig member;
  private final Path dataDirectory;
  private final NettyRuntime runtime;
  private final RoleServer server;
  private final ClusterMonitor monitor;
  private final CredentialIds credentialIds;
  private volatile @Nullable AdminServer adminServer;

  Node(
      Deployment deployment,
      String nodeId,
      Path dataDirectory,
      InjectedFaults faults,
      Function<NodeEnvironment, RoleServer> serverFactory,
      MessageCodec codec) {
    this.deployment = deployment;
    this.dataDirectory = dataDirectory;
    member = deployment.config().getMember(nodeId);
    credentialIds = CredentialIds.read(deployment.secrets());
    monitor = new ClusterMonitor(deployment.configFile());
    runtime =
        new NettyRuntime(nodeId, deployment.createNodeTransportSettings(nodeId).withCodec(codec));
    try {
      runtime.setFaults(faults);
      server = serverFactory.apply(new NodeEnvironment(deployment, member, runtime, dataDirectory));
      runtime.execute(this::checkReadiness);

    } catch (RuntimeException e) {
      runtime.close();
      throw e;
    }
  }

  static MessageCodec createCodec() {
    MessageCodec codec = StoreCodec.createCodec();
    GatewayMessageCodec.registerTypes(codec);
    return codec;
  }

  void startAdminServer() {
    registerGauges();
    adminServer = deployment.startAdminServer(member, member.adminPort(), createRoutes());
  }

  void openDelayedPorts() {
    server.openDelayedPorts();
  }

  NodeState getState() {
    return Objects.requireNonNull(state.get());
  }

  /** Fails the readiness check, completes the requests in flight, and closes every connection. */
  @Override
  public void close() {
    state.set(NodeState.DRAINING);
    server.stop();
    runtime.close();
    if (adminServer != null) {
      adminServer.close();
    }
    monitor.close();
    LOGGER.info("node_id={} has stopped", member.id());
  }

  // Readiness is never withdrawn for lag or an outage of the primary, which affect all nodes at
  // once.
  private void checkReadiness() {
    if (!server.isReady()) {
      runtime.schedule(READINESS_INTERVAL_NANOS, this::checkReadiness);
    } else if (state.compareAndSet(NodeState.STARTING, NodeState.SERVING)) {
      LOGGER.info(
          "node_id={} is serving at address={}", member.id(), member.formatAddress(member.port()));
    }
  }

  private void registerGauges() {
    Metrics metrics = runtime.getMetrics();

    if (deployment.config().tls()) {
      Instant expiry =
          PemReader.readCertificates(deployment.secrets().getCertificateFile(member.id()))
              .getFirst()
              .getNotAfter()
              .toInstant();
      metrics.registerGauge(
          "certificate_expiry_timestamp_seconds", () -> (double) expiry.getEpochSecond());
    }
  }

  private List<Route> createRoutes() {
    var routes = new ArrayList<>(server.createRoutes());
    routes.addAll(StatusPage.createRoutes(monitor));
    routes.addAll(
        MonitoringRoutes.createRoutes(
            member.toMember(), runtime.getMetrics(), startNanos, this::getState));
    routes.add(Route.ofGet("/directory-id", Route.Access.MONITORING, this::reportDirectoryId));
    routes.add(
        Route.ofGet(
            "/credential-ids",
            Route.Access.MONITORING,
            () -> Route.Response.ofJson(credentialIds)));
    if (deployment.config().faultInjection()) {
      routes.add(new Route("PUT", "/faults", Route.Access.ADMIN, this::replaceFaults));
    }
    return routes;
  }

  private Route.Response reportDirectoryId() {
    return Route.Response.ofText(
        200, ClusterDirectory.ofNodeDirectory(dataDirectory).readDirectoryId());
  }

  private Route.Response replaceFaults(byte[] body) {
    runtime.setFaults(
        Objects.requireNonNullElse(
            Json.parseKnownKeys(body, InjectedFaults.class), InjectedFaults.NONE));
    return Route.Response.ofJson(runtime.getFaults());
  }
}
