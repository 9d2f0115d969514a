package dev.fencecache.client.engine.freshness;

import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.cluster.SharedSettings;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.link.FailoverProber;
import dev.fencecache.core.link.HistoryTracker;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Probes periodically and on demand, and publishes the samples as a {@link ProbeWindow}. Confined
 * to the event loop, except {@link #getWindow} and {@link #getCommitBound}.
 */
public final class Prober {
  private static final List<Role> SOURCE_ROLES =
      List.of(Role.RELAY, Role.PRIMARY_GROUP, Role.CACHE, Role.REPLICA);

  /** Longer than a failover of the primary. */
  private static final long OUTAGE_NANOS = Duration.ofMillis(2500).toNanos();

  /** The order and time at which a probe was sent, and the newest sample's position then. */
  public record Ticket(
      long sequence, long sentAtNanos, long sentAtWallMillis, long knownPosition) {}

  /** Waits for a probe. */
  public interface Waiter {
    /** Receives the result, in the current history, of a probe sent after the wait began. */
    void onProbe(LogPosition result);
  }

  private final NodeContext context;
  private final long intervalNanos;
  private final FailoverProber source;
  private final HistoryTracker historyTracker;

  // For each waiter, the lowest sequence of a probe that was sent after it arrived.
  private final Map<Waiter, Long> waiters = new LinkedHashMap<>();

  private volatile ProbeWindow window = ProbeWindow.EMPTY;
  // Invariant: every probe that can complete nextBound is sent after it has been replaced.
  private volatile CommitBound nextBound = new CommitBound(ProbeWindow.EMPTY);
  private @Nullable CommitBound sentBound;
  private long sentBoundSequence;
  private @Nullable Timer timer;
  private long nextSequence;
  private long firstSequenceOfHistory;
  private long newestSampleSequence;
  private long unansweredNanos;
  private boolean probeRequested;
  private boolean closed;

  public Prober(NodeContext context, Duration interval) {
    this.context = context;
    this.intervalNanos = interval.toNanos();
    this.source = new FailoverProber(context, Membership.EMPTY, SOURCE_ROLES);
    this.historyTracker = new HistoryTracker(context, this::probeUnlessClosed, this::adoptHistory);
    source.setOutageListener(historyTracker::verifyHistory);
  }

  public ProbeWindow getWindow() {
    return window;
  }

  /** Returns the bound of the commits that precede this call, which a later probe completes. */
  public CommitBound getCommitBound() {
    return nextBound;
  }

  /**
   * Registers the listener that gets the primary's membership before any sample that follows it.
   */
  public void setMembershipListener(Consumer<Membership> listener) {
    source.setMembershipListener(listener);
  }

  /** Returns the primary's read policy in the latest probe. */
  public ReadPolicy getReadPolicy() {
    return source.getPrimarySettings().readPolicy();
  }

  public boolean hasJsonValues() {
    return source.getPrimarySettings().jsonValues();
  }

  /** Sets where the client runs. It must precede the first membership. */
  public void setLocation(Location location) {
    source.setLocation(location);
  }

  /** Sets the nodes to probe. The first membership starts the probes. */
  public void updateMembership(Membership membership) {
    source.updateMembership(membership);
    if (timer == null) {
      timer = context.scheduleRepeating(intervalNanos, this::sendPeriodicProbe);
      historyTracker.verifyHistory();
    }
  }

  public void close() {
    closed = true;
    if (timer != null) {
      timer.cancel();
    }
    source.close();
  }

  /** Returns whether probes have failed for so long that a caller should not wait for one. */
  public boolean isInOutage() {
    return unansweredNanos > OUTAGE_NANOS + intervalNanos;
  }

  /**
   * Returns {@code message} with the reason why the primary refuses probes, if any. Thread-safe.
   */
  public String appendRefusalReason(String message) {
    return source.appendRefusalReason(message);
  }

  public void addWaiter(Waiter waiter) {
    waiters.putIfAbsent(waiter, nextSequence);
    requestProbe();
  }

  public void removeWaiter(Waiter waiter) {
    if (!waiters.isEmpty()) {
      waiters.remove(waiter);
    }
  }

  /** Reports that a node named another history. Only a probe sent from now on can confirm that. */
  public void reportHistoryMismatch() {
    historyTracker.verifyHistory();
  }

  /** Must be called before the probe is sent, so that no delay can make its sample look newer. */
  public Ticket issueTicket() {
    if (sentBound == null) {
      sentBound = nextBound;
      sentBoundSequence = nextSequence;
      nextBound = new CommitBound(window);
    }
    return new Ticket(
        nextSequence++,
        context.getClock().readNanos(),
        context.getClock().readWallMillis(),
        window.getNewestPosition());
  }

  /**
   * Records the probe of a read, unless the primary had settings that this client lacks. Returns
   * whether the result is in the current history and has these settings.
   */
  public boolean recordReadProbe(Ticket ticket, LogPosition result, long settingsHash) {
    if (settingsHash == SharedSettings.NO_HASH
        || settingsHash == source.getPrimarySettings().hash()) {
      recordProbe(ticket, result);
      return ticket.sequence() >= firstSequenceOfHistory && result.historyId() == window.historyId;
    }
    requestProbe();
    return false;
  }

  /** Records the result of the probe that was sent after {@code ticket} was issued. */
  private void recordProbe(Ticket ticket, LogPosition result) {
    unansweredNanos = 0;
    ProbeWindow current = window;
    if (ticket.sequence() < firstSequenceOfHistory) {
      return;
    }
    if (result.historyId() != current.historyId) {
      reportHistoryMismatch();
      return;
    }
    if (ticket.sequence() >= newestSampleSequence) {
      newestSampleSequence = ticket.sequence();
      window = current.addSample(ticket, result.position(), context.getClock().readNanos());
    }
    if (sentBound != null && ticket.sequence() >= sentBoundSequence) {
      sentBound.setProbedPosition(result.position());
      sentBound = null;
    }
    var answered = new ArrayList<Waiter>();
    for (Map.Entry<Waiter, Long> entry : waiters.entrySet()) {
      if (entry.getValue() > ticket.sequence()) {
        break;
      }
      answered.add(entry.getKey());
    }
    answered.forEach(waiters::remove);
    answered.forEach(waiter -> waiter.onProbe(result));
  }

  private void adoptHistory(LogPosition openingProbe) {
    window = window.adoptHistory(source.getLineage(), openingProbe.position());
    firstSequenceOfHistory = nextSequence;
    sentBound = null;
    nextBound = new CommitBound(window);
    requestProbe();
  }

  /** Sends one probe for all the callers of this event loop iteration. */
  private void requestProbe() {
    if (!probeRequested) {
      probeRequested = true;
      context.execute(
          () -> {
            probeRequested = false;
            sendProbe();
          });
    }
  }

  private void probeUnlessClosed(Callback<LogPosition> callback) {
    if (!closed) {
      source.probe(callback);
    }
  }

  private void sendPeriodicProbe() {
    // Summing intervals keeps a pause of this process from counting as an outage.
    unansweredNanos += intervalNanos;
    sendProbe();
  }

  private void sendProbe() {
    Ticket ticket = issueTicket();
    // After a failure, the next periodic probe serves the waiters.
    probeUnlessClosed(
        Callback.of(
            result -> recordProbe(ticket, result),
            error -> context.getMetrics().getCounter("probe_failures_total").increment()));
  }
}
