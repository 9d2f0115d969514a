package dev.fencecache.server.origin;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.ReadLimit;
import dev.fencecache.core.link.ProbeSource;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.message.OriginMessage.ReadRequest;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.signing.Signer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Serves the requests that cost database reads. Confined to the event loop. */
final class ReadService {
  private static final int MAX_WAIT_MILLIS = 5000;

  private static final int REPLY_BYTES_PER_RESULT = 256;
  private static final RequestError BACKLOG_ERROR =
      new RequestError(
          ErrorCode.OVERLOADED, "too many reads or unsent replies are pending", 25, null, null);

  private final Database database;
  private final Signer signer;
  private final RequestGate gate;
  private final ProbeSource probeSource;
  private final LongSupplier settingsHashSupplier;
  private final FloorWaiter floorWaiter;
  private final AdmissionController admission;
  private final ReadScheduler scheduler;
  private final int maxPendingReadCount;
  private final ReplyBacklog backlog = new ReplyBacklog(Runtime.getRuntime().maxMemory());
  private int pendingReadCount;

  ReadService(
      Database database,
      Signer signer,
      RequestGate gate,
      ProbeSource probeSource,
      LongSupplier settingsHashSupplier,
      FloorWaiter floorWaiter,
      AdmissionController admission,
      ReadScheduler scheduler,
      OriginSettings settings) {
    this.database = database;
    this.signer = signer;
    this.gate = gate;
    this.probeSource = probeSource;
    this.settingsHashSupplier = settingsHashSupplier;
    this.floorWaiter = floorWaiter;
    this.admission = admission;
    this.scheduler = scheduler;
    this.maxPendingReadCount = settings.maxPendingReadCount();
  }

  void readRows(Connection connection, ReadRequest request) {
    RequestError error = checkCount("key_count", request.keys().size(), Limits.MAX_READ_KEY_COUNT);
    if (error == null) {
      error = checkRequest(connection, request.floor().historyId());
    }
    if (error == null) {
      error = database.findRefusal(request.keys());
    }
    if (error != null) {
      gate.refuseRequest(connection, request.callId(), error);
    } else {
      new RowRead(connection, request).start();
    }
  }

  void sendHeldReplies(Connection connection) {
    backlog.sendHeldReplies(connection);
  }

  void removeConnection(Connection connection) {
    backlog.removeConnection(connection);
  }

  private static @Nullable RequestError checkCount(String name, long count, int maxCount) {
    return count >= 1 && count <= maxCount
        ? null
        : RequestError.of(
            ErrorCode.INVALID_REQUEST, name + "=" + count + " must be between 1 and " + maxCount);
  }

  private @Nullable RequestError checkRequest(Connection connection, long historyId) {
    RequestError error = gate.checkReadable();
    if (error == null) {
      error = gate.checkHistory(historyId);
    }
    if (error == null && (hasTooManyPendingReads(connection) || !backlog.admitsRead(connection))) {
      error = BACKLOG_ERROR;
    }
    return error;
  }

  /** Connections whose reads wait for the scheduler leave half of the limit to the others. */
  private boolean hasTooManyPendingReads(Connection connection) {
    return pendingReadCount >= maxPendingReadCount
        || (pendingReadCount >= maxPendingReadCount / 2 && scheduler.hasWaitingReads(connection));
  }

  private static long countValueBytes(List<@Nullable Answer> answers) {
    long byteCount = 0;
    for (Answer answer : answers) {
      byteCount += answer == null || answer.value() == null ? 0 : answer.value().length;
    }
    return byteCount;
  }

  /** A request that reads in admitted chunks, which can complete in any order, and replies once. */
  private final class RowRead implements AdmissionController.Task {
    private final Connection connection;
    private final ReadRequest request;
    private final int readCount;
    private final List<List<@Nullable Answer>> chunks = new ArrayList<>(1);
    private @Nullable LogPosition probe;
    private int admittedCount;
    private int completedCount;
    private long valueBytes;
    private boolean startedInBacklog;
    private boolean finished;

    RowRead(Connection connection, ReadRequest request) {
      this.connection = connection;
      this.request = request;
      this.readCount = request.keys().size();
      pendingReadCount += readCount;
      gate.beginRequest();
    }

    @Override
    public void onAdmitted(int chunkSize) {
      if (finished) {
        return;
      }
      int chunkIndex = chunks.size();
      chunks.add(Collections.emptyList());
      admittedCount += chunkSize;
      List<Key> keys = request.keys().subList(admittedCount - chunkSize, admittedCount);
      scheduler.scheduleRead(
          connection, chunkSize, () -> readChunk(chunkIndex, keys), () -> onRefused(BACKLOG_ERROR));
    }

    @Override
    public void onRefused(RequestError error) {
      if (!finished) {
        gate.refuseRequest(connection, request.callId(), error);
        finishRequest();
      }
    }

    private void readChunk(int chunkIndex, List<Key> keys) {
      // The connection can have closed, or received other replies, since the request arrived.
      if (!backlog.admitsRead(connection)) {
        onRefused(BACKLOG_ERROR);
      } else if (!finished) {
        startedInBacklog |= backlog.hasLargeReplyBacklog(connection);
        Callback<List<@Nullable Answer>> callback =
            Callback.of(chunk -> completeChunk(chunkIndex, keys.size(), chunk), this::failChunk);
        if (request.priority() == OriginMessage.ReadPriority.BACKGROUND) {
          database.readInBackground(keys, callback);
        } else {
          database.read(keys, callback);
        }
      }
    }

    private void failChunk(RequestError error) {
      if (error.equals(ReadLimit.ERROR)) {
        scheduler.recordBytes(connection, ReadLimit.MAX_VALUE_BYTES);
      }
      onRefused(error);
    }

    private void completeChunk(int chunkIndex, int chunkSize, List<@Nullable Answer> chunk) {
      long chunkBytes = countValueBytes(chunk);
      scheduler.recordBytes(connection, chunkBytes);
      valueBytes += chunkBytes;
      if (valueBytes > ReadLimit.MAX_VALUE_BYTES) {
        onRefused(ReadLimit.ERROR);
      } else if (!backlog.admitsReply(connection, valueBytes, startedInBacklog)) {
        onRefused(BACKLOG_ERROR);
      }
      if (finished) {
        return;
      }
      chunks.set(chunkIndex, chunk);
      completedCount += chunkSize;
      if (completedCount == readCount) {
        List<@Nullable Answer> results = new ArrayList<>(readCount);
        chunks.forEach(results::addAll);
        backlog.sendReply(
            connection,
            createReply(results),
            valueBytes,
            (long) REPLY_BYTES_PER_RESULT * readCount);
        finishRequest();
      }
    }

    private void finishRequest() {
      finished = true;
      // Waiting chunks keep a refused request reachable.
      chunks.clear();
      pendingReadCount -= readCount;
      gate.endRequest();
    }

    void start() {
      if (!request.withProbe()) {
        awaitFloor(request.floor(), this::requestAdmission);
        return;
      }
      probeSource.probe(
          Callback.of(
              position -> {
                probe = position;
                awaitFloor(position, () -> awaitFloor(request.floor(), this::requestAdmission));
              },
              this::onRefused));
    }

    private void awaitFloor(LogPosition floor, Runnable onReached) {
      floorWaiter.awaitFloor(floor, getMaxWaitNanos(), onReached, this::onRefused);
    }

    private void requestAdmission() {
      admission.submitTask(this, request.keys().size(), request.priority(), getMaxWaitNanos());
    }

    private long getMaxWaitNanos() {
      return Math.clamp(request.maxWaitMillis(), 0, MAX_WAIT_MILLIS) * 1_000_000L;
    }

    private Message createReply(List<@Nullable Answer> answers) {
      List<@Nullable SignedAnswer> signedAnswers = new ArrayList<>(answers.size());
      for (int index = 0; index < answers.size(); index++) {
        Answer answer = answers.get(index);
        signedAnswers.add(
            answer == null ? null : signer.signAnswer(request.keys().get(index), answer));
      }
      return new OriginMessage.ReadReply(
          request.callId(), signedAnswers, probe, settingsHashSupplier.getAsLong());
    }
  }
}
