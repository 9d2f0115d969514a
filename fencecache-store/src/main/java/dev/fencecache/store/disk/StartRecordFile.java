package dev.fencecache.store.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Stores a member's {@link StartRecord} beside its log, as one frame of {@link FrameWriter}.
 *
 * <pre>(idLength:int16 memberId startCount:int16 startId:int64*)*</pre>
 */
public final class StartRecordFile {
  static final String FILE_NAME = "starts";

  private static final int VERSION_1_SNAPSHOT_HISTORY_ID_OFFSET = 1;
  private static final int VERSION_1_ENTRY_HISTORY_ID_OFFSET = 9;

  private final StoreDirectory directory;
  private final Path path;

  public StartRecordFile(StoreDirectory directory) {
    this.directory = directory;
    this.path = directory.getGroupDirectory().resolve(FILE_NAME);
  }

  /** A directory of format version 1 has no such file, and its history id is its only start. */
  public StartRecord readStartRecord(List<String> memberIds) throws IOException {
    if (Files.notExists(path)) {
      OptionalLong historyId = findVersion1HistoryId();
      return historyId.isEmpty()
          ? StartRecord.EMPTY
          : StartRecord.ofOrigin(memberIds, historyId.getAsLong());
    }
    try (var reader = new FrameReader(path, IoMode.BUFFERED)) {
      return StartRecord.decode(reader.readBlock());
    }
  }

  /** Replaces the file atomically and durably. */
  public void writeStartRecord(StartRecord startRecord) throws IOException {
    if (Files.notExists(path)) {
      Files.createDirectories(directory.getGroupDirectory());
      directory.syncParentDirectories();
    }
    StoreDirectory.replaceFile(path, startRecord.encode());
  }

  private OptionalLong findVersion1HistoryId() throws IOException {
    Optional<SnapshotFile> snapshot = directory.findLatestSnapshot();
    if (snapshot.isPresent()) {
      try (var reader = new FrameReader(snapshot.get().path(), IoMode.BUFFERED)) {
        // The header follows the name.
        reader.readBlock();
        return OptionalLong.of(
            ByteBuffer.wrap(reader.readBlock()).getLong(VERSION_1_SNAPSHOT_HISTORY_ID_OFFSET));
      }
    }
    var reader = new SegmentReader();
    for (LogSegment segment : directory.listSegments()) {
      reader.openSegment(segment.path(), Math.toIntExact(Files.size(segment.path())));
      while (reader.advanceEntry()) {
        LogEntryProto entry = reader.parseEntry();
        if (entry.hasStateMachineLogEntry()) {
          byte[] data = entry.getStateMachineLogEntry().getLogData().toByteArray();
          return OptionalLong.of(ByteBuffer.wrap(data).getLong(VERSION_1_ENTRY_HISTORY_ID_OFFSET));
        }
      }
    }
    return OptionalLong.empty();
  }
}
