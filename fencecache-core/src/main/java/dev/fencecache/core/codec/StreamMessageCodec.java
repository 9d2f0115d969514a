package dev.fencecache.core.codec;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.message.StreamMessage;

/** Wire encodings of {@link StreamMessage}, with type ids from 64. */
final class StreamMessageCodec {
  private StreamMessageCodec() {}

  static void registerTypes(MessageCodec codec) {
    codec.registerType(
        64,
        StreamMessage.Subscribe.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeObject(message.slots(), DataCodec::writeSlots)
                .writeNullable(message.after(), DataCodec::writePosition)
                .writeBoolean(message.audit())
                .writeBoolean(message.withHeartbeats()),
        in ->
            new StreamMessage.Subscribe(
                in.readLong(),
                DataCodec.readSlots(in),
                in.readNullable(DataCodec::readPosition),
                in.readBoolean(),
                in.readBoolean()));
    codec.registerType(
        65,
        StreamMessage.Unsubscribe.class,
        (out, message) -> out.writeLong(message.callId()),
        in -> new StreamMessage.Unsubscribe(in.readLong()));
    codec.registerType(
        66,
        StreamMessage.StreamBatch.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeObject(message.batch(), StreamMessageCodec::writeBatch),
        in -> new StreamMessage.StreamBatch(in.readLong(), readBatch(in)));
    codec.registerType(
        67,
        StreamMessage.SlotHeartbeat.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeObject(message.counts(), StreamMessageCodec::writeCounts),
        in -> new StreamMessage.SlotHeartbeat(in.readLong(), readCounts(in)));
    codec.registerType(
        68,
        StreamMessage.HeartbeatRequest.class,
        (out, message) ->
            out.writeLong(message.callId()).writeObject(message.slots(), DataCodec::writeSlots),
        in -> new StreamMessage.HeartbeatRequest(in.readLong(), DataCodec.readSlots(in)));
    codec.registerType(
        69,
        StreamMessage.BatchRequest.class,
        (out, message) -> out.writeLong(message.callId()).writeLong(message.position()),
        in -> new StreamMessage.BatchRequest(in.readLong(), in.readLong()));
  }

  private static void writeBatch(WireWriter out, OutboxBatch batch) {
    out.writeLong(batch.historyId())
        .writeLong(batch.after())
        .writeLong(batch.completeThrough())
        .writeObject(batch.records(), EncodedRecords::writeRecords);
  }

  private static OutboxBatch readBatch(WireReader in) {
    return new OutboxBatch(
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readList(Integer.MAX_VALUE, DataCodec::readRecord));
  }

  private static void writeCounts(WireWriter out, SlotCounts counts) {
    out.writeLong(counts.historyId())
        .writeLong(counts.position())
        .writeObject(counts.slots(), DataCodec::writeSlots)
        .writeVarLongs(counts.counts());
  }

  private static SlotCounts readCounts(WireReader in) {
    return new SlotCounts(
        in.readLong(), in.readLong(), DataCodec.readSlots(in), in.readVarLongs(Key.SLOT_COUNT));
  }
}
