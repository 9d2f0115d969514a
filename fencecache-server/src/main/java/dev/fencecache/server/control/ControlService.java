package dev.fencecache.server.control;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.HashedView;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.link.ProbeSource;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the {@link ControlMessage} requests for an origin, a relay or a cache node, and holds the
 * node's view. Confined to the event loop.
 */
public final class ControlService {
  private final ProbeSource probeSource;
  private final Supplier<Lineage> lineageSupplier;
  private final Supplier<HashedView> primaryViewSupplier;
  private final Clock clock;
  private final Counter probeRequestCounter;
  private final StartAnnouncer announcer = new StartAnnouncer();
  // The view version that each watcher is known to have.
  private final Map<Connection, Long> watcherVersions = new LinkedHashMap<>();
  private Consumer<ClusterView> viewListener = _ -> {};
  private ClusterView view;

  /**
   * Creates the service.
   *
   * @param probeSource called once per request, so it must batch, as {@link
   *     dev.fencecache.core.link.ProbeBatcher} and the probers built on it do
   * @param lineageSupplier called within the callback of each probe
   * @param primaryViewSupplier called within the callback of each probe
   */
  public ControlService(
      NodeContext context,
      ClusterView view,
      ProbeSource probeSource,
      Supplier<Lineage> lineageSupplier,
      Supplier<HashedView> primaryViewSupplier) {
    this.primaryViewSupplier = primaryViewSupplier;
    this.lineageSupplier = lineageSupplier;
    this.view = view;
    this.probeSource = probeSource;
    this.clock = context.getClock();
    this.probeRequestCounter = context.getMetrics().getCounter("probe_requests_total");
  }

  public ClusterView getView() {
    return view;
  }

  /** Registers the listener that receives each view adopted from now on. */
  public void setViewListener(Consumer<ClusterView> listener) {
    viewListener = listener;
  }

  /** Adopts and publishes {@code newView} if it is newer, and returns whether it was. */
  public boolean updateView(ClusterView newView) {
    if (newView.version() <= view.version()) {
      return false;
    }
    view = newView;
    watcherVersions.forEach(this::sendViewIfNewer);
    viewListener.accept(newView);
    return true;
  }

  /** Serves a control request, and fails any other request with {@link ErrorCode#UNSUPPORTED}. */
  public void handleMessage(Connection connection, Message message) {
    long callId = message.callId();
    switch (message) {
      case ControlMessage.Ping _ ->
          connection.send(new ControlMessage.Pong(callId, clock.readNanos()));
      case ControlMessage.ProbeRequest request -> serveProbe(connection, request, probeSource);
      case ControlMessage.WatchView(long knownVersion) -> {
        if (watcherVersions.put(connection, knownVersion) == null) {
          announcer.announcePeer(connection, view);
        }
        sendViewIfNewer(connection, knownVersion);
      }
      case ControlMessage.WatchStarts _ -> announcer.addWatcher(connection);
      default -> {
        if (callId != 0) {
          String detail = "this node does not serve message=" + message.getClass().getSimpleName();
          connection.send(
              new ControlMessage.Failure(callId, RequestError.of(ErrorCode.UNSUPPORTED, detail)));
        }
      }
    }
  }

  /** Answers {@code request} from {@code source}, which must batch. */
  public void serveProbe(
      Connection connection, ControlMessage.ProbeRequest request, ProbeSource source) {
    long callId = request.callId();
    probeRequestCounter.increment();
    source.probe(
        Callback.of(
            position -> connection.send(createProbeReply(request, position)),
            error -> connection.send(new ControlMessage.Failure(callId, error))));
  }

  /** Releases the state of a closed connection. */
  public void removeConnection(Connection connection) {
    watcherVersions.remove(connection);
    announcer.removeWatcher(connection);
  }

  private Message createProbeReply(ControlMessage.ProbeRequest request, LogPosition position) {
    HashedView primaryView = primaryViewSupplier.get();
    boolean needsView =
        request.knownViewHash() != HashedView.NO_HASH
            && request.knownViewHash() != primaryView.hash();
    return new ControlMessage.ProbeReply(
        request.callId(),
        position,
        selectLineage(request, position),
        primaryView.hash(),
        needsView ? primaryView.view() : null);
  }

  private @Nullable Lineage selectLineage(
      ControlMessage.ProbeRequest request, LogPosition position) {
    if (position.historyId() == request.knownHistoryId()) {
      return null;
    }
    Lineage lineage = lineageSupplier.get();
    return lineage.historyId() == position.historyId() ? lineage : Lineage.of(position.historyId());
  }

  private void sendViewIfNewer(Connection connection, long knownVersion) {
    if (view.version() > knownVersion) {
      connection.send(new ControlMessage.ViewUpdate(view));
    }
  }
}
