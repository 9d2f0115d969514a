package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.signing.Signer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Coalesces the misses of one history, so that few readers of a key go to the database.
 *
 * <p>A reader waits if a running lease covers it: the lease promises the reader's floor, and no
 * invalidation had voided it when the reader arrived. Otherwise the reader gets a lease, or queues
 * for one if the key has too many. A lease that has timed out covers no one, but until it expires
 * its fill still answers waiters, so slow fills starve no reader.
 *
 * <p>An evicted key rarely has a second reader soon, so its first lease is deferrable and covers no
 * one. A burst of readers then costs two database reads instead of one. The same holds for a key
 * that is filled from another zone, where the second read costs the database nothing.
 */
final class LeaseTable {
  private static final int MAX_LEASES_PER_KEY = 4;
  private static final int EXPIRY_TIMEOUT_COUNT = 10;
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  // After the database refuses a holder, older waiters share the refusal and a newer one retries.
  private static final long MAX_OVERLOADED_WAIT_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_FAILED_WAIT_NANOS = Duration.ofMillis(250).toNanos();

  private static final RequestError FULL_ERROR =
      new RequestError(ErrorCode.OVERLOADED, "max_lease_count is reached", 50, null, null);
  private static final RequestError WAIT_TIMEOUT_ERROR =
      RequestError.of(ErrorCode.UNAVAILABLE, "no lease holder filled the key");

  private final NodeContext context;
  private final CacheState state;
  private final Signer signer;
  private final TransferSchedule transfers;
  private final int maxLeaseCount;
  private final long timeoutNanos;
  private final Map<Key, KeyLeases> leasesByKey = new LinkedHashMap<>();
  // How many leases and waiters each connection has on each key. No count is 0.
  private final Map<Connection, Map<Key, Integer>> missCounts = new LinkedHashMap<>();
  // The connection with the most keys, as of its last miss or the last sweep.
  private @Nullable Connection largestHolder;
  private final Counter grantCounter;
  private final Counter bypassGrantCounter;
  private final Counter coalescedCounter;
  private final Counter refusedCounter;
  private SlotSet sourcedSlots = SlotSet.of();
  private long nextLeaseId;
  private int leaseCount;
  private int waiterCount;
  private boolean sweepScheduled;

  /**
   * States that no write to the key is in {@code (floor, promisedThrough]}, which stays true
   * whatever happens later.
   */
  private record Lease(
      long id,
      Connection holder,
      long floor,
      long promisedThrough,
      long grantedAtNanos,
      boolean deferrable) {}

  /** A deferred {@link CacheMessage.Get}, with the key's {@code fence} when it arrived. */
  private record Waiter(
      Connection connection,
      long callId,
      long floor,
      int maxValueBytes,
      boolean signed,
      long fence,
      long arrivedAtNanos) {}

  LeaseTable(
      NodeContext context,
      CacheState state,
      Signer signer,
      CacheSettings settings,
      TransferSchedule transfers) {
    this.context = context;
    this.state = state;
    this.signer = signer;
    this.transfers = transfers;
    maxLeaseCount = settings.maxLeaseCount();
    timeoutNanos = settings.leaseTimeout().toNanos();
    // A late fill for a lease of an earlier process must not end an unrelated lease.
    nextLeaseId = context.getRandom().nextLong(1, 1L << 40);
    var metrics = context.getMetrics();
    grantCounter = metrics.getCounter("reads_total", "result", "miss");
    bypassGrantCounter = metrics.getCounter("reads_total", "result", "behind");
    coalescedCounter = metrics.getCounter("reads_total", "result", "coalesced");
    refusedCounter = metrics.getCounter("reads_total", "result", "refused");
    metrics.registerGauge("leases", () -> leaseCount);
    metrics.registerGauge("lease_waiters", () -> waiterCount);
  }

  void updatePlacement(Placement placement) {
    sourcedSlots = placement.findSourcedSlots(context.getNodeId());
  }

  /** With {@code signed}, a deferred answer is a {@link CacheMessage.SignedHit}. */
  void handleMiss(Connection connection, CacheMessage.Get get, boolean signed) {
    var waiter =
        new Waiter(
            connection,
            get.callId(),
            get.floor(),
            get.maxValueBytes(),
            signed,
            state.getFence(get.key()),
            readNanos());
    if (isFull() && !tryDisplaceLargestHolder(connection)) {
      refuseWaiter(waiter, FULL_ERROR);
      return;
    }
    KeyLeases keyLeases = leasesByKey.computeIfAbsent(get.key(), KeyLeases::new);
    if (!keyLeases.grantIfUncovered(waiter)) {
      keyLeases.waiters.add(waiter);
      waiterCount++;
      countMisses(connection, get.key(), 1);
    }
    updateLargestHolder(connection);
    scheduleSweep();
  }

  boolean hasMiss(Key key) {
    return leasesByKey.containsKey(key);
  }

  /** Ends the lease, if any, and answers the waiters for which {@code answer} is fresh enough. */
  void handleFill(Key key, long leaseId, Answer answer) {
    updateKey(
        key,
        keyLeases -> {
          Lease lease = keyLeases.removeLease(leaseId);
          // The current applied position is no proof here: a write can have voided the lease.
          keyLeases.answerWaiters(
              lease != null && answer.validThrough() >= lease.floor()
                  ? answer.extendThrough(lease.promisedThrough())
                  : answer);
        });
  }

  void handleRelease(CacheMessage.ReleaseLease release) {
    updateKey(
        release.key(),
        keyLeases -> {
          Lease lease = keyLeases.removeLease(release.leaseId());
          if (lease == null || lease.deferrable()) {
            return;
          }
          countEndedLeases("released", 1);
          keyLeases.pauseGrants();
          boolean overloaded = release.error().code() == ErrorCode.OVERLOADED;
          keyLeases.refuseWaiters(
              overloaded ? MAX_OVERLOADED_WAIT_NANOS : MAX_FAILED_WAIT_NANOS,
              overloaded ? release.error() : WAIT_TIMEOUT_ERROR);
        });
  }

  /** Drops a closed connection's waiters and passes on its leases. */
  void removeConnection(Connection connection) {
    for (Key key : List.copyOf(missCounts.getOrDefault(connection, Map.of()).keySet())) {
      updateKey(
          key,
          keyLeases -> {
            keyLeases.removeWaiters(waiter -> waiter.connection().equals(connection));
            countEndedLeases(
                "disconnected", keyLeases.removeLeases(lease -> lease.holder().equals(connection)));
          });
    }
  }

  private boolean isFull() {
    return leaseCount >= maxLeaseCount || waiterCount >= maxLeaseCount;
  }

  /**
   * Ends the oldest misses of a connection with far more keys than {@code requester}, such as a
   * client that cannot reach the database. Returns whether the table has capacity afterwards.
   */
  private boolean tryDisplaceLargestHolder(Connection requester) {
    Connection holder = largestHolder;
    while (isFull() && countKeys(holder) > 2 * (countKeys(requester) + 1)) {
      updateKey(
          missCounts.getOrDefault(holder, Map.of()).keySet().iterator().next(),
          keyLeases -> {
            keyLeases.refuseWaiters(waiter -> waiter.connection().equals(holder), FULL_ERROR);
            countEndedLeases(
                "displaced", keyLeases.removeLeases(lease -> lease.holder().equals(holder)));
          });
    }
    return !isFull();
  }

  private int countKeys(@Nullable Connection connection) {
    return missCounts.getOrDefault(connection, Map.of()).size();
  }

  private void updateLargestHolder(Connection candidate) {
    if (countKeys(candidate) > countKeys(largestHolder)) {
      largestHolder = candidate;
    }
  }

  /** Fails every waiter with {@code error} and ends every lease. */
  void close(RequestError error) {
    updateAllKeys(
        keyLeases -> {
          keyLeases.refuseWaiters(0, error);
          keyLeases.removeLeases(lease -> true);
        });
  }

  private void scheduleSweep() {
    if (!sweepScheduled && !leasesByKey.isEmpty()) {
      sweepScheduled = true;
      context.schedule(timeoutNanos / 2, this::sweepLeases);
    }
  }

  private void sweepLeases() {
    long expiryNanos = readNanos() - EXPIRY_TIMEOUT_COUNT * timeoutNanos;
    updateAllKeys(
        keyLeases -> {
          keyLeases.refuseWaiters(MAX_WAIT_NANOS, WAIT_TIMEOUT_ERROR);
          countEndedLeases(
              "expired", keyLeases.removeLeases(lease -> lease.grantedAtNanos() - expiryNanos < 0));
        });
    missCounts.keySet().forEach(this::updateLargestHolder);
    sweepScheduled = false;
    scheduleSweep();
  }

  private void updateAllKeys(Consumer<KeyLeases> update) {
    for (Key key : List.copyOf(leasesByKey.keySet())) {
      updateKey(key, update);
    }
  }

  /** Applies {@code update}, then grants leases to the waiters that it left uncovered. */
  private void updateKey(Key key, Consumer<KeyLeases> update) {
    KeyLeases keyLeases = leasesByKey.get(key);
    if (keyLeases != null) {
      update.accept(keyLeases);
      keyLeases.removeWaiters(keyLeases::grantIfUncovered);
      if (keyLeases.leases.isEmpty() && !keyLeases.paused) {
        leasesByKey.remove(key);
      }
    }
  }

  private void countMisses(Connection connection, Key key, int change) {
    Map<Key, Integer> counts = missCounts.computeIfAbsent(connection, _ -> new LinkedHashMap<>());
    if (counts.merge(key, change, Integer::sum) == 0) {
      counts.remove(key);
      if (counts.isEmpty()) {
        missCounts.remove(connection);
      }
    }
  }

  private void refuseWaiter(Waiter waiter, RequestError error) {
    refusedCounter.increment();
    waiter.connection().send(new ControlMessage.Failure(waiter.callId(), error));
  }

  private void countEndedLeases(String reason, int count) {
    if (count > 0) {
      context.getMetrics().getCounter("unfilled_leases_total", "reason", reason).add(count);
    }
  }

  private long readNanos() {
    return context.getClock().readNanos();
  }

  /** One key's leases and waiters, oldest first. A key with waiters has a lease or is paused. */
  private final class KeyLeases {
    private final Key key;
    private final List<Lease> leases = new ArrayList<>(1);
    private final List<Waiter> waiters = new ArrayList<>();
    private boolean paused;

    KeyLeases(Key key) {
      this.key = key;
    }

    /** Keeps a hot key whose reads fail from retrying them at network speed. */
    void pauseGrants() {
      if (!paused) {
        paused = true;
        context.schedule(RETRY_DELAY_NANOS, () -> updateKey(key, _ -> paused = false));
      }
    }

    boolean grantIfUncovered(Waiter waiter) {
      long nowNanos = readNanos();
      if (paused || leases.size() >= MAX_LEASES_PER_KEY || isCovered(waiter, nowNanos)) {
        return false;
      }
      long appliedPosition = state.getAppliedPosition(key.getSlot());
      boolean behind = appliedPosition < waiter.floor();
      long floor = behind ? Math.max(waiter.floor(), state.getFence(key)) : state.getFence(key);
      long promisedThrough = Math.max(floor, appliedPosition);
      boolean deferrable =
          !behind
              && leases.isEmpty()
              && waiters.isEmpty()
              && (sourcedSlots.contains(key.getSlot()) || state.isCapacityMiss(key));
      var lease =
          new Lease(
              nextLeaseId++, waiter.connection(), floor, promisedThrough, nowNanos, deferrable);
      leases.add(lease);
      leaseCount++;
      countMisses(lease.holder(), key, 1);
      (behind ? bypassGrantCounter : grantCounter).increment();
      waiter
          .connection()
          .send(
              new CacheMessage.LeaseGrant(
                  waiter.callId(), lease.id(), floor, promisedThrough, deferrable));
      return true;
    }

    private boolean isCovered(Waiter waiter, long nowNanos) {
      for (Lease lease : leases) {
        if (!lease.deferrable()
            && waiter.fence() <= lease.floor()
            && waiter.floor() <= lease.promisedThrough()
            && nowNanos - lease.grantedAtNanos() < timeoutNanos) {
          return true;
        }
      }
      return false;
    }

    void answerWaiters(Answer answer) {
      answerWaiters(
          answer, waiter -> answer.validThrough() >= Math.max(waiter.floor(), waiter.fence()));
      // A read of the entry copies its value, so all waiters share one.
      waiters.stream()
          .map(Waiter::floor)
          .min(Long::compare)
          .map(minFloor -> state.readEntry(key, minFloor))
          .ifPresent(
              entry -> answerWaiters(entry, waiter -> entry.validThrough() >= waiter.floor()));
    }

    private void answerWaiters(Answer answer, Predicate<Waiter> condition) {
      removeWaiters(
          waiter -> {
            boolean answered = condition.test(waiter);
            if (answered) {
              sendAnswer(waiter, answer);
            }
            return answered;
          });
    }

    /** A large value that was not stored is sent anyway, since a second request would miss. */
    private void sendAnswer(Waiter waiter, Answer answer) {
      byte[] value = answer.value();
      if (value != null
          && value.length > waiter.maxValueBytes()
          && state.getEntryBytes(key) >= value.length) {
        waiter.connection().send(transfers.reserveTransfer(waiter.callId(), value.length));
      } else {
        coalescedCounter.increment();
        waiter
            .connection()
            .send(
                waiter.signed()
                    ? new CacheMessage.SignedHit(waiter.callId(), signer.signAnswer(key, answer))
                    : new CacheMessage.Hit(waiter.callId(), answer));
      }
    }

    void refuseWaiters(long minWaitNanos, RequestError error) {
      long nowNanos = readNanos();
      refuseWaiters(waiter -> nowNanos - waiter.arrivedAtNanos() >= minWaitNanos, error);
    }

    void refuseWaiters(Predicate<Waiter> condition, RequestError error) {
      removeWaiters(
          waiter -> {
            boolean refused = condition.test(waiter);
            if (refused) {
              refuseWaiter(waiter, error);
            }
            return refused;
          });
    }

    void removeWaiters(Predicate<Waiter> condition) {
      waiterCount -= removeMisses(waiters, condition, Waiter::connection);
    }

    @Nullable Lease removeLease(long leaseId) {
      for (int index = 0; index < leases.size(); index++) {
        if (leases.get(index).id() == leaseId) {
          leaseCount--;
          countMisses(leases.get(index).holder(), key, -1);
          return leases.remove(index);
        }
      }
      return null;
    }

    int removeLeases(Predicate<Lease> condition) {
      int removedCount = removeMisses(leases, condition, Lease::holder);
      leaseCount -= removedCount;
      return removedCount;
    }

    /** Removes the elements that meet {@code condition}, and returns their count. */
    private <T> int removeMisses(
        List<T> misses, Predicate<T> condition, Function<T, Connection> connectionOf) {
      int oldCount = misses.size();
      misses.removeIf(
          miss -> {
            boolean removed = condition.test(miss);
            if (removed) {
              countMisses(connectionOf.apply(miss), key, -1);
            }
            return removed;
          });
      return oldCount - misses.size();
    }
  }
}
