package dev.fencecache.store.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Writes a file as frames {@code length:int32 block crc32c:int32}. Each checksum covers all blocks
 * so far, so a missing or reordered frame is detected too. Not thread-safe.
 */
final class FrameWriter implements Closeable {
  private final AlignedFileWriter output;
  private final CRC32C checksum = new CRC32C();

  FrameWriter(Path path, IoMode mode) throws IOException {
    output = new AlignedFileWriter(path, mode);
  }

  long getByteCount() throws IOException {
    return output.getByteCount();
  }

  void writeBlock(byte[] block) throws IOException {
    checksum.update(block);
    output.writeInt(block.length);
    output.writeBytes(block);
    output.writeInt((int) checksum.getValue());
  }

  /** Makes the whole file durable. Nothing may be written afterwards. */
  void finishFile() throws IOException {
    output.finishFile();
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
