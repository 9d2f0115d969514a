package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.VersionConflictException;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.data.Write;
import java.util.ArrayList;
import java.util.function.BiConsumer;

/**
 * Commits a transaction that may be a resend, provided that its rows are as the original left them.
 * That is correct for a resend and for a new transaction. If they have changed, no outcome is
 * correct for both, so it fails.
 */
final class ResentCommit {
  private static final String CHANGED_ROW_MESSAGE =
      "an identical write was committed, its reply may have been lost, and the row has changed since; to write it again, send it with a new ID or Idempotency-Key";

  private final ClusterClient client;
  private final Transaction transaction;
  private final ResendDetector.Entry original;
  private final BiConsumer<Transaction, ResultCallback<Receipt>> committer;
  private final ResultCallback<Receipt> callback;

  ResentCommit(
      ClusterClient client,
      Transaction transaction,
      ResendDetector.Entry original,
      BiConsumer<Transaction, ResultCallback<Receipt>> committer,
      ResultCallback<Receipt> callback) {
    this.client = client;
    this.transaction = transaction;
    this.original = original;
    this.committer = committer;
    this.callback = callback;
  }

  void startCommit(boolean countsRows) {
    Write insert =
        transaction.writes().stream()
            .filter(write -> write.value() != null && write.expectedVersion() == Answer.NO_VERSION)
            .findFirst()
            .orElse(null);
    long[] versions = original.versions;
    if (versions == null && (countsRows || insert != null)) {
      failAsUnknown("an identical write may still commit; send each write with an ID");
    } else if (versions == null) {
      // The original's id yields its receipt, and prevents it from committing later.
      committer.accept(
          new Transaction(original.requestId, transaction.writes(), /* callerChosenId= */ true),
          Callbacks.of(receipt -> commitIfUnchanged(receipt.versions()), this::handleFailure));
    } else if (insert == null) {
      commitIfUnchanged(versions);
    } else {
      refuseInsert(insert);
    }
  }

  private void commitIfUnchanged(long[] versions) {
    var writes = new ArrayList<Write>();
    for (Write write : transaction.writes()) {
      long expectedVersion = write.value() == null ? Answer.NO_VERSION : versions[writes.size()];
      writes.add(new Write(write.key(), write.value(), expectedVersion));
    }
    committer.accept(
        new Transaction(transaction.requestId(), writes),
        Callbacks.of(
            receipt -> {
              original.versions = receipt.versions();
              callback.onResult(receipt);
            },
            this::handleFailure));
  }

  /** The original created the row, so it either exists or has been deleted since. */
  private void refuseInsert(Write insert) {
    client.read(
        insert.key(),
        CountingCommit.PRIMARY_READ,
        Callbacks.ofRead(
            fresh -> {
              if (fresh.getAnswer().value() == null) {
                failAsUnknown(CHANGED_ROW_MESSAGE);
              } else {
                callback.onFailure(
                    new VersionConflictException(
                        "key=%s has version=%d, expected_version=0"
                            .formatted(insert.key(), fresh.getAnswer().version())));
              }
            },
            error -> failAsUnknown(String.valueOf(error.getMessage()))));
  }

  private void handleFailure(FenceCacheException error) {
    switch (ErrorKind.of(error)) {
      case CONFLICT -> failAsUnknown(CHANGED_ROW_MESSAGE);
      case UNAVAILABLE, OVERLOADED -> failAsUnknown(String.valueOf(error.getMessage()));
      default -> callback.onFailure(error);
    }
  }

  private void failAsUnknown(String message) {
    callback.onFailure(new CommitOutcomeUnknownException(message, original.requestId.toUuid()));
  }
}
