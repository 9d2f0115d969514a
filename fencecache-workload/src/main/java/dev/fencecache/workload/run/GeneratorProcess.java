package dev.fencecache.workload.run;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.process.JavaCommand;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.launcher.process.Signals;
import dev.fencecache.postgres.local.Programs;
import dev.fencecache.workload.log.FaultLog.ClientOutage;
import dev.fencecache.workload.log.RunClock;
import dev.fencecache.workload.log.RunLogs;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.process.TargetResolver;
import dev.fencecache.workload.traffic.Handover;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The runner's handle on one client process, across its restarts. Thread-safe. */
final class GeneratorProcess implements ManagedProcess {
  private static final String JVM_OPTIONS_VARIABLE = "FENCECACHE_GENERATOR_JAVA_OPTIONS";
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);
  private static final long NO_OUTAGE = Long.MAX_VALUE;

  private final ClusterDirectory directory;
  private final int clientIndex;
  private final List<String> heapOptions;
  private final ClientLog log;
  private final CompletableFuture<Boolean> ready = new CompletableFuture<>();
  private final List<ClientOutage> outages = new ArrayList<>();
  private final List<Handover> handovers = new ArrayList<>();
  private CompletableFuture<Optional<Sample>> sampleRequest = new CompletableFuture<>();
  private InjectedFaults faults = InjectedFaults.NONE;
  private @Nullable RunClock clock;
  private Process process;
  private PrintStream input;
  private long killedMicros = NO_OUTAGE;
  private long pausedMicros = NO_OUTAGE;
  private boolean finished;

  /** Starts the process, which connects and then waits for {@link #startLoad}. */
  GeneratorProcess(
      ClusterDirectory directory, int clientIndex, List<String> heapOptions, RunLogs logs)
      throws IOException {
    this.directory = directory;
    this.clientIndex = clientIndex;
    this.heapOptions = heapOptions;
    this.log = new ClientLog(logs.getClientLog(clientIndex));
    Files.createDirectories(directory.getLogFile(getId()).resolveSibling(""));
    launchProcess(false);
  }

  void waitUntilReady(Duration timeout) {
    if (!Polling.waitUntil(timeout, () -> ready.isDone() || !isAlive()) || !ready.isDone()) {
      throw new IllegalStateException(
          getId() + " did not connect to the cluster; see " + directory.getLogFile(getId()));
    }
  }

  synchronized void startLoad(RunClock runClock) {
    clock = runClock;
    GeneratorProtocol.writeLine(
        input, GeneratorProtocol.START, Long.toString(runClock.startNanos()));
  }

  /** Returns whether the process has no request left that counts. */
  synchronized boolean isFinished() {
    return finished || killedMicros != NO_OUTAGE || !isAlive();
  }

  synchronized List<ClientOutage> listOutages() {
    return killedMicros == NO_OUTAGE
        ? List.copyOf(outages)
        : Stream.concat(
                outages.stream(),
                Stream.of(new ClientOutage(clientIndex, killedMicros, Long.MAX_VALUE)))
            .toList();
  }

  @Override
  public String getId() {
    return TargetResolver.formatClientId(clientIndex);
  }

  @Override
  public String getRole() {
    return CLIENT_ROLE;
  }

  @Override
  public synchronized boolean isAlive() {
    return process.isAlive();
  }

  @Override
  public synchronized void killProcess(boolean wipe) {
    killedMicros = Math.min(Math.min(killedMicros, pausedMicros), readMicros());
    pausedMicros = NO_OUTAGE;
    process.toHandle().destroyForcibly();
    Programs.waitForExit(process);
    input.close();
  }

  @Override
  public synchronized void restartProcess() {
    launchProcess(true);
    for (Handover handover : handovers) {
      if (handover.lostIndexes().contains(clientIndex) && handover.containsTime(readMicros())) {
        // The substitutes stop then, so a client that starts later is scored as late. The outage
        // ends here, or the run would not wait for a client that is still starting at its end.
        endOutage(handover.endMicros());
        GeneratorProtocol.writeLine(
            input, GeneratorProtocol.RESUME, Long.toString(handover.endMicros()));
      } else if (handover.endMicros() > readMicros()) {
        sendHandover(handover);
      }
    }
    startLoad(Objects.requireNonNull(clock));
  }

  @Override
  public synchronized void announceHandover(Handover handover) {
    handovers.add(handover);
    sendHandover(handover);
  }

  @Override
  public synchronized void setPaused(boolean paused) {
    if (paused) {
      pausedMicros = readMicros();
      Signals.pauseProcess(process.toHandle());
    } else {
      log.getRing().setResumeMicros(readMicros());
      Signals.resumeProcess(process.toHandle());
      outages.add(new ClientOutage(clientIndex, pausedMicros, readMicros()));
      pausedMicros = NO_OUTAGE;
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
    synchronized (this) {
      input.close();
    }
    Polling.waitUntil(EXIT_TIMEOUT, () -> !isAlive());
    synchronized (this) {
      process.toHandle().destroyForcibly();
    }
    log.close();
  }

  private synchronized void sendHandover(Handover handover) {
    GeneratorProtocol.writeLine(
        input, GeneratorProtocol.HANDOVER, GeneratorProtocol.formatJson(handover));
  }

  private synchronized void endOutage(long endMicros) {
    if (killedMicros != NO_OUTAGE) {
      outages.add(new ClientOutage(clientIndex, killedMicros, endMicros));
      killedMicros = NO_OUTAGE;
    }
  }

  private synchronized long readMicros() {
    return Objects.requireNonNull(clock).readMicros();
  }

  private synchronized void launchProcess(boolean restarted) {
    // Only the collector and sizes that any application chooses; nothing tunes the client library.
    var jvmOptions =
        new ArrayList<>(
            List.of(
                "-XX:+UseZGC",
                "-XX:ConcGCThreads=1",
                "-XX:CICompilerCount=2",
                "-XX:-UsePerfData",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+AlwaysPreTouch",
                "-XX:+DisplayVMOutputToStderr"));
    jvmOptions.addAll(heapOptions);
    Stream.of(System.getenv().getOrDefault(JVM_OPTIONS_VARIABLE, "").split(" ", -1))
        .filter(option -> !option.isEmpty())
        .forEach(jvmOptions::add);
    Process started =
        OwnedProcesses.start(
            JavaCommand.create(
                    jvmOptions,
                    GeneratorMain.class,
                    GeneratorMain.createArguments(
                        directory.root(), clientIndex, log.getRingFile(), restarted))
                .redirectError(
                    ProcessBuilder.Redirect.appendTo(directory.getLogFile(getId()).toFile())));
    process = started;
    input = new PrintStream(started.getOutputStream(), false, StandardCharsets.UTF_8);
    setFaults(faults);
    Thread.ofPlatform()
        .daemon()
        .start(
            () ->
                GeneratorProtocol.readLines(
                    started.getInputStream(),
                    (keyword, argument) -> handleLine(started, keyword, argument)));
  }

  private synchronized void handleLine(Process source, String keyword, String argument) {
    // The last line of a killed process can be incomplete, and must not end its outage.
    if (!source.isAlive()) {
      return;
    }
    switch (keyword) {
      case GeneratorProtocol.READY -> ready.complete(true);
      case GeneratorProtocol.START -> endOutage(Long.parseLong(argument));
      case GeneratorProtocol.SAMPLE ->
          sampleRequest.complete(Optional.of(GeneratorProtocol.parseJson(argument, Sample.class)));
      case GeneratorProtocol.FINISHED -> finished = true;
      default -> System.err.println(getId() + ": " + keyword + " " + argument);
    }
  }
}
