package dev.fencecache.workload.run;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.AdminClient;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.NodeStatus;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.workload.check.CheckSettings;
import dev.fencecache.workload.database.DatabaseClient;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.FaultLog;
import dev.fencecache.workload.log.RunClock;
import dev.fencecache.workload.log.RunLogs;
import dev.fencecache.workload.monitor.MachineCounters;
import dev.fencecache.workload.monitor.Monitor;
import dev.fencecache.workload.monitor.ProgressPrinter;
import dev.fencecache.workload.monitor.ResourceStatistics;
import dev.fencecache.workload.monitor.TcpSockets;
import dev.fencecache.workload.monitor.ZoneTraffic;
import dev.fencecache.workload.plan.DatabaseKind;
import dev.fencecache.workload.plan.RunPlan;
import dev.fencecache.workload.process.ClusterNode;
import dev.fencecache.workload.process.FaultSchedule;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.process.ProcessSupervisor;
import dev.fencecache.workload.process.TargetResolver;
import dev.fencecache.workload.report.MachineSummary;
import dev.fencecache.workload.system.ServerAddress;
import dev.fencecache.workload.traffic.Table;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One machine's part in a run: its client processes, the faults on its processes, and their
 * samples. Machines share only the cluster's directory contents.
 */
public final class MachineRun implements AutoCloseable {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterDirectory directory;
  private final RunPlan plan;
  private final Workload workload;
  private final Deployment deployment;
  private final AdminClient adminClient;
  private final PrintWriter output;

  /** Opens the run whose configuration and plan are in {@code dataDirectory}. */
  public MachineRun(Path dataDirectory, PrintWriter output) throws IOException {
    this.directory = new ClusterDirectory(dataDirectory);
    this.plan = RunPlan.readFrom(dataDirectory);
    this.workload = plan.options().parseWorkload();
    this.deployment = Deployment.load(directory.getConfigFile());
    this.adminClient = new AdminClient(deployment);
    this.output = output;
  }

  /** Returns where the clients of a run in {@code dataDirectory} keep their logs. */
  public static RunLogs locateLogs(Path dataDirectory) {
    return new RunLogs(dataDirectory.resolve("history"));
  }

  public List<ManagedProcess> listNodes(LocalCluster cluster) {
    return ClusterNode.listRunningNodes(cluster, adminClient);
  }

  /** Runs {@code loader}, and waits until every node has applied its writes. */
  public void loadTable(BiConsumer<Table, DatabaseClient> loader) {
    output
        .printf(
            Locale.ROOT,
            "Loading %,d rows (%,d MiB)%n",
            workload.keyspace().rowCount(),
            plan.tableBytes() >> 20)
        .flush();
    try (var runtime =
        new NettyRuntime("loader", deployment.createTransportSettings(Permission.ADMIN))) {
      var database = new DatabaseClient(runtime, deployment.config().toMembership());
      database.probePrimary(CATCH_UP_TIMEOUT).join();
      loader.accept(new Table(workload), database);
      long position = database.probePrimary(CATCH_UP_TIMEOUT).join().position();
      var behind = new ArrayList<>(deployment.config().members());
      behind.removeIf(member -> member.role() == Role.GATEWAY);
      long lossNanos = System.nanoTime() + StartBarrier.LOSS_TIMEOUT.toNanos();
      BooleanSupplier caughtUp =
          () -> {
            Map<String, NodeStatus> statuses = adminClient.fetchStatuses(behind, CATCH_UP_TIMEOUT);
            behind.removeIf(
                member ->
                    statuses.containsKey(member.id())
                        && statuses.get(member.id()).getMetric("applied_position")
                            >= (double) position);
            if (System.nanoTime() - lossNanos > 0) {
              behind.removeIf(
                  member -> member.role() == Role.CACHE && !statuses.containsKey(member.id()));
            }
            return behind.isEmpty();
          };
      if (!Polling.waitUntil(CATCH_UP_TIMEOUT, caughtUp)) {
        throw new IllegalStateException(
            "nodes %s did not reach position=%d after the table was loaded"
                .formatted(behind.stream().map(MemberConfig::id).toList(), position));
      }
    }
  }

  /**
   * Applies the faults to {@code servers} and samples them, from the start of the run to its end.
   *
   * @param startTime null to start once every machine is ready
   */
  public MachineSummary runServers(List<ManagedProcess> servers, @Nullable Instant startTime)
      throws IOException {
    RunStart start;
    try (var barrier = new StartBarrier(deployment, plan.options(), startTime)) {
      start = waitForStart(barrier, servers);
    }
    return runProcesses(servers, null, start);
  }

  /** Like {@link #runServers}, for client processes that it starts. */
  public MachineSummary runClients(List<Integer> clientIndexes, @Nullable Instant startTime)
      throws IOException {
    try (var load = createLoad(clientIndexes)) {
      List<ManagedProcess> generators;
      RunStart start;
      try (var barrier = new StartBarrier(deployment, plan.options(), startTime)) {
        barrier.waitForNodes();
        generators = List.copyOf(load.startGenerators(directory));
        start =
            waitForStart(
                barrier, generators.stream().filter(GeneratorProcess.class::isInstance).toList());
      }
      MachineSummary summary = runProcesses(generators, load, start);
      try (var barrier = new StartBarrier(deployment, plan.options(), null)) {
        barrier.reportFinishedClients(clientIndexes);
      }
      return summary;
    }
  }

  /** Runs every client beside {@code servers}, which are all of the cluster's. */
  MachineSummary runAllProcesses(List<ManagedProcess> servers) throws IOException {
    try (var load =
        createLoad(IntStream.range(0, workload.topology().clientCount()).boxed().toList())) {
      var processes = new ArrayList<>(servers.reversed());
      processes.addAll(load.startGenerators(directory));
      return runProcesses(processes, load, RunStart.createLocalStart());
    }
  }

  @Override
  public void close() {
    adminClient.close();
  }

  private LoadGroup createLoad(List<Integer> clientIndexes) throws IOException {
    for (int clientIndex : clientIndexes) {
      Limits.checkRange("client number", clientIndex + 1L, 1, workload.topology().clientCount());
    }
    return new LoadGroup(plan, deployment, clientIndexes, locateLogs(directory.root()));
  }

  private RunStart waitForStart(StartBarrier barrier, List<ManagedProcess> processes)
      throws IOException {
    output.printf("Waiting for the start%n").flush();
    return barrier.waitForStart(processes.stream().map(ManagedProcess::getId).toList());
  }

  /** Returns null if there is one zone, or if the traffic cannot be measured. */
  private @Nullable ZoneTraffic createZoneTraffic(TargetResolver resolver, List<String> warnings) {
    if (workload.topology().zoneCount() == 1) {
      return null;
    }
    if (!TcpSockets.isSupported()) {
      warnings.add(
          "cross_zone_byte_share is missing or too low, because ss of iproute2 is not installed");
      return null;
    }
    var traffic = new ZoneTraffic(resolver.mapZones());
    for (MemberConfig member : deployment.config().members()) {
      member
          .listPorts()
          .forEach(
              port ->
                  traffic.addListener(
                      member.host(), port, member.id(), MemberConfig.formatRole(member.role())));
    }
    for (ServerAddress server : ServerAddress.readList(deployment)) {
      traffic.addListener(
          server.host(), server.port(), server.id(), MemberConfig.formatRole(Role.CACHE));
    }
    plan.options()
        .database()
        .listServerAddresses(deployment)
        .forEach(
            (id, address) ->
                traffic.addListener(address.getHostString(), address.getPort(), id, "postgres"));
    if (plan.options().database() == DatabaseKind.BUILTIN) {
      traffic.excludeStoreReplication();
    }
    return traffic;
  }

  private MachineSummary runProcesses(
      List<ManagedProcess> processes, @Nullable LoadGroup load, RunStart start) throws IOException {
    RunClock clock = start.clock();
    var problems = new ArrayList<String>();
    var warnings = new ArrayList<String>();
    if (clock.readMicros() > 0) {
      throw new IllegalStateException(
          "start_time=%s passed %d ms before this machine was ready"
              .formatted(Instant.ofEpochMilli(start.epochMillis()), clock.readMicros() / 1000));
    }
    List<ProcessSupervisor> supervisors = processes.stream().map(ProcessSupervisor::new).toList();
    var resolver =
        new TargetResolver(
            workload, deployment.config(), adminClient, plan.options().usesOrigins());
    var faultSchedule = new FaultSchedule(resolver, supervisors, clock);
    if (load != null) {
      load.startLoad(clock);
    }
    output
        .printf(
            Locale.ROOT, "Running %s for %.0f s%n", workload.name(), workload.getEndMicros() / 1e6)
        .flush();
    CompletableFuture<?> faultsUndone = faultSchedule.startSchedule();
    var machine =
        new MachineCounters(
            load == null ? MachineCounters.SERVER_GROUP : MachineCounters.LOAD_GROUP,
            deployment.config().members());
    var monitor =
        new Monitor(workload, supervisors, machine, createZoneTraffic(resolver, warnings), clock);
    ResourceStatistics resources = monitor.monitorRun(new ProgressPrinter(workload, output));
    warnings.addAll(monitor.listWarnings());
    faultsUndone.join();
    if (load != null) {
      load.waitForGenerators(problems);
    }
    supervisors.forEach(supervisor -> problems.addAll(supervisor.collectProblems()));
    FaultLog faultLog = faultSchedule.createLog(load == null ? List.of() : load.listOutages());
    CheckSettings checkSettings = null;
    if (load != null) {
      output.printf("Reading the written rows back from the database%n").flush();
      checkSettings =
          load.finishLogs(clock, faultLog, problems, warnings)
              .withClockError(start.clockErrorMicros());
    }
    return new MachineSummary(
        plan,
        start.epochMillis(),
        Runtime.getRuntime().availableProcessors(),
        resources,
        faultLog,
        problems,
        warnings,
        checkSettings,
        null);
  }
}
