package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.VersionConflictException;
import dev.fencecache.client.request.RequestIds;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Commits a transaction that may be a resend, provided that its rows are as the original's
 * connection left them. That is correct for a resend and for a new transaction. If they have
 * changed, no outcome is correct for both, so it fails.
 */
final class ResentCommit {
  private static final int MAX_ATTEMPT_COUNT = 32;
  private static final String CHANGED_ROW_MESSAGE =
      "an identical write was committed, its reply may have been lost, and the row has changed since";

  private final CommandQueue queue;
  private final CommitCommand command;
  private final List<Write> writes;
  private final UnconfirmedCommit original;
  private final BiConsumer<TransactionRequest, ResultCallback<Receipt>> committer;
  private final ResultCallback<CountingCommit.Result> callback;
  private int attemptCount;

  ResentCommit(
      CommandQueue queue,
      CommitCommand command,
      UnconfirmedCommit original,
      BiConsumer<TransactionRequest, ResultCallback<Receipt>> committer,
      ResultCallback<CountingCommit.Result> callback) {
    this.queue = queue;
    this.command = command;
    this.writes = command.getTransaction().writes();
    this.original = original;
    this.committer = committer;
    this.callback = callback;
  }

  /**
   * Names no id, since a repeat under the original's would acknowledge a new write without effect.
   */
  static FenceCacheException createUnknownOutcome(String reason) {
    return ErrorKind.createUnknownOutcomeWithoutId(
        reason + "; to write it again, send it with a new ID or Idempotency-Key");
  }

  void startCommit() {
    long[] versions = original.expectedVersions;
    if (versions != null) {
      commitIfUnchanged(versions);
    } else if (!command.getCountedKeys().isEmpty()
        || writes.stream().anyMatch(ResentCommit::isInsert)) {
      failAsUnknown("an identical write may still commit");
    } else {
      // The original's id yields its receipt, and prevents it from committing later.
      committer.accept(
          new TransactionRequest(original.requestId, writes, /* callerChosenId= */ true),
          Callbacks.of(
              receipt -> commitIfUnchanged(ResendDetector.computeRowVersions(writes, receipt)),
              this::handleFailure));
    }
  }

  private void commitIfUnchanged(long[] versions) {
    var conditionalWrites = new ArrayList<Write>();
    var existingKeys = new HashSet<Key>();
    var unreadKeys = new HashSet<Key>();
    for (Write write : writes) {
      long version = versions[conditionalWrites.size()];
      if (isInsert(write) && version != Answer.NO_VERSION && version != Write.ANY_VERSION) {
        refuseInsert(write);
        return;
      }
      if (command.getCountedKeys().contains(write.key()) && version != Answer.NO_VERSION) {
        (version == Write.ANY_VERSION ? unreadKeys : existingKeys).add(write.key());
      }
      conditionalWrites.add(
          write.expectedVersion() == Write.ANY_VERSION
              ? new Write(write.key(), write.value(), version)
              : write);
    }
    attemptCount++;
    if (!unreadKeys.isEmpty()) {
      ResultCallback<CountingCommit.Result> countCallback =
          Callbacks.of(
              result -> {
                existingKeys.addAll(result.existingKeys());
                callback.onResult(new CountingCommit.Result(result.receipt(), existingKeys));
              },
              this::handleFailure);
      new CountingCommit(queue, conditionalWrites, unreadKeys, committer, countCallback)
          .startAttempt();
      return;
    }
    committer.accept(
        new TransactionRequest(RequestIds.generateId(), conditionalWrites),
        Callbacks.of(
            receipt -> callback.onResult(new CountingCommit.Result(receipt, existingKeys)),
            this::handleFailure));
  }

  /** The original created the row, so it either exists or has been deleted since. */
  private void refuseInsert(Write insert) {
    readRow(
        insert.key(),
        row -> {
          if (row.value() == null) {
            failAsUnknown(CHANGED_ROW_MESSAGE);
          } else {
            callback.onFailure(
                new VersionConflictException(
                    "key=%s has version=%d, expected_version=0"
                        .formatted(insert.key(), row.version())));
          }
        });
  }

  /** A write reverts nothing if the row has its value, whatever the version. */
  private void retryIfValueUnchanged() {
    if (writes.size() > 1 || attemptCount == MAX_ATTEMPT_COUNT) {
      failAsUnknown(CHANGED_ROW_MESSAGE);
      return;
    }
    readRow(
        writes.getFirst().key(),
        row -> {
          if (Arrays.equals(row.value(), writes.getFirst().value())) {
            commitIfUnchanged(new long[] {row.version()});
          } else {
            failAsUnknown(CHANGED_ROW_MESSAGE);
          }
        });
  }

  private void readRow(Key key, Consumer<Answer> rowHandler) {
    queue
        .getClient()
        .read(
            key,
            CountingCommit.PRIMARY_READ,
            Callbacks.ofRead(
                fresh -> rowHandler.accept(fresh.getAnswer()),
                error -> failAsUnknown(String.valueOf(error.getMessage()))));
  }

  private void handleFailure(FenceCacheException error) {
    switch (ErrorKind.of(error)) {
      case CONFLICT -> retryIfValueUnchanged();
      case INDETERMINATE -> failAsUnknown("the write may have taken effect, or still may");
      case UNAVAILABLE, OVERLOADED -> failAsUnknown(String.valueOf(error.getMessage()));
      default -> callback.onFailure(error);
    }
  }

  private void failAsUnknown(String reason) {
    callback.onFailure(createUnknownOutcome(reason));
  }

  private static boolean isInsert(Write write) {
    return write.value() != null && write.expectedVersion() == Answer.NO_VERSION;
  }
}
