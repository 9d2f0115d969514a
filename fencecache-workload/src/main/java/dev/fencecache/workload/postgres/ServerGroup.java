package dev.fencecache.workload.postgres;

import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.postgres.failover.AsynchronousStandbys;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.local.Programs;
import dev.fencecache.transport.PortReservation;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.process.PackageInstaller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;

/** A local PostgreSQL primary and its asynchronous standbys, which end with this process. */
public final class ServerGroup implements AutoCloseable {
  /** PostgreSQL's default. */
  static final int WAL_SEGMENT_MEBIBYTES = 16;

  private static final List<String> SETTINGS =
      List.of(
          "fsync = on",
          "full_page_writes = on",
          "wal_receiver_status_interval = 1s",
          "wal_retrieve_retry_interval = 200ms");

  private final PortReservation ports;
  private final ServerSizes sizes;
  private final List<LocalServer> servers = new CopyOnWriteArrayList<>();

  public ServerGroup(int standbyCount) {
    this(standbyCount, /* tableBytes= */ 0);
  }

  ServerGroup(int standbyCount, long tableBytes) {
    sizes = ServerSizes.selectSizes(tableBytes, 1 + standbyCount);
    installPostgres();
    ports = PortReservation.reserve(1 + standbyCount);
    // Deletes the data directories after Ctrl-C too.
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Installs Debian's PostgreSQL unless the machine has a server. */
  static void installPostgres() {
    if (Programs.findProgram("initdb").isEmpty()) {
      PackageInstaller.installDebianPackage("postgresql");
    }
  }

  /** Returns the primary, followed by the standbys. */
  List<LocalServer> getServers() {
    return servers;
  }

  /** Returns the lines of {@code postgresql.conf} for a group of {@code serverCount} servers. */
  static List<String> createSettings(ServerSizes sizes, int serverCount, int extraConnectionCount) {
    var settings = new ArrayList<>(SETTINGS);
    settings.addAll(sizes.listSettings());
    settings.add("max_connections = " + (100 + extraConnectionCount));
    settings.add("max_wal_senders = " + 2 * serverCount);
    settings.add("max_replication_slots = " + 2 * serverCount);
    return settings;
  }

  public synchronized LocalServer startPrimary(int extraConnectionCount) throws IOException {
    servers.add(
        LocalServer.createPrimary(
            OwnedProcesses::start,
            ports.getPorts().getFirst(),
            createSettings(sizes, ports.getPorts().size(), extraConnectionCount),
            UUID.randomUUID().toString(),
            WAL_SEGMENT_MEBIBYTES));
    sizes.prepareWal(servers.getFirst());
    servers.getFirst().start();
    return servers.getFirst();
  }

  synchronized void startStandbys() throws IOException {
    List<Integer> standbyPorts = ports.getPorts().subList(1, ports.getPorts().size());
    Path directory = sizes.selectStandbyDirectory(standbyPorts.size());
    List<CompletableFuture<LocalServer>> copies;
    try (var executor = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
      copies =
          standbyPorts.stream()
              .map(
                  port ->
                      CompletableFuture.supplyAsync(() -> copyPrimary(port, directory), executor))
              .toList();
    }
    // Every copy must be closed, even if another has failed.
    copies.stream()
        .filter(copy -> !copy.isCompletedExceptionally())
        .forEach(copy -> servers.add(copy.join()));
    copies.forEach(copy -> copy.join().launch());
    for (LocalServer standby : servers.subList(1, servers.size())) {
      standby.start();
      // Real standbys have their own disks. Here, their flushes would delay the primary's.
      standby.changeSetting("fsync", "off");
      // All of them would zero-fill their next WAL segment at the same moment.
      standby.changeSetting("wal_init_zero", "off");
    }
    // Otherwise the kernel would write the copies back during the first measurements.
    servers.forEach(server -> server.runProgram("initdb", "--sync-only"));
  }

  private LocalServer copyPrimary(int port, Path directory) {
    try {
      return servers.getFirst().createStandby(port, directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes commits through fencecache, but not plain SQL, survive any standby's promotion. */
  void requireAllStandbys() {
    servers.getFirst().changeSetting("synchronous_commit", "local");
    servers.getFirst().changeSetting("synchronous_standby_names", (servers.size() - 1) + " (*)");
  }

  /** The {@code promote} fault leaves the old primary running, and so needs an operator. */
  static FailoverMode selectFailoverMode(Workload workload) {
    return workload.hasFault(Fault.Kind.PROMOTE) ? FailoverMode.MANUAL : FailoverMode.FENCED;
  }

  static ClusterConfig.Builder selectPostgres(ClusterConfig.Builder settings) {
    return settings.postgres(
        new PostgresConfig(List.of()).withAsynchronousStandbys(AsynchronousStandbys.ACCEPT_LOSS));
  }

  /** Creates, without starting it, a cluster with an origin for each server. */
  public LocalCluster createCluster(
      Path dataDirectory, Topology topology, ClusterConfig.Builder settings) {
    LocalCluster cluster =
        LocalCluster.create(
            dataDirectory,
            new Topology(
                PostgresConfig.PRIMARY_GROUP_SIZE,
                servers.size() - 1,
                topology.relayCount(),
                topology.cacheCount(),
                topology.gatewayCount(),
                topology.zoneCount()),
            selectPostgres(settings),
            Lifetime.OWNED);
    PostgresConfig.writeUrls(
        cluster.getDeployment().secrets(), servers.stream().map(LocalServer::getUrl).toList());
    return cluster;
  }

  @Override
  public synchronized void close() {
    while (!servers.isEmpty()) {
      servers.removeLast().close();
    }
    ports.close();
  }
}
