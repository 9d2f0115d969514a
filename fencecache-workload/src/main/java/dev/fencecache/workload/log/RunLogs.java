package dev.fencecache.workload.log;

import java.nio.file.Path;

/** The log files of one machine's load generators, in {@code directory}. */
public record RunLogs(Path directory) {
  public Path getClientLog(int clientIndex) {
    return directory.resolve("client-" + (clientIndex + 1) + ".bin");
  }

  public Path getAuditLog() {
    return directory.resolve("audit.bin");
  }

  /** Returns the log of the database reads that follow the run. */
  public Path getFinalStateLog() {
    return directory.resolve("final-state.bin");
  }
}
