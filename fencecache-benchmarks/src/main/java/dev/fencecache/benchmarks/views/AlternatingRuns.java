package dev.fencecache.benchmarks.views;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleSupplier;

/** Compares two rates in alternating runs, after one unmeasured run of each. */
record AlternatingRuns(Duration runDuration, int runCount, PrintWriter output) {
  void compareRates(String label, DoubleSupplier plainRun, DoubleSupplier viewRun) {
    var plainRates = new ArrayList<Long>();
    var viewRates = new ArrayList<Long>();
    for (int run = 0; run <= runCount; run++) {
      plainRates.add(Math.round(plainRun.getAsDouble()));
      viewRates.add(Math.round(viewRun.getAsDouble()));
    }
    plainRates.removeFirst();
    viewRates.removeFirst();
    output
        .printf(
            Locale.ROOT,
            "%s: plain=%s views=%s ratio=%.2f%n",
            label,
            plainRates,
            viewRates,
            computeMedian(viewRates) / computeMedian(plainRates))
        .flush();
  }

  private static double computeMedian(List<Long> rates) {
    List<Long> sorted = rates.stream().sorted().toList();
    return (sorted.get(sorted.size() / 2) + sorted.get((sorted.size() - 1) / 2)) / 2.0;
  }
}
