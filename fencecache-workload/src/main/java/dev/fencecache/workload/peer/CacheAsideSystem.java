package dev.fencecache.workload.peer;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.PortReservation;
import dev.fencecache.server.admin.Json;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.workload.database.DatabaseClient;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.InvalidWorkloadException;
import dev.fencecache.workload.format.TargetRole;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.SystemClient;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.system.ClientEnvironment;
import dev.fencecache.workload.system.MemoryBudget;
import dev.fencecache.workload.system.SystemUnderTest;
import dev.fencecache.workload.traffic.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Valkey or memcached in front of the built-in store, with the workload's cache count and memory.
 */
public final class CacheAsideSystem implements SystemUnderTest {
  private static final String SERVER_LIST_FILE_NAME = "cache-servers.json";
  // Valkey counts its own base memory and connection buffers against its limit; the budget does
  // not.
  private static final long SERVER_OVERHEAD_BYTES = 2 << 20;

  private final PeerProgram program;
  private final CacheProtocol protocol;
  private final List<ManagedProcess> servers = new ArrayList<>();
  private @Nullable PortReservation ports;

  private CacheAsideSystem(PeerProgram program, CacheProtocol protocol) {
    this.program = program;
    this.protocol = protocol;
  }

  public static CacheAsideSystem createValkey(Duration timeToLive) {
    return new CacheAsideSystem(PeerProgram.VALKEY, new ValkeyProtocol(timeToLive));
  }

  public static CacheAsideSystem createMemcachedWithLeases() {
    return new CacheAsideSystem(PeerProgram.MEMCACHED, new MemcachedLeaseProtocol());
  }

  @Override
  public void checkSupport(Workload workload) {
    for (Fault fault : workload.listFaults()) {
      boolean signal = fault.kind() == Fault.Kind.KILL || fault.kind() == Fault.Kind.PAUSE;
      if ((!signal && fault.involvesRole(TargetRole.CACHE))
          || (fault.kind() == Fault.Kind.NETWORK_DELAY && fault.involvesRole(TargetRole.CLIENT))) {
        throw new InvalidWorkloadException(
            "the fault '"
                + fault.formatLabel()
                + "' needs --system fencecache: a peer's servers and their links can only be killed or paused");
      }
    }
    var table = new Table(workload);
    if (program == PeerProgram.MEMCACHED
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
    return new MemoryBudget(totalBytes / workload.topology().cacheCount(), 0);
  }

  @Override
  public List<ManagedProcess> startServers(
      Workload workload, MemoryBudget memory, ClusterDirectory directory) {
    ports = PortReservation.reserve(workload.topology().cacheCount());
    var members = new ArrayList<Member>();
    for (int port : ports.getPorts()) {
      String id = MemberConfig.formatId(Role.CACHE, members.size() + 1);
      members.add(new Member(id, Role.CACHE, MemberConfig.LOOPBACK_HOST, port));
      servers.add(
          new PeerServer(
              id,
              program.createCommand(port, memory.serverBytes() + SERVER_OVERHEAD_BYTES, 1),
              port,
              directory.getLogFile(id)));
    }
    FileOperations.replaceFile(
        directory.getConfigFile().resolveSibling(SERVER_LIST_FILE_NAME),
        Json.formatIndented(members));
    return List.copyOf(servers);
  }

  @Override
  public SystemClient connectClient(ClientEnvironment environment) {
    Deployment deployment = environment.deployment();
    NettyRuntime runtime = environment.runtime();
    try {
      Member[] members =
          Json.parse(
              Files.readAllBytes(deployment.configFile().resolveSibling(SERVER_LIST_FILE_NAME)),
              Member[].class);
      return new CacheAsideClient(
          runtime,
          new DatabaseClient(runtime, deployment.config().toView()),
          protocol,
          List.of(members),
          environment.workload());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void stopServers() {
    servers.forEach(ManagedProcess::close);
    if (ports != null) {
      ports.close();
    }
  }
}
