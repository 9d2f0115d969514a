package dev.fencecache.store.disk;

import java.io.IOException;
import java.nio.file.Files;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries to send to a member. Those far behind the commit index come straight from their
 * files. Ratis would load each segment into its cache, often evict that one first and reload it,
 * and meanwhile keep newer segments until they fill the heap. Not thread-safe.
 */
public final class LogReader {
  private final RaftLog log;
  private final StoreDirectory directory;
  private final int cachedEntryCount;
  private SegmentReader reader = new SegmentReader();
  private @Nullable LogSegment segment;
  private long nextIndex;

  /** Leaves the last {@code cachedEntryCount} committed entries, and all later ones, to Ratis. */
  public LogReader(RaftLog log, StoreDirectory directory, int cachedEntryCount) {
    this.log = log;
    this.directory = directory;
    this.cachedEntryCount = cachedEntryCount;
  }

  /** Returns null if the log has no entry at {@code index}. A decreasing index rereads a file. */
  public @Nullable LogEntryProto readEntry(long index) throws IOException {
    if (index < log.getLastCommittedIndex() - cachedEntryCount) {
      LogEntryProto entry = readFromClosedSegment(index);
      if (entry != null && TermIndex.valueOf(entry).equals(log.getTermIndex(index))) {
        return entry;
      }
    } else if (segment != null && index > log.getLastCommittedIndex()) {
      // The member has caught up, so the buffer is released.
      segment = null;
      reader = new SegmentReader();
    }
    try {
      return log.get(index);
    } catch (RaftLogIOException e) {
      // Ratis fails in the same way if a purge has deleted the segment meanwhile.
      throw index < log.getStartIndex() || Thread.currentThread().isInterrupted()
          ? e
          : new DamagedDataException(directory.getLogDirectory(), e.toString());
    }
  }

  private @Nullable LogEntryProto readFromClosedSegment(long index) throws IOException {
    if (segment == null
        || index < Math.max(segment.startIndex(), nextIndex - 1)
        || index > segment.endIndex()
        || (segment.endIndex() == LogSegment.OPEN && Files.notExists(segment.path()))) {
      openSegment(index);
    }
    if (segment == null || segment.endIndex() == LogSegment.OPEN) {
      return null;
    }
    for (; nextIndex <= index; nextIndex++) {
      if (!reader.advanceEntry()) {
        return null;
      }
    }
    return reader.copyEntry();
  }

  private void openSegment(long index) throws IOException {
    segment = null;
    for (LogSegment candidate : directory.listSegments()) {
      if (candidate.startIndex() <= index && index <= candidate.endIndex()) {
        if (candidate.endIndex() != LogSegment.OPEN) {
          reader.openSegment(candidate.path(), Math.toIntExact(Files.size(candidate.path())));
        }
        segment = candidate;
        nextIndex = candidate.startIndex();
        return;
      }
    }
  }
}
