package dev.fencecache.store;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.instance.StoreInstance;
import dev.fencecache.store.instance.StoreSettings;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;

/** Divides the maximum heap of a store process between its rows and its buffers. */
record HeapBudget(long heapBytes) {
  private static final long MIB = 1024 * 1024;
  private static final long MAX_BUFFER_BYTES = 1024 * MIB;
  private static final long COLLECTOR_HEADROOM_BYTES = 800 * MIB;
  private static final long MIN_HEADROOM_BYTES = 450 * MIB;

  /** Covers waiting commits, and the entries that Ratis caches. */
  private static final long MAX_LOG_MEMORY_BYTES = 256 * MIB;

  /** Covers what is allocated beyond the target while a collection runs long. */
  private static final long OVERSHOOT_BYTES = 256 * MIB;

  /** Keeps a small store from taking its whole target. */
  private static final int MAX_PREFAULT_BYTES_PER_DATA_BYTE = 6;

  private static final Duration TARGET_UPDATE_INTERVAL = Duration.ofMillis(250);

  static HeapBudget ofThisProcess() {
    return new HeapBudget(Runtime.getRuntime().maxMemory());
  }

  /** Returns {@code settings} with each buffer reduced to its share of a small heap. */
  StoreSettings limitBuffers(StoreSettings settings) {
    return new StoreSettings(
        settings.readsPerSecond(),
        settings.outboxRetention(),
        Math.min(settings.maxOutboxBytes(), heapBytes / 16),
        settings.groupCommitWindow(),
        settings.batchBytes(),
        Math.min(settings.maxQueuedBytes(), heapBytes / 16),
        Math.min(settings.backlogBytes(), heapBytes / 10),
        Math.min(settings.replicaBufferBytes(), heapBytes / 4));
  }

  long computeGeneratedIdBytes() {
    return Math.min(384 * MIB, heapBytes / 8);
  }

  long computePermitOutcomeBytes() {
    return heapBytes / 16;
  }

  /** Returns the memory that rows may take without starving the buffers or the collector. */
  long computeMaxRowBytes() {
    return (long)
        (0.85 * (double) heapBytes
            - Math.min(0.55 * (double) heapBytes, (double) MAX_BUFFER_BYTES));
  }

  /** Returns the memory that the data, the backlog and open snapshots may take together. */
  long computeMaxMemoryBytes() {
    return (long) (0.85 * (double) heapBytes) - Math.min(heapBytes / 4, MAX_LOG_MEMORY_BYTES);
  }

  /** Returns the memory that a snapshot may take beyond {@link #computeMaxMemoryBytes}. */
  long computeSnapshotShareBytes() {
    return heapBytes / 64;
  }

  /**
   * Returns the most log entries between two snapshots. Ratis indexes each in about 290 bytes, and
   * a leader keeps up to twice as many, which makes 3.5% of the heap.
   */
  long computeMaxLogEntryCount() {
    return heapBytes / 16_384;
  }

  /**
   * Keeps the collector's target size a little above the data. Otherwise ZGC lets garbage fill the
   * maximum heap, which wastes that memory and stalls the event loop in page faults.
   *
   * @param reserveShare the room, as a share of the rows, for what grows with the write rate
   */
  void startTracking(NodeContext context, StoreInstance instance, double reserveShare) {
    var virtualMachine = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    Optional<HeapPrefaulter> prefaulter =
        HeapPrefaulter.findHeapFile(virtualMachine).map(HeapPrefaulter::new);
    context.scheduleRepeating(
        TARGET_UPDATE_INTERVAL.toNanos(),
        () -> {
          long steadyBytes = instance.estimateSteadyBytes();
          long targetBytes =
              computeTargetBytes(steadyBytes, instance.estimateMemoryBytes(), reserveShare);
          virtualMachine.setVMOption("SoftMaxHeapSize", Long.toString(targetBytes));
          prefaulter.ifPresent(
              heap -> heap.prefaultBytes(computePrefaultBytes(steadyBytes, targetBytes)));
        });
  }

  /**
   * Growth under load stalls commits in page faults, so the target normally follows only {@code
   * steadyBytes}.
   */
  long computeTargetBytes(long steadyBytes, long totalBytes, double reserveShare) {
    long reservedBytes =
        (long) ((1 + reserveShare) * (double) steadyBytes) + COLLECTOR_HEADROOM_BYTES;
    return Math.min(heapBytes, Math.max(reservedBytes, totalBytes * 17 / 16 + MIN_HEADROOM_BYTES));
  }

  /** Returns how much of the heap should be resident before it is used. */
  long computePrefaultBytes(long steadyBytes, long targetBytes) {
    return Math.min(
        Math.min(heapBytes, targetBytes + OVERSHOOT_BYTES),
        MAX_PREFAULT_BYTES_PER_DATA_BYTE * steadyBytes);
  }
}
