package dev.fencecache.store.raft;

import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.store.RecordingCallback;
import dev.fencecache.store.disk.IoMode;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.disk.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the order of the members' syncs, as the JVM's flight recorder reports them. */
class SegmentSyncIT {
  private static final int ENTRY_COUNT = 24;

  @TempDir Path directory;

  @Test
  void syncsNameOfEachSegmentBeforeItsEntries() throws IOException {
    List<Path> syncedPaths;
    try (var group = new TestGroup(directory)) {
      syncedPaths = recordSyncs(() -> startAndCommitBurst(group));
    }

    var createdSegments = new HashSet<Path>();
    var segmentsWithUnsyncedName = new HashSet<Path>();
    for (Path path : syncedPaths) {
      if (!isOpenSegment(path)) {
        segmentsWithUnsyncedName.removeIf(segment -> segment.getParent().equals(path));
      } else if (createdSegments.add(path)) {
        // The first sync of a segment covers only its header.
        segmentsWithUnsyncedName.add(path);
      } else {
        assertThat(segmentsWithUnsyncedName).doesNotContain(path);
      }
    }
    assertThat(createdSegments).hasSizeGreaterThanOrEqualTo(2 * ENTRY_COUNT - 2);
  }

  @Test
  void restartedMemberSyncsNameOfOpenSegmentBeforeNewEntries() throws IOException {
    try (var group = new TestGroup(directory)) {
      group.startAll();
      String followerId = TestGroup.listOthers(group.waitForLeader()).getFirst();
      group.readAt(followerId, group.commitValue("key", "old").position(), "key");
      group.stopMember(followerId);
      Path segment = TestFiles.findFile(group.getDirectory(followerId), "log_inprogress_");
      Path logDirectory = segment.getParent();

      List<Path> syncedPaths =
          recordSyncs(
              () -> {
                group.startMember(followerId);
                group.readAt(followerId, group.commitValue("key", "new").position(), "key");
              });

      // The first sync covers the entries of the previous process.
      Path segmentCopy = logDirectory.resolve("segment.partial");
      assertThat(syncedPaths)
          .filteredOn(
              path ->
                  path.equals(logDirectory)
                      || path.equals(segmentCopy)
                      || (path.startsWith(logDirectory) && isOpenSegment(path)))
          .startsWith(segmentCopy, logDirectory)
          .hasSizeGreaterThan(2);
    }
  }

  /** After a failed sync, the kernel keeps the pages and never writes them to that file. */
  @Test
  void restartedMemberWritesOpenSegmentToNewFile() throws IOException {
    Path root = directory.resolve("member");
    TestFiles.copyVersion1Fixture(root);
    Path segment = TestFiles.findFile(root, "log_inprogress_");
    Path previousFile = Files.createLink(directory.resolve("previous"), segment);

    try (var data = new StoreDirectory(root, IoMode.BUFFERED)) {
      data.planRecovery();
    }

    assertThat(Files.isSameFile(segment, previousFile)).isFalse();
    assertThat(segment).hasSameBinaryContentAs(previousFile);
  }

  /** Commits a burst of entries that each fill a segment, so that whole segments are queued. */
  private static void startAndCommitBurst(TestGroup group) {
    List<TransactionRequest> transactions =
        Stream.generate(
                () -> createTransaction(createPut("key", "x".repeat(Limits.MAX_VALUE_BYTES))))
            .limit(ENTRY_COUNT)
            .toList();
    group.startAll();
    group.<Receipt>startCall(
        group.waitForLeader(),
        (database, _) ->
            transactions.forEach(
                transaction -> database.commit(transaction, new RecordingCallback<>())));
    transactions.forEach(group::commitTransaction);
  }

  private static boolean isOpenSegment(Path path) {
    return path.getFileName().toString().startsWith("log_inprogress_");
  }

  private List<Path> recordSyncs(Runnable action) throws IOException {
    Path recordingFile = directory.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
      recording.start();
      action.run();
      recording.dump(recordingFile);
    }
    return RecordingFile.readAllEvents(recordingFile).stream()
        .sorted(Comparator.comparing(RecordedEvent::getEndTime))
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }
}
