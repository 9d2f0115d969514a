package dev.fencecache.store.disk;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the files of the Ratis log before Ratis opens them. Ratis fails on an entry that a crash
 * left half-written in preallocated space, and its errors do not tell damage from other causes.
 */
final class LogVerifier {
  static final String TERM_FILE_NAME = "raft-meta";

  private static final Logger LOG = LoggerFactory.getLogger(LogVerifier.class);

  /** Suffices for three members that start on one disk. */
  private static final long MIN_FREE_BYTES_FOR_COPY = 128L << 20;

  /** Ratis writes comments and then the sorted properties, with no checksum. */
  private static final Pattern TERM_FILE =
      Pattern.compile("(?:#[^\\r\\n]*\\r?\\n)*term=\\d{1,18}\\r?\\nvotedFor=[\\w.-]*\\r?\\n");

  /** These have no checksum either, and only repeat the configured member ids. */
  private static final List<String> MEMBER_LIST_FILES =
      List.of("raft-meta.conf", "raft-meta.bootstrap");

  /**
   * A segment whose first {@code byteCount} bytes are valid and end with entry {@code endIndex}.
   */
  record VerifiedSegment(Path path, int byteCount, long endIndex) {}

  private LogVerifier() {}

  /**
   * Checks that the log continues from {@code snapshotIndex}, and truncates what a crash left.
   * Returns the segments with later entries.
   */
  static List<VerifiedSegment> verifyLog(Path logDirectory, long snapshotIndex, long freeBytes)
      throws IOException {
    List<LogSegment> segments = StoreDirectory.listSegments(logDirectory);
    Path termFile = logDirectory.resolve(TERM_FILE_NAME);
    if (snapshotIndex >= 0 || !segments.isEmpty() || Files.exists(termFile)) {
      verifyTermFile(termFile);
    }
    for (String name : MEMBER_LIST_FILES) {
      Files.deleteIfExists(logDirectory.resolve(name));
    }
    var reader = new SegmentReader();
    var verified = new ArrayList<VerifiedSegment>();
    long nextIndex = snapshotIndex + 1;
    boolean first = true;
    for (LogSegment segment : segments) {
      long endIndex =
          segment.endIndex() < snapshotIndex
              ? segment.endIndex()
              : segment.startIndex() + verifySegment(segment, reader, freeBytes) - 1;
      if (endIndex < snapshotIndex) {
        // A crash interrupted its purge, and a gap may follow it.
        Files.delete(segment.path());
      } else if (first ? segment.startIndex() > nextIndex : segment.startIndex() != nextIndex) {
        throw new DamagedDataException(segment.path(), "expected start_index=" + nextIndex);
      } else {
        if (endIndex >= nextIndex) {
          verified.add(new VerifiedSegment(segment.path(), reader.getOffset(), endIndex));
        }
        nextIndex = endIndex + 1;
        first = false;
      }
    }
    return verified;
  }

  /**
   * Deletes the segment whose entry at the index of {@code snapshot} has another term, and the
   * segments that continue it. All entries of a segment have one term.
   */
  static void deleteConflictingSegments(Path logDirectory, SnapshotFile snapshot)
      throws IOException {
    List<LogSegment> segments =
        StoreDirectory.listSegments(logDirectory).stream()
            .filter(segment -> segment.endIndex() >= snapshot.index())
            .toList();
    LogSegment first =
        segments.stream()
            .filter(segment -> segment.startIndex() <= snapshot.index())
            .reduce((_, last) -> last)
            .orElse(null);
    if (first == null || readTerm(first).orElse(snapshot.term()) == snapshot.term()) {
      return;
    }
    segments = segments.subList(segments.indexOf(first), segments.size());
    boolean continuesSnapshot =
        first.endIndex() == snapshot.index()
            && segments.size() > 1
            && readTerm(segments.get(1)).orElse(snapshot.term()) >= snapshot.term();
    for (LogSegment segment : continuesSnapshot ? List.of(first) : segments.reversed()) {
      LOG.warn("Deleting {}, whose entries {} has overwritten", segment.path(), snapshot.path());
      Files.delete(segment.path());
      StoreDirectory.syncPath(logDirectory);
    }
  }

  private static OptionalLong readTerm(LogSegment segment) throws IOException {
    var reader = new SegmentReader();
    reader.openSegment(segment.path(), Math.toIntExact(Files.size(segment.path())));
    return reader.advanceEntry()
        ? OptionalLong.of(reader.parseEntry().getTerm())
        : OptionalLong.empty();
  }

  private static void verifyTermFile(Path file) throws IOException {
    if (!Files.exists(file) || !TERM_FILE.matcher(readTermFile(file)).matches()) {
      throw new DamagedDataException(file, "it is missing or has no term and vote");
    }
  }

  private static String readTermFile(Path file) throws IOException {
    InputStream input = Files.newInputStream(file);
    try (input) {
      return new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw DamagedDataException.classifyReadFailure(file, e);
    }
  }

  /** Returns the number of entries. */
  private static int verifySegment(LogSegment segment, SegmentReader reader, long freeBytes)
      throws IOException {
    reader.openSegment(segment.path(), Math.toIntExact(Files.size(segment.path())));
    int entryCount = 0;
    while (segment.startIndex() + entryCount <= segment.endIndex() && reader.advanceEntry()) {
      entryCount++;
    }
    if (segment.endIndex() != LogSegment.OPEN
        && segment.startIndex() + entryCount <= segment.endIndex()) {
      throw new DamagedDataException(
          segment.path(), "no valid entry at offset=" + reader.getOffset());
    }
    if (reader.hasUnreadData()) {
      // A crash can tear the open segment's last entry, or undo a truncation, which Ratis does not
      // sync. With any other cause the result is an old disk, which the start-up gate covers.
      LOG.warn(
          "Truncating {} after its last entry at offset={}", segment.path(), reader.getOffset());
      try (FileChannel channel = FileChannel.open(segment.path(), StandardOpenOption.WRITE)) {
        channel.truncate(reader.getOffset()).force(true);
      }
    }
    if (segment.endIndex() == LogSegment.OPEN) {
      if (freeBytes >= MIN_FREE_BYTES_FOR_COPY) {
        rewriteSegment(segment.path(), reader);
      } else {
        rewriteInPlace(segment.path(), reader);
      }
    }
    return entryCount;
  }

  /**
   * Ratis takes every entry that it finds for durable, but the previous run may not have synced.
   * Another sync is insufficient: after a failed one, Linux marks the unwritten pages as clean.
   */
  private static void rewriteSegment(Path segment, SegmentReader reader) throws IOException {
    Path copy = segment.resolveSibling("segment.partial");
    Files.deleteIfExists(copy);
    try (var file = new RandomAccessFile(copy.toFile(), "rw")) {
      file.write(reader.copyReadBytes());
      file.setLength(Files.size(segment));
      file.getChannel().force(true);
    } catch (IOException e) {
      Files.deleteIfExists(copy);
      throw e;
    }
    Files.move(copy, segment, StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * Like {@link #rewriteSegment}, but needs no free space. The write is direct, because a failed
   * sync can also leave the page cache with a wrong block mapping. A torn write changes no byte.
   */
  private static void rewriteInPlace(Path segment, SegmentReader reader) throws IOException {
    int alignedBytes =
        Math.ceilDiv(reader.getOffset(), IoMode.ALIGNMENT_BYTES) * IoMode.ALIGNMENT_BYTES;
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = IoMode.DIRECT.openChannel(segment, StandardOpenOption.WRITE)) {
      long fileBytes = channel.size();
      ByteBuffer buffer = IoMode.allocateBuffer(arena, alignedBytes).put(0, reader.copyReadBytes());
      while (buffer.hasRemaining()) {
        channel.write(buffer);
      }
      channel.truncate(fileBytes).force(true);
    }
  }
}
