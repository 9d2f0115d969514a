package dev.fencecache.core.message;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.runtime.Permission;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The invalidation stream. The primary's origin serves it to relays, and relays to their
 * subscribers.
 */
public sealed interface StreamMessage extends Message {
  /** How far back a subscription without a position starts. */
  Duration REPLAY_AGE = Duration.ofSeconds(60);

  /**
   * Opens a subscription, identified by {@code callId}; a connection can have several. Batches
   * follow, empty ones when idle, until a {@link ControlMessage.Failure} such as {@code TRUNCATED}
   * or {@code HISTORY_MISMATCH} ends it. A source that has not reached {@code after} waits for it.
   *
   * @param after where to resume, or null to start about 60 s back in the source's current history
   * @param audit whether this is a checker's copy, which an injected throttle does not delay; needs
   *     {@link Permission#ADMIN} and an origin
   * @param withHeartbeats whether the source also sends each {@link SlotHeartbeat}
   */
  record Subscribe(
      long callId,
      SlotSet slots,
      @Nullable LogPosition after,
      boolean audit,
      boolean withHeartbeats)
      implements StreamMessage, ReaderMessage {
    /** Creates a request for batches without heartbeats. */
    public Subscribe(long callId, SlotSet slots, @Nullable LogPosition after, boolean audit) {
      this(callId, slots, after, audit, false);
    }
  }

  /** Ends the subscription {@code callId}. */
  record Unsubscribe(long callId) implements StreamMessage, ReaderMessage {}

  /**
   * Asks the source to send the subscription's next batch as soon as it has {@code position},
   * instead of at its interval.
   */
  record BatchRequest(long callId, long position) implements StreamMessage {}

  /** The next batch of the subscription {@code callId}. The subscriber checks it for a gap. */
  record StreamBatch(long callId, OutboxBatch batch) implements StreamMessage {}

  /**
   * The primary's recent write counts for the subscription's slots. It can be ahead of the batches.
   */
  record SlotHeartbeat(long callId, SlotCounts counts) implements StreamMessage {}

  /** Asks the primary's origin for its next {@link SlotHeartbeat}, when no relay forwards them. */
  record HeartbeatRequest(long callId, SlotSet slots) implements StreamMessage {}
}
