package dev.fencecache.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreDirectoryTest {
  private Path root;

  @BeforeEach
  void copyFixture(@TempDir Path directory) throws IOException {
    root = directory.resolve("member");
    TestFiles.copyVersion1Fixture(root);
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot-", "log_5-5"})
  void detectsFlippedBitAndTruncationAtAnyOffset(String fileName) throws IOException {
    Path file = TestFiles.findFile(root, fileName);
    byte[] original = Files.readAllBytes(file);

    for (int offset = 0; offset < original.length; offset += 1 + offset / 16) {
      byte[] flipped = original.clone();
      flipped[offset] ^= (byte) 0x80;
      Files.write(file, flipped);
      assertThatThrownBy(this::recoverState)
          .isInstanceOf(DamagedDataException.class)
          .hasMessageContaining(fileName);
      Files.write(file, Arrays.copyOf(original, offset));
      assertThatThrownBy(this::recoverState).isInstanceOf(DamagedDataException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot-", "raft-meta"})
  void detectsMissingFile(String fileName) throws IOException {
    Files.delete(TestFiles.findFile(root, fileName));

    assertThatThrownBy(this::recoverState).isInstanceOf(DamagedDataException.class);
  }

  /** A directory can be opened like a file, and then fails each read. */
  @ParameterizedTest
  @ValueSource(strings = {"raft-meta", "log_5-5", "log_inprogress_"})
  void classifiesReadErrorAsDamage(String fileName) throws IOException {
    Path file = TestFiles.findFile(root, fileName);
    Files.delete(file);
    Files.createDirectories(file.resolve("child"));

    assertThatThrownBy(this::recoverState)
        .isInstanceOf(DamagedDataException.class)
        .hasMessageContaining(fileName);
  }

  @Test
  void closesDirectoryToOtherUsers() throws IOException {
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxr-xr-x"));

    recoverState();

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root)))
        .isEqualTo("rwx------");
  }

  @Test
  void deletesSegmentCopyAfterFailedRewrite() throws IOException {
    Path segment = TestFiles.findFile(root, "log_inprogress_");
    byte[] original = Files.readAllBytes(segment);

    try (var directory = new StoreDirectory(root, IoMode.BUFFERED)) {
      // The sync of the copy is the first interruptible call.
      Thread.currentThread().interrupt();
      assertThatThrownBy(directory::planRecovery)
          .isInstanceOf(ClosedByInterruptException.class)
          .hasStackTraceContaining("rewriteSegment");
    } finally {
      var _ = Thread.interrupted();
    }

    assertThat(segment.resolveSibling("segment.partial")).doesNotExist();
    assertThat(segment).hasBinaryContent(original);
  }

  @Test
  void rewritesOpenSegmentInPlaceOnFullDisk() throws IOException {
    Path segment = TestFiles.findFile(root, "log_inprogress_");
    byte[] original = Files.readAllBytes(segment);
    Path previousFile = Files.createLink(root.resolve("previous"), segment);
    Files.setLastModifiedTime(segment, FileTime.fromMillis(0));

    try (var directory = new StoreDirectory(root, IoMode.BUFFERED)) {
      directory.planRecovery(/* freeBytes= */ 0);
    }

    assertThat(Files.isSameFile(segment, previousFile)).isTrue();
    assertThat(Files.getLastModifiedTime(segment).toMillis()).isPositive();
    assertThat(segment).hasBinaryContent(original);
  }

  @Test
  void deletesSnapshotsThatCrashLeftUnfinished() throws IOException {
    Path written = Files.writeString(root.resolve("snapshot.partial"), "unfinished");
    Path transfer =
        Files.createDirectories(TestFiles.findFile(root, "sm").resolveSibling("tmp/snapshot-id"));
    Path received = Files.writeString(transfer.resolve("snapshot-2-99"), "unfinished");

    assertThat(recoverState().getPosition()).isEqualTo(4);
    assertThat(written).doesNotExist();
    assertThat(received).doesNotExist();
  }

  @Test
  void deletesSegmentThatCrashLeftBeforeInstalledSnapshot() throws IOException {
    Path segment = TestFiles.findFile(root, "log_5-5");
    Path obsoleteSegment = Files.copy(segment, segment.resolveSibling("log_inprogress_1"));

    assertThat(recoverState().getPosition()).isEqualTo(4);
    assertThat(obsoleteSegment).doesNotExist();
  }

  @Test
  void deletesSegmentsThatConflictWithInstalledSnapshot() throws IOException {
    Path snapshot = TestFiles.findFile(root, "snapshot-1-5");
    Files.move(snapshot, snapshot.resolveSibling("snapshot-2-5"));

    try (var directory = new StoreDirectory(root, IoMode.BUFFERED)) {
      directory.planRecovery();

      assertThat(directory.listSegments()).isEmpty();
    }
  }

  @Test
  void repeatsTruncationThatPowerLossUndid() throws IOException {
    Path segment = TestFiles.findFile(root, "log_5-5");
    byte[] expectedBytes = Files.readAllBytes(segment);
    byte[] nextSegment = Files.readAllBytes(TestFiles.findFile(root, "log_inprogress_6"));
    Files.write(
        segment,
        Arrays.copyOfRange(nextSegment, "RaftLog1".length(), nextSegment.length),
        StandardOpenOption.APPEND);

    assertThat(recoverState().getPosition()).isEqualTo(4);
    assertThat(segment).hasBinaryContent(expectedBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000_000})
  void extendsNewSegmentWithoutChangingItsEntries(int segmentBytes) throws IOException {
    Path segment = TestFiles.findFile(root, "log_inprogress_6");
    byte[] original = Files.readAllBytes(segment);

    try (var directory = new StoreDirectory(root, IoMode.BUFFERED)) {
      directory.prepareNewSegment(6, segmentBytes);
    }

    assertThat(recoverState().getPosition()).isEqualTo(4);
    assertThat(segment)
        .hasBinaryContent(Arrays.copyOf(original, Math.max(original.length, segmentBytes)));
  }

  private StoreState recoverState() throws IOException {
    try (var directory = new StoreDirectory(root, IoMode.DIRECT)) {
      StoreState state = directory.planRecovery().loadState(byteCount -> {});
      directory.deleteTemporaryFiles();
      return state;
    }
  }
}
