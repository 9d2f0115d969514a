package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.cluster.GatewayRosterRow;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive commits of one connection that are in flight together. Each is a transaction of its
 * own, and the database enforces their order. If it cannot, or if a commit has a condition, count,
 * request id or token or may be a resend, that commit is a group by itself.
 */
final class CommitGroup {
  static final Set<ErrorKind> UNRESOLVED_KINDS =
      Set.of(ErrorKind.INDETERMINATE, ErrorKind.UNAVAILABLE);

  private final CommandQueue queue;
  private final List<CommitCommand> commands = new ArrayList<>();

  private final Set<Key> keys = new HashSet<>();
  private @Nullable LogPosition tokenFloor;

  // The commit of which the group's only command may be a resend.
  private @Nullable UnconfirmedCommit original;

  CommitGroup(CommandQueue queue) {
    this.queue = queue;
  }

  boolean tryAdd(CommitCommand command) {
    List<Write> newWrites = command.getTransaction().writes();
    UnconfirmedCommit newOriginal = queue.getResendDetector().findOriginal(command);
    if (!commands.isEmpty()
        && (original != null
            || newOriginal != null
            || !commands.getFirst().isGroupable()
            || !command.isGroupable()
            || !queue.getClient().canPipelineCommits()
            || newWrites.stream().anyMatch(write -> keys.contains(write.key())))) {
      return false;
    }
    commands.add(command);
    original = newOriginal;

    newWrites.forEach(write -> keys.add(write.key()));

    return true;
  }

  void start() {
    CommitCommand first = commands.getFirst();
    FenceCacheException lostOverload =
        queue.getResendDetector().takeLostOverload(first.getTransaction().requestId());
    if (lostOverload != null) {
      // A successor was sent on the earlier connection. It is not marked, since a retry of both
      // would then be acknowledged with this commit last.
      first.setError(lostOverload);
      queue.advance();
    } else if (first.predecessorError != null) {
      failCommands(first.predecessorError);
    } else {
      Duration delay = queue.getResendDetector().findCloseCheckDelay(commands);
      if (delay == null) {
        admitCommands();
      } else {
        queue.scheduleTask(this::admitCommandsUnlessClosed, delay);
      }
    }
  }

  private void admitCommandsUnlessClosed() {
    if (queue.getCommitGate().hasInputEnded()) {
      failCommands(
          new UnavailableException(
              "the library has closed this connection, and may have resent the write on another"));
    } else {
      admitCommands();
    }
  }

  private void admitCommands() {
    queue.getCommitGate().admitCommits(this::verifyToken, this::failCommands);
  }

  private void verifyToken() {
    String token = commands.getFirst().getToken();
    if (token == null) {
      sendCommands();
    } else {
      queue.getClient().verifyToken(token, Callbacks.of(this::applyToken, this::failCommands));
    }
  }

  private void applyToken(LogPosition verifiedFloor) {
    tokenFloor = verifiedFloor;
    sendCommands();
  }

  private void sendCommands() {
    RequestId predecessorId = null;
    for (CommitCommand command : commands) {
      sendCommand(
          command,
          new CommitOptions(
              /* ordersKeys= */ false, predecessorId, queue.getCommitGate()::hasInputEnded));
      predecessorId = command.getTransaction().requestId();
    }
  }

  private void sendCommand(CommitCommand command, CommitOptions options) {
    if (original == null) {
      sendNewCommand(command, options);
      return;
    }
    UnconfirmedCommit resent = original;
    queue.getResendDetector().recordResend(resent, command);
    if (ResendDetector.hasVersionCondition(command)) {
      sendNewCommand(command, options);
      return;
    }
    new ResentCommit(
            queue,
            command,
            resent,
            (transaction, callback) -> commitTransaction(transaction, options, callback),
            Callbacks.of(
                result -> {
                  queue.getResendDetector().recordResendReceipt(resent, command, result.receipt());
                  recordResult(command, result);
                },
                error -> recordError(command, error)))
        .startCommit();
  }

  private void sendNewCommand(CommitCommand command, CommitOptions options) {
    UnconfirmedCommit entry = queue.getResendDetector().recordCommit(command);
    ResultCallback<CountingCommit.Result> callback =
        Callbacks.of(
            result -> {
              if (entry != null) {
                queue.getResendDetector().recordReceipt(entry, command, result.receipt());
              }
              recordResult(command, result);
            },
            error -> {
              if (entry != null && !(error instanceof CommitOutcomeUnknownException)) {
                queue.getResendDetector().recordRefusal(entry);
              }
              recordError(command, error);
            });
    if (command.getCountedKeys().isEmpty()) {
      commitTransaction(
          command.getTransaction(),
          options,
          Callbacks.of(
              receipt -> callback.onResult(new CountingCommit.Result(receipt, Set.of())),
              callback::onFailure));
    } else {
      new CountingCommit(
              queue,
              command.getTransaction().writes(),
              command.getCountedKeys(),
              (transaction, receiptCallback) -> {
                if (entry != null) {
                  entry.requestId = transaction.requestId();
                }
                commitTransaction(transaction, options, receiptCallback);
              },
              callback)
          .startAttempt();
    }
  }

  private void commitTransaction(
      TransactionRequest transaction, CommitOptions options, ResultCallback<Receipt> callback) {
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
              Callbacks.of(
                  opened -> admitCommit(transaction, options, callback), callback::onFailure));
    } else {
      admitCommit(transaction, options, callback);
    }
  }

  private void admitCommit(
      TransactionRequest transaction, CommitOptions options, ResultCallback<Receipt> callback) {
    if (hasLostToken()) {
      callback.onFailure(
          new HistoryChangedException(
              "the database moved to history_id="
                  + queue.getClient().getLineage().historyId()
                  + "; versions that the token covers may have been lost"));
      return;
    }
    queue
        .getCommitGate()
        .admitWrites(
            transaction.writes(),
            () -> sendCommit(transaction, options, callback),
            callback::onFailure);
  }

  private void sendCommit(
      TransactionRequest transaction, CommitOptions options, ResultCallback<Receipt> callback) {
    queue.getResendDetector().recordAttempt(transaction);
    queue
        .getClient()
        .commit(
            transaction,
            options,
            Callbacks.of(
                receipt -> {
                  if (queue.getFloor().isOutdated() || hasLostToken()) {
                    callback.onFailure(createUnknownOutcome(transaction.requestId()));
                  } else {
                    callback.onResult(receipt);
                  }
                },
                error -> {
                  queue.getResendDetector().recordAttemptFailure(transaction, error);
                  if (error instanceof HistoryChangedException) {
                    // This is the shared session's report. Each connection has its own.
                    commitTransaction(transaction, options, callback);
                  } else {
                    callback.onFailure(error);
                  }
                }));
  }

  /**
   * Returns whether a history that the client adopted after {@link #verifyToken} lacks its floor.
   */
  private boolean hasLostToken() {
    return tokenFloor != null && !queue.getClient().getLineage().containsPosition(tokenFloor);
  }

  /** A connection or token gets no version of a new history before its HISTORYCHANGED. */
  private static FenceCacheException createUnknownOutcome(RequestId requestId) {
    return new CommitOutcomeUnknownException(
        "the database started a new history during the commit", requestId.toUuid());
  }

  private void failCommands(FenceCacheException error) {
    commands.forEach(command -> recordError(command, error));
  }

  private void recordError(CommitCommand command, FenceCacheException error) {
    queue.getCommitGate().recordFailure(error);
    TransactionRequest transaction = command.getTransaction();
    if (transaction.callerChosenId() && UNRESOLVED_KINDS.contains(ErrorKind.of(error))) {
      queue.markSuccessors(
          keys, new UnavailableException("an earlier pipelined commit of the key has failed"));
    } else if (transaction.callerChosenId() && ErrorKind.of(error) == ErrorKind.OVERLOADED) {
      queue.markSuccessors(keys, error);
      queue.getResendDetector().recordOverload(transaction);
    }
    // UNAVAILABLE would deny the effect of an earlier copy of the request.
    boolean unavailable = ErrorKind.of(error) == ErrorKind.UNAVAILABLE;
    String reason = String.valueOf(error.getMessage());
    if (unavailable && transaction.callerChosenId()) {
      command.setError(new CommitOutcomeUnknownException(reason, transaction.requestId().toUuid()));
    } else if (ErrorKind.of(error) == ErrorKind.CONFLICT
        && original != null
        && original.status == LostReply.Status.INTERRUPTED) {
      command.setError(
          ErrorKind.createUnknownOutcomeWithoutId(
              "the condition failed, but an identical write whose reply may have been lost can have committed; read the row to learn the outcome"));
    } else {
      command.setError(
          unavailable && original != null ? ResentCommit.createUnknownOutcome(reason) : error);
    }
    queue.advance();
  }

  private void recordResult(CommitCommand command, CountingCommit.Result result) {
    Receipt receipt = result.receipt();
    if (tokenFloor != null) {
      // The next token must cover this one, and a repeated request id gets an earlier receipt.
      queue.getFloor().observePosition(tokenFloor.historyId(), tokenFloor.position());
    }
    queue.getFloor().observePosition(receipt.historyId(), receipt.position());
    var results = new ArrayList<WriteResult>();
    for (Write write : command.getTransaction().writes()) {
      results.add(
          new WriteResult(
              receipt.versions()[results.size()], result.existingKeys().contains(write.key())));
    }
    command.setResults(results);
    queue.advance();
  }
}
