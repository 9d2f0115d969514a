package dev.fencecache.tools.bench;

import dev.fencecache.core.data.Limits;
import java.time.Duration;
import picocli.CommandLine.Option;

/** How often and how long a PostgreSQL benchmark runs each case. */
final class RepetitionOptions {
  @Option(names = "--seconds", paramLabel = "N", description = "The duration of each run.")
  private int runSeconds = 5;

  @Option(names = "--runs", paramLabel = "N", description = "The runs of each case.")
  private int runCount = 3;

  Duration getRunDuration() {
    Limits.checkRange("--seconds", runSeconds, 1, 3600);
    return Duration.ofSeconds(runSeconds);
  }

  int getRunCount() {
    Limits.checkRange("--runs", runCount, 1, 100);
    return runCount;
  }
}
