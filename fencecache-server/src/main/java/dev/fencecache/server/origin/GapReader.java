package dev.fencecache.server.origin;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotRecords;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.message.OriginMessage.Gap;
import dev.fencecache.core.message.OriginMessage.SlotRecordsReply;
import dev.fencecache.core.message.OriginMessage.SlotRecordsRequest;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the outbox records that cache nodes lack, with the capacity that is available at once. The
 * node that gets a record shares it, so the slot's other nodes are not served for a moment.
 * Confined to the event loop.
 */
final class GapReader {
  private static final long SHARING_TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();
  private static final int MAX_READS_PER_REQUEST = 4096;

  /** The latest read of a slot. */
  private record SlotRead(long afterSequence, long throughSequence, long readAtNanos) {}

  private final Clock clock;
  private final Database database;
  private final RequestGate gate;
  private final RecordBudget budget;
  private final @Nullable SlotRead[] latestReads = new SlotRead[Key.SLOT_COUNT];

  GapReader(Clock clock, Database database, RequestGate gate, RecordBudget budget) {
    this.clock = clock;
    this.database = database;
    this.gate = gate;
    this.budget = budget;
  }

  void readGaps(Connection connection, SlotRecordsRequest request) {
    RequestError error = gate.checkPrimary();
    if (error == null) {
      error = gate.checkHistory(request.historyId());
    }
    if (error != null) {
      gate.refuseRequest(connection, request.callId(), error);
      return;
    }
    var reply = new PendingReply(connection, request);
    long nowNanos = clock.readNanos();
    int remainingCount = MAX_READS_PER_REQUEST;
    for (Gap gap : request.gaps()) {
      if (isBeingShared(gap, nowNanos)) {
        continue;
      }
      int maxReadCount = Math.min(remainingCount, budget.countRecords(gap.urgent()));
      if (maxReadCount == 0) {

        break;
      }
      long through =
          gap.afterSequence()
              + Math.min(
                  gap.throughSequence() - gap.afterSequence(),
                  Math.min(maxReadCount, SlotRecords.MAX_WRITE_COUNT));
      latestReads[gap.slot()] = new SlotRead(gap.afterSequence(), through, nowNanos);
      int readCount = reply.readRecords(gap, through);
      budget.chargeRecords(readCount, gap.urgent());
      remainingCount -= readCount;
    }
    reply.completeStep();
  }

  private boolean isBeingShared(Gap gap, long nowNanos) {
    SlotRead latest = latestReads[gap.slot()];
    return latest != null
        && nowNanos - latest.readAtNanos < SHARING_TIMEOUT_NANOS
        && gap.afterSequence() >= latest.afterSequence
        && gap.afterSequence() < latest.throughSequence;
  }

  private final class PendingReply {
    private final Connection connection;
    private final SlotRecordsRequest request;
    private final List<SlotRecords> results = new ArrayList<>();
    private final BitSet truncatedSlots = new BitSet();

    // The reads in progress, and the loop that starts them.
    private int pendingStepCount = 1;
    private int recordCount;

    PendingReply(Connection connection, SlotRecordsRequest request) {
      this.connection = connection;
      this.request = request;
    }

    /** Starts a read and returns its cost, or an upper bound if the database answers later. */
    int readRecords(Gap gap, long throughSequence) {
      int previousStepCount = pendingStepCount++;
      int previousRecordCount = recordCount;
      database.readSlotRecords(
          request.historyId(),
          gap.slot(),
          gap.afterSequence(),
          throughSequence,
          Callback.of(
              records -> {
                results.add(new SlotRecords(gap.afterSequence(), records));
                recordCount += records.size();
                completeStep();
              },
              error -> {
                truncatedSlots.set(gap.slot(), error.code() == ErrorCode.TRUNCATED);
                completeStep();
              }));
      return pendingStepCount == previousStepCount
          ? recordCount - previousRecordCount
          : (int) (throughSequence - gap.afterSequence());
    }

    void completeStep() {
      if (--pendingStepCount == 0) {
        connection.send(
            new SlotRecordsReply(
                request.callId(), results, SlotSet.fromBitmap(truncatedSlots.toByteArray())));
      }
    }
  }
}
