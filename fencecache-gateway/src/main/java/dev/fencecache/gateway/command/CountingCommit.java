package dev.fencecache.gateway.command;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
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
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits writes, and determines which of the counted keys had a row at that instant. A receipt
 * does not say, so it reads their versions and makes those the commit's conditions. The count is
 * therefore exact however stale the reads were. After a conflict it reads from the primary.
 */
final class CountingCommit {
  private static final int MAX_ATTEMPT_COUNT = 32;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  static final ReadRequirement PRIMARY_READ =
      new ReadRequirement(ReadRequirement.MAX_STALENESS_NANOS, /* primaryOnly= */ true, 0, null);

  record Result(Receipt receipt, Set<Key> existingKeys) {}

  private final CommandQueue queue;
  private final List<Write> writes;
  private final Set<Key> countedKeys;
  private final BiConsumer<TransactionRequest, ResultCallback<Receipt>> committer;
  private final ResultCallback<Result> callback;
  private final Map<Key, Long> versions = new HashMap<>();
  private @Nullable FenceCacheException readError;
  private @Nullable VersionConflictException lastConflict;
  private int pendingReadCount;
  private int attemptCount;

  CountingCommit(
      CommandQueue queue,
      List<Write> writes,
      Set<Key> countedKeys,
      BiConsumer<TransactionRequest, ResultCallback<Receipt>> committer,
      ResultCallback<Result> callback) {
    this.queue = queue;
    this.writes = writes;
    this.countedKeys = countedKeys;
    this.committer = committer;
    this.callback = callback;
  }

  void startAttempt() {
    attemptCount++;
    readError = null;
    for (Write write : writes) {
      // The caller's own conditions are read to tell their conflicts from those of the count.
      if (countedKeys.contains(write.key()) || (lastConflict != null && isConditional(write))) {
        pendingReadCount++;
        queue.getReadWindow().addRead(new VersionRead(write.key()));
      }
    }
    queue.advance();
  }

  private void completeRead() {
    if (--pendingReadCount > 0) {
      queue.advance();
    } else if (readError != null) {
      handleFailure(readError);
    } else if (lastConflict != null && writes.stream().anyMatch(this::failsOwnCondition)) {
      callback.onFailure(lastConflict);
    } else {
      committer.accept(
          new TransactionRequest(
              RequestIds.generateId(), writes.stream().map(this::addCondition).toList()),
          Callbacks.of(this::completeCommit, this::handleFailure));
    }
  }

  private void completeCommit(Receipt receipt) {
    Set<Key> existingKeys =
        countedKeys.stream().filter(key -> getVersion(key) != Answer.NO_VERSION).collect(toSet());
    callback.onResult(new Result(receipt, existingKeys));
  }

  private void handleFailure(FenceCacheException error) {
    if (error instanceof VersionConflictException conflict) {
      lastConflict = conflict;
      retryCommit();
    } else if (readError instanceof HistoryChangedException) {
      // This is the shared session's report. The connection gets its own from the commit.
      retryCommit();
    } else if (error instanceof CommitOutcomeUnknownException) {
      // The id belongs to writes with conditions that the caller does not know.
      callback.onFailure(
          ErrorKind.createUnknownOutcomeWithoutId(
              "the DEL or UNLINK may have taken effect, or still may; read the rows with DB.GET PRIMARY"));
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
    return countedKeys.contains(write.key())
        ? new Write(write.key(), write.value(), getVersion(write.key()))
        : write;
  }

  private boolean failsOwnCondition(Write write) {
    return isConditional(write) && write.expectedVersion() != getVersion(write.key());
  }

  private long getVersion(Key key) {
    return requireNonNull(versions.get(key));
  }

  private static boolean isConditional(Write write) {
    return write.expectedVersion() != Write.ANY_VERSION;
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
        queue
            .getClient()
            .read(key, lastConflict == null ? ReadRequirement.DEFAULT : PRIMARY_READ, this);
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
