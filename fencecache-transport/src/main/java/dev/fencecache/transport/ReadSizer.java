package dev.fencecache.transport;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Sizes each read of one channel from the previous one. Unlike Netty's adaptive allocator, its
 * limit can change while the channel is open.
 */
final class ReadSizer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int READS_PER_TURN = 2;
  private static final int GROWTH_FACTOR = 4;
  private static final int MIN_READ_BYTES = 4096;
  private static final int MAX_READ_BYTES = 64 * 1024;

  private int maxReadBytes = MAX_READ_BYTES;
  private boolean lastReadFull;

  /** Returns whether the latest read filled its buffer, so the socket probably has more. */
  boolean isLastReadFull() {
    return lastReadFull;
  }

  void setMaxTurnBytes(int byteCount) {
    maxMessagesPerRead(READS_PER_TURN);
    maxReadBytes = Math.min(MAX_READ_BYTES, byteCount / READS_PER_TURN);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public void lastBytesRead(int byteCount) {
        lastReadFull = byteCount == attemptedBytesRead();
        super.lastBytesRead(byteCount);
      }

      @Override
      public int guess() {
        return Math.min(maxReadBytes, Math.max(MIN_READ_BYTES, GROWTH_FACTOR * lastBytesRead()));
      }
    };
  }
}
