package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.core.cluster.GatewayRosterRow;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.data.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Consecutive commits of one connection, sent as one transaction. That keeps their order at the
 * cost of one log flush instead of one each. A commit with a condition, request id or token is a
 * group by itself.
 */
final class CommitGroup {
  private final CommandQueue queue;
  private final List<CommitCommand> commands = new ArrayList<>();
  private final List<Write> writes = new ArrayList<>();
  private final Set<Key> keys = new HashSet<>();
  private final Set<Key> countedKeys = new HashSet<>();
  private long byteCount;

  CommitGroup(CommandQueue queue) {
    this.queue = queue;
  }

  boolean tryAdd(CommitCommand command) {
    List<Write> newWrites = command.getTransaction().writes();
    if (!commands.isEmpty()
        && (!commands.getFirst().isGroupable()
            || !command.isGroupable()
            || writes.size() + newWrites.size() > Limits.MAX_TRANSACTION_ROW_COUNT
            || byteCount + command.getByteCount() > Limits.MAX_VALUE_BYTES
            || newWrites.stream().anyMatch(write -> keys.contains(write.key())))) {
      return false;
    }
    commands.add(command);
    writes.addAll(newWrites);
    newWrites.forEach(write -> keys.add(write.key()));
    countedKeys.addAll(command.getCountedKeys());
    byteCount += command.getByteCount();
    return true;
  }

  void start() {
    String token = commands.getFirst().getToken();
    if (token == null) {
      commitTogether();
    } else {
      queue.getClient().verifyToken(token, Callbacks.of(this::applyToken, this::handleFailure));
    }
  }

  private void applyToken(LogPosition tokenFloor) {
    // The next token must cover this one, and a repeated request id gets an earlier receipt.
    queue.getFloor().observePosition(tokenFloor.historyId(), tokenFloor.position());
    commitTogether();
  }

  private void commitTogether() {
    Transaction first = commands.getFirst().getTransaction();
    var transaction = new Transaction(first.requestId(), writes, first.callerChosenId());
    commitAndCount(
        transaction,
        countedKeys,
        Callbacks.of(result -> recordResult(commands, result), this::handleFailure));
  }

  private void commitAndCount(
      Transaction transaction,
      Set<Key> keysToCount,
      ResultCallback<CountingCommit.Result> callback) {
    if (keysToCount.isEmpty()) {
      commitTransaction(
          transaction,
          Callbacks.of(
              receipt -> callback.onResult(new CountingCommit.Result(receipt, Set.of())),
              callback::onFailure));
    } else {
      new CountingCommit(
              queue, transaction.writes(), keysToCount, this::commitTransaction, callback)
          .startAttempt();
    }
  }

  private void commitTransaction(Transaction transaction, ResultCallback<Receipt> callback) {
    if (transaction.writes().stream().anyMatch(write -> write.key().equals(GatewayRosterRow.KEY))) {
      // The origin would accept it, because it sees the gateway's own credential.
      callback.onFailure(
          new RequestRejectedException(
              ErrorCode.PERMISSION_DENIED, "key=" + GatewayRosterRow.KEY + " is reserved"));
    } else if (queue.getFloor().isOutdated()) {
      // The writes can depend on versions that no longer exist, so the caller learns that first.
      queue
          .getFloor()
          .sendOpeningProbe(
              Callbacks.of(opened -> sendCommit(transaction, callback), callback::onFailure));
    } else {
      sendCommit(transaction, callback);
    }
  }

  private void sendCommit(Transaction transaction, ResultCallback<Receipt> callback) {
    queue
        .getClient()
        .commit(
            transaction,
            Callbacks.of(
                receipt -> {
                  if (queue.getFloor().isOutdated()) {
                    callback.onFailure(createUnknownOutcome(transaction.requestId()));
                  } else {
                    callback.onResult(receipt);
                  }
                },
                error -> {
                  if (error instanceof HistoryChangedException) {
                    // This is the shared session's report. Each connection has its own.
                    commitTransaction(transaction, callback);
                  } else {
                    callback.onFailure(error);
                  }
                }));
  }

  /** A connection gets no version of a new history before its HISTORYCHANGED. */
  private static FenceCacheException createUnknownOutcome(RequestId requestId) {
    return new CommitOutcomeUnknownException(
        "the database started a new history during the commit",
        new UUID(requestId.high(), requestId.low()));
  }

  private void handleFailure(FenceCacheException error) {
    if (commands.size() > 1 && error instanceof RequestRejectedException) {
      // Nothing changed, and the cause can be any one command.
      commitSeparately(0);
      return;
    }
    commands.forEach(command -> command.setError(error));
    queue.advance();
  }

  private void commitSeparately(int index) {
    if (index == commands.size() || queue.isEmpty()) {
      return;
    }
    CommitCommand command = commands.get(index);
    commitAndCount(
        command.getTransaction(),
        command.getCountedKeys(),
        Callbacks.of(
            result -> {
              recordResult(List.of(command), result);
              commitSeparately(index + 1);
            },
            error -> {
              command.setError(error);
              queue.advance();
              commitSeparately(index + 1);
            }));
  }

  private void recordResult(List<CommitCommand> committed, CountingCommit.Result result) {
    Receipt receipt = result.receipt();
    queue.getFloor().observePosition(receipt.historyId(), receipt.position());
    int writeIndex = 0;
    for (CommitCommand command : committed) {
      var results = new ArrayList<WriteResult>();
      for (Write write : command.getTransaction().writes()) {
        results.add(
            new WriteResult(
                receipt.versions()[writeIndex++], result.existingKeys().contains(write.key())));
      }
      command.setResults(results);
    }
    queue.advance();
  }
}
