package dev.fencecache.gateway.connection;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;

/**
 * Decides how many event loops serve connections, and how much of the first, which also runs the
 * client. A read from the cluster costs two more wake-ups on any other loop, so a lightly loaded
 * gateway uses only the first (journal/gateway-loops.md). Not thread-safe.
 */
final class LoopScaler {
  private static final double MAX_UTILIZATION = 0.7;
  private static final double TARGET_UTILIZATION = 0.5;
  private static final int SAMPLE_COUNT_BEFORE_REDUCTION = 40;

  private final int minLoopCount;
  private final int maxLoopCount;
  private int loopCount;
  private int idleSampleCount;
  // The first loop's connections, relative to another's.
  private double firstLoopWeight = 1;

  LoopScaler(int minLoopCount, int maxLoopCount) {
    this.minLoopCount = minLoopCount;
    this.maxLoopCount = maxLoopCount;
    this.loopCount = minLoopCount;
  }

  int getLoopCount() {
    return loopCount;
  }

  /** Adapts to each loop's busy share of the time since the previous sample. */
  void addSample(double[] utilizations) {
    DoubleSummaryStatistics load = Arrays.stream(utilizations).summaryStatistics();
    boolean busy = load.getMax() > MAX_UTILIZATION;
    if (busy && loopCount > 1) {
      double othersMean = (load.getSum() - utilizations[0]) / (loopCount - 1);
      firstLoopWeight = Math.clamp(firstLoopWeight + (othersMean - utilizations[0]) / 2, 0, 1);
    }
    int neededCount = Math.max(minLoopCount, (int) Math.ceil(load.getSum() / TARGET_UTILIZATION));
    idleSampleCount = busy || neededCount >= loopCount ? 0 : idleSampleCount + 1;
    if (busy) {
      loopCount = Math.clamp(neededCount + 1L, loopCount, maxLoopCount);
    } else if (idleSampleCount >= SAMPLE_COUNT_BEFORE_REDUCTION) {
      loopCount = neededCount;
      idleSampleCount = 0;
      firstLoopWeight = 1;
    }
  }

  /** Returns how many of {@code connectionCount} connections the loop at {@code loopIndex} gets. */
  double computeShare(int loopIndex, int connectionCount) {
    double weight = loopIndex == 0 ? firstLoopWeight : 1;
    return loopIndex < loopCount ? connectionCount * weight / (firstLoopWeight + loopCount - 1) : 0;
  }
}
