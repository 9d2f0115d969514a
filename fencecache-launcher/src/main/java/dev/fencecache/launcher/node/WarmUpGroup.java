package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.core.signing.Signer;
import dev.fencecache.server.origin.Origin;
import dev.fencecache.server.origin.OriginSettings;
import dev.fencecache.store.StoreCodec;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.store.raft.RaftNode;
import dev.fencecache.store.raft.RaftSettings;
import dev.fencecache.transport.AccessPolicy;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A primary group with its origins inside this process. It shares no state with the cluster: it has
 * its own event loops, metrics and files, and its loopback ports accept only a random credential
 * that never leaves the process. Confined to one thread, which must not be an event loop.
 */
final class WarmUpGroup implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUpGroup.class);
  private static final List<String> MEMBER_IDS = List.of("warm-up-1", "warm-up-2", "warm-up-3");
  private static final Duration FAILURE_TIMEOUT = Duration.ofMillis(300);
  private static final StoreSettings STORE_SETTINGS = StoreSettings.withReadCapacity(1000);

  private final TransportSettings transport = createTransportSettings();
  private final NettyRuntime clientRuntime = new NettyRuntime("warm-up-client", transport);
  private final List<MemberServer> servers = new ArrayList<>();

  void startMembers(Path directory) {
    MEMBER_IDS.forEach(id -> servers.add(new MemberServer(new NettyRuntime(id, transport))));
    List<Member> members = servers.stream().map(MemberServer::startListener).toList();
    var membership = new Membership(0, members, 1);
    servers.forEach(server -> server.runtime.call(() -> server.startNode(membership, directory)));
  }

  /** Returns a runtime whose connections the members accept. */
  NettyRuntime getClientRuntime() {
    return clientRuntime;
  }

  Optional<Member> findLeader() {
    return findLeaderServer().map(server -> server.member);
  }

  /** Drops what the leader sends to the other members, which then replace it. */
  void isolateLeader() {
    var faults = new InjectedFaults(Set.copyOf(MEMBER_IDS), 0, 0, 0, InjectedFaults.UNTHROTTLED);
    findLeaderServer().ifPresent(server -> server.runtime.setFaults(faults));
  }

  void healNetwork() {
    servers.forEach(server -> server.runtime.setFaults(InjectedFaults.NONE));
  }

  @Override
  public void close() {
    clientRuntime.close();
    for (MemberServer server : servers) {
      try (var _ = server.runtime;
          var _ = server.node) {
        LOG.debug("Stopping node_id={}", server.runtime.getNodeId());
      } catch (RuntimeException e) {
        server.logFailure(e);
      }
    }
  }

  private Optional<MemberServer> findLeaderServer() {
    return servers.stream().filter(MemberServer::isLeader).findFirst();
  }

  private static TransportSettings createTransportSettings() {
    String credential = UUID.randomUUID().toString();
    return TransportSettings.createDefault()
        .withCodec(StoreCodec.createCodec())
        .withCredential(credential)
        .withAccessPolicy(AccessPolicy.NONE.withGrant(credential, Permission.values()));
  }

  /** Listens before its node exists, because each node needs the ports of all three. */
  private static final class MemberServer implements ConnectionHandler {
    private final NettyRuntime runtime;
    private @Nullable Member member;
    private @Nullable RaftNode node;
    private ConnectionHandler handler = (connection, _) -> connection.close();

    MemberServer(NettyRuntime runtime) {
      this.runtime = runtime;
    }

    Member startListener() {
      InetAddress host = InetAddress.getLoopbackAddress();
      int port = runtime.listen(new InetSocketAddress(host, 0), this).getPort();
      member = new Member(runtime.getNodeId(), Role.PRIMARY_GROUP, host.getHostAddress(), port);
      return member;
    }

    RaftNode startNode(Membership membership, Path directory) {
      var settings =
          RaftSettings.inDirectory(directory.resolve(runtime.getNodeId()), FAILURE_TIMEOUT, null);
      node = new RaftNode(runtime, membership, STORE_SETTINGS, settings, this::logFailure);
      var signer = new Signer(new byte[Signer.SECRET_BYTES]);
      var origin =
          new Origin(runtime, membership, node.getMember(), signer, OriginSettings.DEFAULTS);
      origin.start();
      handler = node.wrapHandler(origin);
      return node;
    }

    boolean isLeader() {
      return runtime.getFaults().blockedPeerIds().isEmpty()
          && runtime.call(
              () ->
                  node != null && node.getMember().getState().mode() == DatabaseState.Mode.PRIMARY);
    }

    void logFailure(Throwable error) {
      LOG.warn("The disposable node_id={} failed", runtime.getNodeId(), error);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      handler.onMessage(connection, message);
    }

    @Override
    public void onClose(Connection connection) {
      handler.onClose(connection);
    }
  }
}
