package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.CpuLayout;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;

/**
 * What {@link PeerBenchmark} runs.
 *
 * @param rowCount the table size; a near cache holds a tenth of it
 * @param runCount how often each target is measured, in alternation with the others
 * @param applicationCpuCount the CPUs of the application in the client comparisons
 * @param readsInFlight the limit on the asynchronous reads of that application
 */
public record PeerSettings(
    Set<ComparisonKind> kinds,
    int rowCount,
    int runCount,
    Duration runDuration,
    Duration warmupDuration,
    int applicationCpuCount,
    int readsInFlight,
    CpuLayout layout,
    Path outputDirectory) {}
