package dev.fencecache.server.cache;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage.Fence;
import dev.fencecache.core.message.CacheMessage.RecentFences;
import dev.fencecache.core.message.CacheMessage.RecentFencesRequest;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds the reply to one {@link RecentFencesRequest}. */
final class RecentFenceExporter implements FenceTable.Visitor {
  private static final RequestError TOO_MANY_FENCES_ERROR =
      RequestError.of(
          ErrorCode.TRUNCATED,
          "the slots have more than max_fence_count="
              + RecentFences.MAX_FENCE_COUNT
              + " recent fences");

  private final RecentFencesRequest request;
  private final long[] positions;
  private final List<Fence> fences = new ArrayList<>();

  private RecentFenceExporter(RecentFencesRequest request) {
    this.request = request;
    this.positions = new long[request.slots().length];
  }

  static Message createReply(RecentFencesRequest request, CacheState state, FenceTable table) {
    var exporter = new RecentFenceExporter(request);
    long lowestAfter = Long.MAX_VALUE;
    for (int index = 0; index < exporter.positions.length; index++) {
      int slot = request.slots()[index];
      long after = request.afterPositions()[index];
      long position = state.getAppliedPosition(slot);
      boolean available =
          position != CacheState.NO_STREAM
              && position >= request.minPosition()
              && table.getFenceFloor(slot) <= after;
      exporter.positions[index] = available ? position : RecentFences.DECLINED;
      lowestAfter = available ? Math.min(lowestAfter, after) : lowestAfter;
    }
    return table.visitFencesAfter(lowestAfter, exporter)
        ? new RecentFences(request.callId(), exporter.positions, exporter.fences)
        : new ControlMessage.Failure(request.callId(), TOO_MANY_FENCES_ERROR);
  }

  @Override
  public boolean visitFence(long keyHash, long position) {
    int index = Arrays.binarySearch(request.slots(), Key.computeSlot(keyHash));
    if (index >= 0
        && positions[index] != RecentFences.DECLINED
        && position > request.afterPositions()[index]) {
      fences.add(new Fence(keyHash, position));
    }
    return fences.size() <= RecentFences.MAX_FENCE_COUNT;
  }
}
