package dev.fencecache.launcher.node;

import static java.util.Objects.requireNonNull;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.engine.operation.ViewMeters;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.gateway.EngineClient;
import dev.fencecache.gateway.Gateway;
import dev.fencecache.gateway.GatewaySettings;
import dev.fencecache.gateway.Listener;
import dev.fencecache.gateway.command.ClusterClient;
import dev.fencecache.gateway.shared.GatewayIdentity;
import dev.fencecache.gateway.shared.SharedSession;
import dev.fencecache.gateway.shared.SharedSessionClient;
import dev.fencecache.launcher.config.GatewayConfig;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.transport.TransportSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Runs a gateway and its client on the node's event loop. */
final class GatewayServer implements RoleServer {
  /**
   * Covers the wait of 5 s for an unreachable gateway. During a longer outage, callers get errors.
   */
  private static final Duration MAX_LISTEN_DELAY = Duration.ofSeconds(10);

  private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(10);

  private final NodeEnvironment environment;
  private final FenceCacheClient client;
  private final @Nullable SharedSession sharedSession;
  private final ClusterClient clusterClient;
  private final GatewaySettings settings;
  private final List<Listener> listeners;
  private volatile @Nullable Gateway gateway;
  private boolean stopped;

  GatewayServer(NodeEnvironment environment) {
    this.environment = environment;
    MemberConfig member = environment.member();
    GatewayConfig config = environment.getConfig().gateway();
    TransportSettings transport = environment.deployment().createNodeTransportSettings(member.id());
    client =
        ClientInternals.setRuntime(
                ClientInternals.createBuilder(environment.getConfig().toMembership()),
                environment.runtime())
            .nearCacheBytes(config.nearCacheMemory().byteCount())
            .connectTimeout(Duration.ZERO)
            .build();
    ClientInternals.getEngine(client)
        .getCounters()
        .setViewMeters(ViewMeters.createForNode(environment.runtime().getMetrics()));
    var local = new EngineClient(ClientInternals.getEngine(client));
    if (config.sharedSession()) {
      sharedSession =
          new SharedSession(
              environment.runtime(),
              local,
              local,
              PostgresConfig.getRegion(environment.getConfig()),
              member.toMember(),
              GatewayIdentity.createSocketId(member.resolveBindAddress(member.port())));
      environment.startListener(sharedSession);
      environment.runtime().execute(sharedSession::start);
    } else {
      sharedSession = null;
    }
    clusterClient = sharedSession == null ? local : new SharedSessionClient(local, sharedSession);
    settings = config.toSettings(config.findRedisWriteMode(member.id()));
    listeners =
        List.of(
            createListener(Listener.Protocol.RESP, requireNonNull(member.respPort()), transport),
            createListener(Listener.Protocol.HTTP, requireNonNull(member.httpPort()), transport));
  }

  @Override
  public void openDelayedPorts() {
    waitUntilReady();
    synchronized (this) {
      if (!stopped) {
        var created = new Gateway(environment.runtime(), clusterClient, settings);
        listeners.forEach(created::openListener);
        gateway = created;
      }
    }
  }

  @Override
  public boolean isReady() {
    return gateway != null && isClientReady();
  }

  private Listener createListener(
      Listener.Protocol protocol, int port, TransportSettings transport) {
    return new Listener(
        protocol,
        environment.member().resolveBindAddress(port),
        transport.accessPolicy(),
        transport.tls());
  }

  private boolean isClientReady() {
    return sharedSession == null
        ? ClientInternals.getEngine(client).getHistoryId() != LogPosition.NO_HISTORY
        : sharedSession.isReady();
  }

  @Override
  public synchronized void stop() {
    stopped = true;
    if (gateway != null) {
      environment.waitUntilDrained(gateway::drain);
    }
    if (sharedSession != null) {
      environment.waitUntilDrained(sharedSession::leaveRoster);
    }
    client.close();
  }

  private synchronized boolean isWaitingForClient() {
    return !stopped && !environment.runtime().call(this::isClientReady);
  }

  /** Until the gateway listens, its callers are refused at once and can use another gateway. */
  private void waitUntilReady() {
    long deadlineNanos = environment.runtime().readNanos() + MAX_LISTEN_DELAY.toNanos();
    while (isWaitingForClient() && environment.runtime().readNanos() - deadlineNanos < 0) {
      LockSupport.parkNanos(READINESS_POLL_INTERVAL.toNanos());
    }
  }
}
