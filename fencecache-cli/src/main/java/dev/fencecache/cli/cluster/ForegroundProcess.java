package dev.fencecache.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs a server in the process of the command, so that a service manager's signals reach it. */
final class ForegroundProcess {
  private ForegroundProcess() {}

  /**
   * Has the start script replace itself with {@code builder}'s command. Without the script, it
   * calls {@code main} in this JVM.
   */
  static void runServer(ProcessBuilder builder, Runnable main) throws IOException {
    String commandFile = System.getenv("FENCECACHE_COMMAND_FILE");
    if (commandFile == null) {
      main.run();
    } else {
      builder
          .command()
          .addAll(0, List.of("env", "CLASSPATH=" + builder.environment().get("CLASSPATH")));
      Files.writeString(Path.of(commandFile), String.join("\0", builder.command()) + "\0");
    }
  }
}
