package dev.fencecache.server.control;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.SharedSettings;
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
 * node's membership. Confined to the event loop.
 */
public final class ControlService {
  private final ProbeSource probeSource;
  private final Supplier<Lineage> lineageSupplier;
  private final Supplier<SharedSettings> primarySettingsSupplier;
  private final Clock clock;
  private final Counter probeRequestCounter;
  private final StartAnnouncer announcer = new StartAnnouncer();
  // The membership version that each watcher is known to have.
  private final Map<Connection, Long> watcherVersions = new LinkedHashMap<>();
  private Consumer<Membership> membershipListener = _ -> {};
  private Membership membership;

  /**
   * Creates the service.
   *
   * @param probeSource called once per request, so it must batch, as {@link
   *     dev.fencecache.core.link.ProbeBatcher} and the probers built on it do
   * @param lineageSupplier called within the callback of each probe
   * @param primarySettingsSupplier called within the callback of each probe
   */
  public ControlService(
      NodeContext context,
      Membership membership,
      ProbeSource probeSource,
      Supplier<Lineage> lineageSupplier,
      Supplier<SharedSettings> primarySettingsSupplier) {
    this.primarySettingsSupplier = primarySettingsSupplier;
    this.lineageSupplier = lineageSupplier;
    this.membership = membership;
    this.probeSource = probeSource;
    this.clock = context.getClock();
    this.probeRequestCounter = context.getMetrics().getCounter("probe_requests_total");
  }

  public Membership getMembership() {
    return membership;
  }

  /** Registers the listener that receives each membership adopted from now on. */
  public void setMembershipListener(Consumer<Membership> listener) {
    membershipListener = listener;
  }

  /** Adopts and publishes {@code newMembership} if it is newer, and returns whether it was. */
  public boolean updateMembership(Membership newMembership) {
    if (newMembership.version() <= membership.version()) {
      return false;
    }
    membership = newMembership;
    watcherVersions.forEach(this::sendMembershipIfNewer);
    membershipListener.accept(newMembership);
    return true;
  }

  /** Serves a control request, and fails any other request with {@link ErrorCode#UNSUPPORTED}. */
  public void handleMessage(Connection connection, Message message) {
    long callId = message.callId();
    switch (message) {
      case ControlMessage.Ping _ ->
          connection.send(new ControlMessage.Pong(callId, clock.readNanos()));
      case ControlMessage.ProbeRequest request -> serveProbe(connection, request, probeSource);
      case ControlMessage.WatchMembership(long knownVersion) -> {
        if (watcherVersions.put(connection, knownVersion) == null) {
          announcer.announcePeer(connection, membership);
        }
        sendMembershipIfNewer(connection, knownVersion);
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
    SharedSettings primarySettings = primarySettingsSupplier.get();
    boolean needsSettings =
        request.knownSettingsHash() != SharedSettings.NO_HASH
            && request.knownSettingsHash() != primarySettings.hash();
    return new ControlMessage.ProbeReply(
        request.callId(),
        position,
        selectLineage(request, position),
        primarySettings.hash(),
        needsSettings ? primarySettings : null);
  }

  private @Nullable Lineage selectLineage(
      ControlMessage.ProbeRequest request, LogPosition position) {
    if (position.historyId() == request.knownHistoryId()) {
      return null;
    }
    Lineage lineage = lineageSupplier.get();
    return lineage.historyId() == position.historyId() ? lineage : Lineage.of(position.historyId());
  }

  private void sendMembershipIfNewer(Connection connection, long knownVersion) {
    if (membership.version() > knownVersion) {
      connection.send(new ControlMessage.MembershipUpdate(membership));
    }
  }
}
