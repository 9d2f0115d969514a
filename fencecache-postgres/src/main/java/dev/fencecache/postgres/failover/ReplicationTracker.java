package dev.fencecache.postgres.failover;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.postgres.failover.ReplicationBarrier.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which rounds the synchronous standbys have, through one {@link ReplicationBarrier} at a
 * time. It does no I/O.
 *
 * <p>A failover fails each session with a floor in a round that the new primary lacks, even if that
 * round's writes survived. So a receipt waits for the replication of its round, and an answer's
 * {@code validFrom} is lowered to a replicated position or waits briefly for one. Probes never
 * wait. Confined to the event loop.
 */
public final class ReplicationTracker {
  /** Reads stop waiting for barriers that take longer. No promise depends on this value. */
  static final Duration MAX_READ_DELAY = Duration.ofMillis(50);

  /** After this time without a confirmation, new commits are refused before they run. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int MAX_TRACKED_KEY_COUNT = 100_000;

  /** Runs a barrier, and later calls {@link #onBarrierOutcome} or {@link #onBarrierFailure}. */
  public interface BarrierStarter {
    void startBarrier(PrimaryStatus round);
  }

  /** {@code successHandler} receives false if {@code synchronous_standby_names} is empty. */
  private record CommitWaiter(Consumer<Boolean> successHandler, Consumer<String> failureHandler) {}

  private record ReadWaiter(
      BooleanSupplier isReplicated, Runnable successHandler, Consumer<String> failureHandler) {}

  private record Barrier(LogPosition head, long startNanos, List<CommitWaiter> waiters) {}

  private final Clock clock;
  private final BarrierStarter starter;
  private List<CommitWaiter> commitWaiters = new ArrayList<>();
  private List<ReadWaiter> readWaiters = new ArrayList<>();
  private @Nullable PrimaryStatus lastRound;
  private @Nullable Barrier barrier;
  private LogPosition head = new LogPosition(LogPosition.NO_HISTORY, 0);

  /** The last position of the head's history that needs no further wait, or 0. */
  private long replicatedPosition;

  // Invariant: each key written in (trackedAfter, trackedThrough] maps to its last position, in
  // rising order. Lowering validFrom across an untracked write would let a session go backward.
  private final LinkedHashMap<Key, Long> positionsByKey = new LinkedHashMap<>();
  private long trackedAfter;
  private long trackedThrough;

  private boolean isBarrierRequested;
  private boolean isSlow;
  private long retryAtNanos;

  /** The start of the first barrier since the last confirmation. */
  private @Nullable Long unconfirmedSinceNanos;

  public ReplicationTracker(Clock clock, BarrierStarter starter) {
    this.clock = clock;
    this.starter = starter;
    this.retryAtNanos = clock.readNanos();
  }

  /** Starts a log whose pages follow {@code checkpoint}. */
  public void onNewLog(LogPosition checkpoint) {
    if (checkpoint.historyId() != head.historyId()) {
      replicatedPosition = 0;
      List<CommitWaiter> failed = takeCommitWaiters();
      failed.forEach(waiter -> waiter.failureHandler.accept("PostgreSQL started a new history"));
    }
    head = checkpoint;
    forgetKeys(checkpoint.position());
  }

  /** Adds the writes at the log's next position. */
  public void onPage(long position, List<Key> keys, boolean hasPrefixes) {
    if (hasPrefixes
        || (lastRound != null && !lastRound.hasSynchronousStandbys())
        || positionsByKey.size() + keys.size() > MAX_TRACKED_KEY_COUNT) {
      forgetKeys(position);
    } else {
      keys.forEach(key -> positionsByKey.putLast(key, position));
      trackedThrough = position;
    }
  }

  /** Follows the round's pages. Call {@link #startBarrierIfNeeded} once its commits are waiting. */
  public void onRound(LogPosition newHead, PrimaryStatus round) {
    head = newHead;
    lastRound = round;
    if (!round.hasSynchronousStandbys()) {
      advanceTo(head.position());
      unconfirmedSinceNanos = null;
    }
    // Only a round shows that the server is alive, and that a wait is not the start of a failover.
    isSlow |= barrier != null && hasElapsed(barrier.startNanos, MAX_READ_DELAY);
    releaseReads();
  }

  /** Fails every waiter, because the server may be gone. */
  public void onRoundFailure(String detail) {
    lastRound = null;
    unconfirmedSinceNanos = null;
    takeCommitWaiters().forEach(waiter -> waiter.failureHandler.accept(detail));
    takeReadWaiters().forEach(waiter -> waiter.failureHandler.accept(detail));
  }

  /** Requests a barrier although no round needs one, to find out whether it would stall. */
  public void requestBarrier() {
    isBarrierRequested = true;
  }

  public void startBarrierIfNeeded() {
    long nowNanos = clock.readNanos();
    if (barrier != null || lastRound == null || nowNanos - retryAtNanos < 0) {
      return;
    }
    if (!commitWaiters.isEmpty()
        || (lastRound.hasSynchronousStandbys()
            && (replicatedPosition < head.position()
                || isBarrierRequested
                || unconfirmedSinceNanos != null))) {
      isBarrierRequested = false;
      barrier = new Barrier(head, nowNanos, commitWaiters);
      commitWaiters = new ArrayList<>();
      if (unconfirmedSinceNanos == null) {
        unconfirmedSinceNanos = nowNanos;
      }
      starter.startBarrier(lastRound);
    }
  }

  public void onBarrierOutcome(Outcome outcome) {
    Barrier ended = takeBarrier();
    if (outcome == Outcome.UNPROVEN) {
      commitWaiters.addAll(0, ended.waiters);
      delayRetry();
      return;
    }
    unconfirmedSinceNanos = null;
    isSlow = hasElapsed(ended.startNanos, MAX_READ_DELAY);
    if (ended.head.historyId() == head.historyId()) {
      advanceTo(ended.head.position());
    }
    ended.waiters.forEach(waiter -> waiter.successHandler.accept(outcome == Outcome.CONFIRMED));
    releaseReads();
    startBarrierIfNeeded();
  }

  public void onBarrierFailure(String detail) {
    List<CommitWaiter> failed = takeCommitWaiters();
    barrier = null;
    delayRetry();
    failed.forEach(waiter -> waiter.failureHandler.accept(detail));
  }

  /** Returns whether a new commit would wait for standbys that confirm nothing. */
  public boolean isStalled() {
    return unconfirmedSinceNanos != null && hasElapsed(unconfirmedSinceNanos, STALL_TIMEOUT);
  }

  /**
   * Waits until the synchronous standbys have the last round.
   *
   * @param successHandler receives false if {@code synchronous_standby_names} is empty
   */
  public void awaitReplication(Consumer<Boolean> successHandler, Consumer<String> failureHandler) {
    if (lastRound == null) {
      failureHandler.accept("the last round failed");
    } else if (lastRound.hasSynchronousStandbys()) {
      commitWaiters.add(new CommitWaiter(successHandler, failureHandler));
    } else {
      successHandler.accept(false);
    }
  }

  /** Waits until {@code position} is replicated, unless replication is slow. */
  public void awaitPosition(
      LogPosition position, Runnable successHandler, Consumer<String> failureHandler) {
    awaitCondition(() -> isReplicated(position), successHandler, failureHandler);
  }

  /** Passes on the answers once each has a replicated validFrom, unless replication is slow. */
  public void awaitAnswers(
      List<Key> keys,
      List<@Nullable Answer> answers,
      Consumer<List<@Nullable Answer>> successHandler,
      Consumer<String> failureHandler) {
    var lowered = new ArrayList<>(answers);
    awaitCondition(
        () -> tryLowerAnswers(keys, lowered), () -> successHandler.accept(lowered), failureHandler);
  }

  private void awaitCondition(
      BooleanSupplier isReplicated, Runnable successHandler, Consumer<String> failureHandler) {
    if (isReplicated.getAsBoolean()
        || isSlow
        || lastRound == null
        || !lastRound.hasSynchronousStandbys()) {
      successHandler.run();
    } else {
      readWaiters.add(new ReadWaiter(isReplicated, successHandler, failureHandler));
    }
  }

  /** Returns whether each of {@code answers} now has a replicated {@code validFrom}. */
  private boolean tryLowerAnswers(List<Key> keys, List<@Nullable Answer> answers) {
    boolean areReplicated = true;
    for (int index = 0; index < answers.size(); index++) {
      Answer answer = answers.get(index);
      if (answer == null || isReplicated(new LogPosition(answer.historyId(), answer.validFrom()))) {
        continue;
      }
      if (trackedAfter <= replicatedPosition
          && answer.validFrom() <= trackedThrough
          && !positionsByKey.containsKey(keys.get(index))) {
        answers.set(
            index,
            new Answer(
                answer.historyId(),
                answer.value(),
                answer.version(),
                replicatedPosition,
                answer.validThrough()));
      } else {
        areReplicated = false;
      }
    }
    return areReplicated;
  }

  /** No barrier will cover a position of another history. */
  private boolean isReplicated(LogPosition position) {
    return position.historyId() != head.historyId() || position.position() <= replicatedPosition;
  }

  private void advanceTo(long position) {
    replicatedPosition = Math.max(replicatedPosition, position);
    while (!positionsByKey.isEmpty() && positionsByKey.firstEntry().getValue() <= position) {
      positionsByKey.pollFirstEntry();
    }
  }

  private void forgetKeys(long position) {
    positionsByKey.clear();
    trackedAfter = position;
    trackedThrough = position;
  }

  private void delayRetry() {
    isSlow = true;
    retryAtNanos = clock.readNanos() + RETRY_DELAY.toNanos();
  }

  private void releaseReads() {
    for (ReadWaiter waiter : takeReadWaiters()) {
      awaitCondition(waiter.isReplicated, waiter.successHandler, waiter.failureHandler);
    }
  }

  private Barrier takeBarrier() {
    Barrier ended = Objects.requireNonNull(barrier);
    barrier = null;
    return ended;
  }

  /** Includes those of the barrier in flight. */
  private List<CommitWaiter> takeCommitWaiters() {
    List<CommitWaiter> taken = commitWaiters;
    commitWaiters = new ArrayList<>();
    if (barrier != null) {
      taken.addAll(0, barrier.waiters);
      barrier.waiters.clear();
    }
    return taken;
  }

  private List<ReadWaiter> takeReadWaiters() {
    List<ReadWaiter> taken = readWaiters;
    readWaiters = new ArrayList<>();
    return taken;
  }

  private boolean hasElapsed(long startNanos, Duration duration) {
    return clock.readNanos() - startNanos > duration.toNanos();
  }
}
