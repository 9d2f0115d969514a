package dev.fencecache.store.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the files of the Ratis log before Ratis opens them. Ratis fails on an entry that a crash
 * left half-written in preallocated space, and its errors do not tell damage from other causes.
 *
 * <pre>segment = "RaftLog1" (length:varint entry crc32c:int32)* zeroes</pre>
 */
final class LogVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(LogVerifier.class);
  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
  private static final Pattern TERM_PROPERTY = Pattern.compile("(?m)^term=\\d{1,18}$");

  private record IntactPrefix(int byteCount, int entryCount) {}

  private LogVerifier() {}

  /** Checks that the log continues from {@code snapshotIndex}, and truncates a torn last entry. */
  static void verifyLog(Path logDirectory, long snapshotIndex) throws IOException {
    List<LogSegment> segments = DataDirectory.listSegments(logDirectory);
    Path termFile = logDirectory.resolve("raft-meta");
    if (snapshotIndex >= 0 || !segments.isEmpty() || Files.exists(termFile)) {
      verifyTermFile(termFile);
    }
    long nextIndex = snapshotIndex + 1;
    boolean first = true;
    for (LogSegment segment : segments) {
      long endIndex =
          segment.endIndex() < snapshotIndex
              ? segment.endIndex()
              : segment.startIndex() + verifySegment(segment) - 1;
      if (endIndex < snapshotIndex) {
        // A crash interrupted its purge, and a gap may follow it.
        Files.delete(segment.path());
      } else if (first ? segment.startIndex() > nextIndex : segment.startIndex() != nextIndex) {
        throw new DamagedDataException(segment.path(), "expected start_index=" + nextIndex);
      } else {
        nextIndex = endIndex + 1;
        first = false;
      }
    }
  }

  private static void verifyTermFile(Path file) throws IOException {
    if (!Files.exists(file)
        || !TERM_PROPERTY.matcher(Files.readString(file, StandardCharsets.ISO_8859_1)).find()) {
      throw new DamagedDataException(file, "it is missing or has no term");
    }
  }

  /** Returns the number of entries. */
  private static int verifySegment(LogSegment segment) throws IOException {
    byte[] bytes = Files.readAllBytes(segment.path());
    IntactPrefix prefix = findIntactPrefix(bytes);
    boolean hasInvalidTail =
        IntStream.range(prefix.byteCount, bytes.length).anyMatch(offset -> bytes[offset] != 0);
    if (segment.endIndex() != LogSegment.OPEN
        && (hasInvalidTail || segment.startIndex() + prefix.entryCount != segment.endIndex() + 1)) {
      throw new DamagedDataException(
          segment.path(), "no valid entry at offset=" + prefix.byteCount);
    }
    if (hasInvalidTail) {
      // If the cause was not a crash, the result is an old disk, which the start-up gate covers.
      LOG.warn("Truncating {} at the invalid entry at offset={}", segment.path(), prefix.byteCount);
      try (FileChannel channel = FileChannel.open(segment.path(), StandardOpenOption.WRITE)) {
        channel.truncate(prefix.byteCount).force(true);
      }
    } else if (segment.endIndex() == LogSegment.OPEN) {
      // Ratis takes every entry that it finds for durable, but a killed process may not have
      // synced.
      DataDirectory.syncPath(segment.path());
    }
    return prefix.entryCount;
  }

  private static IntactPrefix findIntactPrefix(byte[] bytes) throws IOException {
    if (!Arrays.equals(Arrays.copyOf(bytes, HEADER.length), HEADER)) {
      return new IntactPrefix(0, 0);
    }
    int offset = HEADER.length;
    for (int entryCount = 0; ; entryCount++) {
      int size = measureEntry(bytes, offset);
      if (size == 0) {
        return new IntactPrefix(offset, entryCount);
      }
      offset += size;
    }
  }

  /** Returns the size of the valid entry at {@code offset}, or 0 if there is none. */
  private static int measureEntry(byte[] bytes, int offset) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
    try {
      input.skipRawBytes(input.readRawVarint32());
      var checksum = new CRC32C();
      checksum.update(bytes, offset, input.getTotalBytesRead());
      int storedChecksum = ByteBuffer.wrap(input.readRawBytes(Integer.BYTES)).getInt();
      return storedChecksum == (int) checksum.getValue() ? input.getTotalBytesRead() : 0;
    } catch (InvalidProtocolBufferException e) {
      return 0;
    }
  }
}
