package dev.fencecache.client.engine;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Answers kept in the client's heap, and the rules that prove them. They pass the same {@link
 * FreshnessRule} as any other answer, so all timing here concerns only how soon a write is visible.
 *
 * <p>Invariant: no write to a key has a position in {@code (fence(key), appliedPosition]}.
 *
 * <p>Any thread may call {@link #findCurrentAnswer}; the rest is confined to the event loop.
 */
final class NearCache {
  private static final int BYTES_PER_FENCE = 1024;
  private static final int MAX_FENCE_COUNT = 65_536;

  /** Beyond this lag the cache nodes, which also get the writers' deletes, are likely fresher. */
  private static final long MAX_STREAM_LAG_NANOS = Duration.ofMillis(125).toNanos();

  private final Clock clock;
  private final Prober prober;
  private final NearTable table;
  private final long reuseNanos;

  // Indexed by key hash. Keys that collide share the higher fence, so none is ever forgotten.
  private final long[] fences;
  private long fenceFloor;
  private NearEntry.@Nullable StreamProgress stream;
  private long historyId = LogPosition.NO_HISTORY;

  NearCache(NodeContext context, Prober prober, ClientSettings settings) {
    long maxBytes = settings.nearCache().maxBytes();
    this.clock = context.getClock();
    this.prober = prober;
    fences =
        new long
            [Integer.highestOneBit(
                (int) Math.min(MAX_FENCE_COUNT, 1 + maxBytes / BYTES_PER_FENCE))];
    long fenceBytes = (long) fences.length * Long.BYTES;
    table = new NearTable(maxBytes - fenceBytes);
    reuseNanos = settings.nearCache().reuseDuration().toNanos();

    context.getMetrics().registerGauge("near_cache_entries", table::getEntryCount);
    context
        .getMetrics()
        .registerGauge(
            "near_cache_bytes",
            () -> maxBytes == 0 ? 0 : (double) (fenceBytes + table.getUsedBytes()));
  }

  /** Returns the key's answer if it is recent enough to be preferred to a cache node's. */
  @Nullable Answer findCurrentAnswer(Key key, long nowNanos) {
    NearEntry entry = table.findEntry(key);
    if (entry == null) {
      return null;
    }
    entry.recordUse();
    Answer answer = entry.toAnswer();
    boolean current =
        entry.isReusable(nowNanos)
            || (entry.isTracked()
                && prober.getWindow().estimateLagNanos(answer.validThrough(), nowNanos)
                    < MAX_STREAM_LAG_NANOS);
    return current ? answer : null;
  }

  /** Returns the key's answer, even one known to be outdated. */
  @Nullable Answer findAnswer(Key key) {
    NearEntry entry = table.findEntry(key);
    return entry == null ? null : entry.toAnswer();
  }

  /** Offers an answer of the current history for storage. */
  void offerAnswer(Key key, Answer answer) {
    enterHistory(answer.historyId());
    NearEntry previous = table.findEntry(key);
    if (previous != null) {
      replaceEntry(key, previous, answer);
    } else if (table.tryAdmit(key, NearEntry.computeByteCount(key.getBytes(), answer.value()))) {
      table.addEntry(createEntry(key, answer, null));
    }
  }

  /** Makes this client's own write visible to all of its sessions at once. */
  void applyWrite(Write write, int index, Receipt receipt) {
    NearEntry previous = table.findEntry(write.key());
    if (previous != null && receipt.exact() && receipt.historyId() == historyId) {
      replaceEntry(write.key(), previous, receipt.toAnswer(index, write));
    } else if (previous != null) {
      table.removeEntry(previous);
    }
  }

  /** Starts a new stream. The entries of an earlier one keep only what that one proved. */
  void startStream(LogPosition start) {
    enterHistory(start.historyId());
    endStream();
    fenceFloor = start.position();
    stream = new NearEntry.StreamProgress(start.position());
  }

  void endStream() {
    if (stream != null) {
      stream.ended = true;
      stream = null;
    }
  }

  /** Applies the batch that continues the stream without a gap. */
  void applyBatch(OutboxBatch batch) {
    if (stream == null || batch.historyId() != historyId) {
      return;
    }
    if (batch.everyKey()) {
      startStream(new LogPosition(historyId, batch.completeThrough()));
      return;
    }
    long reuseEndNanos = clock.readNanos() + reuseNanos;
    boolean lagging =
        prober.getWindow().estimateLagNanos(batch.completeThrough(), clock.readNanos())
            > MAX_STREAM_LAG_NANOS;
    for (OutboxRecord record : batch.records()) {
      fences[getFenceIndex(record.key())] = record.position();
      NearEntry entry = table.findEntry(record.key());
      if (entry != null && entry.isTracked() && entry.computeValidThrough() < record.position()) {
        if (!lagging) {
          // A key that is edited often would otherwise be fetched once per edit and client.
          entry.setReuseEnd(reuseEndNanos);
        }
        entry.detach();
      }
    }
    stream.appliedPosition = batch.completeThrough();
  }

  NearCachePrefetcher createPrefetcher() {
    return new NearCachePrefetcher(table);
  }

  void clear() {
    table.clear();
  }

  private void enterHistory(long newHistoryId) {
    if (newHistoryId != historyId) {
      historyId = newHistoryId;
      endStream();
      Arrays.fill(fences, 0);
      table.clear();
    }
  }

  private void replaceEntry(Key key, NearEntry previous, Answer answer) {
    if (answer.validThrough() >= previous.computeValidThrough()) {
      table.replaceEntry(previous, createEntry(key, answer, previous));
    }
  }

  private NearEntry createEntry(Key key, Answer answer, @Nullable NearEntry previous) {
    boolean passesFence = answer.validThrough() >= Math.max(fenceFloor, fences[getFenceIndex(key)]);
    return new NearEntry(
        key, answer, passesFence ? stream : null, clock.readNanos() + reuseNanos, previous);
  }

  private int getFenceIndex(Key key) {
    return (int) key.getHash() & (fences.length - 1);
  }
}
