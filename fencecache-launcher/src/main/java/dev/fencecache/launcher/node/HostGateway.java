package dev.fencecache.launcher.node;

import static java.util.Objects.requireNonNull;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.engine.operation.ViewMeters;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.CredentialDigest;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.gateway.EngineClient;
import dev.fencecache.gateway.Gateway;
import dev.fencecache.gateway.Listener;
import dev.fencecache.launcher.config.CredentialRotation;
import dev.fencecache.launcher.config.HostGatewayConfig;
import dev.fencecache.launcher.config.Secrets;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.AdminAuthorizer;
import dev.fencecache.server.admin.AdminServer;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.transport.AccessPolicy;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TlsContexts;
import dev.fencecache.transport.TransportSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway that joins its cluster as a client, and serves the processes of its own host as one
 * session. It has no member entry, and is in no roster.
 *
 * <p>It opens its listeners only once it holds the lock of its {@link SocketDirectory}. Its
 * predecessor has then sent its last reply, so every later probe covers that process's session.
 */
public final class HostGateway implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostGateway.class);

  private final long startNanos = System.nanoTime();
  private final HostGatewayConfig config;
  private final List<CredentialDigest> acceptedDigests;
  private final @Nullable TlsContexts serverTls;
  private final @Nullable AdminAuthorizer adminAuthorizer;
  private final @Nullable SocketDirectory sockets;
  private final NettyRuntime runtime;
  private final @Nullable PreviousCredential previousCredential;
  private volatile NodeState state = NodeState.STARTING;
  private @Nullable FenceCacheClient client;
  private @Nullable Gateway gateway;
  private @Nullable AdminServer adminServer;

  /** Reads the files that {@code config} names, and connects to nothing yet. */
  public HostGateway(HostGatewayConfig config, String clientId) throws IOException {
    this.config = config;
    List<String> credentials =
        config.credentialFile() == null
            ? List.of(AccessPolicy.ANONYMOUS)
            : CredentialRotation.readHolderValues(config.credentialFile());
    acceptedDigests = parseDigests(credentials);
    HostGatewayConfig.TcpPorts ports = config.ports();
    // A listener verifies no peer, so its own certificate can stand in for the authority.
    serverTls =
        ports.certificateFile() == null
            ? null
            : TlsContexts.loadForNode(
                ports.certificateFile(), ports.certificateFile(), requireNonNull(ports.keyFile()));
    adminAuthorizer = config.admin() == null ? null : createAuthorizer(config.admin());
    TransportSettings transport =
        TransportSettings.createDefault()
            .withCredential(credentials.getFirst())
            .withTls(config.caFile() == null ? null : TlsContexts.loadForClient(config.caFile()));
    sockets = config.sockets() == null ? null : new SocketDirectory(config.sockets());
    List<Member> seeds = ClientInternals.getSeeds(FenceCacheClient.builder().seeds(config.seeds()));
    previousCredential =
        Optional.ofNullable(config.credentialFile())
            .filter(_ -> ports.respPort() != null || ports.httpPort() != null)
            .flatMap(CredentialRotation::readPreviousValue)
            .map(value -> new PreviousCredential(clientId, transport.withCredential(value), seeds))
            .orElse(null);
    runtime = new NettyRuntime(clientId, transport);
  }

  public NettyRuntime getRuntime() {
    return runtime;
  }

  /**
   * Connects, warms up, waits for a predecessor to stop, and then listens. Until then callers are
   * refused at once.
   */
  public void start() throws IOException {
    Duration timeout = Duration.ofSeconds(config.startTimeoutSeconds());
    FenceCacheClient.Builder builder = FenceCacheClient.builder().seeds(config.seeds());
    if (config.zone() != null) {
      builder.zone(config.zone());
    }
    FenceCacheClient connected =
        ClientInternals.setRuntime(builder, runtime)
            .nearCacheBytes(config.gateway().nearCacheMemory().byteCount())
            .connectTimeout(timeout)
            .build();
    if (previousCredential != null) {
      previousCredential.start();
    }
    if (sockets != null && sockets.acquireLock(timeout)) {
      waitForFreePorts(timeout);
    }
    startListeners(connected);
  }

  /** Fails the readiness check, answers the accepted requests, and releases the sockets. */
  @Override
  public synchronized void close() throws IOException {
    state = NodeState.DRAINING;
    if (gateway != null) {
      var lastReply = new CompletableFuture<Boolean>();
      gateway.setLastReplyListener(() -> lastReply.complete(true));
      CompletableFuture<Boolean> drained = NodeEnvironment.startDrain(runtime, gateway::drain);
      // An idle caller keeps its connection open, which must not delay the successor.
      if (lastReply.applyToEither(drained, hasReplied -> hasReplied).join()) {
        releaseAddresses();
      }
      drained.join();
    }
    if (client != null) {
      client.close();
    }
    runtime.close();
    releaseAddresses();
    if (previousCredential != null) {
      previousCredential.close();
    }
  }

  private void releaseAddresses() throws IOException {
    if (adminServer != null) {
      adminServer.close();
      adminServer = null;
    }
    if (sockets != null) {
      sockets.close();
    }
  }

  /** The kernel releases a killed predecessor's lock before it has closed all of its sockets. */
  private void waitForFreePorts(Duration timeout) {
    HostGatewayConfig.TcpPorts ports = config.ports();
    var addresses = new ArrayList<InetSocketAddress>();
    Stream.of(ports.respPort(), ports.httpPort())
        .filter(Objects::nonNull)
        .forEach(port -> addresses.add(new InetSocketAddress(ports.host(), port)));
    if (config.admin() != null) {
      addresses.add(new InetSocketAddress(config.admin().host(), config.admin().port()));
    }
    for (InetSocketAddress address : addresses) {
      if (!canBind(address)) {
        LOGGER.info("Waiting for address={} to be free", address);
        // After the timeout, the listener's own error names the cause.
        var _ = Polling.waitUntil(timeout, () -> canBind(address));
      }
    }
  }

  private static boolean canBind(InetSocketAddress address) {
    try (var socket = new ServerSocket()) {
      socket.bind(address);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private synchronized void startListeners(FenceCacheClient connected) throws IOException {
    if (state != NodeState.STARTING) {
      return;
    }
    client = connected;
    if (config.admin() != null) {
      startAdminServer(config.admin());
    }
    ClientInternals.getEngine(connected)
        .getCounters()
        .setViewMeters(ViewMeters.createForNode(runtime.getMetrics()));
    var created =
        new Gateway(
            runtime,
            new EngineClient(
                ClientInternals.getEngine(connected),
                /* hostSession= */ config.gateway().sharedSession()),
            config.gateway().toSettings(config.redisWriteMode()));
    gateway = created;
    // The cluster decides whether the credential may commit.
    AccessPolicy filePolicy =
        AccessPolicy.NONE.withGrants(acceptedDigests, Permission.READ, Permission.COMMIT);
    AccessPolicy tcpPolicy =
        previousCredential == null ? filePolicy : previousCredential.addGrant(filePolicy);
    AccessPolicy socketPolicy =
        tcpPolicy.withGrant(AccessPolicy.ANONYMOUS, Permission.READ, Permission.COMMIT);
    for (Listener.Protocol protocol : Listener.Protocol.values()) {
      Integer port =
          protocol == Listener.Protocol.RESP
              ? config.ports().respPort()
              : config.ports().httpPort();
      if (port != null) {
        created.openListener(
            new Listener(
                protocol,
                new InetSocketAddress(config.ports().host(), port),
                tcpPolicy,
                serverTls));
      }
      if (sockets != null) {
        sockets.bindSocket(
            protocol,
            address -> created.openListener(new Listener(protocol, address, socketPolicy, null)));
      }
    }
    state = NodeState.SERVING;
    LOGGER.info("client_id={} is serving", runtime.getNodeId());
  }

  private void startAdminServer(HostGatewayConfig.AdminPort admin) {
    var self = new Member(runtime.getNodeId(), Role.GATEWAY, admin.host(), admin.port());
    adminServer =
        new AdminServer(
            new InetSocketAddress(admin.host(), admin.port()),
            null,
            requireNonNull(adminAuthorizer),
            MonitoringRoutes.createRoutes(self, runtime.getMetrics(), startNanos, () -> state));
  }

  private static AdminAuthorizer createAuthorizer(HostGatewayConfig.AdminPort admin) {
    List<String> monitoringCredentials =
        admin.credentialFile() == null
            ? List.of(UUID.randomUUID().toString())
            : CredentialRotation.readHolderValues(admin.credentialFile());
    return new AdminAuthorizer(
        admin.credentialFile() != null || !HostGatewayConfig.isLoopback(admin.host()),
        parseDigests(monitoringCredentials),
        List.of());
  }

  private static List<CredentialDigest> parseDigests(List<String> credentials) {
    return credentials.stream().map(Secrets::parseDigest).toList();
  }
}
