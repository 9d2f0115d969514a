package dev.fencecache.server.cache;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import java.util.ArrayList;
import java.util.List;

/** Builds the replies to another node's {@link PeerRefill}. */
final class SlotExporter {
  // Small enough that building or storing a page does not delay clients' reads noticeably.
  private static final int PAGE_BYTES = 64 * 1024;

  private final CacheState state;

  SlotExporter(CacheState state) {
    this.state = state;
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
