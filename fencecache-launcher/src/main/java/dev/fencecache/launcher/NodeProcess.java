package dev.fencecache.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.node.NodeMain;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.launcher.process.Signals;
import dev.fencecache.server.admin.Json;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The operating system process of one local node, across its restarts. Thread-safe. */
final class NodeProcess {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final int LOG_EXCERPT_LINE_COUNT = 12;
  private static final String DETACH_SCRIPT =
      "if command -v setsid >/dev/null; then exec setsid \"$@\"; else exec nohup \"$@\"; fi";

  private final ClusterDirectory directory;
  private final String nodeId;
  private @Nullable ProcessHandle handle;
  private boolean child;
  private boolean paused;
  private InjectedFaults faults = InjectedFaults.NONE;

  /** Adopts {@code runningProcess}, which an earlier command started. */
  NodeProcess(ClusterDirectory directory, String nodeId, @Nullable ProcessHandle runningProcess) {
    this.directory = directory;
    this.nodeId = nodeId;
    this.handle = runningProcess;
  }

  /** Returns the process if it is running or paused. */
  synchronized Optional<ProcessHandle> findHandle() {
    // A zombie counts as alive.
    return Optional.ofNullable(handle)
        .filter(ProcessHandle::isAlive)
        .filter(
            process ->
                child || process.info().commandLine().filter(line -> !line.isEmpty()).isPresent());
  }

  /** Starts the process unless it is running, and returns its pid. */
  synchronized long start(List<String> jvmOptions, Lifetime lifetime) {
    Optional<ProcessHandle> running = findHandle();
    if (running.isPresent()) {
      return running.get().pid();
    }
    Path logFile = directory.getLogFile(nodeId);
    ProcessBuilder builder =
        NodeMain.createCommand(jvmOptions, listArguments())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    if (!faults.equals(InjectedFaults.NONE)) {
      builder
          .environment()
          .put(NodeMain.FAULTS_VARIABLE, new String(Json.formatCompact(faults), UTF_8));
    }
    try {
      Files.createDirectories(logFile.resolveSibling(""));
      Files.createDirectories(directory.getNodeDirectory(nodeId));
      handle =
          (lifetime == Lifetime.OWNED ? OwnedProcesses.start(builder) : startDetached(builder))
              .toHandle();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    child = true;
    paused = false;
    return handle.pid();
  }

  /** Sends SIGTERM and waits for the exit; kills the process if that times out. */
  void stop() {
    findHandle()
        .ifPresent(
            process -> {
              process.destroy();
              // A paused process handles SIGTERM only after it resumes.
              Signals.resumeProcess(process);
            });
    if (!waitForExit()) {
      kill();
    }
  }

  void kill() {
    findHandle().ifPresent(ProcessHandle::destroyForcibly);
    if (!waitForExit()) {
      throw new IllegalStateException(
          "node_id=" + nodeId + " is running " + STOP_TIMEOUT.toSeconds() + " s after SIGKILL");
    }
  }

  synchronized void setPaused(boolean value) {
    paused = value;
    findHandle().ifPresent(value ? Signals::pauseProcess : Signals::resumeProcess);
  }

  /** Returns whether the process exists and was not paused through this object. */
  synchronized boolean isResponsive() {
    return !paused && findHandle().isPresent();
  }

  synchronized InjectedFaults getFaults() {
    return faults;
  }

  synchronized void setFaults(InjectedFaults value) {
    faults = value;
  }

  /** Returns the log's path and last lines, for an error message. */
  String describeLog() {
    Path logFile = directory.getLogFile(nodeId);
    try {
      List<String> lines = new String(Files.readAllBytes(logFile), UTF_8).lines().toList();
      return "log_file="
          + logFile
          + " ends with:\n"
          + String.join(
              "\n",
              lines.subList(Math.max(0, lines.size() - LOG_EXCERPT_LINE_COUNT), lines.size()));
    } catch (IOException e) {
      return "log_file=" + logFile + " is unreadable: " + e;
    }
  }

  private boolean waitForExit() {
    return Polling.waitUntil(STOP_TIMEOUT, () -> findHandle().isEmpty());
  }

  private List<String> listArguments() {
    return NodeMain.createArguments(
        directory.getConfigFile(), nodeId, directory.getNodeDirectory(nodeId));
  }

  private static Process startDetached(ProcessBuilder builder) throws IOException {
    builder.command().addAll(0, List.of("sh", "-c", DETACH_SCRIPT, "sh"));
    return builder.redirectInput(new File("/dev/null")).start();
  }
}
