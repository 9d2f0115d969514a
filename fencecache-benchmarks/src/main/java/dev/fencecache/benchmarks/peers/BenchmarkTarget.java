package dev.fencecache.benchmarks.peers;

import java.time.Duration;
import java.util.Map;
import java.util.function.Function;

/** A system in a comparison. {@code runner} measures it once, for about the given time. */
record BenchmarkTarget(String name, Function<Duration, Run> runner) {
  /** One measurement in the comparison's unit, with further figures by name. */
  record Run(double value, Map<String, Double> details) {}

  /** Runs twice, because the end of the first run deoptimizes compiled code. */
  void warmUp(Duration duration) {
    for (int index = 0; index < 2; index++) {
      var _ = runner.apply(duration.dividedBy(2));
    }
  }
}
