package dev.fencecache.client.view;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.ViewTemplate;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A value with its references expanded. Each of its parts has passed the freshness rule. */
public final class ExpandedView {

  private final Answer answer;
  private final List<Part> parts;
  private final long ageNanos;

  private ExpandedView(Answer answer, List<Part> parts, long ageNanos) {
    this.answer = answer;
    this.parts = parts;
    this.ageNanos = ageNanos;
  }

  /** Copies each part's bytes once. Every part of {@code tree} must have an answer. */
  static ExpandedView spliceParts(PartTree tree, long ageNanos) {
    Answer root = tree.root.getAnswer();
    if (!ViewTemplate.isTemplate(root.version())) {
      return new ExpandedView(root, tree.parts, ageNanos);
    }
    long validFrom = root.validFrom();
    long validThrough = root.validThrough();
    for (Part part : tree.parts) {
      validFrom = Math.max(validFrom, part.getAnswer().validFrom());
      validThrough = Math.min(validThrough, part.getAnswer().validThrough());
    }
    var json = new byte[(int) tree.root.expandedBytes];
    tree.root.writeJson(ByteBuffer.wrap(json));
    long version = ViewTemplate.unmarkVersion(root.version());
    return new ExpandedView(
        new Answer(root.historyId(), json, version, validFrom, validThrough), tree.parts, ageNanos);
  }

  /**
   * Returns the present age of the oldest part, or a negative number if a part has expired. Within
   * one history, that is the part with the lowest {@code validThrough}, so the others need no
   * check.
   */
  static long computeAgeNanos(List<Part> parts, ToLongFunction<Answer> ageFunction) {
    Answer oldest = parts.get(0).getAnswer();
    for (Part part : parts) {
      if (part.getAnswer().validThrough() < oldest.validThrough()) {
        oldest = part.getAnswer();
      }
    }
    long ageNanos = ageFunction.applyAsLong(oldest);
    for (Part part : parts) {
      if (ageNanos >= 0 && part.getAnswer().historyId() != oldest.historyId()) {
        long partAgeNanos = ageFunction.applyAsLong(part.getAnswer());
        ageNanos = partAgeNanos < 0 ? partAgeNanos : Math.max(ageNanos, partAgeNanos);
      }
    }
    return ageNanos;
  }

  /**
   * Returns the expanded value with the root's version, and the parts' highest {@code validFrom}
   * and lowest {@code validThrough}.
   */
  public Answer getAnswer() {
    return answer;
  }

  /**
   * Returns whether the key and answer of each part, including the root, meet {@code condition}.
   */
  public boolean allPartsMatch(BiPredicate<Key, Answer> condition) {
    for (Part part : parts) {
      if (!condition.test(part.key, part.getAnswer())) {
        return false;
      }
    }
    return true;
  }

  /** Passes the key and answer of each part, including the root, to {@code consumer}. */
  public void forEachPart(BiConsumer<Key, Answer> consumer) {
    for (Part part : parts) {
      consumer.accept(part.key, part.getAnswer());
    }
  }

  /** Returns the sum of {@code function} over the keys of the parts, including the root. */
  public int sumOverKeys(ToIntFunction<Key> function) {
    int sum = 0;
    for (Part part : parts) {
      sum += function.applyAsInt(part.key);
    }
    return sum;
  }

  /** Returns the proven age of the oldest part. */
  public long getAgeNanos() {
    return ageNanos;
  }

  /** Returns this view with its present age, or null if a part has expired. */
  public @Nullable ExpandedView renewAge(ToLongFunction<Answer> ageFunction) {
    long presentAgeNanos = computeAgeNanos(parts, ageFunction);
    return presentAgeNanos < 0 ? null : new ExpandedView(answer, parts, presentAgeNanos);
  }
}
