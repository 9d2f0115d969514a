package dev.fencecache.core.codec;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.Demand;
import dev.fencecache.core.message.FeedMessage.Frame;
import dev.fencecache.core.message.FeedMessage.HotEntries;
import dev.fencecache.core.message.FeedMessage.HotEntriesRequest;
import dev.fencecache.core.message.FeedMessage.HotEntry;
import dev.fencecache.core.message.FeedMessage.Range;
import dev.fencecache.core.message.FeedMessage.ReadSamples;
import dev.fencecache.core.message.FeedMessage.Scope;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.message.FeedMessage.Vacancy;

/** Wire encodings of {@link FeedMessage}, with type ids from 116. */
final class FeedMessageCodec {

  private static final Scope[] SCOPES = Scope.values();

  private FeedMessageCodec() {}

  static void registerTypes(MessageCodec codec) {
    codec.registerType(
        116,
        Subscribe.class,
        (out, message) ->
            out.writeLong(message.historyId())
                .writeEnum(message.scope())
                .writeInt(message.replayTickCount())
                .writeInt(message.maxClientCount())
                .writeObject(message.demand(), FeedMessageCodec::writeDemand)
                .writeList(message.samples(), FeedMessageCodec::writeSamples)
                .writeList(message.vacancies(), FeedMessageCodec::writeVacancy)
                .writeInt(message.depth()),
        in ->
            new Subscribe(
                in.readLong(),
                in.readEnum(SCOPES),
                in.readInt(),
                in.readInt(),
                readDemand(in),
                in.readList(FeedMessage.MAX_SAMPLE_LIST_COUNT, FeedMessageCodec::readSamples),
                in.readList(Key.SLOT_COUNT, FeedMessageCodec::readVacancy),
                in.readAppended(WireReader::readInt, Subscribe.NO_DEPTH)));
    codec.registerType(
        117,
        Frame.class,
        (out, message) ->
            out.writeLong(message.historyId())
                .writeList(message.segments(), FeedMessageCodec::writeSegment),
        in ->
            new Frame(
                in.readLong(), in.readList(Integer.MAX_VALUE, FeedMessageCodec::readSegment)));
    codec.registerType(
        118,
        HotEntriesRequest.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeLong(message.historyId())
                .writeObject(message.slots(), DataCodec::writeSlots)
                .writeObject(message.demand(), FeedMessageCodec::writeDemand),
        in ->
            new HotEntriesRequest(
                in.readLong(), in.readLong(), DataCodec.readSlots(in), readDemand(in)));
    codec.registerType(
        119,
        HotEntries.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeLong(message.historyId())
                .writeInt(message.endSlot())
                .writeList(message.entries(), FeedMessageCodec::writeEntry),
        in ->
            new HotEntries(
                in.readLong(),
                in.readLong(),
                in.readInt(),
                in.readList(Integer.MAX_VALUE, FeedMessageCodec::readEntry)));
  }

  private static void writeSegment(WireWriter out, Segment segment) {
    out.writeList(segment.ranges(), FeedMessageCodec::writeRange)
        .writeLongs(segment.fences())
        .writeList(segment.entries(), FeedMessageCodec::writeEntry);
  }

  private static Segment readSegment(WireReader in) {
    return new Segment(
        in.readList(Key.SLOT_COUNT, FeedMessageCodec::readRange),
        in.readLongs(Integer.MAX_VALUE),
        in.readList(Integer.MAX_VALUE, FeedMessageCodec::readEntry));
  }

  private static void writeVacancy(WireWriter out, Vacancy vacancy) {
    out.writeInt(vacancy.rank())
        .writeBoolean(vacancy.served())
        .writeLong(vacancy.through())
        .writeObject(vacancy.slots(), FeedMessageCodec::writeSlots);
  }

  private static Vacancy readVacancy(WireReader in) {
    return new Vacancy(in.readInt(), in.readBoolean(), in.readLong(), readSlots(in));
  }

  private static void writeRange(WireWriter out, Range range) {
    out.writeLong(range.after())
        .writeLong(range.through())
        .writeInt(range.rank())
        .writeObject(range.slots(), FeedMessageCodec::writeSlots);
  }

  /** Slots ascend, so the distance from the previous one usually takes a single byte. */
  private static void writeSlots(WireWriter out, int[] slots) {
    out.writeVarLong(slots.length);
    int previousSlot = 0;
    for (int slot : slots) {
      out.writeVarLong(Math.floorMod(slot - previousSlot, Key.SLOT_COUNT));
      previousSlot = slot;
    }
  }

  private static Range readRange(WireReader in) {
    return new Range(in.readLong(), in.readLong(), in.readInt(), readSlots(in));
  }

  private static int[] readSlots(WireReader in) {
    long slotCount = in.readVarLong();
    Limits.checkRange("slot_count", slotCount, 0, Key.SLOT_COUNT);
    int[] slots = new int[(int) slotCount];
    for (int index = 0, slot = 0; index < slots.length; index++) {
      slot = Math.floorMod(slot + in.readVarLong(), Key.SLOT_COUNT);
      slots[index] = slot;
    }
    return slots;
  }

  private static void writeEntry(WireWriter out, HotEntry entry) {
    out.writeKey(entry.key())
        .writeObject(entry.answer(), DataCodec::writeEncodedAnswer)
        .writeInt(Float.floatToRawIntBits(entry.readShare()))
        .writeObject(entry.minDemand(), FeedMessageCodec::writeDemand);
  }

  private static HotEntry readEntry(WireReader in) {
    return new HotEntry(
        in.readKey(),
        DataCodec.readEncodedAnswer(in),
        Float.intBitsToFloat(in.readInt()),
        readDemand(in));
  }

  private static void writeDemand(WireWriter out, Demand demand) {
    out.writeVarLong(demand.capacityBytes()).writeVarLong(demand.bytesPerSecond());
  }

  private static Demand readDemand(WireReader in) {
    return new Demand(in.readVarLong(), in.readVarLong());
  }

  private static void writeSamples(WireWriter out, ReadSamples samples) {
    out.writeInt(samples.readCount())
        .writeInt(samples.sampleCount())
        .writeLongs(samples.keyHashes());
  }

  private static ReadSamples readSamples(WireReader in) {
    return new ReadSamples(in.readInt(), in.readInt(), in.readLongs(ReadSamples.MAX_SAMPLE_COUNT));
  }
}
