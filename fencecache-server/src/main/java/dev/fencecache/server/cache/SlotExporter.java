package dev.fencecache.server.cache;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.KeyFilter;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds the replies to another node's {@link PeerRefill}, and the clients' key filters. */
final class SlotExporter {
  // Small enough that building or storing a page does not delay clients' reads noticeably.
  private static final int PAGE_BYTES = 64 * 1024;

  private final CacheState state;
  private int[] sourcedSlots = {};

  SlotExporter(CacheState state) {
    this.state = state;
  }

  void setSourcedSlots(SlotSet slots) {
    sourcedSlots = slots.toArray();
  }

  /** Halves the range of slots until a filter of the average range is small enough. */
  Message exportKeyFilter(CacheMessage.KeyFilterRequest request) {
    long keyCount = Arrays.stream(sourcedSlots).mapToLong(state::getEntryCount).sum();
    int slotCount = Key.SLOT_COUNT;
    for (; slotCount > 1 && keyCount > KeyFilter.MAX_KEY_COUNT; keyCount /= 2) {
      slotCount /= 2;
    }
    int firstSlot = request.slot() / slotCount * slotCount;
    int endSlot = firstSlot + slotCount;
    int[] slots =
        Arrays.stream(sourcedSlots).filter(slot -> slot >= firstSlot && slot < endSlot).toArray();
    var filter =
        KeyFilter.createEmpty(
            firstSlot, slotCount, Arrays.stream(slots).map(state::getEntryCount).sum());
    for (int slot : slots) {
      state.addKeys(slot, filter);
    }
    return new CacheMessage.KeyFilterReply(request.callId(), filter);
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
