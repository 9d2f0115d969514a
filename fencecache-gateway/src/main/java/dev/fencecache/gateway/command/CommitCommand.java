package dev.fencecache.gateway.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.client.request.RequestIds;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits one request as a transaction of its own. Only the database decides whether the request is
 * a repeat or is too late. Its timeout runs from its arrival. Confined to the event loop.
 */
public final class CommitCommand extends Command {
  static final byte[] RESERVED_PREFIX = Membership.RESERVED_PREFIX.getBytes(UTF_8);

  /**
   * {@code QUEUED} becomes {@code PREPARING}, which becomes {@code SENT} or {@code FAILED}. {@code
   * SENT} becomes {@code COMMITTED} or {@code FAILED}, or {@code PREPARING} after an attempt that
   * changed nothing.
   */
  private enum State {
    QUEUED,
    /** Verifies the token, reads the rows to count, or probes after a change of history. */
    PREPARING,
    SENT,
    COMMITTED,
    FAILED
  }

  private final CommandQueue queue;
  private final CommitRequest request;
  private final TransactionRequest transaction;
  private final long arrivedAtNanos;
  private final long byteCount;
  private final Consumer<CommitCommand> replyWriter;
  private State state = State.QUEUED;
  private @Nullable RequestId predecessorId;
  private @Nullable LogPosition tokenFloor;
  private @Nullable CountingDelete countingDelete;
  private @Nullable Receipt receipt;
  private @Nullable ErrorReply error;

  /** Creates a commit, or throws {@link IllegalArgumentException} if it exceeds a limit. */
  public CommitCommand(
      CommandQueue queue, CommitRequest request, Consumer<CommitCommand> replyWriter) {
    this.queue = queue;
    this.request = request;
    this.replyWriter = replyWriter;
    Permit permit = request.permit();
    transaction =
        permit == null
            ? new TransactionRequest(RequestIds.generateId(), request.writes())
            : new TransactionRequest(permit, request.writes());
    arrivedAtNanos = queue.readNanos();
    byteCount = request.countBytes();
  }

  public @Nullable ErrorReply getError() {
    return error;
  }

  /** Returns the receipt of a commit that has no error. */
  public Receipt getReceipt() {
    return requireNonNull(receipt);
  }

  /** Returns the count of a commit that has no error, if {@link CommitRequest#countsRows}. */
  public long countDeletedRows() {
    return requireNonNull(countingDelete).countExistingRows();
  }

  long getAgeNanos() {
    return queue.readNanos() - arrivedAtNanos;
  }

  TransactionRequest getTransaction() {
    return transaction;
  }

  /** Returns whether the database can order this commit after {@code predecessor}, in flight. */
  boolean canFollow(CommitCommand predecessor) {
    return predecessor.state == State.SENT
        && predecessor.transaction.kind() == transaction.kind()
        && predecessor.isPipelinable()
        && isPipelinable();
  }

  /** Starts the commit, to take effect after {@code predecessor} if that is not null. */
  void startAfter(@Nullable CommitCommand predecessor) {
    state = State.PREPARING;
    predecessorId = predecessor == null ? null : predecessor.transaction.requestId();
    String token = request.token();
    if (request.writes().stream().anyMatch(write -> write.key().startsWith(RESERVED_PREFIX))) {
      // The origin could accept it, because it sees the gateway's own credential.
      recordFailure(
          new RequestRejectedException(
              ErrorCode.PERMISSION_DENIED,
              "the key prefix " + Membership.RESERVED_PREFIX + " is reserved"));
    } else if (token == null) {
      startTransaction();
    } else {
      queue.getClient().verifyToken(token, Callbacks.of(this::applyToken, this::recordFailure));
    }
  }

  @Override
  boolean isBarrier() {
    return true;
  }

  @Override
  boolean tryWriteReply() {
    if (state != State.COMMITTED && state != State.FAILED) {
      return false;
    }
    replyWriter.accept(this);
    return true;
  }

  @Override
  long getByteCount() {
    return byteCount;
  }

  /** Without a permit a conflict is not recorded, so a successor could not refer to it. */
  private boolean isPipelinable() {
    return request.token() == null
        && !request.countsRows()
        && (request.permit() != null
            || request.writes().stream()
                .allMatch(write -> write.expectedVersion() == Write.ANY_VERSION));
  }

  private void applyToken(LogPosition verifiedFloor) {
    tokenFloor = verifiedFloor;
    startTransaction();
  }

  private void startTransaction() {
    ResultCallback<Receipt> callback = Callbacks.of(this::recordReceipt, this::recordFailure);
    if (request.countsRows()) {
      countingDelete = new CountingDelete(queue, request.writes(), this::prepareAttempt, callback);
      countingDelete.startAttempt();
    } else {
      prepareAttempt(transaction, callback);
    }
  }

  private void prepareAttempt(TransactionRequest attempt, ResultCallback<Receipt> callback) {
    state = State.PREPARING;
    if (queue.getFloor().isOutdated()) {
      // The writes can depend on versions that no longer exist, so the caller learns that first.
      queue
          .getFloor()
          .sendOpeningProbe(Callbacks.of(_ -> sendAttempt(attempt, callback), callback::onFailure));
    } else {
      sendAttempt(attempt, callback);
    }
  }

  private void sendAttempt(TransactionRequest attempt, ResultCallback<Receipt> callback) {
    if (hasLostToken()) {
      callback.onFailure(
          new HistoryChangedException(
              "the database moved to history_id="
                  + queue.getClient().getLineage().historyId()
                  + "; versions that the token covers may have been lost"));
      return;
    }
    state = State.SENT;
    queue
        .getClient()
        .commit(
            attempt,
            CommitOptions.ofQueuedCommit(predecessorId, getAgeNanos()),
            Callbacks.of(
                callback::onResult,
                failure -> {
                  if (failure instanceof HistoryChangedException) {
                    // This is the shared session's report. Each connection has its own.
                    prepareAttempt(attempt, callback);
                  } else {
                    callback.onFailure(failure);
                  }
                }));
  }

  /** Returns whether a history that the client adopted after the verification lacks the token. */
  private boolean hasLostToken() {
    return tokenFloor != null && !queue.getClient().getLineage().containsPosition(tokenFloor);
  }

  private void recordReceipt(Receipt newReceipt) {
    if (queue.getFloor().isOutdated() || hasLostToken()) {
      // A connection or token gets no version of a new history before its HISTORYCHANGED.
      recordError(describeUnknownOutcome("the database started a new history during the commit"));
      return;
    }
    if (tokenFloor != null) {
      // The next token must cover this one, and a repeated permit gets an earlier receipt.
      queue.getFloor().observePosition(tokenFloor.historyId(), tokenFloor.position());
    }
    queue.getFloor().observePosition(newReceipt.historyId(), newReceipt.indirectPosition());
    receipt = newReceipt;
    state = State.COMMITTED;
    queue.advance();
  }

  private void recordFailure(FenceCacheException failure) {
    ErrorReply reply = ErrorReply.of(failure);
    if (failure instanceof CommitOutcomeUnknownException) {
      // Its own message names a request id, which a gateway's caller cannot use.
      reply =
          describeUnknownOutcome(
              String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure).getMessage()));
    } else if (reply.kind() == ErrorKind.UNAVAILABLE && request.permit() != null) {
      // UNAVAILABLE would deny the effect of an earlier copy of the request.
      reply = describeUnknownOutcome(reply.message());
    } else if (reply.kind() == ErrorKind.CONFLICT && request.permit() == null) {
      reply =
          new ErrorReply(
              ErrorKind.CONFLICT,
              reply.message()
                  + "; if this write was sent twice, the other version may be that of its first copy",
              null);
    }
    recordError(reply);
  }

  private void recordError(ErrorReply reply) {
    error = reply;
    state = State.FAILED;
    queue.advance();
  }

  private ErrorReply describeUnknownOutcome(String reason) {
    return new ErrorReply(
        ErrorKind.INDETERMINATE,
        "the write may have taken effect, or still may; %s: %s"
            .formatted(
                request.permit() == null
                    ? "read its rows from the primary"
                    : "repeat it with the same permit",
                reason),
        null);
  }
}
