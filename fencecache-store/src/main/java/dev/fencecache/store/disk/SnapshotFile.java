package dev.fencecache.store.disk;

import dev.fencecache.store.state.Snapshot;
import dev.fencecache.store.state.SnapshotBlocks;
import dev.fencecache.store.state.SnapshotLoader;
import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot on disk, as of the log entry {@code (term, index)}.
 *
 * <p>The file has the frames of a {@link FrameWriter}. The first block is the file's name, and the
 * others are those of a {@link Snapshot}.
 */
public record SnapshotFile(Path path, long term, long index, IoMode ioMode) {
  private static final Pattern NAME_PATTERN = Pattern.compile("snapshot-(\\d{1,18})-(\\d{1,18})");

  /** Supplies the blocks of a {@link Snapshot}, and can pace or abort the writing. */
  public interface BlockSource {
    /** Returns the block that follows {@code writtenBytes}, or null after the last one. */
    byte @Nullable [] readBlock(long writtenBytes) throws IOException, InterruptedException;
  }

  static SnapshotFile resolve(Path directory, long term, long index, IoMode ioMode) {
    return new SnapshotFile(
        directory.resolve("snapshot-" + term + "-" + index), term, index, ioMode);
  }

  static Optional<SnapshotFile> parsePath(Path path, IoMode ioMode) {
    Matcher matcher = NAME_PATTERN.matcher(path.getFileName().toString());
    return matcher.matches()
        ? Optional.of(
            new SnapshotFile(
                path, Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)), ioMode))
        : Optional.empty();
  }

  /** Durably writes this file's content to {@code temporaryPath}. */
  public void writeTo(Path temporaryPath, BlockSource source)
      throws IOException, InterruptedException {
    try (var writer = new FrameWriter(temporaryPath, ioMode)) {
      for (byte[] block = encodeName();
          block != null;
          block = source.readBlock(writer.getByteCount())) {
        writer.writeBlock(block);
      }
      writer.finishFile();
    }
  }

  /** Loads the state, verifying every checksum and reporting the growing heap space. */
  public StoreState readState(LongConsumer memoryListener) throws IOException {
    try (var reader = new FrameReader(path, ioMode)) {
      var loader = new SnapshotLoader(readHeader(reader));
      while (!loader.addBlock(reader.readBlock())) {
        memoryListener.accept(loader.getState().estimateMemoryBytes());
      }
      loader.getState().advanceLogIndex(index);
      return loader.getState();
    }
  }

  public int readFormatVersion() throws IOException {
    try (var reader = new FrameReader(path, ioMode)) {
      return SnapshotBlocks.getFormatVersion(readHeader(reader));
    }
  }

  private byte[] readHeader(FrameReader reader) throws IOException {
    if (!Arrays.equals(reader.readBlock(), encodeName())) {
      throw new DamagedDataException(path, "it was written under another name");
    }
    return reader.readBlock();
  }

  private byte[] encodeName() {
    return path.getFileName().toString().getBytes(StandardCharsets.US_ASCII);
  }
}
