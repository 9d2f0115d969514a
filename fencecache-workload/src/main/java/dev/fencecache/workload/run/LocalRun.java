package dev.fencecache.workload.run;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.workload.database.WorkloadDatabase;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.RunLogs;
import dev.fencecache.workload.peer.ServerAddress;
import dev.fencecache.workload.plan.RunOptions;
import dev.fencecache.workload.plan.RunPlan;
import dev.fencecache.workload.process.AbsentNode;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.report.MachineSummary;
import dev.fencecache.workload.report.RunReport;
import dev.fencecache.workload.system.SystemKind;
import dev.fencecache.workload.system.SystemUnderTest;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A whole run on one machine: a fresh cluster, the table, the phases, the check and the reports.
 */
public final class LocalRun {
  private LocalRun() {}

  /**
   * Runs the workload and writes its reports to {@code outputDirectory}. The nodes' data and the
   * request logs are kept there only if fencecache fails the run.
   */
  public static RunReport runWorkload(RunOptions options, Path outputDirectory, PrintWriter output)
      throws IOException {
    RunPlan plan = RunPlan.createPlan(options);
    ClusterConfig.Builder settings =
        plan.configureCluster(
            ClusterConfig.builder().jvmOptions(selectJvmOptions(options.parseWorkload())));
    Path dataDirectory = outputDirectory.resolve("cluster");
    if (Files.exists(dataDirectory) && !Files.exists(dataDirectory.resolve(RunPlan.FILE_NAME))) {
      throw new IllegalArgumentException(
          dataDirectory + " exists and is not from an earlier run; choose another --output");
    }
    Files.createDirectories(outputDirectory);
    try (var lockFile =
        FileChannel.open(
            outputDirectory.resolve(".run.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      if (lockFile.tryLock() == null) {
        throw new IllegalArgumentException("another run is using --output=" + outputDirectory);
      }
      RunReport.deleteFiles(outputDirectory);
      FileOperations.deleteRecursively(dataDirectory);
      plan.writeTo(dataDirectory);
      MachineSummary summary = runCluster(plan, settings, dataDirectory, output);
      output.printf("Checking every answer%n").flush();
      RunLogs logs = MachineRun.locateLogs(dataDirectory);
      summary = summary.checkLogs(logs, null);
      summary.writeTo(outputDirectory);
      RunReport report = RunReport.mergeSummaries(List.of(summary));
      report.writeFiles(outputDirectory);
      if (report.isPassed() || options.system() != SystemKind.FENCECACHE) {
        FileOperations.deleteRecursively(logs.directory());
        FileOperations.deleteRecursively(new ClusterDirectory(dataDirectory).getNodeDirectory(""));
      }
      return report;
    }
  }

  /**
   * If cache nodes outnumber the processors, their optimizing compilers would occupy the machine
   * for minutes with the same code, and one concurrent collection would take a quarter of it.
   */
  private static Map<Role, List<String>> selectJvmOptions(Workload workload) {
    if (workload.topology().cacheCount() <= Runtime.getRuntime().availableProcessors()) {
      return Map.of();
    }
    List<String> collectorOptions = List.of("-XX:ConcGCThreads=2");
    return Map.of(
        Role.CACHE,
        List.of("-XX:TieredStopAtLevel=1"),
        Role.PRIMARY_GROUP,
        collectorOptions,
        Role.REPLICA,
        collectorOptions,
        Role.RELAY,
        collectorOptions);
  }

  private static MachineSummary runCluster(
      RunPlan plan, ClusterConfig.Builder settings, Path dataDirectory, PrintWriter output)
      throws IOException {
    Workload workload = plan.options().parseWorkload();
    SystemUnderTest system = plan.options().createSystem();
    var servers = new ArrayList<ManagedProcess>();
    try (WorkloadDatabase database =
            plan.options().database().createDatabase(workload, plan.options().usesOrigins());
        LocalCluster cluster =
            database.createCluster(dataDirectory, system.createTopology(workload), settings);
        var machine = new MachineRun(dataDirectory, output)) {
      if (!plan.options().usesOrigins()) {
        return machine.runAllProcesses(
            cluster.getConfig().members().stream()
                .map(AbsentNode::new)
                .map(database::wrapNode)
                .toList());
      }
      system.planLocalServers(workload, cluster.getDeployment());
      for (ServerAddress address : ServerAddress.readList(cluster.getDeployment())) {
        servers.add(system.startServer(workload, plan.memory(), cluster.getDeployment(), address));
      }
      output.printf("Starting %d nodes%n", cluster.getNodeIds().size() + servers.size()).flush();
      cluster.startAll(Duration.ofMinutes(5));
      machine.loadTable(database::loadTable);
      servers.addAll(0, machine.listNodes(cluster).stream().map(database::wrapNode).toList());
      return machine.runAllProcesses(servers);
    } finally {
      system.stopServers();
    }
  }
}
