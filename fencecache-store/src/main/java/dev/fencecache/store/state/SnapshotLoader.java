package dev.fencecache.store.state;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.outbox.Bytes;

/** Rebuilds a {@link StoreState} from the blocks of a {@link Snapshot}. Not thread-safe. */
public final class SnapshotLoader {
  private final StoreState state;
  private boolean outboxLoaded;

  public SnapshotLoader(byte[] firstBlock) {
    state = new StoreState(SnapshotHeader.decode(firstBlock));
    state.loading = true;
  }

  /** Returns the state, which lacks rows until the last block has been added. */
  public StoreState getState() {
    return state;
  }

  /** Returns whether the state accepts {@link StoreState#replayEntry}, also between blocks. */
  public boolean canReplayEntries() {
    return outboxLoaded;
  }

  /** Adds the next block, and returns whether it was the last one. */
  public boolean addBlock(byte[] block) {
    int offset = 0;
    while (offset < block.length) {
      byte type = block[offset];
      int length = Bytes.getInt(block, offset + 1);
      offset += Snapshot.RECORD_HEADER_BYTES;
      Limits.checkRange("record_bytes", length, 0, block.length - offset);
      switch (type) {
        case Snapshot.ROW -> {
          Limits.checkRange("row_bytes", length, 1, Row.MAX_BYTES);
          var row = new Row(block, offset, length);
          Key key = row.copyKey();
          // A row or tombstone that is already present comes from a later entry.
          if (state.rows.findRow(key) == null) {
            state.rows.putRow(key, length, row::copyTo);
          }
          // The outbox records are consecutive, and can precede or follow the rows.
          outboxLoaded |=
              state.getOutbox().getByteCount() > 0
                  || state.getOutbox().getTruncatedThrough() == state.getPosition();
        }
        case Snapshot.OUTBOX_RECORD -> state.getOutbox().restoreRecord(block, offset, length);
        case Snapshot.GENERATED_REQUEST -> state.requests.generated.addRecord(block, offset);
        case Snapshot.CHOSEN_REQUEST -> state.requests.chosen.addRecord(block, offset);
        case Snapshot.PERMIT_OUTCOME -> state.permits.outcomes.addRecord(block, offset);
        case Snapshot.END -> {
          state.loading = false;
          outboxLoaded = true;
          return true;
        }
        default -> throw new IllegalArgumentException("unknown snapshot record_type=" + type);
      }
      offset += length;
    }
    return false;
  }
}
