package dev.fencecache.core.link;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.runtime.Connection;

/** Receives the events of a {@link StreamSubscriber}, never from within a call to it. */
public interface StreamListener {
  /**
   * A gap-free stream starts after {@code position}: the first one, or a later one because no
   * source retains the records up to {@code position}.
   */
  void onStreamStart(long position);

  /**
   * Delivers the next batch. Its {@code after} equals the stream's start or the previous batch's
   * {@code completeThrough}; when the database is idle, so does its own {@code completeThrough}.
   */
  void onBatch(OutboxBatch batch);

  /** A source is in another history. Either side can be the outdated one. */
  void onHistoryMismatch();

  /** Delivers a slot heartbeat of the subscriber's history. It can be ahead of the batches. */
  default void onSlotCounts(SlotCounts counts) {}

  /** Delivers a source's membership, which can be older than the receiver's. */
  default void onMembership(Membership membership) {}

  /** The current source failed, closed its connection, went silent or fell behind. */
  default void onSourceFailure() {}

  /** A connection to a source has opened. */
  default void onSourceOpen(Connection connection) {}
}
