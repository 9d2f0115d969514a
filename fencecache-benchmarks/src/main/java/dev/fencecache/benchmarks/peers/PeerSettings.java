package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.CpuLayout;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;

/**
 * What {@link PeerBenchmark} runs.
 *
 * @param rowCount the table size; a near cache holds a tenth of it
 * @param runCount how often each contender is measured, in alternation with the others
 */
public record PeerSettings(
    Set<ComparisonKind> kinds,
    int rowCount,
    int runCount,
    Duration runDuration,
    Duration warmupDuration,
    CpuLayout layout,
    Path outputDirectory) {}
