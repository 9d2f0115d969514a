package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.HostSeparation;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.postgres.PostgresAdapter;
import dev.fencecache.postgres.PostgresSettings;
import dev.fencecache.store.StoreNode;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.store.raft.RaftSettings;
import java.time.Duration;

/** Starts the server for a member's role. */
final class RoleFactory {
  private RoleFactory() {}

  static RoleServer startServer(NodeEnvironment environment) {
    return switch (environment.member().role()) {
      case PRIMARY_GROUP, REPLICA -> new OriginServer(environment, openDatabase(environment));
      case RELAY -> new RelayServer(environment);
      case CACHE -> new CacheServer(environment);
      case GATEWAY -> new GatewayServer(environment);
    };
  }

  private static OriginServer.Instance openDatabase(NodeEnvironment environment) {
    if (environment.getConfig().postgres() != null) {
      return openPostgres(environment);
    }
    return adaptStore(environment.runtime().call(() -> startStore(environment)));
  }

  private static OriginServer.Instance openPostgres(NodeEnvironment environment) {
    PostgresSettings settings =
        PostgresConfig.loadSettings(environment.deployment(), environment.member().role());
    var adapter =
        environment
            .runtime()
            .call(
                () ->
                    new PostgresAdapter(
                        environment.runtime(),
                        settings,
                        nodeId -> environment.getConfig().getMember(nodeId).toMember()));
    environment.runtime().execute(adapter::start);
    return new OriginServer.Instance(
        adapter.getDatabase(),
        handler -> handler,
        adapter::updateMembership,
        adapter::isOptionalForStartup,
        adapter::close);
  }

  static OriginServer.Instance adaptStore(StoreNode store) {
    return new OriginServer.Instance(
        store.getDatabase(),
        store::wrapHandler,
        store::updateMembership,
        () -> false,
        store::close);
  }

  private static StoreNode startStore(NodeEnvironment environment) {
    environment.getConfig().checkPrimaryGroup();
    Role role = environment.member().role();
    Membership membership = environment.getConfig().toMembership();
    StoreSettings settings =
        StoreSettings.withReadCapacity(environment.getConfig().getReadCapacity(role));
    ByteSize minLog = environment.getConfig().storeMinLog();
    if (role == Role.REPLICA) {
      return StoreNode.startReplica(environment.runtime(), membership, settings);
    }
    // A member with data keeps starting, because the group needs it in order to move a member.
    if (!StoreDirectory.isCreated(environment.dataDirectory())) {
      HostSeparation.checkThisMachine(
          environment.member(), environment.getConfig().getMembers(Role.PRIMARY_GROUP));
    }
    StoreNode member =
        StoreNode.startGroupMember(
            environment.runtime(),
            membership,
            settings,
            RaftSettings.inDirectory(
                environment.dataDirectory(),
                Duration.ofMillis(environment.getConfig().storeFailureTimeoutMs()),
                minLog == null ? null : minLog.byteCount()),
            NodeMain::haltProcess);
    FailoverWarmUp.scheduleRun(
        environment.runtime(), member, environment.dataDirectory().resolve("warm-up"));
    return member;
  }
}
