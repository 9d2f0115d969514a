package dev.fencecache.core.codec;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.KeyFilter;
import dev.fencecache.core.message.CacheMessage;

/** Wire encodings of {@link CacheMessage}, with type ids from 96. */
final class CacheMessageCodec {
  private CacheMessageCodec() {}

  static void registerTypes(MessageCodec codec) {
    codec.registerType(
        ReadCodec.GET_TYPE_ID, CacheMessage.Get.class, ReadCodec::writeGet, ReadCodec::readGet);
    codec.registerType(
        ReadCodec.HIT_TYPE_ID, CacheMessage.Hit.class, ReadCodec::writeHit, ReadCodec::readHit);
    codec.registerType(
        20,
        CacheMessage.StreamWait.class,
        (out, message) -> out.writeLong(message.callId()),
        in -> new CacheMessage.StreamWait(in.readLong()));
    codec.registerType(
        23,
        CacheMessage.ForwardedGet.class,
        (out, message) ->
            out.writeString(message.targetId())
                .writeLong(message.delayNanos())
                .writeObject(message.get(), ReadCodec::writeGet),
        in -> new CacheMessage.ForwardedGet(in.readString(), in.readLong(), ReadCodec.readGet(in)));
    codec.registerType(
        108,
        CacheMessage.SignedGet.class,
        (out, message) -> ReadCodec.writeGet(out, message.get()),
        in -> new CacheMessage.SignedGet(ReadCodec.readGet(in)));
    codec.registerType(
        109,
        CacheMessage.SignedHit.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeObject(message.answer(), DataCodec::writeSignedAnswer),
        in -> new CacheMessage.SignedHit(in.readLong(), DataCodec.readSignedAnswer(in)));
    codec.registerType(
        121,
        CacheMessage.LargeValue.class,
        (out, message) -> out.writeLong(message.callId()).writeInt(message.delayMillis()),
        in -> new CacheMessage.LargeValue(in.readLong(), in.readInt()));
    codec.registerType(
        98,
        CacheMessage.LeaseGrant.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeLong(message.leaseId())
                .writeLong(message.leaseFloor())
                .writeLong(message.promisedThrough())
                .writeBoolean(message.deferrable()),
        in ->
            new CacheMessage.LeaseGrant(
                in.readLong(), in.readLong(), in.readLong(), in.readLong(), in.readBoolean()));
    codec.registerType(
        99,
        CacheMessage.Fill.class,
        (out, message) ->
            out.writeKey(message.key())
                .writeLong(message.leaseId())
                .writeObject(message.answer(), DataCodec::writeSignedAnswer),
        in -> new CacheMessage.Fill(in.readKey(), in.readLong(), DataCodec.readSignedAnswer(in)));
    codec.registerType(
        100,
        CacheMessage.ReleaseLease.class,
        (out, message) ->
            out.writeKey(message.key())
                .writeLong(message.leaseId())
                .writeObject(message.error(), DataCodec::writeError),
        in -> new CacheMessage.ReleaseLease(in.readKey(), in.readLong(), DataCodec.readError(in)));
    codec.registerType(
        101,
        CacheMessage.Delete.class,
        CacheMessageCodec::writeDelete,
        CacheMessageCodec::readDelete);
    codec.registerType(
        102,
        CacheMessage.Replace.class,
        (out, message) ->
            out.writeObject(message.delete(), CacheMessageCodec::writeDelete)
                .writeObject(message.answer(), DataCodec::writeSignedAnswer),
        in -> new CacheMessage.Replace(readDelete(in), DataCodec.readSignedAnswer(in)));
    codec.registerType(
        111,
        CacheMessage.Deltas.class,
        (out, message) ->
            out.writeLong(message.historyId())
                .writeList(message.entries(), CacheMessageCodec::writeKeyDelta),
        in ->
            new CacheMessage.Deltas(
                in.readLong(), in.readList(Integer.MAX_VALUE, CacheMessageCodec::readKeyDelta)));
    codec.registerType(
        110,
        CacheMessage.KeyFilterRequest.class,
        (out, message) -> out.writeLong(message.callId()).writeInt(message.slot()),
        in -> new CacheMessage.KeyFilterRequest(in.readLong(), in.readInt()));
    codec.registerType(
        122,
        CacheMessage.KeyFilterReply.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeInt(message.filter().firstSlot())
                .writeInt(message.filter().slotCount())
                .writeLongs(message.filter().words()),
        in ->
            new CacheMessage.KeyFilterReply(
                in.readLong(),
                new KeyFilter(in.readInt(), in.readInt(), in.readLongs(KeyFilter.MAX_KEY_COUNT))));
    codec.registerType(
        124,
        CacheMessage.Backlog.class,
        (out, message) -> out.writeLong(message.delayNanos()).writeLong(message.durationNanos()),
        in -> new CacheMessage.Backlog(in.readLong(), in.readLong()));
    registerRefillTypes(codec);
  }

  private static void registerRefillTypes(MessageCodec codec) {
    codec.registerType(
        103,
        CacheMessage.SlotFencesRequest.class,
        (out, message) ->
            out.writeLong(message.callId()).writeLong(message.historyId()).writeInt(message.slot()),
        in -> new CacheMessage.SlotFencesRequest(in.readLong(), in.readLong(), in.readInt()));
    codec.registerType(
        104,
        CacheMessage.SlotFences.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeLong(message.fenceFloor())
                .writeLong(message.appliedPosition())
                .writeLong(message.completeSequence())
                .writeList(message.fences(), CacheMessageCodec::writeFence),
        in ->
            new CacheMessage.SlotFences(
                in.readLong(),
                in.readLong(),
                in.readLong(),
                in.readLong(),
                in.readList(
                    CacheMessage.SlotFences.MAX_FENCE_COUNT, CacheMessageCodec::readFence)));
    codec.registerType(
        105,
        CacheMessage.SlotEntriesRequest.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeLong(message.historyId())
                .writeInt(message.slot())
                .writeInt(message.cursor()),
        in ->
            new CacheMessage.SlotEntriesRequest(
                in.readLong(), in.readLong(), in.readInt(), in.readInt()));
    codec.registerType(
        107,
        CacheMessage.SharedRecords.class,
        (out, message) ->
            out.writeLong(message.historyId())
                .writeList(message.results(), DataCodec::writeSlotRecords),
        in ->
            new CacheMessage.SharedRecords(
                in.readLong(), in.readList(Key.SLOT_COUNT, DataCodec::readSlotRecords)));
    codec.registerType(
        106,
        CacheMessage.SlotEntries.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeList(message.entries(), CacheMessageCodec::writeEntry)
                .writeInt(message.nextCursor()),
        in ->
            new CacheMessage.SlotEntries(
                in.readLong(),
                in.readList(CacheMessage.SlotEntries.MAX_ENTRY_COUNT, CacheMessageCodec::readEntry),
                in.readInt()));
  }

  private static void writeKeyDelta(WireWriter out, CacheMessage.KeyDelta entry) {
    out.writeKey(entry.key()).writeObject(entry.delta(), DataCodec::writeDelta);
  }

  private static CacheMessage.KeyDelta readKeyDelta(WireReader in) {
    return new CacheMessage.KeyDelta(in.readKey(), DataCodec.readDelta(in));
  }

  private static void writeFence(WireWriter out, CacheMessage.Fence fence) {
    out.writeLong(fence.keyHash()).writeLong(fence.position());
  }

  private static CacheMessage.Fence readFence(WireReader in) {
    return new CacheMessage.Fence(in.readLong(), in.readLong());
  }

  private static void writeEntry(WireWriter out, CacheMessage.Entry entry) {
    out.writeKey(entry.key()).writeObject(entry.answer(), DataCodec::writeAnswer);
  }

  private static CacheMessage.Entry readEntry(WireReader in) {
    return new CacheMessage.Entry(in.readKey(), DataCodec.readAnswer(in));
  }

  private static void writeDelete(WireWriter out, CacheMessage.Delete delete) {
    out.writeLong(delete.historyId())
        .writeObject(delete.record(), DataCodec::writeRecord)
        .writeObject(delete.signature(), DataCodec::writeSignature);
  }

  private static CacheMessage.Delete readDelete(WireReader in) {
    return new CacheMessage.Delete(
        in.readLong(), DataCodec.readRecord(in), DataCodec.readSignature(in));
  }
}
