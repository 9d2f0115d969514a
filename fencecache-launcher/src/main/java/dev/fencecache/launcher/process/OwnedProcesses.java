package dev.fencecache.launcher.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts child processes that are killed when this JVM exits, even if it receives SIGKILL or they
 * are paused. Thread-safe.
 *
 * <p>A watchdog shell receives the list of live children after each change, and kills them when its
 * input pipe closes.
 */
public final class OwnedProcesses {
  /**
   * Gives each child, and the watchdog, its own session. Linux autogroups give a whole session the
   * CPU weight of one process, and each PostgreSQL process is a session. {@code fencecache run}
   * sets it. It is off elsewhere, because the children would outweigh clients inside this JVM. See
   * journal/postgres-late-reads.md.
   */
  static final String SEPARATE_SESSIONS_PROPERTY = "fencecache.separate.sessions";

  private static final String WATCHDOG_SCRIPT =
      "trap '' INT TERM HUP; while read -r line; do pids=$line; done; [ -z \"$pids\" ] || kill -KILL $pids";

  private static final String NEW_SESSION_SCRIPT =
      "if command -v setsid >/dev/null; then exec setsid \"$@\"; else exec \"$@\"; fi";

  // The child runs its command only after the watchdog has been sent its pid.
  private static final String CHILD_SCRIPT_PREFIX = "read -r _ && ";

  private static final Set<Long> LIVE_PIDS = new LinkedHashSet<>();
  private static @Nullable Process watchdog;

  private OwnedProcesses() {}

  /** Starts the process. Its standard input must be left as a pipe, which the caller may use. */
  public static Process start(ProcessBuilder builder) {
    List<String> command = builder.command();
    try {
      Process process =
          builder
              .command(
                  Stream.concat(
                          Stream.of("sh", "-c", CHILD_SCRIPT_PREFIX + selectExecScript(), "sh"),
                          command.stream())
                      .toList())
              .start();
      updateWatchdog(process.pid(), true);
      var _ = process.toHandle().onExit().thenRun(() -> updateWatchdog(process.pid(), false));
      writeLine(process, "");
      return process;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      builder.command(command);
    }
  }

  private static String selectExecScript() {
    return Boolean.getBoolean(SEPARATE_SESSIONS_PROPERTY) ? NEW_SESSION_SCRIPT : "exec \"$@\"";
  }

  private static synchronized void updateWatchdog(long pid, boolean alive) {
    if (alive) {
      LIVE_PIDS.add(pid);
    } else {
      LIVE_PIDS.remove(pid);
    }
    try {
      if (watchdog == null) {
        var builder =
            new ProcessBuilder("sh", "-c", selectExecScript(), "sh", "sh", "-c", WATCHDOG_SCRIPT)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
        builder.environment().remove("pids");
        watchdog = builder.start();
      }
      writeLine(watchdog, LIVE_PIDS.stream().map(String::valueOf).collect(Collectors.joining(" ")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeLine(Process process, String line) throws IOException {
    process.getOutputStream().write((line + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
  }
}
