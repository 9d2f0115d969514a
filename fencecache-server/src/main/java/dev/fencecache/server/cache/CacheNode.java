package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.link.FailoverProber;
import dev.fencecache.core.link.HistoryTracker;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.signing.Signer;
import dev.fencecache.server.control.ControlService;
import dev.fencecache.server.control.FreshnessMonitor;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A cache node. It answers with entries whose freshness it can prove by position, and otherwise
 * grants leases; no answer depends on its clock. Confined to the event loop.
 */
public final class CacheNode implements ConnectionHandler {
  private static final RequestError STARTING_ERROR =
      new RequestError(ErrorCode.UNAVAILABLE, "the node is starting", 100, null, null);

  private final NodeContext context;
  private final Signer signer;
  private final CacheSettings settings;
  private final MemorySegment memory;
  private final FailoverProber prober;
  private final FailoverProber relayProber;
  private final ControlService control;
  private final StatusPublisher status;
  private final ReadForwarder forwarder;
  private final HistoryTracker historyTracker;
  private final FreshnessMonitor freshness;
  private @Nullable CacheService service;
  private @Nullable HeartbeatPoller poller;

  public CacheNode(
      NodeContext context, Membership membership, Signer signer, CacheSettings settings) {
    this.context = context;
    this.signer = signer;
    this.settings = settings;
    memory = settings.allocator().allocateMemory(settings.memoryBytes());
    prober =
        new FailoverProber(
            context, membership, List.of(Role.RELAY, Role.PRIMARY_GROUP, Role.REPLICA));
    relayProber = new FailoverProber(context, membership, List.of(Role.RELAY));
    freshness =
        new FreshnessMonitor(
            context,
            this::probeForMonitoring,
            position -> service != null && service.hasReached(position));
    control =
        new ControlService(
            context, membership, prober, prober::getLineage, prober::getPrimarySettings);
    prober.setMembershipListener(this::updateMembership);
    forwarder = new ReadForwarder(context, control::getMembership);
    status = new StatusPublisher(context, this::findCopiedSlots);
    historyTracker = new HistoryTracker(context, prober, this::adoptHistory);
    prober.setOutageListener(historyTracker::verifyHistory);
    relayProber.setOutageListener(historyTracker::verifyHistory);
    context.getMetrics().registerGauge("memory_limit_bytes", () -> (double) memory.byteSize());
  }

  public void start() {
    historyTracker.verifyHistory();
    status.start();
    freshness.start("freshness_age_seconds");
  }

  /** Returns whether every slot that this node tracks has a stream and is in service. */
  public boolean isReady() {
    return service != null && service.isReady();
  }

  public Membership getMembership() {
    return control.getMembership();
  }

  /** Returns up to ten of the most read keys with their estimated reads per second. */
  public List<KeyStatistic> findHottestKeys() {
    return service == null ? List.of() : service.findHottestKeys();
  }

  /** Returns up to ten of the largest entries with their sizes in bytes. */
  public List<KeyStatistic> findLargestKeys() {
    return service == null ? List.of() : service.findLargestKeys();
  }

  @Override
  public void serveReads(int loopIndex, Connection connection, Queue<Message> messages) {
    if (service != null && messages.peek() instanceof CacheMessage.Get) {
      service.serveReads(loopIndex, connection, messages);
    }
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    if (message instanceof CacheMessage.Request request) {
      handleRequest(connection, request);
    } else if (message instanceof CacheMessage.ForwardedGet request) {
      forwarder.forwardRead(connection, request);
    } else if (message instanceof CacheMessage.KeyFilterRequest request) {
      connection.send(
          service == null
              ? new ControlMessage.Failure(request.callId(), STARTING_ERROR)
              : service.getExporter().exportKeyFilter(request));
    } else if (message instanceof FeedMessage request
        && service != null
        && request.historyId() == service.getHistoryId()) {
      service.getFeed().handleMessage(connection, request);
    } else if (message instanceof CacheMessage notification && message.callId() == 0) {
      if (service != null) {
        service.handleNotification(notification);
      }
    } else if (message instanceof ControlMessage.Ping) {
      status.answerPing(connection, message.callId());
    } else {
      control.handleMessage(connection, message);
    }
  }

  @Override
  public void onClose(Connection connection) {
    control.removeConnection(connection);
    status.removeConnection(connection);
    if (service != null) {
      service.removeConnection(connection);
    }
  }

  private @Nullable SlotSet findCopiedSlots() {
    if (service == null) {
      return SlotSet.of();
    }
    return service.isStarting() ? service.findServedSlots() : null;
  }

  private void handleRequest(Connection connection, CacheMessage.Request request) {
    if (service == null) {
      context.getMetrics().getCounter("refused_requests_total", "reason", "starting").increment();
      connection.send(new ControlMessage.Failure(request.callId(), STARTING_ERROR));
    } else if (request.historyId() != service.getHistoryId()) {
      context
          .getMetrics()
          .getCounter("refused_requests_total", "reason", "other_history")
          .increment();
      connection.send(
          new ControlMessage.Failure(
              request.callId(), createMismatchError(service.getHistoryId())));
      historyTracker.verifyHistory();
    } else {
      service.handleRequest(connection, request);
    }
  }

  /** Asks only relays at first, so that a failover does not connect every node to every origin. */
  private void probeForMonitoring(Callback<LogPosition> callback) {
    boolean healthy = freshness.getAgeSeconds() <= HeartbeatPoller.MAX_HEALTHY_AGE_SECONDS;
    (healthy ? relayProber : prober).probe(callback);
  }

  private void adoptHistory(LogPosition probe) {
    Lineage lineage = prober.getLineage();
    long fork = Lineage.NO_FORK;
    CacheService retained = null;
    if (service != null) {
      service.close(createMismatchError(probe.historyId()));
      fork = lineage.findFork(service.getHistoryId());
      retained = service.getState().tryAdoptHistory(lineage) ? service : null;
    }
    CacheState state =
        retained != null
            ? retained.getState()
            : new CacheState(
                probe.historyId(), memory, settings.fenceCapacity(), context.getMetrics());
    var repairer = new GapRepairer(context, state, control.getMembership());
    var heartbeatTracker = new HeartbeatTracker(context, state, repairer);
    var follower =
        new StreamFollower(
            context,
            state,
            heartbeatTracker,
            historyTracker::verifyHistory,
            this::updateMembership);
    if (retained != null) {
      follower.resumeStream(retained.getFollower(), fork);
    }
    if (poller != null) {
      poller.close();
    }
    poller =
        new HeartbeatPoller(
            context, probe.historyId(), follower, repairer.getLocator(), freshness::getAgeSeconds);
    // A history that empties this node empties the others too, so copying would only delay fills.
    boolean copyFromPeers = service == null || (retained != null && retained.isStarting());
    service = new CacheService(context, signer, settings, state, follower, repairer);
    service.applyMembership(control.getMembership(), copyFromPeers);
  }

  private void updateMembership(Membership membership) {
    if (control.updateMembership(membership)) {
      prober.updateMembership(membership);
      relayProber.updateMembership(membership);
      if (service != null) {
        service.applyMembership(membership, /* copyFromPeers= */ true);
      }
    }
  }

  private static RequestError createMismatchError(long historyId) {
    return RequestError.of(ErrorCode.HISTORY_MISMATCH, "the node is in historyId=" + historyId);
  }
}
