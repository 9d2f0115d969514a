package dev.fencecache.server.cache;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.KeyFilter;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the replies to another node's {@link PeerRefill}, and the clients' key filters. */
final class SlotExporter {
  // Small enough that building or storing a page does not delay clients' reads noticeably.
  private static final int PAGE_BYTES = 64 * 1024;

  // Each client of the zone fetches every filter, and building one scans the index of its slots.
  private static final long MAX_FILTER_AGE_NANOS = Duration.ofSeconds(1).toNanos();

  private record CachedFilter(KeyFilter filter, long createdAtNanos) {}

  private final Clock clock;
  private final CacheState state;
  private final List<CachedFilter> cachedFilters = new ArrayList<>();
  private int[] sourcedSlots = {};

  SlotExporter(Clock clock, CacheState state) {
    this.clock = clock;
    this.state = state;
  }

  void setSourcedSlots(SlotSet slots) {
    sourcedSlots = slots.toArray();
    cachedFilters.clear();
  }

  /** Returns a filter that is less than {@link #MAX_FILTER_AGE_NANOS} old. */
  Message exportKeyFilter(CacheMessage.KeyFilterRequest request) {
    long nowNanos = clock.readNanos();
    cachedFilters.removeIf(cached -> nowNanos - cached.createdAtNanos() >= MAX_FILTER_AGE_NANOS);
    KeyFilter filter = findCachedFilter(request.slot());
    if (filter == null) {
      filter = createKeyFilter(request.slot());
      cachedFilters.add(new CachedFilter(filter, nowNanos));
    }
    return new CacheMessage.KeyFilterReply(request.callId(), filter);
  }

  private @Nullable KeyFilter findCachedFilter(int slot) {
    for (CachedFilter cached : cachedFilters) {
      KeyFilter filter = cached.filter();
      if (slot >= filter.firstSlot() && slot < filter.firstSlot() + filter.slotCount()) {
        return filter;
      }
    }
    return null;
  }

  /** Halves the range of slots until a filter of the average range is small enough. */
  private KeyFilter createKeyFilter(int requestedSlot) {
    long keyCount = Arrays.stream(sourcedSlots).mapToLong(state::getEntryCount).sum();
    int slotCount = Key.SLOT_COUNT;
    for (; slotCount > 1 && keyCount > KeyFilter.MAX_KEY_COUNT; keyCount /= 2) {
      slotCount /= 2;
    }
    int firstSlot = requestedSlot / slotCount * slotCount;
    int endSlot = firstSlot + slotCount;
    int[] slots =
        Arrays.stream(sourcedSlots).filter(slot -> slot >= firstSlot && slot < endSlot).toArray();
    var filter =
        KeyFilter.createEmpty(
            firstSlot, slotCount, Arrays.stream(slots).map(state::getEntryCount).sum());
    for (int slot : slots) {
      state.addKeys(slot, filter);
    }
    return filter;
  }

  Message exportFences(CacheMessage.SlotFencesRequest request) {
    CacheMessage.SlotFences reply = state.exportFences(request.callId(), request.slot());
    if (reply.appliedPosition() == CacheState.NO_STREAM
        || reply.fences().size() > CacheMessage.SlotFences.MAX_FENCE_COUNT) {
      String detail = "slot=" + request.slot() + " has no stream or too many fences";
      return new ControlMessage.Failure(
          request.callId(), RequestError.of(ErrorCode.UNAVAILABLE, detail));
    }
    return reply;
  }

  Message exportEntries(CacheMessage.SlotEntriesRequest request) {
    var page = new Page();
    int nextCursor = state.exportEntries(request.slot(), request.cursor(), page::addEntry);
    return new CacheMessage.SlotEntries(request.callId(), page.entries, nextCursor);
  }

  private static final class Page {
    private final List<CacheMessage.Entry> entries = new ArrayList<>();
    private int byteCount;

    /** Returns whether the page has room for another entry. */
    boolean addEntry(CacheMessage.Entry entry) {
      byte[] value = entry.answer().value();
      entries.add(entry);
      byteCount += entry.key().getBytes().length + (value == null ? 0 : value.length);
      return byteCount < PAGE_BYTES && entries.size() < CacheMessage.SlotEntries.MAX_ENTRY_COUNT;
    }
  }
}
