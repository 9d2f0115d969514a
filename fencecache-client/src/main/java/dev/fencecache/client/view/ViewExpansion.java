package dev.fencecache.client.view;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.ViewTemplate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the references in views with the referenced values, reading one batch per level.
 *
 * <p>Parts have different ages, so a referenced row can seem absent although it existed whenever
 * the reference did. A reference becomes {@code null} only once each of the two answers is proven
 * through the other's write. Until then, the older one is read again with that floor. A listing
 * changes at a later position than its rows, so a reference from or to one also needs a probe that
 * follows the other part's write.
 *
 * <p>Used by one thread at a time, since one batch is in flight at a time.
 */
public final class ViewExpansion {
  /** Further passes over parts that were already read go to the primary. */
  private static final int MAX_CACHED_PASS_COUNT = 2;

  private static final int MAX_PASS_COUNT = 12;

  private final PartSource source;
  private final ReadRequirement requirement;
  private final Consumer<List<ViewOutcome>> callback;
  private final Map<Key, Part> partsByKey = new HashMap<>();

  private final List<Part> roots = new ArrayList<>();
  private final List<Part> queuedParts = new ArrayList<>();
  private @Nullable LogPosition repeatFloor;
  private int passCount;
  private boolean needsProbe;

  private ViewExpansion(
      PartSource source, ReadRequirement requirement, Consumer<List<ViewOutcome>> callback) {
    this.source = source;
    this.requirement = requirement;
    this.callback = callback;
    this.repeatFloor = requirement.minimum();
  }

  /** Returns whether {@code answer} must be expanded before a caller sees it. */
  public static boolean needsExpansion(@Nullable Answer answer) {
    return answer != null && ViewTemplate.isTemplate(answer.version());
  }

  /**
   * Delivers an outcome for each of {@code keys}, in order, possibly within the call. A key that is
   * no view keeps its value. A key fails if any of its parts does.
   *
   * @param outcomes the results of reading {@code keys} with {@code requirement}, which applies to
   *     every part
   */
  public static void expandViews(
      PartSource source,
      List<Key> keys,
      List<ReadOutcome> outcomes,
      ReadRequirement requirement,
      Consumer<List<ViewOutcome>> callback) {
    var expansion = new ViewExpansion(source, requirement, callback);
    for (int index = 0; index < keys.size(); index++) {
      Part root = expansion.findOrAddPart(keys.get(index));
      root.setOutcome(outcomes.get(index), expansion::findOrAddPart);
      expansion.roots.add(root);
    }
    expansion.runRound();
  }

  private Part findOrAddPart(Key key) {
    return partsByKey.computeIfAbsent(key, Part::new);
  }

  private void runRound() {
    queuedParts.clear();
    var trees = new ArrayList<PartTree>(roots.size());
    for (Part root : roots) {
      var tree = new PartTree(root);
      trees.add(tree);
      for (Part part : tree.parts) {
        if (part.outcome == null && tree.error == null) {
          queuePart(part);
        }
      }
    }
    if (queuedParts.isEmpty()) {
      checkTrees(trees);
    } else {
      readQueuedParts(0, requirement);
    }
  }

  /** Delivers the outcomes, unless a part must be read again. */
  private void checkTrees(List<PartTree> trees) {
    needsProbe = false;
    var agesNanos = new long[trees.size()];
    for (int index = 0; index < agesNanos.length; index++) {
      PartTree tree = trees.get(index);
      if (tree.error == null) {
        agesNanos[index] = ExpandedView.computeAgeNanos(tree.parts, source::recheckStaleness);
        for (Part part : tree.parts) {
          if (agesNanos[index] < 0) {
            repeatRead(tree, part);
          }
          for (Part reference : part.references) {
            checkReference(tree, part, reference);
          }
        }
      }
    }
    if (queuedParts.isEmpty()) {
      deliverOutcomes(trees, agesNanos);
    } else {
      boolean primaryOnly = ++passCount > MAX_CACHED_PASS_COUNT || requirement.primaryOnly();
      readQueuedParts(
          0,
          new ReadRequirement(
              needsProbe ? 0 : requirement.maxStalenessNanos(),
              primaryOnly,
              requirement.timeoutNanos(),
              repeatFloor));
    }
  }

  private void checkReference(PartTree tree, Part referrer, Part target) {
    if (target.getAnswer().value() != null) {
      return;
    }
    if (referrer.getAnswer().historyId() != target.getAnswer().historyId()) {
      repeatRead(tree, referrer);
      repeatRead(tree, target);
    } else if (isAbsenceUninterrupted(referrer, target)) {
      checkOverlap(tree, referrer, target);
    } else if (canListingLag(referrer, target)) {
      repeatReadAfterProbe(tree, referrer, target);
      repeatReadAfterProbe(tree, target, referrer);
    } else if (target.getAnswer().validThrough() < referrer.earliestValidFrom) {
      raiseRepeatFloor(referrer);
      repeatRead(tree, target);
    } else if (referrer.getAnswer().validThrough() < target.earliestValidFrom) {
      raiseRepeatFloor(target);
      repeatRead(tree, referrer);
    } else if (referrer.hasTemplateFlag(ViewTemplate.IS_LISTING)
        && referrer.hasTemplateFlag(ViewTemplate.REFERS_TO_LISTING)) {
      // Both can skip states, so no two answers prove a moment with the reference and no row.
      tree.error =
          new FreshnessUnprovenException(
              "a null reference of a listing cannot be proven unless each listing that it refers to"
                  + " has its table's primary key, without an enum or citext, as its key");
    }
  }

  /** Returns whether one of the parts can be a listing that lacks the other's write. */
  private boolean canListingLag(Part referrer, Part target) {
    long position =
        Math.max(
            referrer.hasTemplateFlag(ViewTemplate.IS_LISTING) ? target.earliestValidFrom : 0,
            referrer.hasTemplateFlag(ViewTemplate.REFERS_TO_LISTING)
                ? referrer.earliestValidFrom
                : 0);
    return position > 0
        && Math.min(findListedPosition(referrer), findListedPosition(target)) < position;
  }

  /**
   * Returns whether the target's row was absent from its {@code validFrom} to its listed position.
   * That is empty for a listing that is behind, so a referrer that skips no state spans its answer
   * instead.
   */
  private static boolean isAbsenceUninterrupted(Part referrer, Part target) {
    return referrer.hasTemplateFlag(ViewTemplate.TARGETS_RECORD_ABSENCE)
        && (referrer.hasTemplateFlag(ViewTemplate.IS_LISTING)
            || target.earliestValidFrom <= target.getAnswer().validThrough());
  }

  /**
   * Requires a moment with the reference within the target's absence. Only the part that falls
   * short is read again, so further writes of the referrer cost nothing ({@code
   * model/absent_listings.pml}).
   */
  private void checkOverlap(PartTree tree, Part referrer, Part target) {
    long absenceEnd = findListedPosition(target);
    if (absenceEnd >= referrer.earliestValidFrom
        && findReflectedPosition(referrer, absenceEnd) >= target.earliestValidFrom) {
      return;
    }
    if (findReflectedPosition(referrer, Long.MAX_VALUE) >= target.earliestValidFrom) {
      repeatReadAfterProbe(tree, target, referrer);
    } else if (referrer.hasTemplateFlag(ViewTemplate.IS_LISTING)) {
      repeatReadAfterProbe(tree, referrer, target);
    } else {
      raiseRepeatFloor(target);
      repeatRead(tree, referrer);
    }
  }

  /**
   * Returns a position whose rows the part reflects, as far as it is proven through {@code end}.
   */
  private long findReflectedPosition(Part part, long end) {
    Answer answer = part.getAnswer();
    if (!part.hasTemplateFlag(ViewTemplate.IS_LISTING)) {
      return Math.min(answer.validThrough(), end);
    }
    return end >= answer.validThrough()
        ? findListedPosition(part)
        : source.findListedPosition(new Answer(answer.historyId(), null, 0, end, end));
  }

  /** Returns a position whose rows every listing reflects at the part's {@code validThrough}. */
  private long findListedPosition(Part part) {
    return Math.max(part.probedPosition, source.findListedPosition(part.getAnswer()));
  }

  /**
   * The probe follows all that is known of {@code part} and {@code other}, which share a history.
   */
  private void repeatReadAfterProbe(PartTree tree, Part part, Part other) {
    long position = part.pendingProbePosition == null ? 0 : part.pendingProbePosition.position();
    for (Answer answer : List.of(part.getAnswer(), other.getAnswer())) {
      position = Math.max(position, Math.max(answer.validFrom(), answer.validThrough()));
    }
    repeatRead(tree, part);
    if (part.queued) {
      part.pendingProbePosition = new LogPosition(part.getAnswer().historyId(), position);
      needsProbe = true;
    }
  }

  private void raiseRepeatFloor(Part newer) {
    long historyId = newer.getAnswer().historyId();
    if (repeatFloor == null) {
      repeatFloor = new LogPosition(historyId, newer.earliestValidFrom);
    } else {
      // The answer met the earlier floor, so its validThrough can stand for one of another history.
      long earlierFloor =
          repeatFloor.historyId() == historyId
              ? repeatFloor.position()
              : newer.getAnswer().validThrough();
      repeatFloor = new LogPosition(historyId, Math.max(earlierFloor, newer.earliestValidFrom));
    }
  }

  private void repeatRead(PartTree tree, Part part) {
    if (passCount < MAX_PASS_COUNT) {
      queuePart(part);
    } else {
      tree.error =
          new FreshnessUnprovenException(
              "the view's parts changed or expired in each of pass_count=" + passCount + " passes");
    }
  }

  private void queuePart(Part part) {
    if (!part.queued) {
      part.queued = true;
      queuedParts.add(part);
    }
  }

  private void readQueuedParts(int startIndex, ReadRequirement partRequirement) {
    int endIndex = Math.min(queuedParts.size(), startIndex + Limits.MAX_READ_KEY_COUNT);
    var keys = new ArrayList<Key>(endIndex - startIndex);
    for (int index = startIndex; index < endIndex; index++) {
      keys.add(queuedParts.get(index).key);
    }
    source.readParts(
        keys,
        partRequirement,
        outcomes -> {
          for (ReadOutcome outcome : outcomes) {
            // Other parts can be read after the session has discarded its lost floors.
            if (outcome.error() instanceof HistoryChangedException change) {
              callback.accept(Collections.nCopies(roots.size(), new ViewOutcome(null, change)));
              return;
            }
          }
          for (int index = startIndex; index < endIndex; index++) {
            queuedParts
                .get(index)
                .setOutcome(outcomes.get(index - startIndex), this::findOrAddPart);
          }
          if (endIndex < queuedParts.size()) {
            readQueuedParts(endIndex, partRequirement);
          } else {
            runRound();
          }
        });
  }

  private void deliverOutcomes(List<PartTree> trees, long[] agesNanos) {
    var outcomes = new ArrayList<ViewOutcome>(trees.size());
    for (int index = 0; index < agesNanos.length; index++) {
      PartTree tree = trees.get(index);
      outcomes.add(
          tree.error == null
              ? new ViewOutcome(ExpandedView.spliceParts(tree, agesNanos[index]), null)
              : new ViewOutcome(null, tree.error));
    }
    callback.accept(outcomes);
  }
}
