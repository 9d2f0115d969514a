package dev.fencecache.workload.peer;

import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.workload.process.PackageInstaller;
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
   * Returns the executable on PATH, and installs it if there is none. Debian 12 lacks Valkey, so
   * with micromamba that comes from conda-forge, into {@code .tools} in the project's directory.
   */
  public synchronized Path findOrInstallExecutable() {
    Path prefix =
        Path.of(System.getProperty("fencecache.home", "."), ".tools", executableName)
            .toAbsolutePath();
    if (findExecutable(prefix).isEmpty()) {
      if (this == VALKEY && PackageInstaller.findOnPath("micromamba").isPresent()) {
        PackageInstaller.installCondaPackage(executableName, prefix);
      } else {
        PackageInstaller.installDebianPackage(executableName);
      }
    }
    return findExecutable(prefix)
        .orElseThrow(
            () -> new IllegalStateException(executableName + " is installed, but not on PATH"));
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

  private Optional<Path> findExecutable(Path prefix) {
    return PackageInstaller.findOnPath(executableName)
        .or(() -> Optional.of(prefix.resolve("bin", executableName)).filter(Files::isExecutable));
  }
}
