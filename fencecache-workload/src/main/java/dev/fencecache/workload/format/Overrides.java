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
    FieldChecks.checkPositive("--scale", scale, WorkloadFile.MAX_SCALE);
    FieldChecks.checkPositive("--read-scale", readScale, WorkloadFile.MAX_SCALE);
    FieldChecks.checkPositive("--cache-count", cacheCount, WorkloadFile.MAX_PROCESS_COUNT);
    FieldChecks.checkPositive("--client-count", clientCount, WorkloadFile.MAX_PROCESS_COUNT);
  }
}
