package dev.fencecache.launcher.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.gateway.Listener;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.HostGatewayConfig;
import dev.fencecache.launcher.process.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.GroupPrincipal;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipalNotFoundException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of a host gateway's Unix sockets, with a lock that one process holds until it can
 * send no further reply. The holder replaces the sockets of a killed predecessor.
 */
final class SocketDirectory implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketDirectory.class);

  /** The size of {@code sun_path} on macOS, less its terminator. Linux allows 4 more. */
  private static final int MAX_PATH_BYTES = 103;

  private static final int FILE_TYPE_MASK = 0xf000;
  private static final int SOCKET_FILE_TYPE = 0xc000;

  private final HostGatewayConfig.UnixSockets config;
  private final Path directory;
  private final @Nullable GroupPrincipal group;
  private final FileChannel lockFile;
  private final Map<Path, Object> fileKeys = new HashMap<>();

  /** Creates the directory if it is absent, and checks {@code config}. */
  SocketDirectory(HostGatewayConfig.UnixSockets config) throws IOException {
    this.config = config;
    directory = config.directory().toAbsolutePath();
    for (Listener.Protocol protocol : Listener.Protocol.values()) {
      checkSocketFile(getSocketFile(protocol));
    }
    group = config.group() == null ? null : findGroup(config.group());
    createDirectory(directory);
    lockFile =
        FileChannel.open(
            directory.resolve("gateway.lock"),
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS),
            // A user who could read the file could hold a shared lock on it.
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /**
   * Waits until no other gateway uses the directory, or throws {@link IOException}. Returns whether
   * one held the lock.
   */
  boolean acquireLock(Duration timeout) throws IOException {
    boolean hasPredecessor = !tryLock();
    if (hasPredecessor) {
      LOGGER.info(
          "Ready to take over; waiting for the gateway of socket_dir={} to stop", directory);
      if (!Polling.waitUntil(timeout, this::tryLock)) {
        throw new IOException(
            "another gateway uses --socket-dir=%s, and did not stop within --start-timeout=%d"
                .formatted(directory, timeout.toSeconds()));
      }
    }
    if (hasLiveSocket(timeout)) {
      throw new IOException(
          "another gateway serves --socket-dir=%s, although its gateway.lock is gone; stop it before you start this one"
              .formatted(directory));
    }
    return hasPredecessor;
  }

  /** A killed process's socket can still accept a connection, but then resets it. */
  private boolean hasLiveSocket(Duration timeout) {
    try (var channel =
        SocketChannel.open(UnixDomainSocketAddress.of(getSocketFile(Listener.Protocol.RESP)))) {
      channel.write(UTF_8.encode("*1\r\n$4\r\nPING\r\n"));
      try (var selector = Selector.open()) {
        channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
        selector.select(timeout.toMillis());
      }
      return channel.read(ByteBuffer.allocate(1)) >= 0;
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Calls {@code binder} with a private path, sets the socket's permissions, and only then moves it
   * to its public path. Requires the lock.
   */
  void bindSocket(Listener.Protocol protocol, Consumer<SocketAddress> binder) throws IOException {
    // This path is no longer than the public one.
    Path privateDirectory = directory.resolve(".new");
    Path privateFile = privateDirectory.resolve(formatName(protocol));
    FileOperations.deleteRecursively(privateDirectory);
    Files.createDirectory(
        privateDirectory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    try {
      binder.accept(UnixDomainSocketAddress.of(privateFile));
      if (group != null) {
        Files.getFileAttributeView(privateFile, PosixFileAttributeView.class).setGroup(group);
      }
      Files.setAttribute(privateFile, "unix:mode", Integer.parseInt(config.mode(), 8));
      fileKeys.put(getSocketFile(protocol), readFileKey(privateFile));
      Files.move(privateFile, getSocketFile(protocol), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      FileOperations.deleteRecursively(privateDirectory);
    }
  }

  /** Deletes the sockets that this process has bound, and releases the lock. */
  @Override
  public void close() throws IOException {
    try (lockFile) {
      for (Map.Entry<Path, Object> bound : fileKeys.entrySet()) {
        if (Files.exists(bound.getKey()) && readFileKey(bound.getKey()).equals(bound.getValue())) {
          Files.deleteIfExists(bound.getKey());
        }
      }
      fileKeys.clear();
    }
  }

  /** The time tells a file from a later one that reuses its inode. */
  private static Object readFileKey(Path file) throws IOException {
    return Files.readAttributes(file, "fileKey,lastModifiedTime");
  }

  private Path getSocketFile(Listener.Protocol protocol) {
    return directory.resolve(formatName(protocol) + ".sock");
  }

  private boolean tryLock() {
    try {
      return lockFile.tryLock() != null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The sockets' own mode decides who connects, whatever the umask is. */
  private static void createDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      createDirectory(path.resolveSibling(""));
      Files.setPosixFilePermissions(
          Files.createDirectories(path), PosixFilePermissions.fromString("rwxr-xr-x"));
    }
  }

  private static String formatName(Listener.Protocol protocol) {
    return protocol.name().toLowerCase(Locale.ROOT);
  }

  private static void checkSocketFile(Path file) throws IOException {
    if (file.toString().getBytes(UTF_8).length > MAX_PATH_BYTES) {
      throw new IllegalArgumentException(
          "socket path=%s exceeds %d bytes; use a shorter --socket-dir"
              .formatted(file, MAX_PATH_BYTES));
    }
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)
        && ((int) Files.getAttribute(file, "unix:mode", LinkOption.NOFOLLOW_LINKS) & FILE_TYPE_MASK)
            != SOCKET_FILE_TYPE) {
      throw new IllegalArgumentException(
          "path=" + file + " exists and is not a socket; move it, or use another --socket-dir");
    }
  }

  private GroupPrincipal findGroup(String name) throws IOException {
    try {
      return directory
          .getFileSystem()
          .getUserPrincipalLookupService()
          .lookupPrincipalByGroupName(name);
    } catch (UserPrincipalNotFoundException e) {
      throw new IllegalArgumentException("--socket-group=" + name + " does not exist", e);
    }
  }
}
