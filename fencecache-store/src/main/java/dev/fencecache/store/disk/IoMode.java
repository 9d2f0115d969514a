package dev.fencecache.store.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether snapshot files pass through the page cache. The files are the same in both modes. */
public enum IoMode {
  /** A restarted process need not wait for the disk. */
  BUFFERED,
  /** Saves memory of the file's size, and the processor time to fill it. */
  DIRECT;

  /** The address, file offset and length of every transfer are multiples of this. */
  static final int ALIGNMENT_BYTES = 4096;

  private static final Logger LOG = LoggerFactory.getLogger(IoMode.class);

  /** Opens an existing file, with buffering if its file system does not support this mode. */
  FileChannel openChannel(Path file, OpenOption access) throws IOException {
    if (this == DIRECT) {
      try {
        if (ALIGNMENT_BYTES % Files.getFileStore(file).getBlockSize() == 0) {
          return FileChannel.open(file, access, findDirectOption());
        }
      } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
        LOG.debug("Cannot open file={} for direct I/O", file, e);
      }
    }
    return FileChannel.open(file, access);
  }

  /** A confined arena is outside the JVM's direct memory limit, which network buffers can reach. */
  static ByteBuffer allocateBuffer(Arena confinedArena, int byteCount) {
    return confinedArena.allocate(byteCount, ALIGNMENT_BYTES).asByteBuffer();
  }

  /** The option belongs to the optional module {@code jdk.unsupported}. */
  private static OpenOption findDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }
}
