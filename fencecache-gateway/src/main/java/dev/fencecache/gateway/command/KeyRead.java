package dev.fencecache.gateway.command;

import static java.util.Objects.requireNonNull;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.view.ExpandedView;
import dev.fencecache.client.view.ViewExpansion;
import dev.fencecache.client.view.ViewOutcome;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One key of a {@link ReadCommand}. When the reply is written, it has an answer or an error. */
public final class KeyRead implements ReadWindow.PacedRead, ReadCallback {
  private static final byte[] EMPTY_VALUE = {};

  private final ReadCommand command;
  private final Key key;
  private @Nullable Answer answer;

  /** Set only for a view whose floors can need a second check. Counts in the connection's bytes. */
  private @Nullable PackedParts parts;

  private boolean isExpanded;
  private @Nullable FenceCacheException error;
  private long ageNanos;
  private int chargedBytes;

  KeyRead(ReadCommand command, Key key) {
    this.command = command;
    this.key = key;
  }

  public Key getKey() {
    return key;
  }

  /** Returns the answer of a read that has no error. */
  public Answer getAnswer() {
    return requireNonNull(answer);
  }

  /** Returns whether the value has parts, which can change while its version stays. */
  public boolean isExpanded() {
    return isExpanded;
  }

  /** Returns whether the database declares the value to be JSON. Its bytes play no part. */
  public boolean isJson() {
    return command.getQueue().getClient().hasJsonValues()
        && !key.startsWith(CommitCommand.RESERVED_PREFIX);
  }

  public @Nullable FenceCacheException getError() {
    return error;
  }

  /** Returns the proven age, rounded up so that it remains an upper bound. */
  public long getAgeMillis() {
    return Math.ceilDiv(ageNanos, TimeUnit.MILLISECONDS.toNanos(1));
  }

  @Override
  public void onAnswer(FreshAnswer fresh) {
    Answer newAnswer = fresh.getAnswer();
    command.getQueue().getReadWindow().completeRead(chargedBytes, countValueBytes(newAnswer));
    if (command.omitsValues()) {
      // A view exists if its root does, so its parts are not read.
      completeWithAnswer(omitValue(newAnswer));
    } else if (ViewExpansion.needsExpansion(newAnswer)) {
      expandView(fresh);
    } else {
      completeWithAnswer(newAnswer);
    }
  }

  @Override
  public void onFailure(FenceCacheException failure) {
    command.getQueue().getReadWindow().completeRead(chargedBytes, chargedBytes);
    completeWithError(failure);
  }

  public boolean hasAnswer() {
    return answer != null;
  }

  @Override
  public boolean isNextToReply() {
    return command.isNextToReply();
  }

  @Override
  public void send(int expectedBytes) {
    chargedBytes = expectedBytes;
    command.sendRead(this);
  }

  /** Keeps an answer of the near cache, unless it has parts to read or exceeds a byte limit. */
  boolean tryTakeAnswer(FreshAnswer fresh) {
    Answer hit = command.omitsValues() ? omitValue(fresh.getAnswer()) : fresh.getAnswer();
    if ((!command.omitsValues() && ViewExpansion.needsExpansion(hit))
        || !command.tryReserve(countValueBytes(hit))) {
      return false;
    }
    answer = hit;
    ageNanos = fresh.getAgeNanos();
    return true;
  }

  boolean needsRead() {
    return answer == null && error == null;
  }

  /** Updates the answer's age, and returns whether it still meets the staleness floor. */
  boolean recheckStaleness(ClusterClient client) {
    // The answer of a view is as old as its oldest part.
    ageNanos = client.recheckStaleness(getAnswer());
    return ageNanos >= 0;
  }

  /** Returns whether each part of the answer still passes the freshness rule. */
  boolean recheckFloors(ClusterClient client) {
    return parts == null
        ? isExpanded || client.recheck(key, getAnswer(), command.getRequirement())
        : parts.recheckFloors(client, command.getRequirement());
  }

  /** Discards the answer, if any, and returns the size of its value. */
  int discardAnswer() {
    int byteCount = answer == null ? 0 : countValueBytes(answer);
    answer = null;
    isExpanded = false;
    if (parts != null) {
      command.getQueue().addBytes(-parts.getByteCount());
      parts = null;
    }
    return byteCount;
  }

  static int countValueBytes(Answer answer) {
    byte[] value = answer.value();
    return value == null ? 0 : value.length;
  }

  private static Answer omitValue(Answer answer) {
    return answer.value() == null
        ? answer
        : new Answer(
            answer.historyId(),
            EMPTY_VALUE,
            answer.version(),
            answer.validFrom(),
            answer.validThrough());
  }

  private void expandView(FreshAnswer root) {
    var source = new PacedPartSource(command);
    if (source.tryReserve(root)) {
      command
          .getQueue()
          .getExpansionQueue()
          .addExpansion(
              command,
              requirement ->
                  ViewExpansion.expandViews(
                      source,
                      List.of(key),
                      List.of(new ReadOutcome(root, null)),
                      requirement,
                      outcomes -> completeExpansion(source, outcomes.getFirst())));
    } else {
      command.completeStep();
    }
  }

  private void completeExpansion(PacedPartSource source, ViewOutcome outcome) {
    source.releaseBytes();
    if (outcome.view() != null) {
      completeWithView(outcome.view());
    } else if (source.wasReservationRefused()) {
      command.completeStep();
    } else {
      command.getQueue().getExpansionQueue().recordFailedView();
      completeWithError(requireNonNull(outcome.error()));
    }
  }

  private void completeWithAnswer(Answer newAnswer) {
    if (command.tryReserve(countValueBytes(newAnswer))) {
      answer = newAnswer;
    }
    command.completeStep();
  }

  /** A view with parts of two histories is read again, since one of them has ended. */
  private void completeWithView(ExpandedView view) {
    Answer expanded = view.getAnswer();
    if (view.allPartsMatch((_, part) -> part.historyId() == expanded.historyId())
        && command.tryReserve(countValueBytes(expanded))) {
      answer = expanded;
      isExpanded = true;
      if (!canDiscardParts(view)) {
        parts = new PackedParts(view);
        command.getQueue().addBytes(parts.getByteCount());
      }
    }
    command.completeStep();
  }

  /**
   * Returns whether the parts have met their floors after every earlier reply. Only staleness is
   * then checked again.
   */
  private boolean canDiscardParts(ExpandedView view) {
    ClusterClient client = command.getQueue().getClient();
    ReadRequirement requirement = command.getRequirement();
    return command.followsOnlyWrittenReplies()
        && (command.isOrdered()
            || view.allPartsMatch((partKey, part) -> client.recheck(partKey, part, requirement)));
  }

  private void completeWithError(FenceCacheException failure) {
    if (failure instanceof HistoryChangedException) {
      command.recordHistoryChange();
    } else {
      error = failure;
      command.recordKeyError(failure);
    }
    command.completeStep();
  }
}
