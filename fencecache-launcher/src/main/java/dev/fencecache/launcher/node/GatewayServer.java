package dev.fencecache.launcher.node;

import static java.util.Objects.requireNonNull;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.gateway.EngineClient;
import dev.fencecache.gateway.Gateway;
import dev.fencecache.gateway.GatewaySettings;
import dev.fencecache.launcher.config.GatewayConfig;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.transport.TransportSettings;
import java.time.Duration;

/** Runs a gateway and its client on the node's event loop. */
final class GatewayServer implements RoleServer {
  private final NodeEnvironment environment;
  private final FenceCacheClient client;
  private final Gateway gateway;

  GatewayServer(NodeEnvironment environment) {
    this.environment = environment;
    MemberConfig member = environment.member();
    GatewayConfig config = environment.getConfig().gateway();
    TransportSettings transport = environment.deployment().createNodeTransportSettings(member.id());
    client =
        FenceCacheClient.builder()
            .seeds(environment.getConfig().toView())
            .runtime(environment.runtime())
            .nearCacheBytes(config.nearCacheMemory().byteCount())
            .connectTimeout(Duration.ZERO)
            .build();
    gateway =
        new Gateway(
            environment.runtime(),
            new EngineClient(client.getEngine()),
            new GatewaySettings(
                member.resolveBindAddress(requireNonNull(member.respPort())),
                member.resolveBindAddress(requireNonNull(member.httpPort())),
                config.findRedisWriteMode(member.id()),
                transport.accessPolicy(),
                transport.tls(),
                config.toLimits()));
  }

  @Override
  public boolean isReady() {
    return client.getEngine().getHistoryId() != LogPosition.NO_HISTORY;
  }

  @Override
  public void stop() {
    environment.waitUntilDrained(gateway::drain);
    client.close();
  }
}
