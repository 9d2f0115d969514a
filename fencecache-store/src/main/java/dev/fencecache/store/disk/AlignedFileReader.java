package dev.fencecache.store.disk;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Reads a file in the aligned transfers that direct I/O requires. Not thread-safe. */
final class AlignedFileReader implements Closeable {
  private static final int TRANSFER_BYTES = 2 * 1024 * 1024;

  private final Arena arena = Arena.ofConfined();
  private final ByteBuffer buffer;
  private final Path file;
  private final FileChannel channel;

  AlignedFileReader(Path file, IoMode mode) throws IOException {
    this.file = file;
    channel = mode.openChannel(file, StandardOpenOption.READ);
    buffer = IoMode.allocateBuffer(arena, TRANSFER_BYTES).limit(0);
  }

  int readInt() throws IOException {
    return ByteBuffer.wrap(readBytes(Integer.BYTES)).getInt();
  }

  /** Returns the next {@code byteCount} bytes, or throws {@link DamagedDataException}. */
  byte[] readBytes(int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    for (int offset = 0; offset < byteCount; ) {
      if (!buffer.hasRemaining()) {
        fillBuffer();
      }
      int length = Math.min(buffer.remaining(), byteCount - offset);
      buffer.get(bytes, offset, length);
      offset += length;
    }
    return bytes;
  }

  @Override
  public void close() throws IOException {
    arena.close();
    channel.close();
  }

  private void fillBuffer() throws IOException {
    try {
      // A direct read at an unaligned end of file fails instead of returning -1.
      if (channel.position() >= channel.size() || channel.read(buffer.clear()) < 0) {
        throw new EOFException("it ends before the last block");
      }
    } catch (IOException e) {
      throw DamagedDataException.classifyReadFailure(file, e);
    }
    buffer.flip();
  }
}
