package dev.fencecache.server.cache;

/**
 * One slot's gap-free stream: every write to the slot in {@code (streamStart, appliedPosition]} has
 * been applied as an invalidation.
 */
final class SlotStream {
  private long streamStart;
  private long appliedPosition;

  SlotStream(long streamStart) {
    this.streamStart = streamStart;
    this.appliedPosition = streamStart;
  }

  long getAppliedPosition() {
    return appliedPosition;
  }

  void advanceThrough(long position) {
    appliedPosition = Math.max(appliedPosition, position);
  }

  void rewindTo(long position) {
    streamStart = Math.min(streamStart, position);
    appliedPosition = Math.min(appliedPosition, position);
  }

  /** Returns how far an entry that was stored with {@code validThrough} is proven now. */
  long extendValidThrough(long validThrough) {
    // An entry from before streamStart can have missed a write that this stream never delivered.
    return validThrough >= streamStart ? Math.max(validThrough, appliedPosition) : validThrough;
  }
}
