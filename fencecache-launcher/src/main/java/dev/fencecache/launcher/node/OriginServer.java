package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.link.FailoverProber;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.signing.Signer;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.server.control.FreshnessMonitor;
import dev.fencecache.server.origin.Origin;
import dev.fencecache.server.origin.OriginSettings;
import dev.fencecache.transport.NettyRuntime;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Runs an origin in front of a database instance. */
final class OriginServer implements RoleServer {
  /**
   * An open database instance.
   *
   * @param handlerDecorator adds the database's own messages to those that the origin serves
   * @param isOptionalForStartup whether the cluster's start must not wait for the unavailable
   *     database
   * @param closeAction called off the event loop, after the origin has drained
   */
  record Instance(
      Database database,
      UnaryOperator<ConnectionHandler> handlerDecorator,
      Consumer<Membership> membershipListener,
      BooleanSupplier isOptionalForStartup,
      Runnable closeAction) {}

  private final NodeEnvironment environment;
  private final Instance instance;
  private final Origin origin;

  OriginServer(NodeEnvironment environment, Instance instance) {
    this.environment = environment;
    this.instance = instance;
    NettyRuntime runtime = environment.runtime();
    ClusterConfig config = environment.getConfig();
    Signer signer = environment.createSigner();
    OriginSettings settings =
        OriginSettings.DEFAULTS.withReadsPerSecond(
            config.getReadCapacity(environment.member().role()));
    PrefixFileMigration.deleteFile(environment.dataDirectory(), config.toReadPolicy());
    var policyLoader =
        new ReadPolicyLoader(environment.deployment().configFile(), runtime::execute);
    Membership membership = config.toMembership();
    origin =
        runtime.call(() -> new Origin(runtime, membership, instance.database(), signer, settings));
    runtime.execute(
        () -> {
          origin.setMembershipListener(instance.membershipListener());
          origin.setConfiguredPolicy(config.toReadPolicy(), policyLoader::loadPolicy);
          origin.setRegion(PostgresConfig.getRegion(config));
          origin.setConfiguredVersion(config.publishedVersion());

          if (config.postgres() == null) {
            origin.requireSharedMajority();
          }
          origin.start();
          if (environment.member().role() == Role.REPLICA) {
            startFreshnessMonitor();
          }
        });
    environment.startListener(instance.handlerDecorator().apply(origin));
  }

  private void startFreshnessMonitor() {
    var prober =
        new FailoverProber(
            environment.runtime(), origin.getMembership(), List.of(Role.RELAY, Role.PRIMARY_GROUP));
    origin.setMembershipListener(instance.membershipListener().andThen(prober::updateMembership));
    new FreshnessMonitor(environment.runtime(), prober, this::hasReached)
        .start("freshness_age_seconds");
  }

  private boolean hasReached(LogPosition position) {
    DatabaseState state = instance.database().getState();
    return state.historyId() == position.historyId() && state.position() >= position.position();
  }

  @Override
  public boolean isReady() {
    return origin.isReady() || instance.isOptionalForStartup().getAsBoolean();
  }

  @Override
  public void stop() {
    environment.waitUntilDrained(origin::drain);
    instance.closeAction().run();
  }
}
