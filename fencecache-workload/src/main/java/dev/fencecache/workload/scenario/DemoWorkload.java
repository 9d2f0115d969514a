package dev.fencecache.workload.scenario;

import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.plan.DatabaseKind;
import dev.fencecache.workload.plan.RunOptions;
import dev.fencecache.workload.system.ClientInterface;
import dev.fencecache.workload.system.SystemKind;
import java.util.Map;

/**
 * A one-minute flash sale through the four failures, alone and together. In its backlog one client
 * writes and cannot reach the cache nodes, so only the bound limits the other client's staleness.
 */
public final class DemoWorkload {
  private static final int LARGE_MACHINE_PROCESSOR_COUNT = 8;

  private DemoWorkload() {}

  /** Returns the demo sized for {@code processorCount}: 1,500 to 6,000 keys read per second. */
  public static RunOptions createOptions(int processorCount) {
    double scale = Math.clamp(processorCount, 3, 12) / 800.0;
    boolean large = processorCount >= LARGE_MACHINE_PROCESSOR_COUNT;
    var overrides = new Overrides(scale, null, null, large ? 8 : 4, null, null);
    return new RunOptions(
        Templates.readTemplate("demo.json"),
        overrides,
        SystemKind.FENCECACHE,
        ClientInterface.JAVA,
        DatabaseKind.BUILTIN,
        Map.of());
  }
}
