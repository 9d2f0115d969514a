package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.SlotRecords;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A database and its relay, whose stream advances only as far as the test releases it. */
final class ScriptedUpstream implements ConnectionHandler {
  // The write at position p is at index p - 1.
  private final List<OutboxRecord> records = new ArrayList<>();
  private final List<String> values = new ArrayList<>();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final long[] writeCounts = new long[Key.SLOT_COUNT];
  long historyId = 7;
  long releasedPosition;
  long truncatedPosition;
  boolean refusesGapReads;
  int gapReadCount;

  private static final class Subscription {
    final Connection connection;
    final StreamMessage.Subscribe request;
    long position;

    Subscription(Connection connection, StreamMessage.Subscribe request, long position) {
      this.connection = connection;
      this.request = request;
      this.position = position;
    }
  }

  long getPosition() {
    return records.size();
  }

  /** Commits {@code value}, or a delete if it is null. */
  OutboxRecord commitWrite(Key key, String value) {
    var record = new OutboxRecord(getPosition() + 1, key, ++writeCounts[key.getSlot()]);
    records.add(record);
    values.add(value);
    return record;
  }

  /** Returns what a replica at {@code position} answers. */
  Answer readRow(Key key, long position) {
    for (int index = (int) position - 1; index >= 0; index--) {
      if (records.get(index).key().equals(key)) {
        String value = values.get(index);
        long writePosition = index + 1L;
        return value == null
            ? new Answer(historyId, null, Answer.NO_VERSION, writePosition, position)
            : new Answer(
                historyId,
                value.getBytes(StandardCharsets.UTF_8),
                writePosition,
                writePosition,
                position);
      }
    }
    return new Answer(historyId, null, Answer.NO_VERSION, 0, position);
  }

  void sendBatches() {
    for (Subscription subscription : subscriptions) {
      long callId = subscription.request.callId();
      long after = subscription.position;
      if (after < truncatedPosition) {
        sendTruncated(subscription.connection, callId);
        continue;
      }
      List<OutboxRecord> selected =
          records.subList((int) after, (int) releasedPosition).stream()
              .filter(record -> subscription.request.slots().contains(record.key().getSlot()))
              .toList();
      var batch = new OutboxBatch(historyId, after, releasedPosition, selected);
      subscription.connection.send(new StreamMessage.StreamBatch(callId, batch));
      subscription.position = releasedPosition;
    }
  }

  void sendHeartbeats() {
    for (Subscription subscription : subscriptions) {
      SlotSet slots = subscription.request.slots();
      long[] counts = Arrays.stream(slots.toArray()).mapToLong(slot -> writeCounts[slot]).toArray();
      var heartbeat = new SlotCounts(historyId, getPosition(), slots, counts);
      subscription.connection.send(
          new StreamMessage.SlotHeartbeat(subscription.request.callId(), heartbeat));
    }
  }

  void sendMembership(Membership membership) {
    subscriptions.forEach(
        target -> target.connection.send(new ControlMessage.MembershipUpdate(membership)));
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    long callId = message.callId();
    switch (message) {
      case ControlMessage.ProbeRequest _ ->
          connection.send(
              new ControlMessage.ProbeReply(callId, new LogPosition(historyId, getPosition())));
      case StreamMessage.Subscribe request -> {
        long after = request.after() == null ? truncatedPosition : request.after().position();
        subscriptions.add(new Subscription(connection, request, after));
      }
      case StreamMessage.Unsubscribe _ ->
          subscriptions.removeIf(
              other -> other.connection.equals(connection) && other.request.callId() == callId);
      case OriginMessage.SlotRecordsRequest request -> sendSlotRecords(connection, request);
      default -> {}
    }
  }

  private static void sendTruncated(Connection connection, long callId) {
    connection.send(new ControlMessage.Failure(callId, RequestError.of(ErrorCode.TRUNCATED, "")));
  }

  private void sendSlotRecords(Connection connection, OriginMessage.SlotRecordsRequest request) {
    if (refusesGapReads) {
      sendTruncated(connection, request.callId());
      return;
    }
    List<SlotRecords> results = request.gaps().stream().map(this::readGap).toList();
    connection.send(new OriginMessage.SlotRecordsReply(request.callId(), results, SlotSet.of()));
  }

  private SlotRecords readGap(OriginMessage.Gap gap) {
    List<OutboxRecord> selected =
        SlotRecords.selectLastWrites(
            records.stream()
                .filter(record -> record.key().getSlot() == gap.slot())
                .limit(gap.throughSequence())
                .skip(gap.afterSequence())
                .toList());
    gapReadCount += selected.size();
    return new SlotRecords(gap.afterSequence(), selected);
  }
}
