package dev.fencecache.workload.peer;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.PortReservation;
import dev.fencecache.workload.database.DatabaseClient;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.InvalidWorkloadException;
import dev.fencecache.workload.format.TargetRole;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.SystemClient;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.system.ClientEnvironment;
import dev.fencecache.workload.system.MemoryBudget;
import dev.fencecache.workload.system.ServerAddress;
import dev.fencecache.workload.system.SystemKind;
import dev.fencecache.workload.system.SystemUnderTest;
import dev.fencecache.workload.traffic.Table;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Valkey, memcached or an echo in front of the database, with the workload's cache count and
 * memory.
 */
public final class CacheAsideSystem implements SystemUnderTest {
  // Valkey counts its base memory and connection buffers against its limit; the budget does not.
  private static final long SERVER_OVERHEAD_BYTES = 2 << 20;
  private static final long CONNECTION_OVERHEAD_BYTES = 64 << 10;

  private final SystemKind kind;
  private final boolean blockingWorkers;
  private final List<ManagedProcess> servers = new ArrayList<>();
  private @Nullable PortReservation ports;

  public CacheAsideSystem(SystemKind kind, boolean blockingWorkers) {
    this.kind = kind;
    this.blockingWorkers = blockingWorkers;
  }

  @Override
  public void checkSupport(Workload workload) {
    if (workload.keyspace().catalog()) {
      throw new InvalidWorkloadException("a catalog requires --system fencecache");
    }
    for (Fault fault : workload.listFaults()) {

      if ((!fault.stopsProcess() && fault.involvesRole(TargetRole.CACHE))
          || (fault.kind() == Fault.Kind.NETWORK_DELAY && fault.involvesRole(TargetRole.CLIENT))) {
        throw new InvalidWorkloadException(
            "the fault '"
                + fault.formatLabel()
                + "' needs --system fencecache: a peer's servers and their links can only be killed or paused");
      }
    }
    var table = new Table(workload);
    if (kind == SystemKind.MEMCACHED_LEASES
        && Key.of(table.getKeyFormat().formatKey(table.getIdCount() - 1)).getBytes().length
            > MemcachedLeaseProtocol.MAX_KEY_BYTES) {
      throw new InvalidWorkloadException(
          "key_format must give keys of at most "
              + MemcachedLeaseProtocol.MAX_KEY_BYTES
              + " bytes for memcached");
    }
  }

  @Override
  public Topology createTopology(Workload workload) {
    return new Topology(Topology.PRIMARY_GROUP_SIZE, workload.topology().replicaCount(), 0, 0, 0);
  }

  @Override
  public MemoryBudget divideMemory(Workload workload, long totalBytes) {
    return MemoryBudget.divideMemory(
        workload.topology(), totalBytes, kind == SystemKind.VALKEY_TRACKING);
  }

  @Override
  public ClusterConfig planRemoteServers(Deployment deployment) {
    if (!Set.of(SystemKind.ECHO, SystemKind.VALKEY_LETTUCE, SystemKind.VALKEY_TRACKING)
        .contains(kind)) {
      throw new IllegalArgumentException(
          "--system=" + kind + " has neither TLS nor authentication, and runs only on one machine");
    }
    ClusterConfig config = deployment.config();
    ServerAddress.writeList(
        deployment,
        config.getMembers(Role.CACHE).stream()
            .map(
                member -> new ServerAddress(member.id(), member.host(), member.port(), member.id()))
            .toList());
    return config.toBuilder()
        .members(config.members().stream().filter(member -> member.role() != Role.CACHE).toList())
        .build();
  }

  @Override
  public void planLocalServers(Workload workload, Deployment deployment) {
    ports = PortReservation.reserve(workload.topology().cacheCount());
    MemberConfig member = deployment.config().members().getFirst();
    var addresses = new ArrayList<ServerAddress>();
    for (int port : ports.getPorts()) {
      addresses.add(
          new ServerAddress(
              MemberConfig.formatId(Role.CACHE, addresses.size() + 1),
              member.host(),
              port,
              member.id()));
    }
    ServerAddress.writeList(deployment, addresses);
  }

  @Override
  public ManagedProcess startServer(
      Workload workload, MemoryBudget memory, Deployment deployment, ServerAddress address) {
    long memoryBytes =
        memory.serverBytes()
            + SERVER_OVERHEAD_BYTES
            + CONNECTION_OVERHEAD_BYTES * countConnections(workload.topology());
    ProcessBuilder command =
        switch (kind) {
          case ECHO -> EchoServer.createCommand(workload, deployment, address);
          case VALKEY_LETTUCE, VALKEY_TRACKING ->
              LettuceServers.createServerCommand(deployment, address, memoryBytes);
          case MEMCACHED_LEASES ->
              new ProcessBuilder(
                  PeerProgram.MEMCACHED.createCommand(address.port(), memoryBytes, 1));
          default ->
              new ProcessBuilder(PeerProgram.VALKEY.createCommand(address.port(), memoryBytes, 1));
        };
    servers.add(
        new PeerServer(
            address.id(),
            command,
            new InetSocketAddress(address.host(), address.port()),
            new ClusterDirectory(deployment.configFile().resolveSibling(""))
                .getLogFile(address.id())));
    return servers.getLast();
  }

  @Override
  public SystemClient connectClient(ClientEnvironment environment) {
    Deployment deployment = environment.deployment();
    NettyRuntime runtime = environment.runtime();
    List<Member> members =
        ServerAddress.readList(deployment).stream().map(ServerAddress::toMember).toList();
    CacheServers connections =
        switch (kind) {
          case ECHO ->
              new PipelinedServers(
                  runtime,
                  members,
                  new EchoProtocol(),
                  deployment.createTransportSettings(Permission.READ).tls());
          case VALKEY_LETTUCE, VALKEY_TRACKING -> new LettuceServers(environment, members);
          case MEMCACHED_LEASES ->
              new PipelinedServers(runtime, members, new MemcachedLeaseProtocol(), null);
          default -> {
            Duration timeToLive =
                kind == SystemKind.VALKEY_TTL ? Duration.ofSeconds(4) : Duration.ofHours(1);
            yield blockingWorkers
                ? new BlockingValkeyServers(environment, members, timeToLive)
                : new PipelinedServers(runtime, members, new ValkeyProtocol(timeToLive), null);
          }
        };
    return new CacheAsideClient(
        runtime,
        new DatabaseClient(runtime, deployment.config().toMembership()),
        connections,
        members,
        environment.workload());
  }

  @Override
  public void stopServers() {
    servers.forEach(ManagedProcess::close);
    if (ports != null) {
      ports.close();
    }
  }

  /** Blocking workers are two pools, for reads and for writes. */
  private int countConnections(Workload.Topology topology) {
    return blockingWorkers
        ? 2 * IntStream.range(0, topology.clientCount()).map(topology::countWorkers).sum()
        : topology.clientCount();
  }
}
