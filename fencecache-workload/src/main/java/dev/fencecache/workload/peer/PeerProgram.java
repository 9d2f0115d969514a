package dev.fencecache.workload.peer;

import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.OwnedProcesses;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The cache servers that fencecache is compared with. */
public enum PeerProgram {
  VALKEY("valkey-server"),
  MEMCACHED("memcached");

  private final String executableName;

  PeerProgram(String executableName) {
    this.executableName = executableName;
  }

  /**
   * Returns the executable on PATH, such as Debian's. Without one, installs the conda-forge package
   * under {@code .tools} in the project's directory.
   */
  public synchronized Path findOrInstallExecutable() {
    Path prefix =
        Path.of(System.getProperty("fencecache.home", "."), ".tools", executableName)
            .toAbsolutePath();
    Path installed = prefix.resolve("bin").resolve(executableName);
    Optional<Path> existing =
        findOnPath(executableName).or(() -> Optional.of(installed).filter(Files::isExecutable));
    if (existing.isPresent()) {
      return existing.get();
    }
    Path installer =
        findOnPath("micromamba")
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        executableName
                            + " is not on PATH; install it, or install micromamba to have it fetched"));
    System.err.println("Installing " + executableName + " from conda-forge into " + prefix);
    Process process =
        OwnedProcesses.start(
            new ProcessBuilder(
                    installer.toString(),
                    "create",
                    "-q",
                    "-y",
                    "-p",
                    prefix.toString(),
                    "-c",
                    "conda-forge",
                    executableName)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT));
    if (process.onExit().join().exitValue() != 0) {
      throw new IllegalStateException(
          "micromamba could not install " + executableName + ": exit_code=" + process.exitValue());
    }
    return installed;
  }

  /**
   * Returns the command of a pure cache on the loopback address: no persistence, and eviction at
   * {@code memoryBytes}. Callers may append options or prepend a wrapper such as {@code taskset}.
   */
  public List<String> createCommand(int port, long memoryBytes, int threadCount) {
    Stream<Object> arguments =
        switch (this) {
          case VALKEY ->
              Stream.of(
                  "--bind",
                  MemberConfig.LOOPBACK_HOST,
                  "--port",
                  port,
                  "--save",
                  "",
                  "--appendonly",
                  "no",
                  "--maxmemory",
                  memoryBytes,
                  "--maxmemory-policy",
                  "allkeys-lfu",
                  "--io-threads",
                  threadCount);
          case MEMCACHED ->
              Stream.of(
                  "--listen=" + MemberConfig.LOOPBACK_HOST,
                  "--port=" + port,
                  "--udp-port=0",
                  // memcached requires twice its largest item, and a user name if it runs as root.
                  "--memory-limit=" + Math.max(2, Math.ceilDiv(memoryBytes, 1 << 20)),
                  "--user=" + System.getProperty("user.name"),
                  "--threads=" + threadCount);
        };
    return Stream.concat(Stream.of(findOrInstallExecutable()), arguments)
        .map(String::valueOf)
        .toList();
  }

  private static Optional<Path> findOnPath(String name) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
        .filter(directory -> !directory.isEmpty())
        .map(directory -> Path.of(directory, name).toAbsolutePath())
        .filter(Files::isExecutable)
        .findFirst();
  }
}
