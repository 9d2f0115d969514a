package dev.fencecache.core.link;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.cluster.SharedSettings;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds and follows the primary among the origins. Only the primary can answer a probe, so the
 * origin that answered last is taken to be it. The locator sends nothing unless it is asked to
 * probe or told of a failure, so idle locators put no load on the primary. The connections of a
 * search close soon after it. Confined to the event loop.
 */
public final class PrimaryLocator implements ProbeSource {
  private static final long MIN_SEARCH_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  /** Searches come in bursts, which share their connections. */
  private static final long IDLE_LINK_NANOS = Duration.ofSeconds(3).toNanos();

  private final NodeContext context;
  private final Consumer<Member> listener;
  private final FailoverProber prober;
  private Membership membership;
  private @Nullable Member confirmedPrimary;
  private @Nullable Timer idleTimer;
  private boolean searching;
  private boolean closed;

  /**
   * Creates a locator; {@link #searchPrimary} starts the first search.
   *
   * @param listener receives the primary when it is first confirmed, and after each change
   */
  public PrimaryLocator(NodeContext context, Membership membership, Consumer<Member> listener) {
    this.context = context;
    this.membership = membership;
    this.listener = listener;
    this.prober =
        new FailoverProber(
            context, membership, List.of(Role.PRIMARY_GROUP, Role.REPLICA), this::confirmPrimary);
  }

  /** Returns the best guess at the primary, or null if the membership has no origin. */
  public @Nullable Member getPrimary() {
    return confirmedPrimary != null ? confirmedPrimary : prober.getPreferredMember();
  }

  /** Probes the primary directly, searching for it if need be. */
  @Override
  public void probe(Callback<LogPosition> callback) {
    prober.probe(callback);
  }

  /** See {@link FailoverProber#setOutageListener}. */
  public void setOutageListener(Runnable outageListener) {
    prober.setOutageListener(outageListener);
  }

  /** See {@link FailoverProber#setMembershipListener}. */
  public void setMembershipListener(Consumer<Membership> membershipListener) {
    prober.setMembershipListener(membershipListener);
  }

  /** See {@link FailoverProber#getPrimarySettings}. */
  public SharedSettings getPrimarySettings() {
    return prober.getPrimarySettings();
  }

  /** See {@link FailoverProber#getLineage}. */
  public Lineage getLineage() {
    return prober.getLineage();
  }

  /**
   * Searches until an origin proves to be the primary. Call it whenever a request to {@link
   * #getPrimary} is slow or its connection closes; calls during a search cost nothing.
   */
  public void searchPrimary() {
    if (searching || closed) {
      return;
    }
    searching = true;
    context.getMetrics().getCounter("primary_searches_total").increment();
    prober.probe(Callback.of(position -> finishSearch(true), error -> finishSearch(false)));
  }

  /** Starts a search if {@code error} suggests that the primary changed, at its hint if any. */
  public void reportError(RequestError error) {
    ErrorCode code = error.code();
    if (closed
        || (code != ErrorCode.NOT_PRIMARY
            && code != ErrorCode.UNAVAILABLE
            && code != ErrorCode.INDETERMINATE)) {
      return;
    }
    if (error.primaryId() != null) {
      membership.findMember(error.primaryId()).ifPresent(prober::setPreferredMember);
    }
    searchPrimary();
  }

  public void updateMembership(Membership newMembership) {
    membership = newMembership;
    prober.updateMembership(newMembership);
    if (confirmedPrimary != null && !newMembership.members().contains(confirmedPrimary)) {
      confirmedPrimary = null;
      searchPrimary();
    }
  }

  public void close() {
    closed = true;
    prober.close();
  }

  private void finishSearch(boolean found) {
    if (idleTimer != null) {
      idleTimer.cancel();
    }
    idleTimer = context.schedule(IDLE_LINK_NANOS, () -> prober.closeIdleLinks(IDLE_LINK_NANOS));
    context.schedule(
        MIN_SEARCH_INTERVAL_NANOS,
        () -> {
          searching = false;
          if (!found) {
            searchPrimary();
          }
        });
  }

  private void confirmPrimary(Member member) {
    if (!member.equals(confirmedPrimary)) {
      confirmedPrimary = member;
      context.getMetrics().getCounter("primary_changes_total").increment();
      listener.accept(member);
    }
  }
}
