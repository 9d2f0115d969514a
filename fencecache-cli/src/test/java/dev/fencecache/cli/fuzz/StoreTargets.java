package dev.fencecache.cli.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.store.disk.DamagedDataException;
import dev.fencecache.store.disk.IoMode;
import dev.fencecache.store.disk.SnapshotFile;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.Snapshot;
import dev.fencecache.store.state.SnapshotLoader;
import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The store's disk records. Entries and blocks are parsed as if their checksum had passed. */
final class StoreTargets {
  private static final Key KEY = Key.of("a");
  private static final byte[] VALUE = {1, 2, 3};
  private static final LogEntry ENTRY =
      LogEntry.encode(
          LogEntry.Header.createUntimed(1, 1, 0, 0, 0),
          List.of(
              new TransactionRequest(
                  new RequestId(1, 2),
                  List.of(
                      new Write(KEY, VALUE, Answer.NO_VERSION),
                      new Write(Key.of("b"), null, Write.ANY_VERSION)))));

  private StoreTargets() {}

  /** An entry is applied, or fails as malformed before it has changed anything. */
  static final class LogEntryTarget implements FuzzTarget {
    @Override
    public List<byte[]> createSeeds() {
      return List.of(ENTRY.bytes());
    }

    @Override
    public void checkInput(byte[] input) {
      var state = new StoreState();
      try {
        state.applyEntry(new LogEntry(input), outcome -> {});
      } catch (IllegalArgumentException | BufferUnderflowException e) {
        assertThat(state.getPosition()).isZero();
        assertThat(state.getRowCount()).isZero();
      }
    }
  }

  /** A block fails as malformed, or loads a row count that its size allows. */
  static final class SnapshotBlockTarget implements FuzzTarget {
    private final byte[] header;
    private final byte[] validBlock;

    SnapshotBlockTarget() {
      try (Snapshot snapshot = openSnapshot()) {
        header = snapshot.readBlock(Limits.MAX_VALUE_BYTES);
        validBlock = snapshot.readBlock(Limits.MAX_VALUE_BYTES);
      }
    }

    @Override
    public List<byte[]> createSeeds() {
      return List.of(validBlock);
    }

    @Override
    public void checkInput(byte[] input) {
      var loader = new SnapshotLoader(header);
      try {
        loader.addBlock(input);
      } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
        return;
      }
      assertThat(loader.getState().getRowCount()).isBetween(0L, (long) input.length);
    }
  }

  /** A file is reported as damaged, or holds the state that was written. */
  static final class SnapshotFileTarget implements FuzzTarget {
    private final SnapshotFile file;

    SnapshotFileTarget(Path directory) {
      file = new SnapshotFile(directory.resolve("snapshot-1-1"), 1, 1, IoMode.BUFFERED);
    }

    @Override
    public List<byte[]> createSeeds() throws Exception {
      try (Snapshot snapshot = openSnapshot()) {
        file.writeTo(file.path(), writtenBytes -> snapshot.readBlock(512 * 1024));
      }
      return List.of(Files.readAllBytes(file.path()));
    }

    @Override
    public void checkInput(byte[] input) throws IOException {
      Files.write(file.path(), input);
      StoreState state;
      try {
        state = file.readState(byteCount -> {});
      } catch (DamagedDataException e) {
        return;
      }
      assertThat(state.getPosition()).isEqualTo(1);
      assertThat(state.readRow(KEY).value()).isEqualTo(VALUE);
    }
  }

  private static Snapshot openSnapshot() {
    var state = new StoreState();
    state.applyEntry(ENTRY, outcome -> {});
    return state.openSnapshot(/* includeRequestIds= */ true);
  }
}
