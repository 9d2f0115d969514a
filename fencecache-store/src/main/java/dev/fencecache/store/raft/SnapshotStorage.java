package dev.fencecache.store.raft;

import dev.fencecache.store.disk.SnapshotFile;
import dev.fencecache.store.disk.StoreDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Tells Ratis which snapshot is the latest, and keeps a local snapshot from replacing one that the
 * leader installs. Thread-safe.
 */
final class SnapshotStorage implements StateMachineStorage {
  private final StoreDirectory directory;
  private volatile @Nullable SnapshotInfo latest;
  private volatile @Nullable SnapshotInfo replayedState;
  private volatile long fileBytes;
  private boolean installing;

  SnapshotStorage(StoreDirectory directory) throws IOException {
    this.directory = directory;
    readLatestSnapshot();
  }

  /** Publishes the partial snapshot as {@code file}, unless an installed one supersedes it. */
  synchronized boolean publishSnapshot(SnapshotFile file) throws IOException {
    SnapshotInfo current = latest;
    if (installing || (current != null && current.getIndex() > file.index())) {
      Files.delete(directory.getPartialSnapshotPath());
      return false;
    }
    directory.publishSnapshot(file);
    readLatestSnapshot();
    directory.retireOtherSnapshots(file);
    return true;
  }

  /** Called before Ratis replaces the snapshot directory with the received files. */
  synchronized void beginInstall() throws IOException {
    installing = true;
    directory.syncReceivedFiles();
  }

  /** Called after Ratis has replaced the snapshot directory. Idempotent. */
  synchronized void completeInstall() throws IOException {
    if (installing) {
      directory.syncParentDirectories();
      readLatestSnapshot();
      installing = false;
    }
  }

  /**
   * Presents the state through {@code lastIndex} as a snapshot without files, until a call with
   * none. A starting Ratis server applies only the entries after the latest snapshot.
   */
  void setReplayedIndex(OptionalLong lastIndex) {
    replayedState =
        lastIndex.isEmpty() ? null : new FileListSnapshotInfo(List.of(), 0, lastIndex.getAsLong());
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    SnapshotInfo replayed = replayedState;
    return replayed != null ? replayed : latest;
  }

  /** Returns the last log entry that the latest snapshot covers, if there is a snapshot. */
  @Nullable TermIndex findLastEntry() {
    SnapshotInfo snapshot = getLatestSnapshot();
    return snapshot == null ? null : snapshot.getTermIndex();
  }

  /** Returns the size of the latest snapshot, or 0 if there is none. */
  long getFileBytes() {
    return fileBytes;
  }

  // StoreDirectory manages the files.

  @Override
  public void init(RaftStorage raftStorage) {}

  @Override
  public void format() {}

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}

  private void readLatestSnapshot() throws IOException {
    Optional<SnapshotFile> latestFile = directory.findLatestSnapshot();
    fileBytes = latestFile.map(file -> file.path().toFile().length()).orElse(0L);
    latest =
        latestFile
            .map(
                file ->
                    new SingleFileSnapshotInfo(
                        new FileInfo(file.path(), null), file.term(), file.index()))
            .orElse(null);
  }
}
