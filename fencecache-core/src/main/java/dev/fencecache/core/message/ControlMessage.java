package dev.fencecache.core.message;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.SharedSettings;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotSet;
import org.jspecify.annotations.Nullable;

/** Messages that origins, relays and cache nodes all serve. */
public sealed interface ControlMessage extends Message {
  /** The negative reply to any request. With {@code callId} 0, the connection itself is refused. */
  record Failure(long callId, RequestError error) implements ControlMessage {}

  /** Asks for a {@link Pong}, to test the connection. */
  record Ping(long callId) implements ControlMessage, ReaderMessage {}

  /** The reply to a {@link Ping}, with a reading of the node's monotonic clock. */
  record Pong(long callId, long clockNanos) implements ControlMessage {}

  /**
   * A cache node's reply to a {@link Ping}. A starting node also sends its later progress, with a
   * {@code callId} of 0.
   *
   * @param copiedSlots the slots that a starting node serves so far, or null once it serves all
   */
  record CacheStatus(long callId, long uptimeMillis, @Nullable SlotSet copiedSlots)
      implements ControlMessage {}

  /**
   * Asks for the result of a database probe that starts after this request arrives.
   *
   * @param knownHistoryId the history whose lineage the sender has
   * @param knownSettingsHash that of the primary's settings in the sender's last probe
   */
  record ProbeRequest(long callId, long knownHistoryId, long knownSettingsHash)
      implements ControlMessage, ReaderMessage {
    /** Creates the request of a sender that has no lineage. */
    public ProbeRequest(long callId) {
      this(callId, LogPosition.NO_HISTORY, SharedSettings.NO_HASH);
    }
  }

  /**
   * A position at or after every write committed before the {@link ProbeRequest} was sent.
   *
   * @param lineage that of the position's history, or null if that is the request's {@code
   *     knownHistoryId}
   * @param settingsHash that of settings which the primary had after the request was sent
   * @param settings those settings, or null if the request named them or {@link
   *     SharedSettings#NO_HASH}
   */
  record ProbeReply(
      long callId,
      LogPosition position,
      @Nullable Lineage lineage,
      long settingsHash,
      @Nullable SharedSettings settings)
      implements ControlMessage {
    /** Creates a reply from a history without ancestors. */
    public ProbeReply(long callId, LogPosition position) {
      this(callId, position, Lineage.of(position.historyId()), SharedSettings.NO_HASH, null);
    }
  }

  /**
   * Asks for a {@link MembershipUpdate} whenever the node's membership is newer than {@code
   * knownVersion} (-1 if none), now or later.
   */
  record WatchMembership(long knownVersion) implements ControlMessage, ReaderMessage {}

  /** The node's current membership. */
  record MembershipUpdate(Membership membership) implements ControlMessage {}

  /** Asks a relay for a {@link NodeStarted} about each cache node that subscribes from now on. */
  record WatchStarts() implements ControlMessage, ReaderMessage {}

  /**
   * A hint that a cache node is running. A client that is not connected to it tries again at a
   * random time within {@code spreadMillis}. An origin that has become the primary sends it about
   * itself, on each connection on which it has refused a probe.
   */
  record NodeStarted(String nodeId, int spreadMillis) implements ControlMessage {
    public static final int MAX_SPREAD_MILLIS = 4000;

    public NodeStarted {
      Limits.checkRange("spread_ms", spreadMillis, 1, MAX_SPREAD_MILLIS);
    }
  }
}
