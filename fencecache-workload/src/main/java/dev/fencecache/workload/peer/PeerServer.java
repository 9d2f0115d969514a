package dev.fencecache.workload.peer;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.launcher.process.Signals;
import dev.fencecache.postgres.local.Programs;
import dev.fencecache.server.admin.NodeStatus;
import dev.fencecache.workload.process.ManagedProcess;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One Valkey or memcached process. It is killed at the latest when this JVM exits. Thread-safe. */
public final class PeerServer implements ManagedProcess {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

  private final String id;
  private final ProcessBuilder command;
  private final SocketAddress address;
  private final Path logFile;
  private volatile Process process;

  /** Starts {@code command} and waits until it listens on {@code address}. */
  public PeerServer(String id, ProcessBuilder command, SocketAddress address, Path logFile) {
    this.id = id;
    this.command = command;
    this.address = address;
    this.logFile = logFile.toAbsolutePath();
    FileOperations.replaceFile(logFile, "");
    this.process = launchProcess();
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  @Override
  public String getId() {
    return id;
  }

  @Override
  public String getRole() {
    return MemberConfig.formatRole(Role.CACHE);
  }

  @Override
  public boolean isAlive() {
    return process.isAlive();
  }

  @Override
  public void killProcess(boolean wipe) {
    Programs.waitForExit(process.destroyForcibly());
  }

  @Override
  public void restartProcess() {
    process = launchProcess();
  }

  @Override
  public void setPaused(boolean paused) {
    if (paused) {
      Signals.pauseProcess(getHandle());
    } else {
      Signals.resumeProcess(getHandle());
    }
  }

  @Override
  public void setFaults(InjectedFaults faults) {
    throw new UnsupportedOperationException("a peer server can only be killed or paused");
  }

  @Override
  public CompletableFuture<Optional<Sample>> requestSample() {
    ProcessHandle handle = getHandle();
    return CompletableFuture.completedFuture(
        handle
            .info()
            .totalCpuDuration()
            .map(
                cpuTime ->
                    new Sample(
                        handle.pid(),
                        cpuTime.toNanos(),
                        NodeStatus.readResidentBytes(handle.pid()),
                        Map.of())));
  }

  @Override
  public void close() {
    killProcess(false);
  }

  private Process launchProcess() {
    Process started =
        OwnedProcesses.start(
            command
                .directory(logFile.resolveSibling("").toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile())));
    if (!Polling.waitUntil(START_TIMEOUT, () -> !started.isAlive() || isListening())
        || !started.isAlive()) {
      started.destroyForcibly();
      throw new IllegalStateException(
          id + " did not listen on address=" + address + "; see " + logFile);
    }
    return started;
  }

  private boolean isListening() {
    try (var socket = SocketChannel.open(address)) {
      return socket.isConnected();
    } catch (IOException e) {
      return false;
    }
  }
}
