package dev.fencecache.gateway.command;

import static java.util.Objects.requireNonNull;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.VersionConflictException;
import dev.fencecache.client.request.RequestIds;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes rows, and determines which of them existed at that instant. A receipt does not say, so it
 * reads their versions and makes those the commit's conditions. The count is therefore exact
 * however stale the reads were. After a conflict it reads from the primary.
 */
final class CountingDelete {
  private static final int MAX_ATTEMPT_COUNT = 32;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final ReadRequirement PRIMARY_READ =
      new ReadRequirement(ReadRequirement.MAX_STALENESS_NANOS, /* primaryOnly= */ true, 0, null);

  private final CommandQueue queue;
  private final List<Write> writes;
  private final BiConsumer<TransactionRequest, ResultCallback<Receipt>> committer;
  private final ResultCallback<Receipt> callback;
  private final Map<Key, Long> versions = new HashMap<>();
  private @Nullable FenceCacheException readError;
  private boolean conflicted;
  private int pendingReadCount;
  private int attemptCount;

  CountingDelete(
      CommandQueue queue,
      List<Write> writes,
      BiConsumer<TransactionRequest, ResultCallback<Receipt>> committer,
      ResultCallback<Receipt> callback) {
    this.queue = queue;
    this.writes = writes;
    this.committer = committer;
    this.callback = callback;
  }

  void startAttempt() {
    attemptCount++;
    readError = null;
    for (Write write : writes) {
      pendingReadCount++;
      queue.getReadWindow().addRead(new VersionRead(write.key()));
    }
    queue.advance();
  }

  /** Returns the number of rows that the committed attempt deleted. */
  long countExistingRows() {
    return versions.values().stream().filter(version -> version != Answer.NO_VERSION).count();
  }

  private void completeRead() {
    if (--pendingReadCount > 0) {
      queue.advance();
    } else if (readError != null) {
      handleFailure(readError);
    } else {
      committer.accept(
          new TransactionRequest(
              RequestIds.generateId(), writes.stream().map(this::addCondition).toList()),
          Callbacks.of(callback::onResult, this::handleFailure));
    }
  }

  private void handleFailure(FenceCacheException error) {
    if (error instanceof VersionConflictException) {
      conflicted = true;
      retryCommit();
    } else if (readError instanceof HistoryChangedException) {
      // This is the shared session's report. The connection gets its own from the commit.
      retryCommit();
    } else {
      callback.onFailure(error);
    }
  }

  private void retryCommit() {
    // The queue is empty once its connection has closed.
    if (attemptCount < MAX_ATTEMPT_COUNT && !queue.isEmpty()) {
      startAttempt();
    } else {
      callback.onFailure(
          new OverloadedException(
              "other writers changed the rows during each of attempt_count=%d attempts to count them; DB.DELETE needs no count"
                  .formatted(attemptCount),
              RETRY_DELAY));
    }
  }

  private Write addCondition(Write write) {
    return new Write(write.key(), write.value(), getVersion(write.key()));
  }

  private long getVersion(Key key) {
    return requireNonNull(versions.get(key));
  }

  private final class VersionRead implements ReadWindow.PacedRead, ReadCallback {
    private final Key key;
    private int chargedBytes;

    VersionRead(Key key) {
      this.key = key;
    }

    @Override
    public boolean isNextToReply() {
      return true;
    }

    @Override
    public void send(int expectedBytes) {
      chargedBytes = expectedBytes;
      if (readError == null) {
        queue.getClient().read(key, conflicted ? PRIMARY_READ : ReadRequirement.DEFAULT, this);
      } else {
        onFailure(readError);
      }
    }

    @Override
    public void onAnswer(FreshAnswer fresh) {
      Answer answer = fresh.getAnswer();
      queue.getReadWindow().completeRead(chargedBytes, KeyRead.countValueBytes(answer));
      versions.put(key, answer.version());
      completeRead();
    }

    @Override
    public void onFailure(FenceCacheException error) {
      queue.getReadWindow().completeRead(chargedBytes, chargedBytes);
      readError = error;
      completeRead();
    }
  }
}
