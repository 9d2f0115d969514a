package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.client.view.PartSource;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the parts of one view within its connection's {@link ReadWindow} and byte limit. Near-cache
 * hits use no link and share their values, so only their objects count. Confined to the event loop.
 */
final class PacedPartSource implements PartSource {
  /** The approximate heap size of a part's objects, beyond the bytes of its key and value. */
  private static final int PART_OVERHEAD_BYTES = 300;

  private final ReadCommand command;
  private final CommandQueue queue;
  private @Nullable FenceCacheException firstError;
  private int reservedBytes;
  private long partBytes;
  private boolean reservationRefused;

  PacedPartSource(ReadCommand command) {
    this.command = command;
    this.queue = command.getQueue();
  }

  @Override
  public void readParts(
      List<Key> keys, ReadRequirement requirement, Consumer<List<ReadOutcome>> callback) {
    long byteCount = 0;
    for (int index = 0; index < keys.size(); index++) {
      // The referrer's template has a copy of the key.
      byteCount += PART_OVERHEAD_BYTES + 2L * keys.get(index).getBytes().length;
    }
    addPartBytes(byteCount);
    new Batch(keys, requirement, callback).start();
  }

  @Override
  public long recheckStaleness(Answer answer) {
    return queue.getClient().recheckStaleness(answer);
  }

  @Override
  public long findListedPosition(Answer answer) {
    return queue.getClient().findListedPosition(answer);
  }

  /** Returns whether the connection may hold {@code answer} until {@link #releaseBytes}. */
  boolean tryReserve(FreshAnswer answer) {
    int byteCount = KeyRead.countValueBytes(answer.getAnswer());
    boolean reserved = command.tryReserve(byteCount);
    reservedBytes += reserved ? byteCount : 0;
    reservationRefused |= !reserved;
    return reserved;
  }

  /** Returns whether a part was discarded, so that the view must be read again later. */
  boolean wasReservationRefused() {
    return reservationRefused;
  }

  void releaseBytes() {
    command.releaseBytes(reservedBytes);
    reservedBytes = 0;
    addPartBytes(-partBytes);
  }

  private void addPartBytes(long difference) {
    partBytes += difference;
    queue.getExpansionQueue().addPartBytes(difference);
    command.addPendingPartBytes(difference);
  }

  private final class Batch {
    private final List<Key> keys;
    private final ReadRequirement requirement;
    private final Consumer<List<ReadOutcome>> callback;
    private final ReadOutcome[] outcomes;
    private int nextIndex;
    private int pendingCount;

    Batch(List<Key> keys, ReadRequirement requirement, Consumer<List<ReadOutcome>> callback) {
      this.keys = keys;
      this.requirement = requirement;
      this.callback = callback;
      this.outcomes = new ReadOutcome[keys.size()];
    }

    void start() {
      while (nextIndex < outcomes.length) {
        queue
            .getClient()
            .readNearCache(keys.subList(nextIndex, keys.size()), requirement, this::addHit);
        if (nextIndex < outcomes.length) {
          pendingCount++;
          queue.getExpansionQueue().addUnsentReads(1);
          queue.getReadWindow().addRead(new PartRead(this, nextIndex++));
        }
      }
      continueBatch();
    }

    private boolean addHit(FreshAnswer answer) {
      outcomes[nextIndex++] = new ReadOutcome(answer, null);
      return true;
    }

    void setOutcome(int index, ReadOutcome outcome) {
      outcomes[index] = outcome;
      pendingCount--;
      continueBatch();
    }

    private void continueBatch() {
      if (pendingCount == 0) {
        callback.accept(Arrays.asList(outcomes));
      } else {
        queue.advance();
      }
    }
  }

  private final class PartRead implements ReadWindow.PacedRead, ReadCallback {
    private final Batch batch;
    private final int index;
    private int chargedBytes;

    PartRead(Batch batch, int index) {
      this.batch = batch;
      this.index = index;
    }

    @Override
    public boolean isNextToReply() {
      return command.isNextToReply();
    }

    @Override
    public void send(int expectedBytes) {
      chargedBytes = expectedBytes;
      queue.getExpansionQueue().addUnsentReads(-1);
      if (firstError == null) {
        queue.getClient().read(batch.keys.get(index), batch.requirement, this);
      } else {
        onFailure(firstError);
      }
    }

    @Override
    public void onAnswer(FreshAnswer answer) {
      if (tryReserve(answer)) {
        queue
            .getReadWindow()
            .completeRead(chargedBytes, KeyRead.countValueBytes(answer.getAnswer()));
        batch.setOutcome(index, new ReadOutcome(answer, null));
      } else {

        onFailure(new UnavailableException("the connection holds too many bytes"));
      }
    }

    @Override
    public void onFailure(FenceCacheException error) {
      firstError = firstError == null ? error : firstError;
      queue.getReadWindow().completeRead(chargedBytes, chargedBytes);
      batch.setOutcome(index, new ReadOutcome(null, error));
    }
  }
}
