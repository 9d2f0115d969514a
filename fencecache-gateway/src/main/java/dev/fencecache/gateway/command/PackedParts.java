package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.view.ExpandedView;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import java.nio.ByteBuffer;

/**
 * The key and {@code validThrough} of each part of a view, which is all that a second check of the
 * session floors needs. The parts' objects use about 15 times as much heap.
 */
final class PackedParts {
  private static final int HEADER_BYTES = Long.BYTES + Character.BYTES;

  private final long historyId;
  private final ByteBuffer entries;

  /** Requires that all parts of {@code view} are of one history. */
  PackedParts(ExpandedView view) {
    historyId = view.getAnswer().historyId();
    entries = ByteBuffer.allocate(view.sumOverKeys(key -> HEADER_BYTES + key.getBytes().length));
    view.forEachPart(
        (key, part) ->
            entries
                .putLong(part.validThrough())
                .putChar((char) key.getBytes().length)
                .put(key.getBytes()));
  }

  int getByteCount() {
    return entries.capacity();
  }

  /** Returns whether each part still passes the freshness rule. */
  boolean recheckFloors(ClusterClient client, ReadRequirement requirement) {
    entries.rewind();
    while (entries.hasRemaining()) {
      // The part's first check has raised its floor to its validFrom, so that can be 0 here.
      var part = new Answer(historyId, null, Answer.NO_VERSION, 0, entries.getLong());
      var keyBytes = new byte[entries.getChar()];
      entries.get(keyBytes);
      if (!client.recheck(Key.wrap(keyBytes), part, requirement)) {
        return false;
      }
    }
    return true;
  }
}
