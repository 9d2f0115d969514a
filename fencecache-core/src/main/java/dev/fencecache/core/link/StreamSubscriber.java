package dev.fencecache.core.link;

import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Maintains a gap-free invalidation stream for a set of slots in one history. It resumes from
 * another source when the current one fails, goes silent, or stays behind a position that a standby
 * source has reported. It returns to a source in its own zone once that has caught up. Confined to
 * the event loop.
 */
public final class StreamSubscriber {
  /** The value of {@link #getPosition} before the first batch. */
  public static final long NO_POSITION = -1;

  // Timeouts count checks instead of time, so a pause of this process does not blame the source.
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final int MIN_SILENCE_CHECK_COUNT = 3;
  private static final int MAX_SILENCE_CHECK_COUNT = 16;
  private static final int STANDBY_QUERY_CHECK_COUNT = 2;
  private static final int MEMBERSHIP_WATCH_CHECK_COUNT = 8;
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  private final NodeContext context;
  private final long historyId;
  private final SlotSet slots;
  private final StreamListener listener;
  private final Map<Member, PeerLink> links = new LinkedHashMap<>();
  private final Timer checkTimer;
  private List<Member> sources = List.of();
  private List<Member> localSources = List.of();
  private @Nullable Call subscription;
  // A subscription to the only source that went silent. Its link is not in links. A new connection
  // to an overloaded source takes longer than the old one's next batch, so the first batch decides.
  private @Nullable Call silentSubscription;
  private @Nullable Call standbyQuery;
  private @Nullable Member source;
  private long nextCallId = 1;

  // Invariant: the listener has received every record of the slots from the stream's start through
  // this position.
  private long position = NO_POSITION;
  private long standbyPosition = NO_POSITION;
  private long positionAtStandbyQuery;
  // The lowest position that was requested since the last batch.
  private long requestedPosition = Long.MAX_VALUE;
  private int standbyIndex;
  private int standbyCheckCount;
  private int silentCheckCount;
  private int checkCount;
  private int consecutiveFailureCount;
  private boolean truncated;
  private boolean newStreamAllowed;
  private long membershipVersion;

  private record Call(long callId, PeerLink link) {}

  /** Subscribes to a random one of {@code sources}, starting about 60 s back. */
  public StreamSubscriber(
      NodeContext context,
      List<Member> sources,
      long historyId,
      SlotSet slots,
      StreamListener listener) {
    this(context, sources, new LogPosition(historyId, NO_POSITION), slots, listener);
  }

  /**
   * Subscribes to the records that follow {@code after}, which needs no {@link
   * StreamListener#onStreamStart}.
   */
  public StreamSubscriber(
      NodeContext context,
      List<Member> sources,
      LogPosition after,
      SlotSet slots,
      StreamListener listener) {
    this.context = context;
    this.historyId = after.historyId();
    this.position = after.position();
    this.slots = slots;
    this.listener = listener;
    this.checkTimer = context.scheduleRepeating(CHECK_INTERVAL_NANOS, this::checkSource);
    setSources(sources);
  }

  /** Returns the {@code completeThrough} of the last batch, or {@link #NO_POSITION}. */
  public long getPosition() {
    return position;
  }

  /** Asks the source for a batch as soon as it has {@code awaitedPosition}. */
  public void requestBatch(long awaitedPosition) {
    if (subscription != null && position < awaitedPosition && awaitedPosition < requestedPosition) {
      requestedPosition = awaitedPosition;
      subscription
          .link()
          .send(new StreamMessage.BatchRequest(subscription.callId(), awaitedPosition));
    }
  }

  /** Replaces the sources. The subscription moves only if its source is not among them. */
  public void setSources(List<Member> newSources) {
    setSources(newSources, Location.UNKNOWN);
  }

  /** Like {@link #setSources(List)}, and prefers the sources in {@code location}. */
  public void setSources(List<Member> newSources, Location location) {
    sources = List.copyOf(newSources);
    localSources = sources.stream().filter(location::containsMember).toList();
    if (silentSubscription != null && !sources.contains(silentSubscription.link().getMember())) {
      closeSilentSubscription();
    }
    for (Member member : List.copyOf(links.keySet())) {
      if (!sources.contains(member)) {
        closeLink(member);
      }
    }
    if (source == null || !sources.contains(source)) {
      source =
          sources.isEmpty() ? null : drawSource(localSources.isEmpty() ? sources : localSources);
      subscribe();
    }
  }

  /** Ends the subscription, with no further call to the listener. */
  public void close() {
    checkTimer.cancel();
    setSources(List.of());
  }

  private Member drawSource(List<Member> candidates) {
    return candidates.get(context.getRandom().nextInt(candidates.size()));
  }

  private void subscribe() {
    cancelCalls();
    if (source == null) {
      return;
    }
    // One source's retention can be shorter than another's, so all are tried before giving up.
    newStreamAllowed =
        position == NO_POSITION || (truncated && consecutiveFailureCount >= sources.size());
    silentCheckCount = 0;
    subscription = startCall(source, slots, !newStreamAllowed);
    subscription.link().send(new ControlMessage.WatchMembership(membershipVersion));
  }

  private Call startCall(Member member, SlotSet callSlots, boolean resume) {
    PeerLink link = links.computeIfAbsent(member, key -> new SourceHandler(key).link);
    var call = new Call(nextCallId++, link);
    LogPosition after = resume ? new LogPosition(historyId, position) : null;
    link.send(
        new StreamMessage.Subscribe(
            call.callId(), callSlots, after, /* audit= */ false, /* withHeartbeats= */ true));
    return call;
  }

  private void cancelCalls() {
    sendUnsubscribe(subscription);
    subscription = null;
    cancelStandbyQuery();
  }

  private void cancelStandbyQuery() {
    if (standbyPosition == NO_POSITION) {
      sendUnsubscribe(standbyQuery);
    }
    standbyQuery = null;
    standbyPosition = NO_POSITION;
    standbyCheckCount = 0;
  }

  private static void sendUnsubscribe(@Nullable Call call) {
    if (call != null) {
      call.link().send(new StreamMessage.Unsubscribe(call.callId()));
    }
  }

  private void closeLink(Member member) {
    PeerLink link = links.remove(member);
    if (link != null) {
      link.close();
    }
  }

  private void closeSilentSubscription() {
    if (silentSubscription != null) {
      silentSubscription.link().close();
      silentSubscription = null;
    }
  }

  private void resumeSilentSubscription(Call call) {
    cancelCalls();
    source = call.link().getMember();
    closeLink(source);
    links.put(source, call.link());
    subscription = call;
    silentSubscription = null;
  }

  private void checkSource() {
    if (subscription == null) {
      return;
    }
    if (++checkCount % MEMBERSHIP_WATCH_CHECK_COUNT == 0) {
      subscription.link().send(new ControlMessage.WatchMembership(membershipVersion));
    }
    // The timeout grows once every source has failed, so that slow links still get a stream.
    int maxCheckCount =
        Math.min(
            MAX_SILENCE_CHECK_COUNT,
            MIN_SILENCE_CHECK_COUNT * (1 + consecutiveFailureCount / sources.size()));
    if (++silentCheckCount >= maxCheckCount) {
      if (sources.size() == 1 && silentSubscription == null && subscription.link().isOpen()) {
        links.remove(subscription.link().getMember());
        silentSubscription = subscription;
        subscription = null;
      } else {
        closeLink(subscription.link().getMember());
      }
      switchToNextSource("silent");
    } else if (sources.size() > 1
        && position != NO_POSITION
        && ++standbyCheckCount >= STANDBY_QUERY_CHECK_COUNT) {
      compareWithStandby();
    }
  }

  /** Queries a standby's position with a subscription to no slots, which reports progress only. */
  private void compareWithStandby() {
    if (standbyQuery != null
        && standbyPosition > position
        && sources.contains(standbyQuery.link().getMember())) {
      switchSource(standbyQuery.link().getMember(), "lagging");
      return;
    }
    boolean remote = !localSources.isEmpty() && !localSources.contains(source);
    boolean queriedLocal =
        standbyQuery != null && localSources.contains(standbyQuery.link().getMember());
    if (remote
        && queriedLocal
        && standbyQuery != null
        && standbyPosition >= positionAtStandbyQuery) {
      source = standbyQuery.link().getMember();
      subscribe();
      return;
    }
    cancelStandbyQuery();
    positionAtStandbyQuery = position;
    if (remote && !queriedLocal) {
      standbyQuery = startCall(drawSource(localSources), SlotSet.of(), true);
      return;
    }
    standbyIndex = (standbyIndex + 1) % Math.min(2, sources.size() - 1);
    standbyQuery = startCall(getSourceAtOffset(1 + standbyIndex), SlotSet.of(), true);
  }

  private Member getSourceAtOffset(int offset) {
    return sources.get((sources.indexOf(source) + offset) % sources.size());
  }

  private void switchToNextSource(String reason) {
    switchSource(getSourceAtOffset(1), reason);
  }

  private void switchSource(Member nextSource, String reason) {
    context.getMetrics().getCounter("stream_failovers_total", "reason", reason).increment();
    source = nextSource;
    if (++consecutiveFailureCount < sources.size()) {
      subscribe();
    } else {
      cancelCalls();
      context.schedule(
          RETRY_DELAY_NANOS,
          () -> {
            if (subscription == null) {
              subscribe();
            }
          });
    }
    listener.onSourceFailure();
  }

  private void handleFailure(ErrorCode code) {
    truncated |= code == ErrorCode.TRUNCATED;
    switchToNextSource(code.name().toLowerCase(Locale.ROOT));
    if (code == ErrorCode.HISTORY_MISMATCH) {
      listener.onHistoryMismatch();
    }
  }

  private void handleBatch(OutboxBatch batch) {
    if (batch.historyId() != historyId) {
      handleFailure(ErrorCode.HISTORY_MISMATCH);
      return;
    }
    boolean hasGap = batch.after() > position;
    if (hasGap && !newStreamAllowed) {
      context.getMetrics().getCounter("stream_gaps_total").increment();
      subscribe();
      return;
    }
    closeSilentSubscription();
    silentCheckCount = 0;
    consecutiveFailureCount = 0;
    requestedPosition = Long.MAX_VALUE;
    truncated = false;
    newStreamAllowed = false;
    if (hasGap) {
      if (position != NO_POSITION) {
        context.getMetrics().getCounter("stream_truncations_total").increment();
      }
      position = batch.after();
      listener.onStreamStart(position);
    }
    if (subscription != null && batch.completeThrough() >= position) {
      OutboxBatch remainder = removeDeliveredRecords(batch);
      position = batch.completeThrough();
      listener.onBatch(remainder);
    }
  }

  private OutboxBatch removeDeliveredRecords(OutboxBatch batch) {
    if (batch.after() == position) {
      return batch;
    }
    return new OutboxBatch(
        historyId,
        position,
        batch.completeThrough(),
        batch.records().stream().filter(record -> record.position() > position).toList());
  }

  private final class SourceHandler implements ConnectionHandler {
    private final Member member;
    private final PeerLink link;

    SourceHandler(Member member) {
      this.member = member;
      this.link = new PeerLink(context, member, this);
    }

    @Override
    public void onOpen(Connection connection) {
      listener.onSourceOpen(connection);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (silentSubscription != null
          && message instanceof StreamMessage.StreamBatch
          && message.callId() == silentSubscription.callId()) {
        resumeSilentSubscription(silentSubscription);
      }
      if (message instanceof ControlMessage.MembershipUpdate update) {
        membershipVersion = Math.max(membershipVersion, update.membership().version());
        listener.onMembership(update.membership());
      } else if (subscription != null && message.callId() == subscription.callId()) {
        handleSubscriptionMessage(message);
      } else if (message instanceof StreamMessage.StreamBatch reply) {
        connection.send(new StreamMessage.Unsubscribe(reply.callId()));
        if (standbyQuery != null
            && reply.callId() == standbyQuery.callId()
            && standbyPosition == NO_POSITION) {
          standbyPosition = reply.batch().completeThrough();
          standbyCheckCount = 0;
        }
      }
    }

    private void handleSubscriptionMessage(Message message) {
      if (message instanceof StreamMessage.StreamBatch reply) {
        handleBatch(reply.batch());
      } else if (message instanceof ControlMessage.Failure failure) {
        handleFailure(failure.error().code());
      } else if (message instanceof StreamMessage.SlotHeartbeat heartbeat
          && heartbeat.counts().historyId() == historyId) {
        listener.onSlotCounts(heartbeat.counts());
      }
    }

    @Override
    public void onClose(Connection connection) {
      if (silentSubscription != null && silentSubscription.link() == link) {
        closeSilentSubscription();
        return;
      }
      closeLink(member);
      if (subscription != null && member.equals(source)) {
        switchToNextSource("closed");
      }
    }
  }
}
