package dev.fencecache.launcher.node;

import dev.fencecache.server.relay.Relay;
import dev.fencecache.server.relay.RelaySettings;
import dev.fencecache.transport.NettyRuntime;

/** Runs a relay. */
final class RelayServer implements RoleServer {
  private final NodeEnvironment environment;
  private final Relay relay;

  RelayServer(NodeEnvironment environment) {
    this.environment = environment;
    NettyRuntime runtime = environment.runtime();
    relay =
        runtime.call(
            () ->
                new Relay(runtime, environment.getConfig().toMembership(), RelaySettings.DEFAULTS));
    runtime.execute(relay::start);
    environment.startListener(relay);
  }

  @Override
  public boolean isReady() {
    return relay.isReady();
  }

  @Override
  public void stop() {
    environment.waitUntilDrained(relay::drain);
  }
}
