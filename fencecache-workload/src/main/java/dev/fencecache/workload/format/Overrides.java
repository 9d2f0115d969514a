package dev.fencecache.workload.format;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Run-time changes to a workload file. Null keeps the file's value. */
public record Overrides(
    @Nullable Double scale,
    @Nullable Double readScale,
    @Nullable Long seed,
    @Nullable Integer cacheCount,
    @Nullable Integer clientCount,
    @Nullable List<String> phases) {
  public static final Overrides NONE = new Overrides(null, null, null, null, null, null);

  public Overrides {
    checkPositive("--scale", scale, WorkloadParser.MAX_SCALE);
    checkPositive("--read-scale", readScale, WorkloadParser.MAX_SCALE);
    checkPositive("--cache-count", cacheCount, WorkloadParser.MAX_PROCESS_COUNT);
    checkPositive("--client-count", clientCount, WorkloadParser.MAX_PROCESS_COUNT);
  }

  private static void checkPositive(String option, @Nullable Number value, int max) {
    if (value != null && !(value.doubleValue() > 0 && value.doubleValue() <= max)) {
      throw new InvalidWorkloadException(
          option + "=" + value + " must be above 0 and at most " + max);
    }
  }
}
