package dev.fencecache.store.raft;

import static dev.fencecache.store.Transactions.convertEntry;
import static dev.fencecache.store.Transactions.createConditionalPut;
import static dev.fencecache.store.Transactions.createDelete;
import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Write;
import dev.fencecache.store.disk.BackupFile;
import dev.fencecache.store.disk.IoMode;
import dev.fencecache.store.disk.SnapshotFile;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.Snapshot;
import dev.fencecache.store.state.StoreState;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Upgrades of a store in format 2, whose release could apply a snapshot's entries a second time.
 * Here that commits one rejected write, and so raises the later versions of term 1 by one.
 */
class ShiftedVersionsIT {
  private static final long HISTORY_ID = 7;
  private static final int SNAPSHOT_INDEX = 3;
  private static final int MAX_SEGMENT_ENTRY_COUNT = 16;

  private record Entry(long term, LogEntry content) {
    Entry {
      content = convertEntry(content, 2);
    }
  }

  private final List<Entry> log = new ArrayList<>();
  private TestGroup group;

  @BeforeEach
  void createGroup(@TempDir Path directory) {
    group = new TestGroup(directory, /* minSnapshotInterval= */ Duration.ofDays(1));
  }

  @AfterEach
  void stopGroup() {
    group.close();
  }

  @ParameterizedTest(name = "shifted={0}")
  @ValueSource(booleans = {true, false})
  void longLogKeepsConditionalWrite(boolean shifted) throws Exception {
    createLog(shifted, /* pageCount= */ 96);
    writeDirectory("primary-1", SNAPSHOT_INDEX, /* shifted= */ false);

    group.startAll();

    assertWriteSurvives();
    group.stopAll();
    group.startAll();
    assertWriteSurvives();
    assertThat(listDivergedMembers()).isEmpty();
  }

  @Test
  void refusesLongLogThatFitsBothStates() throws Exception {
    appendFirstTerm(/* pageCount= */ 96);
    appendStartEntry(2);
    // A shifted state would reject this write, and so give "acknowledged" the version of "first".
    appendWrite(2, createConditionalPut("claim", "second", Answer.NO_VERSION));
    appendWrite(2, createPut("key", "first"));
    long staleVersion = readVersion(/* shifted= */ false);
    appendWrite(2, createPut("key", "acknowledged"));
    appendWrite(2, createConditionalPut("key", "rejected", staleVersion));
    writeDirectory("primary-1", SNAPSHOT_INDEX, /* shifted= */ false);

    group.startAll();

    assertRefusalKeepsSnapshots();
  }

  @Test
  void opensLongLogWhoseStatesDifferOnlyInVersions() throws Exception {
    appendFirstTerm(/* pageCount= */ 96);
    appendStartEntry(2);
    appendWrite(2, createDelete("claim"));
    writeDirectory("primary-1", SNAPSHOT_INDEX, /* shifted= */ false);

    group.startAll();

    assertEveryMemberHasVersion(readVersion(/* shifted= */ false));
  }

  @Test
  void truncationRevealsShiftedStateOfLongLog() throws Exception {
    createLogWithTruncation(/* shifted= */ true, /* pageCount= */ 96);
    writeDirectory("primary-1", SNAPSHOT_INDEX, /* shifted= */ false);

    group.startAll();

    assertEveryMemberHasVersion(readVersion(/* shifted= */ true));
  }

  @ParameterizedTest
  @ValueSource(strings = {"primary-1", "primary-2", "primary-3"})
  void refusesMembersThatDifferAndRestoresBackupOfServedState(
      String shiftedId, @TempDir Path backupDirectory) throws Exception {
    createLog(/* shifted= */ true, /* pageCount= */ 0);
    for (String id : TestGroup.IDS) {
      writeDirectory(id, SNAPSHOT_INDEX, id.equals(shiftedId));
    }

    group.startAll();

    assertRefusalKeepsSnapshots();
    var backup = new BackupFile(backupDirectory.resolve("backup"));
    try (Snapshot snapshot = createState(log.size() - 1, /* shifted= */ true).openSnapshot(true)) {
      backup.writeBlocks(_ -> snapshot.readBlock(LogEntry.TARGET_BYTES));
    }
    restoreBackup(backup);
    group.startAll();
    assertWriteSurvives();
  }

  private void restoreBackup(BackupFile backup) throws IOException, InterruptedException {
    for (String id : TestGroup.IDS) {
      try (var directory = new StoreDirectory(group.getDirectory(id), IoMode.BUFFERED)) {
        backup.restoreTo(List.of(directory), TestGroup.IDS, "previous");
      }
    }
  }

  private void assertRefusalKeepsSnapshots() {
    group.assertUpgradeIsRefused();
    assertThat(getGroupDirectory("primary-1").resolve("sm/snapshot-1-" + SNAPSHOT_INDEX)).exists();
    assertThat(listDivergedMembers()).isEmpty();
  }

  private void assertEveryMemberHasVersion(long expectedVersion) {
    group.waitForLeader();
    Receipt receipt = group.commitValue("other", "value");
    for (String id : TestGroup.IDS) {
      assertThat(group.readAt(id, receipt.position(), "key").version())
          .as("version on %s", id)
          .isEqualTo(expectedVersion);
    }
  }

  /** The leader of term 2 commits a write without a condition, and truncates term 1's records. */
  private void createLogWithTruncation(boolean shifted, int pageCount) {
    appendFirstTerm(pageCount);
    long position = createState(log.size() - 1, shifted).getPosition();
    appendStartEntry(2);
    var header = LogEntry.Header.createUntimed(0, HISTORY_ID, position, 0, 0);
    log.add(
        new Entry(
            2, LogEntry.encode(header, List.of(createTransaction(createPut("other", "value"))))));
  }

  private List<String> listDivergedMembers() {
    return TestGroup.IDS.stream()
        .filter(id -> Files.exists(group.getDirectory(id).resolve("diverged-1")))
        .toList();
  }

  private void assertWriteSurvives() {
    group.waitForLeader();
    Receipt receipt = group.commitValue("other", "value");
    for (String id : TestGroup.IDS) {
      assertThat(group.readAt(id, receipt.position(), "key").value())
          .as("value on %s", id)
          .asString(US_ASCII)
          .isEqualTo("acknowledged");
    }
  }

  /** The leader of term 2, which has restarted if {@code shifted}, commits a conditional write. */
  private void createLog(boolean shifted, int pageCount) {
    appendFirstTerm(pageCount);
    appendStartEntry(2);
    appendWrite(2, createConditionalPut("key", "acknowledged", readVersion(shifted)));
  }

  private long readVersion(boolean shifted) {
    return createState(log.size() - 1, shifted).readRow(Key.of("key")).version();
  }

  private void appendFirstTerm(int pageCount) {
    appendStartEntry(1);
    appendWrite(1, createPut("claim", "accepted"));
    appendWrite(1, createConditionalPut("claim", "rejected", Answer.NO_VERSION));
    appendWrite(1, createDelete("claim"));
    appendWrite(1, createPut("key", "old"));
    for (int index = 0; index < pageCount; index++) {
      appendWrite(1, createPut("page", "x".repeat(1_000_000)));
    }
  }

  private void appendStartEntry(long term) {
    var header = LogEntry.Header.createUntimed(0, HISTORY_ID, 0, term * 1_000_000, 0);
    log.add(new Entry(term, LogEntry.encode(header, List.of())));
  }

  private void appendWrite(long term, Write write) {
    var header = LogEntry.Header.createUntimed(0, HISTORY_ID, 0, 0, 0);
    log.add(new Entry(term, LogEntry.encode(header, List.of(createTransaction(write)))));
  }

  private StoreState createState(int lastIndex, boolean shifted) {
    var state = new StoreState();
    var entries = new ArrayList<>(log.subList(0, SNAPSHOT_INDEX + 1));
    // The first segment starts at index 1.
    entries.addAll(log.subList(shifted ? 1 : SNAPSHOT_INDEX + 1, lastIndex + 1));
    entries.forEach(entry -> state.applyEntry(entry.content, _ -> {}));
    return state;
  }

  private void writeDirectory(String id, int snapshotIndex, boolean shifted)
      throws IOException, InterruptedException {
    writeSnapshot(id, snapshotIndex, shifted);
    Path logDirectory = Files.createDirectory(getGroupDirectory(id).resolve("current"));
    Files.writeString(logDirectory.resolve("raft-meta"), "term=2\nvotedFor=primary-1\n");
    for (int start = 1, end = 2; start < log.size(); end++) {
      if (end == log.size()
          || end - start == MAX_SEGMENT_ENTRY_COUNT
          || log.get(end).term != log.get(start).term) {
        writeSegment(logDirectory.resolve("log_" + start + "-" + (end - 1)), start, end);
        start = end;
      }
    }
  }

  private void writeSnapshot(String id, int snapshotIndex, boolean shifted)
      throws IOException, InterruptedException {
    try (var directory = new StoreDirectory(group.getDirectory(id), IoMode.BUFFERED);
        Snapshot snapshot = createState(snapshotIndex, shifted).openSnapshot(true)) {
      SnapshotFile file = directory.resolveSnapshot(log.get(snapshotIndex).term, snapshotIndex);
      file.writeTo(
          directory.getPartialSnapshotPath(), _ -> snapshot.readBlock(LogEntry.TARGET_BYTES));
      directory.publishSnapshot(file);
    }
  }

  private Path getGroupDirectory(String id) {
    return group.getDirectory(id).resolve("raft").resolve(StoreDirectory.GROUP_ID.toString());
  }

  private void writeSegment(Path path, int startIndex, int endIndex) throws IOException {
    try (var output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(path)))) {
      output.writeBytes("RaftLog1");
      for (int index = startIndex; index < endIndex; index++) {
        var checksum = new CRC32C();
        LogEntryProto.newBuilder()
            .setTerm(log.get(index).term)
            .setIndex(index)
            .setStateMachineLogEntry(
                StateMachineLogEntryProto.newBuilder()
                    .setClientId(ClientId.randomId().toByteString())
                    .setLogData(ByteString.copyFrom(log.get(index).content.bytes())))
            .build()
            .writeDelimitedTo(new CheckedOutputStream(output, checksum));
        output.writeInt((int) checksum.getValue());
      }
    }
  }
}
