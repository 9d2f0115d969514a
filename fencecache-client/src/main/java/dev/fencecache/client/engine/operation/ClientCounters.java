package dev.fencecache.client.engine.operation;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Clock;
import org.jspecify.annotations.Nullable;

/** The client's main counters. Reads count keys. Thread-safe. */
public final class ClientCounters {
  public final Counter nearCacheHits;
  public final Counter cacheHits;
  public final Counter databaseReads;
  public final Counter returnedOriginAnswers;
  public final Counter failedReads;
  public final Counter bypassReads;
  public final Counter coalescedBypassReads;
  public final Counter earlyRevalidations;
  public final Counter nearCacheFallbacks;
  public final Counter rejectedAnswers;
  public final Counter expiredBatchAnswers;
  public final Counter backoffRefusals;
  public final Counter commits;
  public final Counter failedCommits;
  public final Counter commitRetries;
  private volatile @Nullable ViewMeters viewMeters;

  public ClientCounters(Metrics metrics) {
    nearCacheHits = metrics.getCounter("reads_total", "result", "near_hit");
    cacheHits = metrics.getCounter("reads_total", "result", "hit");
    databaseReads = metrics.getCounter("reads_total", "result", "miss");
    returnedOriginAnswers = metrics.getCounter("returned_origin_answers_total");
    failedReads = metrics.getCounter("reads_total", "result", "error");
    bypassReads = metrics.getCounter("bypass_reads_total");
    coalescedBypassReads = metrics.getCounter("coalesced_bypass_reads_total");
    earlyRevalidations = metrics.getCounter("early_revalidations_total");
    nearCacheFallbacks = metrics.getCounter("near_cache_fallbacks_total");
    rejectedAnswers = metrics.getCounter("rejected_answers_total");
    expiredBatchAnswers = metrics.getCounter("expired_batch_answers_total");
    backoffRefusals = metrics.getCounter("backoff_refusals_total");
    commits = metrics.getCounter("commits_total", "outcome", "committed");
    failedCommits = metrics.getCounter("commits_total", "outcome", "error");
    commitRetries = metrics.getCounter("commit_retries_total");
  }

  public void setViewMeters(ViewMeters meters) {
    viewMeters = meters;
  }

  public void recordNearHit(Key key, long nowNanos) {
    nearCacheHits.increment();
    ViewMeters meters = viewMeters;
    if (meters != null) {
      meters.recordNearHit(key, nowNanos);
    }
  }

  /** Records the answer of a cache node or of the database. */
  public void recordRemoteRead(Key key, boolean isCacheHit, Clock clock, long startedAtNanos) {
    (isCacheHit ? cacheHits : databaseReads).increment();
    ViewMeters meters = viewMeters;
    if (meters != null) {
      meters.recordRemoteRead(key, isCacheHit, clock.readNanos() - startedAtNanos);
    }
  }

  /** Returns the number of keys whose read has ended, with an answer or an error. */
  public long countReads() {
    return nearCacheHits.getCount()
        + cacheHits.getCount()
        + databaseReads.getCount()
        + failedReads.getCount();
  }
}
