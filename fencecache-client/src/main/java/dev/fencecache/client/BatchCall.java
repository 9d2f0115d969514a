package dev.fencecache.client;

import static java.util.Objects.requireNonNull;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.read.DelayListener;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.view.ExpandedView;
import dev.fencecache.client.view.ViewExpansion;
import dev.fencecache.client.view.ViewOutcome;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link Session#getAll}. Its keys share one batch for each level of references, so a
 * slow key can leave the others no time to read their parts, or to replace an expired answer. If
 * the call is incomplete shortly before its deadline, each such key therefore gets a <b>backup
 * read</b> of its own, whose result stays fresh until the deadline.
 *
 * <p>Used by one thread at a time, and only by the event loop once it is delayed.
 */
final class BatchCall implements DelayListener {
  private static final long MAX_BACKUP_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * The proven age of an answer with this staleness, 3.15 s, is within 4.5 s after a backup read.
   */
  private static final long BACKUP_STALENESS_NANOS = Duration.ofMillis(3500).toNanos();

  private final SessionReader reader;
  private final List<Key> keys;
  private final ReadRequirement requirement;
  private final ClientFuture<List<KeyResult>> future;
  private final long delayedAtNanos;

  // Null until the first backup read. A key maps to null while its read is in progress.
  private @Nullable Map<Key, @Nullable ViewOutcome> backupOutcomes;
  private int pendingBackupCount;
  private boolean hasHistoryChanged;
  private @Nullable List<ViewOutcome> sharedOutcomes;

  /** {@code timeoutNanos} is the call's whole timeout. */
  BatchCall(
      SessionReader reader,
      List<Key> keys,
      ReadRequirement requirement,
      long timeoutNanos,
      ClientFuture<List<KeyResult>> future) {
    this.reader = reader;
    this.keys = keys;
    this.requirement = requirement;
    this.future = future;
    delayedAtNanos = reader.deadlineNanos() - Math.min(MAX_BACKUP_NANOS, timeoutNanos / 2);
  }

  /** {@code rootRequirement} has the rest of the call's timeout. */
  void readRoots(ReadRequirement rootRequirement) {
    reader.engine().readAll(reader.state(), keys, rootRequirement, this, this::handleRoots);
  }

  void failKeys(FenceCacheException error) {
    completeCall(
        new ArrayList<>(
            Collections.nCopies(keys.size(), new KeyResult(new ReadOutcome(null, error)))));
  }

  @Override
  public long getDelayedAtNanos() {
    return delayedAtNanos;
  }

  @Override
  public void onDelay(List<@Nullable ReadOutcome> roots, int startIndex) {
    var backupRequirement =
        new ReadRequirement(
            Math.min(requirement.maxStalenessNanos(), BACKUP_STALENESS_NANOS),
            requirement.primaryOnly(),
            requirement.timeoutNanos(),
            requirement.minimum());
    for (int index = 0; index < roots.size(); index++) {
      ReadOutcome root = roots.get(index);
      Answer answer = root == null ? null : root.answer();
      if (answer != null && needsBackup(answer)) {
        startBackup(keys.get(startIndex + index), backupRequirement);
      }
    }
  }

  private boolean needsBackup(Answer root) {
    long ageNanos = reader.recheckStaleness(root);
    return ViewExpansion.needsExpansion(root)
        || ageNanos < 0
        || ageNanos > BACKUP_STALENESS_NANOS / 10 * 9;
  }

  private void startBackup(Key key, ReadRequirement backupRequirement) {
    if (backupOutcomes == null) {
      backupOutcomes = new HashMap<>();
    } else if (backupOutcomes.containsKey(key)) {
      return;
    }
    backupOutcomes.put(key, null);
    pendingBackupCount++;
    reader.readParts(
        List.of(key),
        backupRequirement,
        roots ->
            ViewExpansion.expandViews(
                reader,
                List.of(key),
                roots,
                backupRequirement,
                outcomes -> {
                  requireNonNull(backupOutcomes).put(key, outcomes.get(0));
                  pendingBackupCount--;
                  completeIfFinished(outcomes.get(0));
                }));
  }

  private void handleRoots(List<ReadOutcome> roots) {
    var results = new ArrayList<KeyResult>(roots.size());
    for (ReadOutcome root : roots) {
      if (backupOutcomes != null || ViewExpansion.needsExpansion(root.answer())) {
        expandRoots(roots);
        return;
      }
      results.add(new KeyResult(root));
    }
    completeCall(results);
  }

  private void expandRoots(List<ReadOutcome> roots) {
    var partListener =
        new DelayListener() {
          private boolean reported;

          @Override
          public long getDelayedAtNanos() {
            return delayedAtNanos;
          }

          @Override
          public void onDelay(List<@Nullable ReadOutcome> parts, int startIndex) {
            if (!reported) {
              reported = true;
              BatchCall.this.onDelay(new ArrayList<>(roots), 0);
            }
          }
        };
    ViewExpansion.expandViews(
        reader.withDelayListener(partListener),
        keys,
        roots,
        requirement,
        outcomes -> {
          sharedOutcomes = outcomes;
          completeIfFinished(outcomes.get(0));
        });
  }

  /**
   * A backup read is awaited, because its error can be the only report of a history change. Such an
   * error ends the call at once.
   *
   * @param latestOutcome one outcome of the read that has just ended
   */
  private void completeIfFinished(ViewOutcome latestOutcome) {
    if (latestOutcome.error() instanceof HistoryChangedException change) {
      hasHistoryChanged = true;
      failKeys(change);
    }
    if (hasHistoryChanged || sharedOutcomes == null || pendingBackupCount > 0) {
      return;
    }
    var results = new ArrayList<KeyResult>(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      ViewOutcome outcome = sharedOutcomes.get(index);
      if (backupOutcomes != null) {
        outcome = selectOutcome(outcome, backupOutcomes.get(keys.get(index)));
      }
      results.add(new KeyResult(outcome));
    }
    completeCall(results);
  }

  private void completeCall(List<KeyResult> results) {
    if (!future.completeCall(results) && !results.isEmpty()) {
      // A history change fails every key.
      reader.state().restoreLoss(results.get(0).getError());
    }
  }

  /** Either outcome can have expired while the other was awaited. */
  private ViewOutcome selectOutcome(ViewOutcome shared, @Nullable ViewOutcome backup) {
    List<ViewOutcome> candidates = backup == null ? List.of(shared) : List.of(backup, shared);
    FenceCacheException error = null;
    for (ViewOutcome candidate : candidates) {
      ExpandedView view =
          candidate.view() == null ? null : candidate.view().renewAge(reader::recheckStaleness);
      if (view != null) {
        return new ViewOutcome(view, null);
      }
      error = error == null ? candidate.error() : error;
    }
    return new ViewOutcome(
        null,
        error == null
            ? new FreshnessUnprovenException("the answer expired while other keys were awaited")
            : error);
  }
}
