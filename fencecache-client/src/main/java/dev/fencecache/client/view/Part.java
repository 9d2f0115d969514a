package dev.fencecache.client.view;

import static java.util.Objects.requireNonNull;

import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.ViewTemplate;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One key of an expansion. All references to the key share it, so they show the same state. */
final class Part {
  private static final byte[] JSON_NULL = "null".getBytes(StandardCharsets.US_ASCII);
  private static final Part[] NO_REFERENCES = new Part[0];

  final Key key;

  /** Null until the first read completes. */
  @Nullable ReadOutcome outcome;

  Part[] references = NO_REFERENCES;

  /** The lowest {@code validFrom} among the answers that had the present version. */
  long earliestValidFrom;

  /** A position that was known before a probe that the answer has reached, or 0. */
  long probedPosition;

  /** Set while the part is queued for a read that probes, to a position known before that. */
  @Nullable LogPosition pendingProbePosition;

  boolean queued;

  // Set by the latest PartTree that contains this part.
  @Nullable PartTree tree;
  int levelCount;
  long expandedBytes;

  private @Nullable ViewTemplate template;

  Part(Key key) {
    this.key = key;
  }

  /** Returns the answer of a part that was read successfully. */
  Answer getAnswer() {
    return requireNonNull(requireNonNull(outcome).answer());
  }

  void setOutcome(ReadOutcome newOutcome, Function<Key, Part> partFinder) {
    Answer previous = outcome == null ? null : outcome.answer();
    Answer answer = newOutcome.answer();
    LogPosition probed = pendingProbePosition;
    pendingProbePosition = null;
    outcome = newOutcome;
    queued = false;
    template = null;
    references = NO_REFERENCES;
    if (answer == null) {
      return;
    }
    boolean unchanged =
        previous != null
            && answer.value() != null
            && answer.historyId() == previous.historyId()
            && answer.version() == previous.version();
    earliestValidFrom =
        unchanged ? Math.min(earliestValidFrom, answer.validFrom()) : answer.validFrom();
    boolean hasAdvanced =
        previous != null
            && answer.historyId() == previous.historyId()
            && answer.validThrough() >= previous.validThrough();
    probedPosition =
        Math.max(
            hasAdvanced ? probedPosition : 0,
            probed != null && probed.historyId() == answer.historyId() ? probed.position() : 0);
    if (ViewTemplate.isTemplate(answer.version())) {
      template = ViewTemplate.decode(requireNonNull(answer.value()));
      List<Key> keys = template.getKeys();
      references = new Part[keys.size()];
      for (int index = 0; index < references.length; index++) {
        references[index] = partFinder.apply(keys.get(index));
      }
    }
  }

  boolean hasTemplateFlag(int flag) {
    return template != null && template.hasFlag(flag);
  }

  /** Returns the size of the part's JSON without the values of its references. */
  int countOwnBytes() {
    return template == null ? getPlainJson().length : template.getTextLength();
  }

  void writeJson(ByteBuffer output) {
    if (template == null) {
      output.put(getPlainJson());
      return;
    }
    for (int index = 0; index < references.length; index++) {
      template.writeSegment(index, output);
      references[index].writeJson(output);
    }
    template.writeSegment(references.length, output);
  }

  private byte[] getPlainJson() {
    byte[] value = getAnswer().value();
    return value == null ? JSON_NULL : value;
  }
}
