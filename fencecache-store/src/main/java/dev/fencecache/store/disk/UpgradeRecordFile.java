package dev.fencecache.store.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Stores a member's {@link UpgradeRecord} beside its log, until a start finds a snapshot of format
 * 3. Thread-safe.
 */
public final class UpgradeRecordFile {
  private final StoreDirectory directory;
  private final Path path;
  private volatile @Nullable UpgradeRecord upgradeRecord;

  public UpgradeRecordFile(StoreDirectory directory) {
    this.directory = directory;
    this.path = directory.getGroupDirectory().resolve("upgrade");
  }

  /** Returns the record, or nothing before it is loaded. Does not block. */
  public Optional<UpgradeRecord> findRecord() {
    return Optional.ofNullable(upgradeRecord);
  }

  /** Reads the file and adds the member's last vote. Must precede the start of Ratis. */
  public synchronized void loadRecord() throws IOException {
    Optional<SnapshotFile> snapshot = directory.findLatestSnapshot();
    if (snapshot.isPresent() && snapshot.get().readFormatVersion() >= 3) {
      Files.deleteIfExists(path);
      clearRecord();
      return;
    }
    UpgradeRecord savedRecord = UpgradeRecord.EMPTY;
    if (Files.exists(path)) {
      try (var reader = new FrameReader(path, IoMode.BUFFERED)) {
        savedRecord = UpgradeRecord.decode(reader.readBlock());
      }
    }
    UpgradeRecord loadedRecord =
        savedRecord.withVotes(LogVerifier.readVote(directory.getLogDirectory()));
    // A directory without a snapshot can be that of a new store.
    if (snapshot.isPresent() && !loadedRecord.equals(savedRecord)) {
      StoreDirectory.replaceFile(path, loadedRecord.encode());
    }
    upgradeRecord = loadedRecord;
  }

  /** Makes the member report the record of an empty directory. */
  public synchronized void clearRecord() {
    upgradeRecord = UpgradeRecord.EMPTY;
  }

  /** Durably records that {@code leaderId} had other rows than this member. */
  public synchronized void saveRowDigest(String leaderId, long rowDigest) throws IOException {
    UpgradeRecord changedRecord = findRecord().orElseThrow().withRowDigest(leaderId, rowDigest);
    upgradeRecord = changedRecord;
    StoreDirectory.replaceFile(path, changedRecord.encode());
  }
}
