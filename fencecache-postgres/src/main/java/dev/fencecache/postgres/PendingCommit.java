package dev.fencecache.postgres;

import dev.fencecache.core.data.CommitAttempt;
import dev.fencecache.core.data.CommitRefusals;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.RequestKind;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.postgres.BatchLog.SequencedWrite;
import dev.fencecache.postgres.CommitStatement.Outcome;
import dev.fencecache.postgres.CommitStatement.Request;
import dev.fencecache.postgres.CommitStatement.Result;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the results of one transaction's attempts into its reply. Confined to the event loop. */
final class PendingCommit {
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final String HISTORY_CHANGE_DETAIL =
      "PostgreSQL started a new history during the commit";

  private static final RequestError SUPERSEDED_INDIRECT_WRITE =
      RequestError.of(
          ErrorCode.SUPERSEDED,
          "a row that this write's triggers or cascades change has a later edit, so nothing changed;"
              + " to apply the write, draw a new permit");

  /** PostgreSQL's message can quote a whole value. */
  private static final int MAX_REJECTION_LENGTH = 1000;

  /** An attempt with this start writes nothing, and only finds an earlier attempt's outcome. */
  private static final long EXPIRED_START_POSITION = -1;

  private final TransactionRequest transaction;
  private final CommitAttempt attempt;
  private final List<Key> keys;
  private final List<Object> dependencies;
  private final Callback<Receipt> callback;
  private final Sequencer sequencer;
  private final Clock clock;
  private final ClockReading receivedAt;
  private long historyId;
  private int failureCount;
  private boolean mayHaveCommitted;
  private boolean isFinished;

  /** Why the writes are invalid. The next attempt records this as the request's outcome. */
  private @Nullable String rejection;

  /** The outcome that the next attempt records in place of the writes. */
  private @Nullable Outcome refusal;

  PendingCommit(
      TransactionRequest transaction,
      Callback<Receipt> callback,
      Sequencer sequencer,
      Clock clock) {
    this.transaction = transaction;
    this.attempt =
        transaction.attempt() != null
            ? transaction.attempt()
            : new CommitAttempt(0, 0, sequencer.getLog().getHead(), null);
    this.keys = transaction.writes().stream().map(Write::key).toList();
    this.dependencies = new ArrayList<>(keys);
    dependencies.add(transaction.requestId());
    if (attempt.predecessorId() != null) {
      dependencies.add(attempt.predecessorId());
    }
    this.callback = callback;
    this.sequencer = sequencer;
    this.clock = clock;
    this.refusal = transaction.kind() == RequestKind.OUTCOME_QUERY ? Outcome.CANCELLED : null;
    this.receivedAt = ClockReading.of(clock);
  }

  /** The attempt gets a receipt only in the history in which it starts. */
  Request startAttempt() {
    historyId = sequencer.getLog().getHead().historyId();
    // The permit floor takes the place of the start position.
    long startPosition =
        transaction.findPermit() != null
            ? Long.MAX_VALUE
            : attempt.findStartPosition(sequencer.getLog().getLineage());
    if (isLate()) {
      startPosition = EXPIRED_START_POSITION;
    }
    // A permit orders its commit among later edits, so that may end after the deadline.
    boolean needsDeadline = transaction.findPermit() == null && attempt.deadlineNanos() != null;
    return new Request(
        transaction, startPosition, rejection, refusal, needsDeadline ? () -> !isLate() : null);
  }

  /** Returns whether the call may have timed out. Thread-safe. */
  boolean isLate() {
    Long deadlineNanos = attempt.deadlineNanos();
    return deadlineNanos != null && clock.readNanos() - deadlineNanos >= 0;
  }

  void setRefusal(Outcome outcome) {
    refusal = outcome;
  }

  /** Returns whether the request id of an earlier attempt could expire before another one. */
  boolean isExpired() {
    return receivedAt.isOlderThan(Limits.MAX_COMMIT_ATTEMPT_AGE, clock);
  }

  /** Returns whether the commit needs no further attempt. */
  boolean isFinished() {
    return isFinished;
  }

  RequestId getRequestId() {
    return transaction.requestId();
  }

  boolean follows(PendingCommit other) {
    return other.transaction.requestId().equals(attempt.predecessorId());
  }

  boolean hasFailedAttempt() {
    return failureCount > 0;
  }

  /** Returns the request id if another call can have sent it, or else null. */
  @Nullable RequestId findRepeatableId() {
    return transaction.kind() != RequestKind.GENERATED ? transaction.requestId() : null;
  }

  List<Key> getKeys() {
    return keys;
  }

  /** Returns its keys and request ids. Commits that share one take effect in order of arrival. */
  List<Object> getDependencies() {
    return dependencies;
  }

  long getByteCount() {
    return transaction.writes().stream().mapToLong(Write::getByteCount).sum();
  }

  void handleResult(Result result) {
    // The connections to a writer endpoint can lead to different servers.
    if (result.historyId() != sequencer.getLog().getHead().historyId()
        && result.outcome() != Outcome.NOT_SHAREABLE) {
      fail(ErrorCode.INDETERMINATE, HISTORY_CHANGE_DETAIL);
      return;
    }
    switch (result.outcome()) {
      case APPLIED, REPEATED -> {
        mayHaveCommitted = true;
        isFinished = true;
        // A round reads the catalog before it takes its snapshot. So the prefix of a trigger's
        // TRUNCATE is certain to be in the log only after a round that starts after the commit.
        sequencer.addHarmlessId(result.historyId(), result.harmlessId());
        sequencer.awaitReceiptRound(
            () ->
                result.indirectKeyHashes() != null
                    && sequencer.getLog().findWrite(keys.getFirst(), result.writeIds()[0]) != null,
            () -> sendReceipt(result),
            detail -> fail(ErrorCode.INDETERMINATE, detail));
      }
      case REFUSED ->
          failWithOutcome(
              result.detail() == null
                  ? RequestError.of(ErrorCode.CONFLICT, "a row does not have its expected_version")
                  : RequestError.of(ErrorCode.INVALID_REQUEST, result.detail()));
      case CANCELLED -> failWithOutcome(CommitRefusals.CANCELLED);
      case SUPERSEDED_PERMIT -> failWithOutcome(CommitRefusals.SUPERSEDED_PERMIT);
      case SUPERSEDED_INDIRECT_WRITE -> failWithOutcome(SUPERSEDED_INDIRECT_WRITE);
      case EXPIRED_PERMIT -> fail(CommitRefusals.EXPIRED_PERMIT);
      case UNDRAWN_PERMIT -> fail(CommitRefusals.UNDRAWN_PERMIT);
      case FORGOTTEN_ID -> fail(CommitRefusals.FORGOTTEN_ID);
      case EXPIRED -> fail(isLate() ? CommitRefusals.LATE_ATTEMPT : CommitRefusals.EXPIRED_ATTEMPT);
      case MISSING_PREDECESSOR -> fail(CommitRefusals.MISSING_PREDECESSOR);
      case SUPERSEDED -> fail(CommitRefusals.SUPERSEDED_ATTEMPT);
      case REUSED_ID -> fail(ErrorCode.INVALID_REQUEST, "request_id was used for other writes");
      case NOT_SHAREABLE -> {}
    }
  }

  /** Runs {@code nextAction} once the commit is finished or ready for another attempt. */
  void handleFailure(SQLException exception, Runnable nextAction) {
    CommitFailure.Kind kind = CommitFailure.getKind(exception);
    mayHaveCommitted |= kind == CommitFailure.Kind.UNKNOWN_OUTCOME;
    // The first failure can be due to another transaction of the group, or to an outdated catalog.
    if (++failureCount == 1
        || (Sql.hasState(exception, "40") && failureCount < MAX_ATTEMPT_COUNT)) {
      // The round records any change to the table that made the attempt fail.
      sequencer.awaitSequencing(
          () -> false,
          nextAction,
          detail -> {
            fail(ErrorCode.UNAVAILABLE, detail);
            nextAction.run();
          });
      return;
    }
    String detail = Sql.describeFailure(exception);
    if (kind == CommitFailure.Kind.INVALID && rejection == null) {
      rejection = detail.substring(0, Math.min(detail.length(), MAX_REJECTION_LENGTH));
    } else {
      fail(ErrorCode.UNAVAILABLE, detail);
    }
    nextAction.run();
  }

  void fail(ErrorCode code, String detail) {
    fail(RequestError.of(code, detail));
  }

  /** Reports the recorded outcome of the request id, which no attempt can have contradicted. */
  private void failWithOutcome(RequestError error) {
    mayHaveCommitted = false;
    fail(error);
  }

  void fail(RequestError error) {
    isFinished = true;
    callback.onFailure(
        mayHaveCommitted ? RequestError.of(ErrorCode.INDETERMINATE, error.detail()) : error);
  }

  private void sendReceipt(Result result) {
    BatchLog log = sequencer.getLog();
    if (log.getHead().historyId() != historyId || result.historyId() != historyId) {
      fail(ErrorCode.INDETERMINATE, HISTORY_CHANGE_DETAIL);
      return;
    }
    long position = log.getHead().position();
    boolean isIndexed = true;
    boolean isExact = result.hasSameValues();
    var slotSequences = new long[keys.size()];
    Arrays.fill(slotSequences, OutboxRecord.UNNUMBERED);
    for (int index = 0; index < keys.size(); index++) {
      SequencedWrite write = log.findWrite(keys.get(index), result.writeIds()[index]);
      isIndexed &= write != null;
      isExact &= write != null && write.isLast();
      if (write != null) {
        position = write.position();
        slotSequences[index] = write.slotSequence();
      }
    }
    boolean mayHaveLaterPrefix =
        log.getLastPrefixPosition() > position
            || log.getCursor().position() < log.getHead().position();
    if (result.indirectKeyHashes() == null && mayHaveLaterPrefix) {
      position = log.getHead().position();
      isExact = false;
      Arrays.fill(slotSequences, OutboxRecord.UNNUMBERED);
    }
    callback.onSuccess(
        new Receipt(
            historyId,
            position,
            isExact,
            result.versions(),
            slotSequences,
            isIndexed ? result.indirectKeyHashes() : null));
  }
}
