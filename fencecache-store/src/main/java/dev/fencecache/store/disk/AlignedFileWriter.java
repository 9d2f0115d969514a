package dev.fencecache.store.disk;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes a new file in the aligned transfers that direct I/O requires. Each goes to the disk at
 * once, because one large sync at the end would delay the log's syncs. Not thread-safe.
 */
final class AlignedFileWriter implements Closeable {
  private static final int TRANSFER_BYTES = 512 * 1024;

  /** A direct write still leaves its data in the device's cache. */
  private static final int DIRECT_SYNC_INTERVAL_BYTES = 8 * TRANSFER_BYTES;

  private final Arena arena = Arena.ofConfined();
  private final ByteBuffer buffer;
  private final FileChannel channel;
  private final int syncIntervalBytes;

  AlignedFileWriter(Path file, IoMode mode) throws IOException {
    channel = mode.openChannel(Files.write(file, new byte[0]), StandardOpenOption.WRITE);
    buffer = IoMode.allocateBuffer(arena, TRANSFER_BYTES);
    syncIntervalBytes = mode == IoMode.DIRECT ? DIRECT_SYNC_INTERVAL_BYTES : TRANSFER_BYTES;
  }

  long getByteCount() throws IOException {
    return channel.position() + buffer.position();
  }

  void writeInt(int value) throws IOException {
    writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
  }

  void writeBytes(byte[] bytes) throws IOException {
    for (int offset = 0; offset < bytes.length; ) {
      int length = Math.min(buffer.remaining(), bytes.length - offset);
      buffer.put(bytes, offset, length);
      offset += length;
      if (!buffer.hasRemaining()) {
        writeBuffer();
        if (channel.position() % syncIntervalBytes == 0) {
          channel.force(false);
        }
      }
    }
  }

  /** Makes the whole file durable. Nothing may be written afterwards. */
  void finishFile() throws IOException {
    long byteCount = getByteCount();
    buffer.put(new byte[Math.floorMod(-byteCount, IoMode.ALIGNMENT_BYTES)]);
    writeBuffer();
    channel.truncate(byteCount).force(true);
  }

  @Override
  public void close() throws IOException {
    arena.close();
    channel.close();
  }

  private void writeBuffer() throws IOException {
    buffer.flip();
    while (buffer.hasRemaining()) {
      channel.write(buffer);
    }
    buffer.clear();
  }
}
