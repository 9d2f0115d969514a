package dev.fencecache.postgres;

import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.PostgresSettings.Instance;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.net.ConnectException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proves that no other instance has been promoted. PostgreSQL does not tell a primary that it has
 * been replaced, so each probe asks the instances that could replace it. Confined to the event
 * loop.
 */
final class PromotionGuard implements AutoCloseable {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(2);

  /** After a longer gap, a stopped standby may have been promoted and written to unnoticed. */
  static final Duration MAX_UNOBSERVED_TIME = Duration.ofSeconds(3);

  private record Waiter(
      long checkNumber, Runnable successHandler, Consumer<String> failureHandler) {}

  private static final class Peer {
    final Instance instance;
    final SqlExecutor executor;
    boolean isChecking;
    boolean isConnected;
    long completedCheckNumber;

    /** The start of the last check that showed the peer's role, or that it was stopped. */
    long observedAtNanos;

    /** The last reply. A promoted peer stays promoted until it replies as a standby. */
    @Nullable ServerStatus status;

    /** Why the last check left the peer's role unknown, if it did. */
    @Nullable String failure;

    Peer(Instance instance, NodeContext context) {
      this.instance = instance;
      this.executor = new SqlExecutor(instance.url(), SOCKET_TIMEOUT, context::execute);
    }

    long getTimeline() {
      return status == null ? 0 : status.timeline();
    }

    boolean isKnownStandby() {
      return status != null && status.isStandby();
    }
  }

  private final Clock clock;
  private final List<Peer> peers;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private List<String> formerPrimaryIds = List.of();
  private long checkNumber;

  PromotionGuard(NodeContext context, List<Instance> instances) {
    clock = context.getClock();
    peers =
        instances.stream()
            .filter(instance -> !instance.nodeId().equals(context.getNodeId()))
            .map(instance -> new Peer(instance, context))
            .toList();
  }

  /** Sets the replaced primaries, which cannot be promoted until they are standbys again. */
  void setFormerPrimaryIds(List<String> nodeIds) {
    formerPrimaryIds = nodeIds;
  }

  /** Returns the replaced primaries that have since replied as standbys. */
  List<String> listRejoinedIds() {
    return peers.stream()
        .filter(Peer::isKnownStandby)
        .map(peer -> peer.instance.nodeId())
        .filter(formerPrimaryIds::contains)
        .toList();
  }

  /** Returns the node whose instance was last seen writable on {@code timeline} or a later one. */
  @Nullable String findSuccessorId(long timeline) {
    return peers.stream()
        .filter(peer -> peer.getTimeline() >= Math.max(1, timeline))
        .max(Comparator.comparingLong(Peer::getTimeline))
        .map(peer -> peer.instance.nodeId())
        .orElse(null);
  }

  /** Starts a check of every peer, including those that probes do not wait for. */
  void checkAllPeers() {
    peers.forEach(this::startCheck);
  }

  /**
   * Runs {@code successHandler} once the role of every promotable peer is known from a check that
   * started after this call. The caller then consults {@link #findSuccessorId}.
   */
  void refreshRoles(Runnable successHandler, Consumer<String> failureHandler) {
    waiters.add(new Waiter(++checkNumber, successHandler, failureHandler));
    completeWaiters();
  }

  @Override
  public void close() {
    peers.forEach(peer -> peer.executor.close());
  }

  private boolean isRequired(Peer peer) {
    return peer.instance.promotable()
        && (peer.isKnownStandby() || !formerPrimaryIds.contains(peer.instance.nodeId()));
  }

  private void startCheck(Peer peer) {
    if (peer.isChecking) {
      return;
    }
    peer.isChecking = true;
    long startedCheckNumber = checkNumber;
    long startNanos = clock.readNanos();
    peer.executor.submitTask(
        connection -> ServerStatus.fetch(connection, peer.instance.url()),
        status -> {
          peer.status = status;
          peer.isConnected = true;
          finishCheck(peer, startedCheckNumber, startNanos, null);
        },
        exception -> {
          boolean wasConnected = peer.isConnected;
          peer.isConnected = false;
          if (wasConnected) {
            // Only a new connection shows whether the server has stopped.
            peer.isChecking = false;
            startCheck(peer);
          } else {
            finishCheck(
                peer,
                startedCheckNumber,
                startNanos,
                isStopped(peer, exception) ? null : Sql.describeFailure(exception));
          }
        });
  }

  /**
   * A server that was just seen as a standby, and is now down, starting or stopping, accepts no
   * writes. A refusal shows that only if it comes from the server's own address: a proxy also
   * refuses when it is the one that is down.
   */
  private boolean isStopped(Peer peer, SQLException exception) {
    boolean isRefused =
        exception.getCause() instanceof ConnectException cause
            && String.valueOf(cause.getMessage()).contains("refused");
    return peer.status != null
        && peer.status.isDirect()
        && clock.readNanos() - peer.observedAtNanos < MAX_UNOBSERVED_TIME.toNanos()
        && (isRefused || Sql.hasState(exception, "57P03"));
  }

  private void finishCheck(
      Peer peer, long completedCheckNumber, long startNanos, @Nullable String failure) {
    if (failure == null) {
      peer.observedAtNanos = startNanos;
    }
    peer.isChecking = false;
    peer.completedCheckNumber = completedCheckNumber;
    peer.failure = failure;
    completeWaiters();
  }

  private void completeWaiters() {
    long completedCheckNumber = checkNumber;
    String failure = null;
    for (Peer peer : peers) {
      if (isRequired(peer)) {
        completedCheckNumber = Math.min(completedCheckNumber, peer.completedCheckNumber);
        if (peer.completedCheckNumber < checkNumber) {
          startCheck(peer);
        }
        if (peer.failure != null) {
          failure =
              "the promotable instance of node_id=%s is unreachable and may have been promoted: %s"
                  .formatted(peer.instance.nodeId(), peer.failure);
        }
      }
    }
    while (!waiters.isEmpty() && waiters.getFirst().checkNumber <= completedCheckNumber) {
      Waiter waiter = waiters.removeFirst();
      if (failure == null) {
        waiter.successHandler.run();
      } else {
        waiter.failureHandler.accept(failure);
      }
    }
  }
}
