package dev.fencecache.gateway.command;

import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.runtime.ClockReading;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the unsent commits of a connection whose caller may have timed out and written again. The
 * end of input alone does not show that, since a caller can half-close and still read, so it counts
 * only together with a later write of the key, a pause, a stall or an outage. Confined to the event
 * loop.
 */
public final class CommitGate {
  private static final Duration MAX_STALL = Duration.ofSeconds(1);

  /** Exceeds what the send and receive buffers of a connection hold under Linux's defaults. */
  private static final long MAX_BACKLOG_BYTES = 16 << 20;

  private final @Nullable PauseMonitor monitor;
  private final WriteLog writeLog;
  private boolean inputEnded;
  private boolean readingLog;
  private long inputEndSequence;
  private long delayStartSequence;
  private boolean abandoned;

  // A pause matters only to a connection that has unanswered input during it.
  private boolean idle = true;
  private boolean pausedWhileBusy;
  private long seenPauseSequence;
  private long seenLongPauseSequence;

  // Whether the buffered input can have waited through a long pause.
  private boolean inputExpired;

  // An upper bound of the expired input that is still in the socket.
  private long backlogBytes;
  private boolean socketDrained = true;

  // False while flow control can leave new input in the socket.
  private boolean awaitingInput = true;

  // The connection's reply count at which all expired input has been answered.
  private long lastExpiredReplyCount;

  // The end of input, or the last commit's start if that is later.
  private @Nullable ClockReading progressedAt;

  /** Without a {@code monitor}, pauses and stalls go undetected. */
  public CommitGate(@Nullable PauseMonitor monitor, WriteLog writeLog) {
    this.monitor = monitor;
    this.writeLog = writeLog;
    if (monitor != null && monitor.recordAccept()) {
      socketDrained = false;
      pausedWhileBusy = true;
      detectPauses();
      if (monitor.acceptBacklogExpired) {
        expireInput();
      }
    }
  }

  public void recordInputEnd() {
    if (inputEnded) {
      return;
    }
    inputEnded = true;
    readingLog = true;
    inputEndSequence = writeLog.addReader();
    if (monitor != null) {
      progressedAt = ClockReading.of(monitor.context.getClock());
      abandoned |= monitor.anyPause.hasJustResumed();
    }
  }

  /** Records that the connection will answer no further command. */
  public void recordClose() {
    inputEnded = true;
    abandoned = true;
    if (readingLog) {
      readingLog = false;
      writeLog.removeReader();
    }
  }

  /** Records a read from the socket, and whether it returned everything that was there. */
  public void recordRead(int byteCount, boolean drained) {
    socketDrained = drained;
    awaitingInput = false;
    detectPauses();
    backlogBytes = socketDrained ? 0 : backlogBytes - byteCount;
  }

  /**
   * Records that the input buffer has no complete request, with {@code replyCount} commands
   * answered and {@code queuedCount} unanswered.
   */
  public void recordInputParsed(long replyCount, int queuedCount) {
    if (!awaitingInput && monitor != null && seenLongPauseSequence != monitor.longPauseSequence) {
      detectPauses();
    }
    awaitingInput = true;
    if (backlogBytes <= 0) {
      lastExpiredReplyCount = Math.min(lastExpiredReplyCount, replyCount + queuedCount);
    }
    inputExpired &= replyCount < lastExpiredReplyCount;
    idle = queuedCount == 0;
    pausedWhileBusy &= !idle || !socketDrained;
  }

  /** Records that commits start to wait outside the queue, until {@link #recordDelayEnd}. */
  public void recordDelayStart() {
    delayStartSequence = writeLog.addReader();
  }

  public void recordDelayEnd() {
    writeLog.removeReader();
  }

  /** Makes {@code command} fail if another connection has written its key during the delay. */
  public void refuseIfOvertaken(Command command) {
    if (command instanceof CommitCommand commit) {
      refuseIfOvertaken(commit, delayStartSequence);
    }
  }

  void refuseIfOvertaken(CommitCommand commit, long startSequence) {
    if (hasLaterWrite(commit.getTransaction().writes(), startSequence)) {
      commit.predecessorError =
          new UnavailableException(
              "another connection has written the key while the commit was delayed");
    }
  }

  WriteLog getWriteLog() {
    return writeLog;
  }

  boolean hasInputEnded() {
    return inputEnded;
  }

  boolean isReadingLog() {
    return readingLog;
  }

  void recordFailure(FenceCacheException error) {
    abandoned |=
        inputEnded
            && (error instanceof UnavailableException
                || error instanceof CommitOutcomeUnknownException);
  }

  /** Admits a group. After a pause, it first waits for an end of input that is still unread. */
  void admitCommits(Runnable startAction, Consumer<FenceCacheException> refusalHandler) {
    detectPauses();
    if (monitor == null || !monitor.anyPause.hasJustResumed()) {
      admitWrites(List.of(), startAction, refusalHandler);
    } else {
      monitor.runAfterBacklog(() -> admitWrites(List.of(), startAction, refusalHandler));
    }
  }

  /** {@code startAction} must pass {@code writes} to the client at once, which then orders them. */
  void admitWrites(
      List<Write> writes, Runnable startAction, Consumer<FenceCacheException> refusalHandler) {
    detectPauses();
    abandoned |= inputEnded && pausedWhileBusy;
    if (monitor != null && progressedAt != null) {
      abandoned |= progressedAt.isOlderThan(MAX_STALL, monitor.context.getClock());
      progressedAt = ClockReading.of(monitor.context.getClock());
    }
    if (abandoned) {
      refusalHandler.accept(
          new UnavailableException("the commit was delayed, and its connection's input has ended"));
    } else if (inputExpired) {
      refusalHandler.accept(
          new UnavailableException("the commit may have waited through a pause of the gateway"));
    } else if (inputEnded && hasLaterWrite(writes, inputEndSequence)) {
      refusalHandler.accept(
          new UnavailableException(
              "another connection has written the key since this connection's input ended"));
    } else {
      writes.forEach(write -> writeLog.recordWrite(write.key().getHash(), this));
      startAction.run();
    }
  }

  private boolean hasLaterWrite(List<Write> writes, long startSequence) {
    return writes.stream()
        .anyMatch(write -> writeLog.hasLaterWrite(write.key().getHash(), this, startSequence));
  }

  private void expireInput() {
    inputExpired = true;
    backlogBytes = socketDrained && awaitingInput ? 0 : MAX_BACKLOG_BYTES;
    lastExpiredReplyCount = Long.MAX_VALUE;
  }

  private void detectPauses() {
    if (monitor == null) {
      return;
    }
    pausedWhileBusy |=
        monitor.anyPause.hasJustResumed() || (!idle && seenPauseSequence != monitor.pauseSequence);
    if (pausedWhileBusy
        && (monitor.longPause.hasJustResumed()
            || (!idle && seenLongPauseSequence != monitor.longPauseSequence))) {
      expireInput();
    }
    seenPauseSequence = monitor.pauseSequence;
    seenLongPauseSequence = monitor.longPauseSequence;
    idle = false;
  }
}
