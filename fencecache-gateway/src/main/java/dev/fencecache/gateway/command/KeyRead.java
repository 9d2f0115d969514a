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

  /** Set only while the parts await the check of their floors, which costs viewBytes. */
  private @Nullable ExpandedView view;

  private long viewBytes;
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
    ageNanos =
        view == null
            ? client.recheckStaleness(getAnswer())
            : view.recheckStaleness(client::recheckStaleness);
    return ageNanos >= 0;
  }

  /** Returns whether each part of the answer still passes the freshness rule. */
  boolean recheckFloors(ClusterClient client) {
    return view == null
        ? isExpanded || client.recheck(key, getAnswer(), command.getRequirement())
        : recheckPartFloors(view);
  }

  /** Discards the answer, if any, and returns the size of its value. */
  int discardAnswer() {
    int byteCount = answer == null ? 0 : countValueBytes(answer);
    answer = null;
    view = null;
    isExpanded = false;
    command.getQueue().getExpansionQueue().addPartBytes(-viewBytes);
    viewBytes = 0;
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
              () ->
                  ViewExpansion.expandViews(
                      source,
                      List.of(key),
                      List.of(new ReadOutcome(root, null)),
                      command.getRequirement(),
                      outcomes -> completeExpansion(source, outcomes.getFirst())));
    } else {
      command.completeStep();
    }
  }

  private void completeExpansion(PacedPartSource source, ViewOutcome outcome) {
    long partBytes = source.getPartBytes();
    source.releaseBytes();
    if (outcome.view() != null) {
      completeWithView(outcome.view(), partBytes);
    } else if (source.wasReservationRefused()) {
      command.completeStep();
    } else {
      completeWithError(requireNonNull(outcome.error()));
    }
  }

  private void completeWithAnswer(Answer newAnswer) {
    if (command.tryReserve(countValueBytes(newAnswer))) {
      answer = newAnswer;
    }
    command.completeStep();
  }

  private void completeWithView(ExpandedView newView, long partBytes) {
    int valueBytes = countValueBytes(newView.getAnswer());
    if (command.tryReserve(valueBytes)) {
      answer = newView.getAnswer();
      isExpanded = true;
      if (!canDiscardParts(newView)) {
        view = newView;
        // The parts hold a second copy of the value's bytes.
        viewBytes = partBytes + valueBytes;
        command.getQueue().getExpansionQueue().addPartBytes(viewBytes);
      }
    }
    command.completeStep();
  }

  /**
   * Returns whether the parts have met their floors after every earlier reply. Only staleness is
   * then checked again. Within one history, the expanded answer is as old as the oldest part.
   */
  private boolean canDiscardParts(ExpandedView newView) {
    long historyId = newView.getAnswer().historyId();
    return command.followsOnlyWrittenReplies()
        && newView.allPartsMatch((_, part) -> part.historyId() == historyId)
        && (command.isOrdered() || recheckPartFloors(newView));
  }

  private boolean recheckPartFloors(ExpandedView checkedView) {
    ClusterClient client = command.getQueue().getClient();
    ReadRequirement requirement = command.getRequirement();
    return checkedView.allPartsMatch((partKey, part) -> client.recheck(partKey, part, requirement));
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
