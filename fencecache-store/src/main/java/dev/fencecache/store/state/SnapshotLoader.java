package dev.fencecache.store.state;

import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.outbox.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Rebuilds a {@link StoreState} from the blocks of a {@link Snapshot}. Not thread-safe. */
public final class SnapshotLoader {
  private final StoreState state;

  public SnapshotLoader(byte[] firstBlock) {
    state = new StoreState(SnapshotHeader.decode(firstBlock));
  }

  /** Returns the position at which the snapshot was taken. */
  public LogPosition getPosition() {
    return new LogPosition(state.getHistoryId(), state.getPosition());
  }

  /** Adds the next block. Returns the state if the block was the last one, and otherwise null. */
  public @Nullable StoreState addBlock(byte[] block) {
    int offset = 0;
    while (offset < block.length) {
      byte type = block[offset];
      int length = Bytes.getInt(block, offset + 1);
      offset += Snapshot.RECORD_HEADER_BYTES;
      Limits.checkRange("record_bytes", length, 0, block.length - offset);
      switch (type) {
        case Snapshot.ROW -> {
          byte[] row = Arrays.copyOfRange(block, offset, offset + length);
          state.rows.putRow(Row.copyKey(row), row);
        }
        case Snapshot.OUTBOX_RECORD -> state.getOutbox().restoreRecord(block, offset, length);
        case Snapshot.REQUEST -> state.requests.addRecord(block, offset);
        case Snapshot.END -> {
          return state;
        }
        default -> throw new IllegalArgumentException("unknown snapshot record_type=" + type);
      }
      offset += length;
    }
    return null;
  }
}
