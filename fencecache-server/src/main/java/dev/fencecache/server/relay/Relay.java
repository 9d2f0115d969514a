package dev.fencecache.server.relay;

import static java.util.Objects.requireNonNull;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.link.HistoryTracker;
import dev.fencecache.core.link.PrimaryLocator;
import dev.fencecache.core.link.ProbeBatcher;
import dev.fencecache.core.link.StreamListener;
import dev.fencecache.core.link.StreamSubscriber;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.server.control.ControlService;
import dev.fencecache.server.control.FreshnessMonitor;
import dev.fencecache.server.stream.Subscription;
import dev.fencecache.server.stream.SubscriptionTable;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tails the primary's outbox, fans it out by slot, and batches probes on their way to the primary.
 * It keeps no state that it cannot rebuild. Confined to the event loop.
 */
public final class Relay implements ConnectionHandler {

  private static final double MAX_READY_LAG_SECONDS = 2;

  // Cache nodes probe to monitor themselves. Long batches keep the primary's load independent of
  // their number.
  private static final Duration CACHE_NODE_PROBE_INTERVAL = Duration.ofMillis(60);

  // While the fallback origin serves beside a slow origin, both answer probes in turn. Each move of
  // the stream needs a new connection, so a stream that has advanced this recently stays.
  private static final long STALL_NANOS = Duration.ofMillis(500).toNanos();

  private final NodeContext context;
  private final RelaySettings settings;
  private final PrimaryLocator locator;
  private final ProbeBatcher cacheNodeProbes;
  private final HistoryTracker history;
  private final ControlService control;
  private final SubscriptionTable subscriptions;
  private final FreshnessMonitor freshness;
  private Set<String> cacheNodeIds;
  private @Nullable StreamSubscriber upstream;
  private @Nullable FanOut fanOut;
  private @Nullable SlotCounts unsentCounts;
  private volatile long appliedPosition;
  private volatile long retainedBytes;
  private @Nullable Member nextSource;
  private long stalledAtNanos;
  private boolean draining;

  public Relay(NodeContext context, Membership membership, RelaySettings settings) {
    this.context = context;
    this.settings = settings;
    this.stalledAtNanos = context.getClock().readNanos();
    this.cacheNodeIds = collectCacheNodeIds(membership);
    this.locator = new PrimaryLocator(context, membership, this::followPrimary);
    this.cacheNodeProbes = new ProbeBatcher(context, locator, CACHE_NODE_PROBE_INTERVAL);
    this.history = new HistoryTracker(context, locator, _ -> adoptHistory(locator.getLineage()));
    locator.setOutageListener(history::verifyHistory);
    this.control =
        new ControlService(
            context, membership, locator, locator::getLineage, locator::getPrimarySettings);
    locator.setMembershipListener(this::updateMembership);
    this.subscriptions = new SubscriptionTable(context);
    this.freshness = new FreshnessMonitor(context, locator, this::hasReached);
    Metrics metrics = context.getMetrics();
    metrics.registerGauge("applied_position", () -> (double) appliedPosition);
    metrics.registerGauge("retained_bytes", () -> (double) retainedBytes);
  }

  public void start() {
    history.verifyHistory();
    context.scheduleRepeating(settings.batchInterval().toNanos(), this::serveSubscriptions);
    // These probes also expose a deposed primary that still sends idle batches.
    freshness.start("relay_lag_seconds");
  }

  /** Returns whether the relay accepts subscribers and is close to the primary's position. */
  public boolean isReady() {
    return fanOut != null && !draining && freshness.getAgeSeconds() < MAX_READY_LAG_SECONDS;
  }

  public Membership getMembership() {
    return control.getMembership();
  }

  /** Sends the subscribers to other relays, then runs {@code onDrained}. */
  public void drain(Runnable onDrained) {
    draining = true;
    subscriptions.failAllSubscriptions(createError(ErrorCode.UNAVAILABLE, "is draining"));
    context.execute(onDrained);
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    switch (message) {
      case StreamMessage.Subscribe request -> addSubscription(connection, request);
      case StreamMessage.BatchRequest request -> addBatchRequest(connection, request);
      case StreamMessage.Unsubscribe request ->
          subscriptions.removeSubscription(connection, request.callId());
      case ControlMessage.ProbeRequest request when cacheNodeIds.contains(connection.getPeerId()) ->
          control.serveProbe(connection, request, cacheNodeProbes);
      default -> control.handleMessage(connection, message);
    }
  }

  @Override
  public void onWritable(Connection connection) {
    if (fanOut != null) {
      subscriptions.getSubscriptions(connection).forEach(fanOut::serveSubscription);
    }
  }

  @Override
  public void onClose(Connection connection) {
    subscriptions.removeConnection(connection);
    control.removeConnection(connection);
  }

  private void addSubscription(Connection connection, StreamMessage.Subscribe request) {
    Subscription subscription = subscriptions.addSubscription(connection, request);
    if (subscription == null) {
      return;
    }
    LogPosition after = request.after();
    if (fanOut == null || draining) {
      subscriptions.failSubscription(
          subscription,
          createError(ErrorCode.UNAVAILABLE, draining ? "is draining" : "has no stream yet"));
    } else if (after != null && after.historyId() != history.getHistoryId()) {
      subscriptions.failSubscription(
          subscription,
          createError(ErrorCode.HISTORY_MISMATCH, "is not in historyId=" + after.historyId()));
      history.verifyHistory();
    } else {
      fanOut.serveSubscription(subscription);
    }
  }

  private void addBatchRequest(Connection connection, StreamMessage.BatchRequest request) {
    Subscription subscription = subscriptions.findSubscription(connection, request.callId());
    if (subscription != null && fanOut != null) {
      fanOut.addBatchRequest(subscription, request.position());
      requestUpstreamBatch(request.position());
    }
  }

  private void requestUpstreamBatch(long position) {
    if (upstream != null) {
      upstream.requestBatch(position);
    }
  }

  private void updateMembership(Membership membership) {
    if (control.updateMembership(membership)) {
      cacheNodeIds = collectCacheNodeIds(membership);
      locator.updateMembership(membership);
    }
  }

  private static Set<String> collectCacheNodeIds(Membership membership) {
    return membership.getMembers(Role.CACHE).stream().map(Member::id).collect(Collectors.toSet());
  }

  private boolean hasReached(LogPosition position) {
    return position.historyId() == history.getHistoryId() && position.position() <= appliedPosition;
  }

  private void serveSubscriptions() {
    moveStreamIfStalled();
    if (fanOut != null) {
      fanOut.serveAllSubscriptions(unsentCounts);
      unsentCounts = null;
    }
  }

  private void followPrimary(Member primary) {
    nextSource = primary;
    moveStreamIfStalled();
  }

  private void moveStreamIfStalled() {
    Member source = nextSource;
    if (source != null
        && upstream != null
        && context.getClock().readNanos() - stalledAtNanos >= 0) {
      nextSource = null;
      upstream.setSources(List.of(source));
    }
  }

  /** Continues the stream from the part of the log that the new history shares, if any. */
  private void adoptHistory(Lineage lineage) {
    if (upstream != null) {
      upstream.close();
    }
    long resumePosition = StreamSubscriber.NO_POSITION;
    if (fanOut != null && fanOut.getLog().tryAdoptHistory(lineage)) {
      resumePosition = fanOut.getLog().getHead();
    } else {
      fanOut = null;
    }
    unsentCounts = null;
    stalledAtNanos = context.getClock().readNanos();
    appliedPosition = Math.max(0, resumePosition);
    subscriptions.failAllSubscriptions(
        createError(ErrorCode.HISTORY_MISMATCH, "adopted historyId=" + lineage.historyId()));
    List<Member> sources = Stream.ofNullable(locator.getPrimary()).toList();
    upstream =
        new StreamSubscriber(
            context,
            sources,
            new LogPosition(lineage.historyId(), resumePosition),
            SlotSet.ALL,
            new Receiver());
  }

  private RequestError createError(ErrorCode code, String predicate) {
    return RequestError.of(code, "node=" + context.getNodeId() + " " + predicate);
  }

  private final class Receiver implements StreamListener {
    @Override
    public void onStreamStart(long position) {
      var start = new LogPosition(history.getHistoryId(), position);
      fanOut =
          new FanOut(context, subscriptions, new RelayLog(context.getClock(), settings, start));
    }

    @Override
    public void onBatch(OutboxBatch batch) {
      RelayLog log = requireNonNull(fanOut).getLog();
      if (batch.completeThrough() > log.getHead()) {
        stalledAtNanos = context.getClock().readNanos() + STALL_NANOS;
      }
      log.appendBatch(batch);
      appliedPosition = log.getHead();
      retainedBytes = log.getByteCount();
      fanOut.serveBatchRequests().ifPresent(Relay.this::requestUpstreamBatch);
    }

    @Override
    public void onHistoryMismatch() {
      history.verifyHistory();
    }

    @Override
    public void onSlotCounts(SlotCounts counts) {
      unsentCounts = counts;
    }

    @Override
    public void onMembership(Membership membership) {
      updateMembership(membership);
    }

    @Override
    public void onSourceFailure() {
      stalledAtNanos = context.getClock().readNanos();
      locator.searchPrimary();
    }
  }
}
