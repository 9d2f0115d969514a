package dev.fencecache.postgres.failover;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs one check at a time, for all callers that preceded its start. Confined to the event loop.
 */
final class CheckQueue {
  private record Waiter(WalPosition position, Consumer<@Nullable String> handler) {}

  private final BiConsumer<WalPosition, Consumer<@Nullable String>> check;
  private final List<Waiter> waiters = new ArrayList<>();
  private boolean isChecking;

  /** {@code check} passes null to its second argument on success, and otherwise the reason. */
  CheckQueue(BiConsumer<WalPosition, Consumer<@Nullable String>> check) {
    this.check = check;
  }

  /** Passes to {@code handler} the result of a check of {@code position} or a later one. */
  void requestCheck(WalPosition position, Consumer<@Nullable String> handler) {
    waiters.add(new Waiter(position, handler));
    startCheck();
  }

  private void startCheck() {
    if (isChecking || waiters.isEmpty()) {
      return;
    }
    isChecking = true;
    // Only the positions of one timeline are comparable.
    long timeline = waiters.getFirst().position.timeline();
    Predicate<Waiter> isOnTimeline = waiter -> waiter.position.timeline() == timeline;
    List<Waiter> checkedWaiters = waiters.stream().filter(isOnTimeline).toList();
    waiters.removeIf(isOnTimeline);
    check.accept(
        checkedWaiters.stream()
            .map(Waiter::position)
            .max(Comparator.comparingLong(WalPosition::lsn))
            .orElseThrow(),
        problem -> {
          isChecking = false;
          checkedWaiters.forEach(waiter -> waiter.handler.accept(problem));
          startCheck();
        });
  }
}
