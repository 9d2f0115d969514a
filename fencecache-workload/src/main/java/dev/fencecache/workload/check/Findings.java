package dev.fencecache.workload.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** Collects the checker's results. Thread-safe. */
final class Findings {
  private static final long MAX_DELAY_MICROS = TimeUnit.DAYS.toMicros(1);

  private final Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);
  private final Set<WriteRecord> lostWrites = new HashSet<>();
  private final List<String> examples = new ArrayList<>();
  private final Histogram auditDelays = new AtomicHistogram(MAX_DELAY_MICROS, 2);
  final LongAdder checkedReadCount = new LongAdder();
  final LongAdder unorderedReadCount = new LongAdder();
  final LongAdder staleAtReturnCount = new LongAdder();
  final LongAdder acknowledgedWriteCount = new LongAdder();
  final LongAdder databaseLostWriteCount = new LongAdder();
  final LongAdder finalRowCount = new LongAdder();

  synchronized void addViolation(Promise promise, Supplier<String> description) {
    if (violationCounts.merge(promise, 1L, Long::sum) <= CheckResult.MAX_EXAMPLES_PER_KIND) {
      examples.add(promise + ": " + description.get());
    }
  }

  synchronized void addLostWrite(int id, WriteRecord write, String evidence) {
    if (lostWrites.add(write) && lostWrites.size() <= CheckResult.MAX_EXAMPLES_PER_KIND) {
      examples.add(
          String.format(
              Locale.ROOT,
              "lost write: row %d, version %d, committed by %.6f s: %s",
              id,
              write.version,
              write.commitMicros / 1e6,
              evidence));
    }
  }

  void recordAuditDelay(long delayMicros) {
    auditDelays.recordValue(Math.clamp(delayMicros, 0, MAX_DELAY_MICROS));
  }

  synchronized CheckResult toCheckResult(long clockErrorMicros) {
    return new CheckResult(
        new TreeMap<>(violationCounts),
        checkedReadCount.sum(),
        lostWrites.size(),
        acknowledgedWriteCount.sum(),
        databaseLostWriteCount.sum(),
        finalRowCount.sum(),
        unorderedReadCount.sum(),
        staleAtReturnCount.sum(),
        clockErrorMicros / 1e3,
        auditDelays.getValueAtPercentile(99) / 1e3,
        auditDelays.getMaxValue() / 1e3,
        List.copyOf(examples));
  }
}
