package dev.fencecache.gateway.command;

import static java.util.Objects.requireNonNull;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One key of a {@link ReadCommand}. When the reply is written, it has an answer or an error. */
public final class KeyRead implements ReadWindow.PacedRead, ReadCallback {
  private final ReadCommand command;
  private final Key key;
  private @Nullable Answer answer;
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
    if (command.tryReserve(countValueBytes(newAnswer))) {
      answer = newAnswer;
      ageNanos = fresh.getAgeNanos();
    }
    command.completeStep();
  }

  @Override
  public void onFailure(FenceCacheException failure) {
    command.getQueue().getReadWindow().completeRead(chargedBytes, chargedBytes);
    if (failure instanceof HistoryChangedException) {
      command.recordHistoryChange();
    } else {
      error = failure;
    }
    command.completeStep();
  }

  public boolean hasAnswer() {
    return answer != null;
  }

  @Override
  public boolean isNextToReply() {
    return command.getQueue().isFirst(command);
  }

  @Override
  public void send(int expectedBytes) {
    chargedBytes = expectedBytes;
    command.sendRead(this);
  }

  boolean needsRead() {
    return answer == null && error == null;
  }

  void setAgeNanos(long newAgeNanos) {
    ageNanos = newAgeNanos;
  }

  /** Discards the answer, if any, and returns the size of its value. */
  int discardAnswer() {
    int byteCount = answer == null ? 0 : countValueBytes(answer);
    answer = null;
    return byteCount;
  }

  static int countValueBytes(Answer answer) {
    byte[] value = answer.value();
    return value == null ? 0 : value.length;
  }
}
