package dev.fencecache.store.disk;

import dev.fencecache.core.data.Limits;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Reads and verifies the blocks of a {@link FrameWriter}. Not thread-safe. */
final class FrameReader implements Closeable {
  private final Path path;
  private final AlignedFileReader input;
  private final CRC32C checksum = new CRC32C();
  private long byteCount;

  FrameReader(Path path, IoMode mode) throws IOException {
    this.path = path;
    try {
      this.input = new AlignedFileReader(path, mode);
    } catch (NoSuchFileException e) {
      throw new DamagedDataException(path, "it is missing");
    }
  }

  /** Returns the length of the frames that have been read. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns the checksum of the last frame that has been read. */
  int getChecksum() {
    return (int) checksum.getValue();
  }

  /** Returns the next block, or throws {@link DamagedDataException} if there is no valid one. */
  byte[] readBlock() throws IOException {
    int length = input.readInt();
    if (length <= 0 || length > Limits.MAX_TRANSACTION_BYTES) {
      throw new DamagedDataException(path, "block_bytes=" + length + " is out of range");
    }
    byte[] block = input.readBytes(length);
    checksum.update(block);
    if (input.readInt() != (int) checksum.getValue()) {
      throw new DamagedDataException(path, "a block fails its checksum");
    }
    byteCount += length + 2L * Integer.BYTES;
    return block;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
