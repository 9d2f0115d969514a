package dev.fencecache.workload.check;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The checker's results. The components are fields of report.json.
 *
 * @param checkedReadCount answers checked, one per key
 * @param databaseLostWriteCount acknowledged writes that a promoted standby may not have received
 * @param finalRowCount written rows that were read back from the database after the run
 * @param unorderedReadCount answers of a write whose position among the row's commits is unknown
 * @param staleAtReturnCount answers within the bound at their start but not at their return
 * @param auditDelayP99Ms how much later than its acknowledgement the audit saw a write. The commit
 *     times of other machines' writes are late by about this much
 */
public record CheckResult(
    Map<Promise, Long> violationCounts,
    long checkedReadCount,
    long lostWriteCount,
    long acknowledgedWriteCount,
    long databaseLostWriteCount,
    long finalRowCount,
    long unorderedReadCount,
    long staleAtReturnCount,
    double clockErrorMs,
    double auditDelayP99Ms,
    double auditDelayMaxMs,
    List<String> violationExamples) {
  static final int MAX_EXAMPLES_PER_KIND = 5;
  private static final int MAX_MERGED_EXAMPLES = 50;

  public long countViolations() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns whether there is no violation and no lost write. */
  public boolean isClean() {
    return countViolations() == 0 && lostWriteCount == 0;
  }

  public String formatSummary() {
    return String.format(
        Locale.ROOT,
        "%,d violations%s in %,d checked answers; %,d of %,d acknowledged writes lost.",
        countViolations(),
        violationCounts.isEmpty() ? "" : " " + violationCounts,
        checkedReadCount,
        lostWriteCount,
        acknowledgedWriteCount);
  }

  /** Returns the combined results of this machine and another. */
  public CheckResult mergeWith(CheckResult other) {
    var counts = new TreeMap<>(violationCounts);
    other.violationCounts.forEach((promise, count) -> counts.merge(promise, count, Long::sum));
    return new CheckResult(
        counts,
        checkedReadCount + other.checkedReadCount,
        lostWriteCount + other.lostWriteCount,
        acknowledgedWriteCount + other.acknowledgedWriteCount,
        databaseLostWriteCount + other.databaseLostWriteCount,
        finalRowCount + other.finalRowCount,
        unorderedReadCount + other.unorderedReadCount,
        staleAtReturnCount + other.staleAtReturnCount,
        Math.max(clockErrorMs, other.clockErrorMs),
        Math.max(auditDelayP99Ms, other.auditDelayP99Ms),
        Math.max(auditDelayMaxMs, other.auditDelayMaxMs),
        Stream.concat(violationExamples.stream(), other.violationExamples.stream())
            .limit(MAX_MERGED_EXAMPLES)
            .toList());
  }
}
