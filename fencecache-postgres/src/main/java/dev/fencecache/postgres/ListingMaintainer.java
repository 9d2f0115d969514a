package dev.fencecache.postgres;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import dev.fencecache.postgres.schema.CachedView;
import dev.fencecache.postgres.schema.Definition;
import dev.fencecache.postgres.schema.TableCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Gives each outdated listing a {@link ListingWorker}, and lets callers wait until the listings
 * reflect every earlier commit. Rounds only report which listings those are. See {@code
 * listing.sql}. Confined to the event loop.
 */
final class ListingMaintainer {
  /** A caller that needs this many steps of a listing has it suspended. */
  private static final int MAX_STEP_COUNT = 3;

  private final NodeContext context;
  private final SqlExecutor executor;
  private final Sequencer sequencer;
  private final Map<String, ListingWorker> workersByPrefix = new HashMap<>();

  // These bound the connections at any number of listings. No probe waits for a build's turn.
  private final TaskLimiter awaitedLimiter = new TaskLimiter(4);
  private final TaskLimiter behindLimiter = new TaskLimiter(2);

  ListingMaintainer(NodeContext context, SqlExecutor executor, Sequencer sequencer) {
    this.context = context;
    this.executor = executor;
    this.sequencer = sequencer;
  }

  /** Follows each successful round. */
  void resumeWorkers() {
    Sequencer.OutdatedListings listings = sequencer.getOutdatedListings();
    workersByPrefix.values().removeIf(ListingWorker::isUnused);
    listings.pendingPrefixes().forEach(prefix -> getWorker(prefix).onPendingChanges());
    listings.behindPrefixes().forEach(prefix -> getWorker(prefix).onBehind());
    List.copyOf(workersByPrefix.values()).forEach(ListingWorker::releaseLateWaiters);
  }

  /**
   * Runs {@code successHandler} after a round that starts after this call. At that round's position
   * each listing that {@code prefixFilter} accepts is behind, or reflects every write that is
   * visible now and every time that has fallen due.
   */
  void awaitListings(
      Predicate<String> prefixFilter, Runnable successHandler, Consumer<String> failureHandler) {
    // A listing that the last round found pending would probably make the first round useless.
    new Barrier(prefixFilter, successHandler, failureHandler).awaitSteps();
  }

  /** Passes on {@code receipt} with a position at which the listings reflect its commit. */
  void coverListings(
      Receipt receipt,
      TableCatalog catalog,
      Consumer<Receipt> successHandler,
      Consumer<String> failureHandler) {
    long[] hashes = receipt.indirectKeyHashes();
    Predicate<String> isAffected =
        prefix ->
            hashes == null
                || LongStream.of(hashes)
                    .anyMatch(Long.valueOf(Key.of(prefix).computePrefixHash())::equals);
    if (hashes != null
        && (hashes.length == 0 || streamListingPrefixes(catalog).noneMatch(isAffected))) {
      successHandler.accept(receipt);
      return;
    }
    awaitListings(
        isAffected,
        () -> {
          LogPosition head = sequencer.getLog().getHead();
          if (head.historyId() == receipt.historyId()) {
            successHandler.accept(receipt.withIndirectPosition(head.position()));
          } else {
            failureHandler.accept("PostgreSQL started a new history during the commit");
          }
        },
        failureHandler);
  }

  private static Stream<String> streamListingPrefixes(TableCatalog catalog) {
    return catalog.definitions().stream()
        .filter(definition -> definition instanceof CachedView view && view.listing() != null)
        .map(Definition::keyPrefix);
  }

  private ListingWorker getWorker(String prefix) {
    return workersByPrefix.computeIfAbsent(
        prefix,
        _ ->
            new ListingWorker(context, executor, sequencer, awaitedLimiter, behindLimiter, prefix));
  }

  /** Alternates steps and rounds until a round finds no listing pending that has had no step. */
  private final class Barrier {
    private final Predicate<String> prefixFilter;
    private final Runnable successHandler;
    private final Consumer<String> failureHandler;

    /** Has the listings whose step started after the call. A new history can lack that step. */
    private final Map<String, Long> stepHistoryIdsByPrefix = new HashMap<>();

    private final Map<String, Integer> stepCountsByPrefix = new HashMap<>();
    private int awaitedStepCount;

    Barrier(
        Predicate<String> prefixFilter, Runnable successHandler, Consumer<String> failureHandler) {
      this.prefixFilter = prefixFilter;
      this.successHandler = successHandler;
      this.failureHandler = failureHandler;
    }

    void awaitSteps() {
      List<String> prefixes = listUncoveredPrefixes();
      for (String prefix : prefixes) {
        if (stepCountsByPrefix.merge(prefix, 1, Integer::sum) > 2 * MAX_STEP_COUNT) {
          failureHandler.accept("keys=" + prefix + "* can be neither updated nor invalidated");
          return;
        }
      }
      awaitedStepCount = prefixes.size();
      if (prefixes.isEmpty()) {
        awaitRound();
      }
      for (String prefix : prefixes) {
        getWorker(prefix)
            .awaitStep(
                /* isOverdue= */ stepCountsByPrefix.getOrDefault(prefix, 0) > MAX_STEP_COUNT,
                historyId -> {
                  stepHistoryIdsByPrefix.put(prefix, historyId);
                  if (--awaitedStepCount == 0) {
                    awaitRound();
                  }
                });
      }
    }

    private void awaitRound() {
      sequencer.awaitRound(
          () -> {
            if (listUncoveredPrefixes().isEmpty()) {
              successHandler.run();
            } else {
              awaitSteps();
            }
          },
          failureHandler);
    }

    private List<String> listUncoveredPrefixes() {
      Long historyId = sequencer.getLog().getHead().historyId();
      return sequencer.getOutdatedListings().pendingPrefixes().stream()
          .filter(prefixFilter)
          .filter(prefix -> !historyId.equals(stepHistoryIdsByPrefix.get(prefix)))
          .toList();
    }
  }
}
