package dev.fencecache.workload.run;

import dev.fencecache.workload.format.Phase;
import dev.fencecache.workload.format.TrafficStream;
import dev.fencecache.workload.format.Workload;
import java.util.List;

/**
 * Sizes a load generator's heap as an application would, by its live data and allocation rate. A
 * collection costs about the same however much garbage it frees (journal/capacity-limit.md).
 */
final class GeneratorHeap {
  private static final long MIB = 1 << 20;
  private static final double ALLOCATED_BYTES_PER_READ = 1024;
  private static final double ALLOCATED_BYTES_PER_WRITE = 12 * 1024;
  private static final double SECONDS_PER_COLLECTION = 6;

  private GeneratorHeap() {}

  static List<String> listJvmOptions(Workload workload, int clientIndex, long cacheBytes) {
    double peakBytesPerSecond =
        workload.phases().stream()
            .mapToDouble(phase -> estimateBytesPerSecond(phase, clientIndex))
            .max()
            .orElse(0);
    long liveBytes = 2 * cacheBytes;
    long trafficBytes = Math.min(1024 * MIB, (long) (SECONDS_PER_COLLECTION * peakBytesPerSecond));
    long freeBytes = 128 * MIB + Math.min(512 * MIB, 4 * cacheBytes) + trafficBytes;
    return List.of(
        "-Xms" + (liveBytes + freeBytes),
        "-XX:SoftMaxHeapSize=" + (liveBytes + Math.max(384 * MIB, freeBytes)),
        "-Xmx" + (liveBytes + trafficBytes + 2048 * MIB));
  }

  private static double estimateBytesPerSecond(Phase phase, int clientIndex) {
    double bytesPerSecond = 0;
    for (TrafficStream stream : phase.streams()) {
      TrafficStream.ClientRange clients = stream.clients();
      if (clients.containsClient(clientIndex)) {
        bytesPerSecond +=
            stream.keysPerSecond()
                / (clients.end() - clients.start())
                * (stream.writes() == null ? ALLOCATED_BYTES_PER_READ : ALLOCATED_BYTES_PER_WRITE);
      }
    }
    return bytesPerSecond;
  }
}
