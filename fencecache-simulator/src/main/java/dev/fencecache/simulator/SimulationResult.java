package dev.fencecache.simulator;

import dev.fencecache.simulator.check.InvariantViolationException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param violation the first violation, or null if every invariant held
 * @param traceDigest equal for two runs of the same seed and code
 * @param counts how often each fault was injected and each counted branch was reached
 */
public record SimulationResult(
    long seed,
    @Nullable InvariantViolationException violation,
    long traceDigest,
    Map<String, Long> counts) {}
