package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.link.StreamListener;
import dev.fencecache.core.link.StreamSubscriber;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies the relays' invalidation stream to the slots that this node tracks. */
final class StreamFollower implements StreamListener {
  // A new JVM needs hundreds of milliseconds for the replay, and must serve reads in between.
  private static final int REPLAY_TURN_BYTES = 2048;
  private static final int REPLAY_TURN_RECORD_COUNT = 128;
  private static final long REPLAY_NANOS = Duration.ofSeconds(3).toNanos();

  private final NodeContext context;
  private final CacheState state;
  private final HeartbeatTracker heartbeatTracker;
  private final Runnable historyMismatchListener;
  private final Consumer<Membership> membershipListener;
  private final long replayEndNanos;
  private @Nullable StreamSubscriber subscriber;
  private @Nullable OutboxBatch pendingBatch;
  private Runnable batchListener = () -> {};
  private int nextRecordIndex;
  private @Nullable Timer turnTimer;
  private SlotSet slotSet = SlotSet.of();
  private int[] slots = {};
  private long relayedHeartbeatPosition = CacheState.NO_STREAM;
  private volatile long streamPosition = CacheState.NO_STREAM;
  private volatile long lowestAppliedPosition = CacheState.NO_STREAM;

  StreamFollower(
      NodeContext context,
      CacheState state,
      HeartbeatTracker heartbeatTracker,
      Runnable historyMismatchListener,
      Consumer<Membership> membershipListener) {
    this.context = context;
    this.state = state;
    this.heartbeatTracker = heartbeatTracker;
    this.historyMismatchListener = historyMismatchListener;
    this.membershipListener = membershipListener;
    replayEndNanos = context.getClock().readNanos() + REPLAY_NANOS;
    context.getMetrics().registerGauge("stream_position", () -> (double) streamPosition);
    context.getMetrics().registerGauge("applied_position", () -> (double) lowestAppliedPosition);
  }

  /** Registers the listener that runs after each batch. */
  void setBatchListener(Runnable listener) {
    batchListener = listener;
  }

  /** Asks the relay for a batch as soon as it has {@code position}. */
  void requestBatch(long position) {
    if (subscriber != null) {
      subscriber.requestBatch(position);
    }
  }

  SlotSet getSlots() {
    return slotSet;
  }

  long getRelayedHeartbeatPosition() {
    return relayedHeartbeatPosition;
  }

  long getLowestAppliedPosition() {
    return lowestAppliedPosition;
  }

  /**
   * Makes the first subscription continue that of {@code previous}, whose state this one shares.
   */
  void resumeStream(StreamFollower previous, long fork) {
    slotSet = previous.slotSet;
    slots = previous.slots;
    streamPosition = Math.min(previous.streamPosition, fork);
    updateLowestAppliedPosition();
  }

  /** Tracks {@code newSlots} through the relays of {@code membership}. */
  void trackSlots(Membership membership, SlotSet newSlots) {
    List<Member> relays = membership.getMembers(Role.RELAY);
    Location location = membership.findLocation(context.getNodeId(), Location.UNKNOWN);
    if (subscriber != null && newSlots.equals(slotSet)) {
      subscriber.setSources(relays, location);
      return;
    }
    finishBatch();
    for (int slot : slots) {
      if (!newSlots.contains(slot)) {
        state.dropSlot(slot);
      }
    }
    if (!newSlots.equals(slotSet)) {
      // A subscription for other slots replays recent records for the new ones; the rest skip them.
      streamPosition = StreamSubscriber.NO_POSITION;
    }
    slotSet = newSlots;
    slots = newSlots.toArray();
    close();
    subscriber =
        new StreamSubscriber(
            context,
            List.of(),
            new LogPosition(state.getHistoryId(), streamPosition),
            newSlots,
            this);
    subscriber.setSources(relays, location);
  }

  void close() {
    finishBatch();
    if (subscriber != null) {
      subscriber.close();
    }
  }

  @Override
  public void onSourceOpen(Connection connection) {
    long remainingNanos = replayEndNanos - context.getClock().readNanos();
    if (remainingNanos > 0) {
      connection.setMaxTurnBytes(REPLAY_TURN_BYTES);
      context.schedule(remainingNanos, () -> connection.setMaxTurnBytes(Integer.MAX_VALUE));
    }
  }

  @Override
  public void onStreamStart(long position) {
    finishBatch();
    for (int slot : slots) {
      state.ensureStreamReaches(slot, position);
    }
  }

  @Override
  public void onBatch(OutboxBatch batch) {
    finishBatch();
    pendingBatch = batch;
    nextRecordIndex = 0;
    continueBatch(batch);
  }

  private void continueBatch(OutboxBatch batch) {
    int endIndex = nextRecordIndex + REPLAY_TURN_RECORD_COUNT;
    if (endIndex < batch.records().size() && context.getClock().readNanos() - replayEndNanos < 0) {
      applyRecords(batch, endIndex);
      turnTimer = context.schedule(0, () -> continueBatch(batch));
    } else {
      finishBatch();
    }
  }

  private void applyRecords(OutboxBatch batch, int endIndex) {
    while (nextRecordIndex < endIndex) {
      state.applyRecord(batch.records().get(nextRecordIndex++));
    }
  }

  /** Applies the rest of the pending batch, if any. Only then do the streams advance. */
  private void finishBatch() {
    OutboxBatch batch = pendingBatch;
    if (batch == null) {
      return;
    }
    pendingBatch = null;
    if (turnTimer != null) {
      turnTimer.cancel();
      turnTimer = null;
    }
    applyRecords(batch, batch.records().size());
    long completeThrough = batch.completeThrough();
    for (int slot : slots) {
      // The batch proves nothing about writes at or before its start.
      state.ensureStreamReaches(slot, batch.after());
      state.advanceStream(slot, completeThrough);
    }
    for (OutboxRecord record : batch.records()) {
      state.getSequence(record.key().getSlot()).markCompleteThrough(record.slotSequence());
    }
    streamPosition = completeThrough;
    updateLowestAppliedPosition();
    batchListener.run();
  }

  @Override
  public void onSlotCounts(SlotCounts counts) {
    relayedHeartbeatPosition = Math.max(relayedHeartbeatPosition, counts.position());
    applySlotCounts(counts);
  }

  void applySlotCounts(SlotCounts counts) {
    heartbeatTracker.handleHeartbeat(counts);
    updateLowestAppliedPosition();
  }

  @Override
  public void onHistoryMismatch() {
    historyMismatchListener.run();
  }

  @Override
  public void onMembership(Membership membership) {
    membershipListener.accept(membership);
  }

  private void updateLowestAppliedPosition() {
    long lowest = slots.length == 0 ? streamPosition : Long.MAX_VALUE;
    for (int slot : slots) {
      lowest = Math.min(lowest, state.getAppliedPosition(slot));
    }
    lowestAppliedPosition = lowest;
  }
}
