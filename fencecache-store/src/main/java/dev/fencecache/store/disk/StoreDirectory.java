package dev.fencecache.store.disk;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/**
 * The files of a primary group member, locked against other processes.
 *
 * <pre>
 * lock
 * snapshot.partial            a snapshot being written
 * snapshot.retired            a snapshot being deleted
 * data.retired/               a log and a snapshot being deleted
 * raft/GROUP_ID/starts        the recorded starts of the members
 * raft/GROUP_ID/current/      log segments, term and vote
 * raft/GROUP_ID/sm/           the latest snapshot
 * raft/GROUP_ID/tmp/          a snapshot being received
 * damaged/                    the data that was last discarded
 * diverged-N/                 data whose state differed from the leader's
 * </pre>
 */
public final class StoreDirectory implements Closeable {
  /** The id of the Raft group, after which Ratis names its directory. */
  public static final UUID GROUP_ID = new UUID(0, 1);

  private static final String RAFT_DIRECTORY_NAME = "raft";

  private final Path root;
  private final Path groupDirectory;
  private final IoMode snapshotIoMode;
  private final FileChannel lockFile;

  /** Creates the directory if needed, closes it to other users, and locks it. */
  public StoreDirectory(Path path, IoMode snapshotIoMode) throws IOException {
    this.snapshotIoMode = snapshotIoMode;
    root = path.toAbsolutePath().normalize();
    groupDirectory = Files.createDirectories(getRaftDirectory()).resolve(GROUP_ID.toString());
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
    lockFile =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException("directory=" + root + " is in use by another process");
    }
  }

  /** Returns whether a member or a restore has used the directory at {@code path}. */
  public static boolean isCreated(Path path) {
    return Files.exists(path.resolve(RAFT_DIRECTORY_NAME));
  }

  public Path getRaftDirectory() {
    return root.resolve(RAFT_DIRECTORY_NAME);
  }

  public Path getPartialSnapshotPath() {
    return root.resolve("snapshot.partial");
  }

  public Path getRetiredSnapshotPath() {
    return root.resolve("snapshot.retired");
  }

  public SnapshotFile resolveSnapshot(long term, long index) {
    return SnapshotFile.resolve(getSnapshotDirectory(), term, index, snapshotIoMode);
  }

  public Optional<SnapshotFile> findLatestSnapshot() throws IOException {
    return listFiles(getSnapshotDirectory()).stream()
        .flatMap(path -> SnapshotFile.parsePath(path, snapshotIoMode).stream())
        .max(Comparator.comparingLong(SnapshotFile::index));
  }

  /** Returns whether the directory has a snapshot or a log. */
  public boolean hasData() throws IOException {
    return findLatestSnapshot().isPresent() || !listSegments().isEmpty();
  }

  /** Returns the files of the log, in order. */
  public List<LogSegment> listSegments() throws IOException {
    return listSegments(getLogDirectory());
  }

  static List<LogSegment> listSegments(Path logDirectory) throws IOException {
    return listFiles(logDirectory).stream()
        .flatMap(path -> LogSegment.parsePath(path).stream())
        .sorted(Comparator.comparingLong(LogSegment::startIndex))
        .toList();
  }

  /** Verifies and repairs the log. */
  public RecoveryPlan planRecovery() throws IOException {
    return planRecovery(root.toFile().getUsableSpace());
  }

  RecoveryPlan planRecovery(long freeBytes) throws IOException {
    SnapshotFile snapshot = findLatestSnapshot().orElse(null);
    if (snapshot != null) {
      LogVerifier.deleteConflictingSegments(getLogDirectory(), snapshot);
    }
    return new RecoveryPlan(
        snapshot,
        LogVerifier.verifyLog(
            getLogDirectory(), snapshot == null ? -1 : snapshot.index(), freeBytes));
  }

  /** Returns the total length of the log, the snapshot and the files being received. */
  public long sumDataBytes() {
    return sumFileBytes(groupDirectory.toFile());
  }

  /** Returns the length of the snapshot being received. */
  public long sumReceivedBytes() {
    return sumFileBytes(getTransferDirectory().toFile());
  }

  /** Deletes the log and the snapshot. After a crash, the member has all of them or none. */
  public void deleteData() throws IOException {
    Files.move(groupDirectory, getRetiredDataPath(), StandardCopyOption.ATOMIC_MOVE);
    syncPath(getRaftDirectory());
    syncPath(root);
    FileUtils.deleteFully(getRetiredDataPath());
  }

  /** Removes the temporary files outside the directory of Ratis. */
  public void deleteCompactionFiles() throws IOException {
    Files.deleteIfExists(getPartialSnapshotPath());
    Files.deleteIfExists(getRetiredSnapshotPath());
    FileUtils.deleteFully(getRetiredDataPath());
  }

  /** Removes the files that a crash left behind. */
  public void deleteTemporaryFiles() throws IOException {
    deleteCompactionFiles();
    deleteReceivedFiles();
    for (Path path : listFiles(groupDirectory)) {
      // Ratis moves the previous snapshot to this name while it installs a received one.
      if (path.getFileName().toString().startsWith("sm.tmp")) {
        FileUtils.deleteFully(path);
      }
    }
  }

  /** Moves the log and the snapshot aside, so that the member starts empty. Returns their path. */
  public Path moveDamagedData() throws IOException {
    Path target = root.resolve("damaged");
    FileUtils.deleteFully(target);
    return Files.move(groupDirectory, target);
  }

  /** Like {@link #moveDamagedData}, but replaces no earlier data: its rows may be the only copy. */
  public Path moveDivergedData() throws IOException {
    for (int number = 1; ; number++) {
      Path target = root.resolve("diverged-" + number);
      if (Files.notExists(target)) {
        return Files.move(groupDirectory, target);
      }
    }
  }

  /** Returns the snapshot with which the log begins after {@link #resetData}. */
  SnapshotFile resolveFirstSnapshot() {
    return resolveSnapshot(1, 1);
  }

  /** Renames the member's data, if any, to {@code name}, and starts an empty log in term 1. */
  void resetData(String name) throws IOException {
    if (Files.exists(groupDirectory)) {
      Files.move(groupDirectory, root.resolve(name));
    }
    Files.createDirectories(getSnapshotDirectory());
    Path termFile = Files.createDirectories(getLogDirectory()).resolve(LogVerifier.TERM_FILE_NAME);
    syncPath(Files.writeString(termFile, "term=1\nvotedFor=\n"));
    syncLogDirectory();
  }

  /** Durably makes the partial snapshot the file {@code snapshot}. */
  public void publishSnapshot(SnapshotFile snapshot) throws IOException {
    Files.createDirectories(getSnapshotDirectory());
    Files.move(getPartialSnapshotPath(), snapshot.path(), StandardCopyOption.ATOMIC_MOVE);
    syncPath(getSnapshotDirectory());
  }

  /**
   * Removes every file except {@code latest} from the snapshot directory. The previous snapshot
   * moves to {@link #getRetiredSnapshotPath}, for the caller to delete gradually.
   */
  public void retireOtherSnapshots(SnapshotFile latest) throws IOException {
    for (Path path : listFiles(getSnapshotDirectory())) {
      if (SnapshotFile.parsePath(path, snapshotIoMode).isEmpty()) {
        Files.delete(path);
      } else if (!path.equals(latest.path())) {
        Files.move(path, getRetiredSnapshotPath(), StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  /** Deletes the files of unfinished snapshot transfers. */
  public void deleteReceivedFiles() throws IOException {
    FileUtils.deleteFully(getTransferDirectory());
  }

  /** Syncs the files of the current snapshot transfer, which Ratis never does. */
  public void syncReceivedFiles() throws IOException {
    for (Path transfer : listFiles(getTransferDirectory())) {
      for (Path file : listFiles(transfer)) {
        syncPath(file);
      }
      syncPath(transfer);
    }
  }

  /** Makes the rename of the term and vote file durable, which Ratis does not. */
  public void syncLogDirectory() throws IOException {
    syncPath(getLogDirectory());
  }

  /**
   * If the open segment starts at {@code index}, makes its name durable, which Ratis does not. Also
   * extends it with a hole to {@code segmentBytes}: Ratis writes zeroes ahead of every entry that
   * would lengthen the file. Must be called on the thread that writes the log.
   */
  public void prepareNewSegment(long index, long segmentBytes) throws IOException {
    Path segment = getLogDirectory().resolve("log_inprogress_" + index);
    if (Files.exists(segment)) {
      try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
        file.setLength(Math.max(file.length(), segmentBytes));
      }
      syncLogDirectory();
    }
  }

  /** Makes the creation and the renaming of the member's directories durable. */
  public void syncParentDirectories() throws IOException {
    for (Path directory : List.of(groupDirectory, getRaftDirectory(), root, root.resolve(".."))) {
      syncPath(directory);
    }
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  static List<Path> listFiles(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  /** Replaces {@code path} atomically and durably with one frame of {@link FrameWriter}. */
  static void replaceFile(Path path, byte[] block) throws IOException {
    Path temporaryPath = path.resolveSibling(path.getFileName() + ".partial");
    try (var writer = new FrameWriter(temporaryPath, IoMode.BUFFERED)) {
      writer.writeBlock(block);
      writer.finishFile();
    }
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    syncPath(path.resolveSibling("."));
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  Path getGroupDirectory() {
    return groupDirectory;
  }

  Path getLogDirectory() {
    return groupDirectory.resolve("current");
  }

  /** Unlike {@code Files.walk}, this tolerates files that are deleted meanwhile. */
  private static long sumFileBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(StoreDirectory::sumFileBytes).sum();
  }

  private Path getRetiredDataPath() {
    return root.resolve("data.retired");
  }

  private Path getSnapshotDirectory() {
    return groupDirectory.resolve("sm");
  }

  private Path getTransferDirectory() {
    return groupDirectory.resolve("tmp");
  }
}
