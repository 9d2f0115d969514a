package dev.fencecache.workload.process;

import dev.fencecache.launcher.process.OwnedProcesses;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Installs the third-party servers that runs and benchmarks need. */
public final class PackageInstaller {
  private static final String APT_SCRIPT =
      "export DEBIAN_FRONTEND=noninteractive; apt-get -qq update"
          + " && apt-get -qq install -y --no-install-recommends \"$0\" </dev/null";

  private PackageInstaller() {}

  public static Optional<Path> findOnPath(String name) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
        .filter(directory -> !directory.isEmpty())
        .map(directory -> Path.of(directory, name).toAbsolutePath())
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Installs a Debian package as root, or through sudo if that needs no password. */
  public static void installDebianPackage(String name) {
    var command = new ArrayList<>(List.of("sh", "-c", APT_SCRIPT, name));
    if (!"root".equals(System.getProperty("user.name"))) {
      command.addAll(0, List.of("sudo", "--non-interactive"));
    }
    runInstaller(name, "apt-get", command);
  }

  public static void installCondaPackage(String name, Path prefix) {
    runInstaller(
        name,
        "micromamba",
        List.of("micromamba", "create", "-qy", "-p", prefix.toString(), "-c", "conda-forge", name));
  }

  private static void runInstaller(String name, String installerName, List<String> command) {
    System.err.println("Installing " + name + " with " + installerName);
    Process process =
        OwnedProcesses.start(
            new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT));
    if (process.onExit().join().exitValue() != 0) {
      throw new IllegalStateException(
          "package=%s is missing, and %s could not install it (exit_code=%d); install it and put its programs on PATH"
              .formatted(name, installerName, process.exitValue()));
    }
  }
}
