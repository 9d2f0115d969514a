package dev.fencecache.postgres.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the installed PostgreSQL programs. They refuse to run as root, so root runs them as nobody.
 */
public final class Programs {
  private static final int NOBODY_ID = 65_534;
  private static final int OLDEST_VERSION = 15;
  private static final boolean IS_ROOT = new UnixSystem().getUid() == 0;

  private Programs() {}

  /** Returns a command that runs the program {@code name} in {@code directory}. */
  public static ProcessBuilder createCommand(Path directory, String name, String... arguments) {
    var command = new ArrayList<String>();
    if (IS_ROOT) {
      command.addAll(
          List.of("setpriv", "--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups"));
    }
    command.add(
        findProgram(name)
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "program=%s was not found; install PostgreSQL %d or later and put its bin directory on PATH"
                            .formatted(name, OLDEST_VERSION)))
            .toString());
    command.addAll(List.of(arguments));
    var builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
    builder.environment().keySet().removeIf(variable -> variable.startsWith("PG"));
    return builder;
  }

  /** Runs {@code command} to its end and returns its output. Throws if it fails. */
  public static String runCommand(ProcessBuilder command) {
    try {
      Process process = command.start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (waitForExit(process) != 0) {
        throw new IllegalStateException("command=" + command.command() + " failed: " + output);
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the exit code of {@code process}. {@link Process#onExit} would need a thread of the
   * common pool, all of whose threads can be waiting for a lock that the caller holds.
   */
  public static int waitForExit(Process process) {
    try {
      return process.waitFor();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the wait for pid=" + process.pid() + " was interrupted", e);
    }
  }

  /** Creates a temporary directory that only the user of the programs can enter. */
  static Path createDirectory(Path parentDirectory) throws IOException {
    Path directory = Files.createTempDirectory(parentDirectory, "fencecache-postgres-");
    return IS_ROOT ? Files.setAttribute(directory, "unix:uid", NOBODY_ID) : directory;
  }

  /** Searches {@code PATH}, then Debian's directories from the newest version down. */
  public static Optional<Path> findProgram(String name) {
    return Stream.of(
            Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1)),
            IntStream.iterate(99, version -> version >= OLDEST_VERSION, version -> version - 1)
                .mapToObj(version -> "/usr/lib/postgresql/" + version + "/bin"),
            Stream.of("/usr/sbin"))
        .flatMap(
            directories -> directories.map(directory -> Path.of(directory, name).toAbsolutePath()))
        .filter(path -> Files.isRegularFile(path) && Files.isExecutable(path))
        .findFirst();
  }
}
