package dev.fencecache.workload.run;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.LoadGenerator;
import dev.fencecache.workload.generator.SystemClient;
import dev.fencecache.workload.generator.TransactionWriter;
import dev.fencecache.workload.log.RunClock;
import dev.fencecache.workload.log.SharedRing;
import dev.fencecache.workload.plan.RunPlan;
import dev.fencecache.workload.process.TargetResolver;
import dev.fencecache.workload.system.ClientEnvironment;
import dev.fencecache.workload.traffic.Handover;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The entry point of a client process. It exits when its standard input closes. */
public final class GeneratorMain {
  private final NettyRuntime runtime;
  private final CompletableFuture<RunClock> clock = new CompletableFuture<>();
  private final CompletableFuture<Boolean> faultsReceived = new CompletableFuture<>();

  private final CompletableFuture<LoadGenerator> generator = new CompletableFuture<>();
  private volatile OptionalLong startMicros = OptionalLong.empty();

  private GeneratorMain(NettyRuntime runtime) {
    this.runtime = runtime;
  }

  static List<String> createArguments(
      Path dataDirectory, int clientIndex, Path ringFile, boolean restarted) {
    return List.of(
        dataDirectory.toString(),
        Integer.toString(clientIndex),
        ringFile.toString(),
        Boolean.toString(restarted));
  }

  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          error.printStackTrace(System.err);
          Runtime.getRuntime().halt(1);
        });
    var directory = new ClusterDirectory(Path.of(arguments[0]));
    int clientIndex = Integer.parseInt(arguments[1]);
    Deployment deployment = Deployment.load(directory.getConfigFile());
    var process =
        new GeneratorMain(
            new NettyRuntime(
                TargetResolver.formatClientId(clientIndex),
                deployment.createTransportSettings(Permission.COMMIT)));
    Thread.ofPlatform()
        .name("runner-input")
        .start(
            () -> {
              GeneratorProtocol.readLines(System.in, process::handleLine);
              System.exit(0);
            });
    process.generateLoad(
        RunPlan.readFrom(directory.root()),
        deployment,
        clientIndex,
        new SharedRing(Path.of(arguments[2])),
        Boolean.parseBoolean(arguments[3]));
  }

  private void generateLoad(
      RunPlan plan, Deployment deployment, int clientIndex, SharedRing ring, boolean restarted) {
    Workload workload = plan.options().parseWorkload();
    faultsReceived.join();
    TransactionWriter sqlWriter =
        plan.options()
            .database()
            .createSqlWriter(workload, deployment, plan.options().usesOrigins())
            .orElse(null);
    SystemClient client =
        plan.options()
            .createSystem()
            .connectClient(
                new ClientEnvironment(
                    workload, plan.memory(), deployment, runtime, clientIndex, restarted));
    GeneratorProtocol.writeLine(System.out, GeneratorProtocol.READY, "");
    var loadGenerator =
        new LoadGenerator(
            workload,
            clientIndex,
            client,
            Objects.requireNonNullElse(sqlWriter, client),
            clock.join(),
            ring,
            runtime.getMetrics());
    generator.complete(loadGenerator);
    GeneratorProtocol.writeLine(
        System.out,
        GeneratorProtocol.START,
        Long.toString(loadGenerator.prepareSchedule(restarted ? startMicros : OptionalLong.of(0))));
    loadGenerator.sendRequests();
    GeneratorProtocol.writeLine(System.out, GeneratorProtocol.FINISHED, "");
  }

  private void handleLine(String keyword, String argument) {
    switch (keyword) {
      case GeneratorProtocol.FAULTS -> {
        runtime.setFaults(GeneratorProtocol.parseJson(argument, InjectedFaults.class));
        faultsReceived.complete(true);
      }
      case GeneratorProtocol.START -> clock.complete(new RunClock(Long.parseLong(argument)));
      case GeneratorProtocol.RESUME -> startMicros = OptionalLong.of(Long.parseLong(argument));
      case GeneratorProtocol.HANDOVER -> {
        Handover handover = GeneratorProtocol.parseJson(argument, Handover.class);
        // Preparing the adopted requests must delay neither the samples nor the other requests.
        Thread.ofPlatform()
            .daemon()
            .name("runner-input-handover")
            .start(() -> generator.join().addHandover(handover));
      }
      case GeneratorProtocol.SAMPLE -> GeneratorProtocol.writeSample(runtime);
      default -> throw new IllegalArgumentException("unknown keyword=" + keyword);
    }
  }
}
