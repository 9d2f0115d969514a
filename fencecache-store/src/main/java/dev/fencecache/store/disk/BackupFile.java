package dev.fencecache.store.disk;

import dev.fencecache.store.disk.SnapshotFile.BlockSource;
import dev.fencecache.store.state.SnapshotBlocks;
import dev.fencecache.store.state.SnapshotLoader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the store's data in the frames of a {@link FrameWriter}: a format name, a random id and
 * the blocks of a snapshot.
 */
public record BackupFile(Path path) {
  private static final byte[] FORMAT_NAME =
      "fencecache-backup-1".getBytes(StandardCharsets.US_ASCII);

  /** Creates the file, readable only by its owner. It appears only once it is complete. */
  public void writeBlocks(BlockSource source) throws IOException, InterruptedException {
    Path parent = path.toAbsolutePath().resolveSibling("").toRealPath();
    Path temporaryPath = Files.createTempFile(parent, ".backup-", ".partial");
    // A signal ends the process without the finally block.
    temporaryPath.toFile().deleteOnExit();
    try (var writer = new FrameWriter(temporaryPath, IoMode.BUFFERED)) {
      writer.writeBlock(FORMAT_NAME);
      writer.writeBlock(
          ByteBuffer.allocate(Long.BYTES).putLong(new SecureRandom().nextLong()).array());
      for (byte[] block; (block = source.readBlock(writer.getByteCount())) != null; ) {
        writer.writeBlock(block);
      }
      writer.finishFile();
      Files.move(temporaryPath, path);
      StoreDirectory.syncPath(parent);
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
  }

  /**
   * Makes this backup the data of each of {@code directories}. No data changes until each has a
   * verified copy.
   *
   * @param previousDataName the name under which each directory keeps its previous data
   */
  public void restoreTo(
      List<StoreDirectory> directories, List<String> memberIds, String previousDataName)
      throws IOException, InterruptedException {
    long backupId = 0;
    for (StoreDirectory directory : directories) {
      try (var reader = new Reader(path)) {
        backupId = reader.readBackupId();
        directory.resolveFirstSnapshot().writeTo(directory.getPartialSnapshotPath(), reader);
      } catch (IOException e) {
        for (StoreDirectory staged : directories) {
          Files.deleteIfExists(staged.getPartialSnapshotPath());
        }
        throw e;
      }
    }
    for (StoreDirectory directory : directories) {
      directory.resetData(previousDataName);
      new StartRecordFile(directory).writeStartRecord(StartRecord.ofOrigin(memberIds, backupId));
      directory.publishSnapshot(directory.resolveFirstSnapshot());
    }
  }

  private static final class Reader implements BlockSource, Closeable {
    private final Path path;
    private final FrameReader frames;
    private boolean headerRead;
    private boolean endRead;

    Reader(Path path) throws IOException {
      this.path = path;
      this.frames = new FrameReader(path, IoMode.BUFFERED);
    }

    long readBackupId() throws IOException {
      try {
        if (Arrays.equals(frames.readBlock(), FORMAT_NAME)) {
          return ByteBuffer.wrap(frames.readBlock()).getLong();
        }
      } catch (DamagedDataException e) {
        throw new IllegalArgumentException(describeWrongFormat(), e);
      }
      throw new IllegalArgumentException(describeWrongFormat());
    }

    @Override
    public byte @Nullable [] readBlock(long writtenBytes) throws IOException {
      if (endRead) {
        return null;
      }
      byte[] block = frames.readBlock();
      if (headerRead) {
        endRead = SnapshotBlocks.isLastBlock(block);
      } else {
        // Throws if a later release wrote the snapshot.
        var _ = new SnapshotLoader(block);
        headerRead = true;
      }
      return block;
    }

    @Override
    public void close() throws IOException {
      frames.close();
    }

    private String describeWrongFormat() {
      return "file="
          + path
          + " was not written by `fencecache backup`; if it is compressed, decompress it first";
    }
  }
}
