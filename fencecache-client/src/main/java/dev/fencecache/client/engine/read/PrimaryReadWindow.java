package dev.fencecache.client.engine.read;

/**
 * Bounds the reads in progress at an overloaded primary. A backoff starts only with a refusal, so
 * an origin that is too busy to refuse promptly would otherwise receive every read. Each answer
 * widens the window and each refusal narrows it, so about half of the reads are useful. Confined to
 * the event loop.
 */
final class PrimaryReadWindow {
  private static final int MIN_SIZE = 16;
  private static final int MAX_SIZE = 65_536;

  private int size = MAX_SIZE;
  private int readCount;

  boolean isFull() {
    return readCount >= size;
  }

  void startRead() {
    readCount++;
  }

  void finishRead(boolean refused) {
    size =
        refused ? Math.max(MIN_SIZE, Math.min(size, readCount) - 1) : Math.min(MAX_SIZE, size + 1);
    readCount--;
  }
}
