package dev.fencecache.store.disk;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Identifies what a member knows: the recorded starts, its term and vote, and its log. */
public final class DirectoryDigest {
  /** The last entry identifies a log, and the open segment can be empty. */
  private static final int SEGMENT_COUNT = 2;

  private static final int READ_BYTES = 64 * 1024;

  private DirectoryDigest() {}

  /** Returns the digest of a directory that Ratis does not have open. */
  public static byte[] computeDigest(StoreDirectory directory) throws IOException {
    long snapshotIndex = directory.findLatestSnapshot().map(SnapshotFile::index).orElse(-1L);
    HashStream64 hash = Hashing.komihash5_0().hashStream().putLong(snapshotIndex);
    hashFile(directory.getGroupDirectory().resolve(StartRecordFile.FILE_NAME), hash);
    hashFile(directory.getLogDirectory().resolve(LogVerifier.TERM_FILE_NAME), hash);
    // A start deletes the segments that precede the snapshot.
    List<LogSegment> segments =
        directory.listSegments().reversed().stream()
            .filter(segment -> segment.endIndex() >= snapshotIndex)
            .limit(SEGMENT_COUNT)
            .toList();
    for (LogSegment segment : segments) {
      hashFile(segment.path(), hash);
    }
    return ByteBuffer.allocate(Long.BYTES).putLong(hash.getAsLong()).array();
  }

  private static void hashFile(Path file, HashStream64 hash) throws IOException {
    if (Files.notExists(file)) {
      return;
    }
    hash.putString(file.getFileName().toString());
    byte[] buffer = new byte[READ_BYTES];
    InputStream input = Files.newInputStream(file);
    try (input) {
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        hash.putBytes(buffer, 0, length);
      }
    } catch (IOException e) {
      throw DamagedDataException.classifyReadFailure(file, e);
    }
  }
}
