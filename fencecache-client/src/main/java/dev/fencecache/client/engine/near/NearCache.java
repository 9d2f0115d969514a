package dev.fencecache.client.engine.near;

import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.loop.BackgroundQueue;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.PrefixKeys;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Answers kept in the client's heap, and the rules that prove them. They pass the same {@link
 * FreshnessRule} as any other answer, so all timing here concerns only how soon a write is visible.
 *
 * <p>Invariant: no write to a key has a position in {@code (fence(key), position]}, where {@code
 * position} is that of its slot in the stream.
 *
 * <p>Any thread may call {@link #findCurrentAnswer}, {@link #findAnswer} and {@link #recordFetch};
 * the rest is confined to the event loop.
 */
public final class NearCache {
  private static final int BYTES_PER_FENCE_CELL = 2048;
  private static final int MAX_FENCE_CELL_COUNT = 16_384;
  private static final int EXTENSIONS_PER_REUSE = 4;
  private static final int BUCKETS_PER_TASK = 4096;
  private static final int BUCKETS_PER_UNIT_COST = 32;

  /** A smaller cache does not reserve the poll table, which would leave it few entries. */
  private static final long MIN_RESERVING_BYTES = 16L * NearStream.POLL_TABLE_BYTES;

  /** Beyond this lag the cache nodes, which also get the writers' deletes, are likely fresher. */
  private static final long MAX_STREAM_LAG_NANOS = Duration.ofMillis(125).toNanos();

  public final NearCachePrefetcher prefetcher;

  private final Clock clock;
  private final Prober prober;
  private final BackgroundQueue backgroundQueue;
  private final NearCacheRefresher refresher;
  private final NearTable table;
  private final NearIndex entries;
  private final long reuseNanos;

  private final NearFences fences;
  private long fenceFloor;
  private @Nullable NearStream stream;
  private long historyId = LogPosition.NO_HISTORY;

  public NearCache(
      NodeContext context,
      DeadlineQueue deadlines,
      Prober prober,
      Router router,
      BackgroundQueue backgroundQueue,
      NearCacheSettings settings) {
    long maxBytes = settings.maxBytes();

    this.clock = context.getClock();
    this.prober = prober;
    this.backgroundQueue = backgroundQueue;
    this.refresher = new NearCacheRefresher(context, deadlines, prober, router, this, settings);
    fences =
        new NearFences(
            Integer.highestOneBit(
                (int) Math.min(MAX_FENCE_CELL_COUNT, 1 + maxBytes / BYTES_PER_FENCE_CELL)));
    long fixedBytes =
        fences.getByteCount() + (maxBytes < MIN_RESERVING_BYTES ? 0 : NearStream.POLL_TABLE_BYTES);
    table = new NearTable(maxBytes - fixedBytes);
    entries = table.index;
    prefetcher = new NearCachePrefetcher(entries);
    reuseNanos = settings.reuseDuration().toNanos();

    context.getMetrics().registerGauge("near_cache_entries", table::getEntryCount);
    context
        .getMetrics()
        .registerGauge(
            "near_cache_bytes",
            () -> maxBytes == 0 ? 0 : (double) (fixedBytes + table.getUsedBytes()));
  }

  /** Returns the key's answer if it is recent enough to be preferred to a cache node's. */
  public @Nullable Answer findCurrentAnswer(Key key, long nowNanos) {
    NearEntry entry = entries.findEntry(key);
    if (entry == null) {
      return null;
    }
    entry.recordRead();
    Answer answer = entry.toAnswer();
    boolean current =
        entry.isReusable(nowNanos)
            || (entry.isTracked()
                && (prober.getWindow().estimateLagNanos(answer.validThrough(), nowNanos)
                        < MAX_STREAM_LAG_NANOS
                    || entry.isPolledSince(nowNanos - MAX_STREAM_LAG_NANOS)));
    return current ? answer : null;
  }

  /**
   * Records that a caller is fetching the key. If its entry has only just expired, others go on
   * using it briefly. All reads of a hot key would otherwise go remote until a reply came, and the
   * slowest nodes would get the most load.
   */
  public void recordFetch(Key key, long nowNanos) {
    NearEntry entry = entries.findEntry(key);
    long extensionNanos = reuseNanos / EXTENSIONS_PER_REUSE;
    if (entry != null
        && !entry.isReusable(nowNanos)
        && entry.isReusable(nowNanos - extensionNanos)) {
      entry.setReuseEnd(nowNanos + extensionNanos);
    }
  }

  /** Returns the key's answer, even one known to be outdated. */
  public @Nullable Answer findAnswer(Key key) {
    NearEntry entry = entries.findEntry(key);
    return entry == null ? null : entry.toAnswer();
  }

  /** Offers an answer of the current history for storage. */
  public void offerAnswer(Key key, Answer answer) {
    enterHistory(answer.historyId());
    NearEntry previous = entries.findEntry(key);
    if (previous != null) {
      replaceEntry(key, previous, answer);
      return;
    }
    float frequency =
        table.admitKey(key, NearEntry.computeByteCount(key.getBytes(), answer.value()));
    if (frequency != NearTable.NOT_ADMITTED) {
      NearEntry entry = createEntry(key, answer, null);
      entry.grantRefreshCredit((int) frequency);
      table.addEntry(entry, frequency);
    }
  }

  /** Replaces the key's entry, if it still has one in the answer's history. */
  void refreshEntry(Key key, Answer answer) {
    NearEntry previous = entries.findEntry(key);
    if (previous != null && answer.historyId() == historyId) {
      replaceEntry(key, previous, answer);
    }
  }

  /** Makes this client's own write visible to all of its sessions at once. */
  public void applyWrite(Write write, int index, Receipt receipt) {
    NearEntry previous = entries.findEntry(write.key());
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
    stream = new NearStream(start.position());
  }

  /**
   * Continues the stream at {@code position} without the records before it, as if every key had
   * been written there. Entries that polls have proven that far stay attached.
   */
  void skipRecords(NearStream skippingStream, long position) {
    fenceFloor = Math.max(fenceFloor, position);
    for (int index = 0; index < entries.getBucketCount(); index += BUCKETS_PER_TASK) {
      int firstIndex = index;
      backgroundQueue.addTask(
          BUCKETS_PER_TASK / BUCKETS_PER_UNIT_COST, () -> detachEntries(firstIndex, position));
    }
    backgroundQueue.addTask(1, () -> skippingStream.advanceAllSlots(position));
  }

  void endStream() {
    if (stream != null) {
      stream.end();
      stream = null;
    }
  }

  @Nullable NearStream getStream() {
    return stream;
  }

  long getHistoryId() {
    return historyId;
  }

  /** Schedules the application of the batch that continues the stream without a gap. */
  void addBatch(OutboxBatch batch) {
    NearStream batchStream = stream;
    if (batchStream == null || batch.historyId() != historyId) {
      return;
    }
    if (batch.everyKey()
        || batch.records().stream()
            .anyMatch(record -> PrefixKeys.findPrefix(record.key()) != null)) {
      startStream(new LogPosition(historyId, batch.completeThrough()));
      return;
    }
    long nowNanos = clock.readNanos();
    long lagNanos = prober.getWindow().estimateLagNanos(batch.completeThrough(), nowNanos);
    long reuseEndNanos = nowNanos + (lagNanos > MAX_STREAM_LAG_NANOS ? 0 : reuseNanos);
    backgroundQueue.addChunks(
        batch.records(),
        records -> {
          prefetcher.prefetchInvalidations(records, fences);
          for (OutboxRecord record : records) {
            invalidateKey(
                batchStream, record.key().getHash(), record.position(), nowNanos, reuseEndNanos);
          }
        });
    backgroundQueue.addTask(1, () -> batchStream.advanceAllSlots(batch.completeThrough()));
  }

  /** Applies a node's reply to a request that named positions of {@code polledStream}. */
  void addFences(
      NearStream polledStream, int[] slots, CacheMessage.RecentFences reply, long sentAtNanos) {
    // A poll reports a write later than a healthy stream does.
    long reuseEndNanos = sentAtNanos + reuseNanos * 2 / 3;
    backgroundQueue.addChunks(
        reply.fences(),
        chunk -> {
          for (CacheMessage.Fence fence : chunk) {
            invalidateKey(
                polledStream, fence.keyHash(), fence.position(), sentAtNanos, reuseEndNanos);
          }
        });
    backgroundQueue.addTask(
        1 + slots.length / 16,
        () -> {
          for (int index = 0; index < slots.length; index++) {
            if (reply.positions()[index] != CacheMessage.RecentFences.DECLINED) {
              polledStream.advanceSlot(slots[index], reply.positions()[index], sentAtNanos);
            }
          }
        });
  }

  public void clear() {
    table.clear();
  }

  /** Detaches the entries of one task's buckets that are not proven through {@code position}. */
  private void detachEntries(int firstIndex, long position) {
    int endIndex = Math.min(entries.getBucketCount(), firstIndex + BUCKETS_PER_TASK);
    for (int index = firstIndex; index < endIndex; index++) {
      for (NearEntry entry = entries.getFirstInBucket(index);
          entry != null;
          entry = entry.nextInBucket) {
        if (entry.computeValidThrough() < position) {
          entry.detach();
        }
      }
    }
  }

  private void enterHistory(long newHistoryId) {
    if (newHistoryId != historyId) {
      historyId = newHistoryId;
      endStream();
      fences.clear();
      table.clear();
    }
  }

  private void replaceEntry(Key key, NearEntry previous, Answer answer) {
    if (answer.validThrough() >= previous.computeValidThrough()) {
      table.replaceEntry(previous, createEntry(key, answer, previous));
    }
  }

  private NearEntry createEntry(Key key, Answer answer, @Nullable NearEntry previous) {
    boolean passesFence =
        answer.validThrough() >= Math.max(fenceFloor, fences.getFence(key.getHash()));
    return new NearEntry(
        key, answer, passesFence ? stream : null, clock.readNanos() + reuseNanos, previous);
  }

  /** Applies a write at or before {@code position}, unless {@code source} has ended. */
  private void invalidateKey(
      NearStream source, long keyHash, long position, long nowNanos, long reuseEndNanos) {
    if (source.hasEnded()) {
      return;
    }
    fences.raiseFence(keyHash, position);
    for (NearEntry entry = entries.findFirstCandidate((int) keyHash);
        entry != null;
        entry = entry.nextInBucket) {
      if (entry.keyHashCode == (int) keyHash
          && entry.isTracked()
          && entry.computeValidThrough() < position) {
        if (reuseEndNanos != nowNanos) {
          // A key that is edited often would otherwise be fetched once per edit and client.
          entry.setReuseEnd(reuseEndNanos);
          refresher.scheduleRefresh(entry, position, reuseEndNanos);
        }
        entry.detach();
      }
    }
  }
}
