package dev.fencecache.gateway.command;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The session's latest write of each key, recorded only while some connection has delayed commits,
 * or commands left after the end of its input. Confined to the event loop.
 */
public final class WriteLog {
  private static final int MAX_KEY_COUNT = 65_536;

  private record Entry(long sequence, @Nullable CommitGate writer) {}

  private final SequencedMap<Long, Entry> entriesByKeyHash = new LinkedHashMap<>();
  private int readerCount;
  private long sequence;
  private long evictedSequence;

  /** Records a key that another gateway has committed. */
  public void recordPeerWrite(long keyHash) {
    recordWrite(keyHash, null);
  }

  /** Starts recording until {@link #removeReader}, and returns the current sequence number. */
  long addReader() {
    readerCount++;
    return sequence;
  }

  void removeReader() {
    if (--readerCount == 0 && !entriesByKeyHash.isEmpty()) {
      entriesByKeyHash.clear();
    }
  }

  void recordWrite(long keyHash, @Nullable CommitGate writer) {
    if (readerCount > (writer != null && writer.isReadingLog() ? 1 : 0)) {
      entriesByKeyHash.putLast(keyHash, new Entry(++sequence, writer));
      if (entriesByKeyHash.size() > MAX_KEY_COUNT) {
        evictedSequence = entriesByKeyHash.sequencedValues().removeFirst().sequence();
      }
    }
  }

  /** Returns whether another connection may have written the key after {@code startSequence}. */
  boolean hasLaterWrite(long keyHash, CommitGate reader, long startSequence) {
    Entry entry = entriesByKeyHash.get(keyHash);
    return entry == null
        ? evictedSequence > startSequence
        : entry.sequence() > startSequence && !reader.equals(entry.writer());
  }
}
