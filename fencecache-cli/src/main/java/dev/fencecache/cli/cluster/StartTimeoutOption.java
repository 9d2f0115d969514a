package dev.fencecache.cli.cluster;

import dev.fencecache.core.data.Limits;
import java.time.Duration;
import picocli.CommandLine.Option;

/** A mixin with the time that a node may take to start. */
final class StartTimeoutOption {
  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "The time limit for nodes to start serving.")
  private int timeoutSeconds = 180;

  Duration getTimeout() {
    Limits.checkRange("--timeout", timeoutSeconds, 1, 86_400);
    return Duration.ofSeconds(timeoutSeconds);
  }
}
