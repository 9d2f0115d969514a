package dev.fencecache.server.origin;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.core.runtime.Timer;
import dev.fencecache.server.stream.Subscription;
import dev.fencecache.server.stream.SubscriptionTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the primary's outbox to relays and auditors. Each subscription has its own cursor and
 * reads only while its connection is writable. Confined to the event loop.
 */
final class OutboxFeed {
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final int MIN_THROTTLED_RECORD_COUNT = 64;

  /**
   * A relay's batches in one iteration of the event loop. One iteration can add several positions
   * of many records, so with one batch a relay would fall behind whenever iterations are long.
   */
  private static final int MAX_BURST_BATCH_COUNT = 8;

  private final NodeContext context;
  private final Database database;
  private final RequestGate gate;
  private final SubscriptionTable table;
  private final OutboxThrottle throttle;
  private final Consumer<OutboxBatch> batchListener;
  private final BooleanSupplier commitsPending;
  private final int maxBatchRecordCount;
  private final Map<Subscription, Poll> polls = new HashMap<>();
  private final AuditBatchCache auditBatches = new AuditBatchCache();

  /** The next read of a subscription that has caught up. */
  private record Poll(Reader reader, Timer timer) {}

  OutboxFeed(
      NodeContext context,
      Database database,
      RequestGate gate,
      SubscriptionTable table,
      OutboxThrottle throttle,
      Consumer<OutboxBatch> batchListener,
      BooleanSupplier commitsPending,
      OriginSettings settings) {
    this.context = context;
    this.database = database;
    this.gate = gate;
    this.table = table;
    this.throttle = throttle;
    this.batchListener = batchListener;
    this.commitsPending = commitsPending;
    this.maxBatchRecordCount = settings.maxBatchRecordCount();
  }

  void addSubscription(Connection connection, StreamMessage.Subscribe request) {
    Subscription subscription = table.addSubscription(connection, request);
    if (subscription == null) {
      return;
    }
    Permission permission = request.audit() ? Permission.ADMIN : Permission.NODE;
    RequestError error =
        connection.hasPermission(permission)
            ? checkSource(request)
            : RequestError.of(
                ErrorCode.PERMISSION_DENIED, "this subscription requires permission=" + permission);
    Callback<LogPosition> starter =
        Callback.of(
            start -> new Reader(subscription, start).start(),
            failure -> table.failSubscription(subscription, failure));
    if (error != null) {
      starter.onFailure(error);
    } else if (request.after() != null) {
      starter.onSuccess(request.after());
    } else {
      database.findReplayPosition(StreamMessage.REPLAY_AGE, starter);
    }
  }

  /** Ends the subscription's poll interval, unless a backlog or a throttle sets its pace. */
  void serveBatchRequest(Connection connection, StreamMessage.BatchRequest request) {
    Subscription subscription = table.findSubscription(connection, request.callId());
    if (subscription != null && request.position() <= database.getState().position()) {
      runPoll(subscription);
    }
  }

  private void runPoll(Subscription subscription) {
    Poll poll = polls.remove(subscription);
    if (poll != null) {
      poll.timer.cancel();
      poll.reader.readBatch();
    }
  }

  /** Followers serve audits too, which keeps many auditors' load off the primary. */
  private @Nullable RequestError checkSource(StreamMessage.Subscribe request) {
    boolean follower = database.getState().mode() == DatabaseState.Mode.FOLLOWER;
    return request.audit() && follower ? null : gate.checkPrimary();
  }

  /** Ends every subscription, because positions of the previous history no longer apply. */
  void resetHistory(RequestError error) {
    table.failAllSubscriptions(error);
    throttle.resetCeiling();
    auditBatches.clear();
  }

  /** The read loop of one subscription. */
  private final class Reader {
    private final Subscription subscription;
    private final boolean throttled;
    private LogPosition cursor;
    private int recordLimit = maxBatchRecordCount;
    private int burstBatchCount;

    Reader(Subscription subscription, LogPosition start) {
      this.subscription = subscription;
      this.throttled = !subscription.getRequest().audit();
      this.cursor = start;
    }

    void start() {
      RequestError error = gate.checkHistory(cursor.historyId());
      if (error != null) {
        table.failSubscription(subscription, error);
        return;
      }
      if (throttled) {
        throttle.raiseCeiling(cursor.position());
      }
      readBatch();
    }

    private void readBatch() {
      if (subscription.isEnded()) {
        return;
      }
      long head = database.getState().position();
      if (!subscription.isWritable()
          || (head <= cursor.position() && !subscription.isIdleBatchDue())) {
        schedulePoll();
        return;
      }
      OutboxBatch cached = throttled ? null : auditBatches.findBatch(cursor);
      if (cached != null) {
        sendBatch(cached, head);
      } else {
        database.readOutbox(
            cursor,
            recordLimit,
            Callback.of(
                batch -> sendBatch(throttled ? batch : auditBatches.addBatch(batch), head),
                this::handleFailure));
      }
    }

    private void schedulePoll() {
      polls.put(
          subscription,
          new Poll(this, context.schedule(POLL_INTERVAL_NANOS, () -> runPoll(subscription))));
    }

    private void sendBatch(OutboxBatch batch, long head) {
      if (subscription.isEnded()) {
        return;
      }
      OutboxBatch prefix = throttled ? throttle.limitBatch(batch) : batch;
      boolean advanced = prefix.completeThrough() > cursor.position();
      if (advanced || subscription.isIdleBatchDue()) {
        cursor = new LogPosition(prefix.historyId(), prefix.completeThrough());
        subscription.sendBatch(selectSlots(prefix));
        if (throttled) {
          batchListener.accept(prefix);
        }
      }
      recordLimit = Math.min(maxBatchRecordCount, 2 * recordLimit);
      if (prefix.completeThrough() < batch.completeThrough()) {
        // Avoids reading a full batch again and again only to discard most of it.
        recordLimit =
            Math.min(
                maxBatchRecordCount,
                2 * Math.max(MIN_THROTTLED_RECORD_COUNT, prefix.records().size()));
        context.schedule(RETRY_INTERVAL_NANOS, this::readBatch);
      } else if (advanced && cursor.position() < head) {
        continueBacklog();
      } else {
        schedulePoll();
      }
    }

    private void continueBacklog() {
      if (commitsPending.getAsBoolean()) {
        // At full speed, a large backlog would occupy the event loop that commits wait for.
        context.schedule(POLL_INTERVAL_NANOS, this::readBatch);
      } else if (throttled
          && subscription.getRequest().slots().size() == Key.SLOT_COUNT
          && burstBatchCount + 1 < MAX_BURST_BATCH_COUNT) {
        burstBatchCount++;
        readBatch();
        burstBatchCount--;
      } else {
        context.schedule(0, this::readBatch);
      }
    }

    private OutboxBatch selectSlots(OutboxBatch batch) {
      SlotSet slots = subscription.getRequest().slots();
      if (slots.size() == Key.SLOT_COUNT) {
        return batch;
      }
      return new OutboxBatch(
          batch.historyId(),
          batch.after(),
          batch.completeThrough(),
          batch.records().stream()
              .filter(record -> slots.contains(record.key().getSlot()))
              .toList());
    }

    private void handleFailure(RequestError error) {
      if (error.code() == ErrorCode.BEHIND) {
        context.schedule(RETRY_INTERVAL_NANOS, this::readBatch);
      } else {
        table.failSubscription(subscription, error);
      }
    }
  }
}
