package dev.fencecache.workload.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.gateway.resp.RedisWriteMode;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.JvmOptions;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.HostGatewayConfig;
import dev.fencecache.launcher.process.JavaCommand;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.Signals;
import dev.fencecache.postgres.local.Programs;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.plan.RunPlan;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.process.TargetResolver;
import dev.fencecache.workload.system.FenceCacheSystem;
import dev.fencecache.workload.system.GatewaySystem;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The runner's handle on the gateway of one host, across its restarts. It has the peer id and the
 * faults of the host's first client, except a kill or a pause, which affect only the workers.
 * Thread-safe.
 */
final class GatewayProcess implements ManagedProcess {
  private static final int START_TIMEOUT_SECONDS = 3600;

  private final String id;
  private final String firstClientId;
  private final Path socketDirectory = FileOperations.createTemporaryDirectory();
  private final ProcessBuilder command;
  private CompletableFuture<Optional<Sample>> sampleRequest = new CompletableFuture<>();
  private InjectedFaults faults = InjectedFaults.NONE;
  private Process process;
  private PrintStream input;

  GatewayProcess(RunPlan plan, Deployment deployment, ClusterDirectory directory, int hostIndex)
      throws IOException {
    Workload workload = plan.options().parseWorkload();
    Workload.Topology topology = workload.topology();
    int firstClientIndex = hostIndex * topology.clientsPerHost();
    id = TargetResolver.formatGatewayId(hostIndex);
    firstClientId = TargetResolver.formatClientId(firstClientIndex);
    HostGatewayConfig config =
        createConfig(
            deployment,
            FenceCacheSystem.findZone(workload, deployment, firstClientIndex),
            plan.memory().clientBytes() * topology.countClients(hostIndex));
    var jvmOptions =
        new ArrayList<>(
            JvmOptions.createForGateway(
                config.gateway(),
                deployment.config().jvmOptions().getOrDefault(Role.GATEWAY, List.of())));
    jvmOptions.add("-XX:+DisplayVMOutputToStderr");
    Files.createDirectories(directory.getLogFile(id).resolveSibling(""));
    command =
        JavaCommand.create(
                jvmOptions,
                GatewayMain.class,
                List.of(GeneratorProtocol.formatJson(config), firstClientId))
            .redirectError(ProcessBuilder.Redirect.appendTo(directory.getLogFile(id).toFile()));
    FileOperations.replaceFile(
        GatewaySystem.locateAddressFile(deployment, hostIndex), socketDirectory.toString());
    launchProcess();
  }

  @Override
  public String getId() {
    return id;
  }

  @Override
  public String getRole() {
    return GATEWAY_ROLE;
  }

  @Override
  public boolean isTarget(Fault.Kind kind, List<String> targetIds) {
    return kind != Fault.Kind.KILL && kind != Fault.Kind.PAUSE && targetIds.contains(firstClientId);
  }

  @Override
  public synchronized boolean isAlive() {
    return process.isAlive();
  }

  @Override
  public synchronized void killProcess(boolean wipe) {
    process.toHandle().destroyForcibly();
    Programs.waitForExit(process);
    input.close();
  }

  @Override
  public void restartProcess() {
    launchProcess();
  }

  @Override
  public synchronized void setPaused(boolean paused) {
    if (paused) {
      Signals.pauseProcess(process.toHandle());
    } else {
      Signals.resumeProcess(process.toHandle());
    }
  }

  @Override
  public synchronized void setFaults(InjectedFaults newFaults) {
    faults = newFaults;
    GeneratorProtocol.writeLine(
        input, GeneratorProtocol.FAULTS, GeneratorProtocol.formatJson(faults));
  }

  @Override
  public synchronized CompletableFuture<Optional<Sample>> requestSample() {
    sampleRequest = new CompletableFuture<>();
    GeneratorProtocol.writeLine(input, GeneratorProtocol.SAMPLE, "");
    return sampleRequest;
  }

  @Override
  public void close() {
    killProcess(false);
    FileOperations.deleteRecursively(socketDirectory);
  }

  private HostGatewayConfig createConfig(
      Deployment deployment, @Nullable String zone, long nearCacheBytes) {
    boolean tls = deployment.config().tls();
    return new HostGatewayConfig(
        deployment.listSeeds(),
        zone,
        deployment.secrets().getCredentialFile(Permission.COMMIT),
        tls ? deployment.secrets().getAuthorityCertificateFile() : null,
        /* plaintext= */ !tls,
        new HostGatewayConfig.UnixSockets(socketDirectory, "600", null),
        HostGatewayConfig.TcpPorts.NONE,
        null,
        RedisWriteMode.REJECT,
        deployment.config().gateway().forHost(new ByteSize(nearCacheBytes)),
        START_TIMEOUT_SECONDS);
  }

  private synchronized void launchProcess() {
    Process started = OwnedProcesses.start(command);
    process = started;
    input = new PrintStream(started.getOutputStream(), false, UTF_8);
    setFaults(faults);
    Thread.ofPlatform()
        .daemon()
        .start(
            () ->
                GeneratorProtocol.readLines(
                    started.getInputStream(), (_, argument) -> handleSample(started, argument)));
  }

  private synchronized void handleSample(Process source, String json) {
    // The last line of a killed process can be incomplete.
    if (source.isAlive()) {
      sampleRequest.complete(Optional.of(GeneratorProtocol.parseJson(json, Sample.class)));
    }
  }
}
