package dev.fencecache.client.engine.near;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Clock;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers kept in the client's heap, and the rules that prove them. They pass the same {@code
 * FreshnessRule} as any other answer, so all timing here concerns only how soon a write is visible.
 *
 * <p>Invariant: no write to the key of an attached entry lies between the entry's own {@code
 * validThrough} and the position of its stream.
 *
 * <p>Any thread may call {@link #findCurrentAnswer}, {@link #findAnswer}, {@link #recordHit} and
 * {@link #recordFetch}; the rest is confined to the event loop.
 */
public final class NearCache {

  /** Learns of each slot whose stream starts, with the rank of the node that reports it. */
  interface StreamStartListener {
    void onStreamStart(int slot, int rank);
  }

  private static final int EXTENSIONS_PER_REUSE = 4;
  private static final int STREAM_BYTES = Key.SLOT_COUNT * NearStream.BYTE_COUNT;

  /** A smaller cache does not reserve the streams, which would leave it few entries. */
  private static final long MIN_RESERVING_BYTES = 1 << 20;

  /** A hot key's new value can follow its fence by one tick. */
  private static final long MAX_OUTDATED_REUSE_NANOS = FeedMessage.TICK.toNanos() * 5 / 4;

  public final NearCachePrefetcher prefetcher;
  final ReadSampler sampler = new ReadSampler();

  private final Clock clock;
  private final Predicate<Key> isUncached;
  private final NearTable table;
  private final NearIndex entries;
  private final long reuseNanos;
  private final Counter streamStartCounter;
  private final Counter hotEntryCounter;
  private final @Nullable NearStream[] streams = new NearStream[Key.SLOT_COUNT];
  private long historyId = LogPosition.NO_HISTORY;
  private long refetchCount;

  public NearCache(
      Clock clock, Metrics metrics, Predicate<Key> isUncached, NearCacheSettings settings) {
    this.clock = clock;
    this.isUncached = isUncached;
    long fixedBytes = settings.maxBytes() < MIN_RESERVING_BYTES ? 0 : STREAM_BYTES;
    table = new NearTable(settings.maxBytes() - fixedBytes);
    entries = table.index;
    prefetcher = new NearCachePrefetcher(entries);
    reuseNanos = settings.reuseDuration().toNanos();
    streamStartCounter = metrics.getCounter("near_cache_stream_starts_total");
    hotEntryCounter = metrics.getCounter("near_cache_pushed_entries_total");
    metrics.registerGauge("near_cache_entries", table::getEntryCount);
    metrics.registerGauge(
        "near_cache_bytes",
        () -> settings.maxBytes() == 0 ? 0 : (double) (fixedBytes + table.getUsedBytes()));
  }

  /**
   * Counts a read, and returns the key's answer if it is recent enough to be preferred to a cache
   * node's.
   */
  public @Nullable Answer findCurrentAnswer(Key key, long nowNanos) {
    NearEntry entry = entries.findEntry(key);
    if (entry == null) {
      return null;
    }
    entry.recordRead();
    return entry.isCurrent(nowNanos) || entry.isReusable(nowNanos) ? entry.toAnswer() : null;
  }

  /** Samples a read by its outcome, so that it counts once however often its key was looked up. */
  public void recordHit(Key key, long nowNanos) {
    sampler.recordRead(key, nowNanos);
  }

  /**
   * Records that a caller is fetching the key. If its entry has only just expired, others go on
   * using it briefly. All reads of a hot key would otherwise go remote until a reply came, and the
   * slowest nodes would get the most load.
   */
  public void recordFetch(Key key, long nowNanos) {
    sampler.recordRead(key, nowNanos);
    NearEntry entry = entries.findEntry(key);
    long extensionNanos = reuseNanos / EXTENSIONS_PER_REUSE;
    if (entry != null
        && !entry.isReusable(nowNanos)
        && entry.isReusable(nowNanos - extensionNanos)) {
      entry.setReuseEnd(nowNanos + extensionNanos);
    }
  }

  /**
   * Goes on serving the key's entry for {@code delayNanos}, unless it expired longer ago than that.
   *
   * @return whether the entry is served
   */
  public boolean tryExtendReuse(Key key, long delayNanos) {
    NearEntry entry = entries.findEntry(key);
    long nowNanos = clock.readNanos();
    if (entry == null || delayNanos == 0 || !entry.isReusable(nowNanos - delayNanos)) {
      return false;
    }
    entry.setReuseEnd(nowNanos + delayNanos);
    return true;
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
      refetchCount++;
      replaceEntry(key, previous, answer);
      return;
    }
    float frequency =
        table.admitKey(key, NearEntry.computeByteCount(key.getBytes(), answer.value()));
    if (frequency != NearTable.NOT_ADMITTED) {
      table.addEntry(createEntry(key, answer, null), frequency);
    }
  }

  /** Stores an entry of the hot set, unless its slot's stream has already passed it. */
  void storeHotEntry(FeedMessage.HotEntry hotEntry) {
    Key key = hotEntry.key();
    NearEntry previous = entries.findEntry(key);
    Answer answer = hotEntry.answer().decodeAnswer(previous == null ? null : previous.toAnswer());
    if (answer == null
        || answer.historyId() != historyId
        || findStream(key, answer) == null
        || isUncached.test(key)) {
      return;
    }
    hotEntryCounter.increment();
    if (previous != null) {
      table.raisePriority(previous, hotEntry.readShare());
      replaceEntry(key, previous, answer);
    } else {
      table.addHotEntry(createEntry(key, answer, null), hotEntry.readShare());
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

  /** Applies fences before positions, so that no reader sees an outdated entry advance. */
  void applySegment(
      long segmentHistoryId, FeedMessage.Segment segment, StreamStartListener listener) {
    if (segmentHistoryId != historyId) {
      return;
    }
    long nowNanos = clock.readNanos();
    long[] fences = segment.fences();
    for (int index = 0; index < fences.length; index += 2) {
      invalidateKey(fences[index], fences[index + 1], nowNanos);
    }
    for (FeedMessage.Range range : segment.ranges()) {
      applyRange(range, nowNanos, listener);
    }
    for (FeedMessage.HotEntry entry : segment.entries()) {
      storeHotEntry(entry);
    }
  }

  /** Returns the number of remote reads since the last call whose key had an entry. */
  long takeRefetchCount() {
    long count = refetchCount;
    refetchCount = 0;
    return count;
  }

  public void clear() {
    table.clear();
  }

  void enterHistory(long newHistoryId) {
    if (newHistoryId != historyId) {
      historyId = newHistoryId;
      Arrays.fill(streams, null);
      table.clear();
    }
  }

  private void applyRange(FeedMessage.Range range, long nowNanos, StreamStartListener listener) {
    for (int slot : range.slots()) {
      NearStream stream = streams[slot];
      if (stream != null && range.after() <= stream.getPosition()) {
        stream.advance(range.after(), range.through(), nowNanos);
      } else {
        // After a gap, the slot's entries keep only what their own stream proved.
        if (stream != null) {
          stream.end(nowNanos);
        }
        streams[slot] = new NearStream(range.through(), nowNanos);
        streamStartCounter.increment();
        listener.onStreamStart(slot, range.rank());
      }
    }
  }

  private void replaceEntry(Key key, NearEntry previous, Answer answer) {
    if (answer.validThrough() >= previous.computeValidThrough()) {
      table.replaceEntry(previous, createEntry(key, answer, previous));
    }
  }

  private NearEntry createEntry(Key key, Answer answer, @Nullable NearEntry previous) {
    return new NearEntry(
        key, answer, findStream(key, answer), clock.readNanos() + reuseNanos, previous);
  }

  /** Returns the slot's stream if every write that {@code answer} lacks is still ahead of it. */
  private @Nullable NearStream findStream(Key key, Answer answer) {
    NearStream stream = streams[key.getSlot()];
    return stream != null && answer.validThrough() >= stream.getPosition() ? stream : null;
  }

  /** Applies a write at or before {@code position}. */
  private void invalidateKey(long keyHash, long position, long nowNanos) {
    for (NearEntry entry = entries.findFirstCandidate((int) keyHash);
        entry != null;
        entry = entry.nextInBucket) {
      if (entry.keyHashCode == (int) keyHash && entry.computeValidThrough() < position) {
        if (entry.isCurrent(nowNanos)) {
          entry.setReuseEnd(nowNanos + Math.min(reuseNanos, MAX_OUTDATED_REUSE_NANOS));
        }
        entry.detach();
      }
    }
  }
}
