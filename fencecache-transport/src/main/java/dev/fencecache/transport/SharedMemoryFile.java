package dev.fencecache.transport;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.util.internal.PlatformDependent;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/**
 * The mapped memory of a {@link SharedMemoryStream}. Only processes of the same user share one, and
 * its name exists only until the second has mapped it. Every method can block.
 */
public record SharedMemoryFile(UUID id, ByteBuffer memory) {
  private static final Path DIRECTORY = Path.of("/dev/shm");
  private static final String NAME_PREFIX = "fencecache-connection-";
  private static final Duration ABANDONED_AGE = Duration.ofMinutes(1);

  static SharedMemoryFile create(UUID id) throws IOException {
    deleteAbandonedFiles();
    File directory = DIRECTORY.toFile();
    if (directory.getUsableSpace() <= directory.getTotalSpace() / 2) {
      throw new IOException("directory=" + DIRECTORY + " is missing or half full");
    }
    try (var channel =
        FileChannel.open(
            resolvePath(id),
            Set.of(CREATE_NEW, READ, WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      // A page that was first allocated through the mapping would raise SIGBUS if memory ran out.
      ByteBuffer zeros = ByteBuffer.allocate(SharedMemoryStream.MEMORY_BYTES / 16);
      while (channel.position() < SharedMemoryStream.MEMORY_BYTES) {
        channel.write(zeros.clear());
      }
      return mapFile(id, channel);
    } catch (IOException e) {
      Files.deleteIfExists(resolvePath(id));
      throw e;
    }
  }

  /** Maps the file that a peer has created, and removes its name. */
  public static SharedMemoryFile claim(UUID id) throws IOException {
    Path path = resolvePath(id);
    // Another user could truncate the file under the mapping.
    if (!Files.getOwner(path, LinkOption.NOFOLLOW_LINKS)
        .equals(Files.getOwner(Path.of("/proc/self")))) {
      throw new IOException("file=" + path + " belongs to another user");
    }
    try (var channel = FileChannel.open(path, READ, WRITE, LinkOption.NOFOLLOW_LINKS)) {
      Files.delete(path);
      return mapFile(id, channel);
    }
  }

  /** Removes the name. Returns false if the peer has already claimed the file. */
  boolean withdraw() {
    return resolvePath(id).toFile().delete();
  }

  /**
   * Frees the memory, which no thread may access afterwards. Where the JVM does not allow that, the
   * garbage collector frees it.
   */
  public void release() {
    withdraw();
    if (PlatformDependent.hasUnsafe()) {
      try {
        Field unsafe = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
        unsafe.setAccessible(true);
        unsafe
            .getType()
            .getMethod("invokeCleaner", ByteBuffer.class)
            .invoke(unsafe.get(null), memory);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot unmap file_id=" + id, e);
      }
    }
  }

  static Path resolvePath(UUID id) {
    return DIRECTORY.resolve(NAME_PREFIX + id);
  }

  private static SharedMemoryFile mapFile(UUID id, FileChannel channel) throws IOException {
    return new SharedMemoryFile(
        id, channel.map(FileChannel.MapMode.READ_WRITE, 0, SharedMemoryStream.MEMORY_BYTES));
  }

  /** Deletes the files of processes that were killed during an offer. */
  private static void deleteAbandonedFiles() {
    long cutoffMillis = System.currentTimeMillis() - ABANDONED_AGE.toMillis();
    for (File file : Objects.requireNonNullElse(DIRECTORY.toFile().listFiles(), new File[0])) {
      if (file.getName().startsWith(NAME_PREFIX) && file.lastModified() < cutoffMillis) {
        file.delete();
      }
    }
  }
}
