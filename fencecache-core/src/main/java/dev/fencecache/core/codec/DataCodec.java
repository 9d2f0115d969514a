package dev.fencecache.core.codec;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.AnswerDelta;
import dev.fencecache.core.data.EncodedAnswer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.RefusalReason;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.RequestKind;
import dev.fencecache.core.data.Signature;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.data.SlotRecords;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.ValueEdits;
import dev.fencecache.core.data.Write;

/** Wire encodings of the data types that messages share. */
public final class DataCodec {
  private DataCodec() {}

  public static void writePosition(WireWriter out, LogPosition position) {
    out.writeLong(position.historyId()).writeLong(position.position());
  }

  public static LogPosition readPosition(WireReader in) {
    return new LogPosition(in.readLong(), in.readLong());
  }

  public static void writeLineage(WireWriter out, Lineage lineage) {
    out.writeLong(lineage.historyId())
        .writeList(lineage.forks(), DataCodec::writePosition)
        .writeBoolean(lineage.canRewind());
  }

  public static Lineage readLineage(WireReader in) {
    return new Lineage(
        in.readLong(),
        in.readList(Lineage.MAX_FORK_COUNT, DataCodec::readPosition),
        in.readBoolean());
  }

  public static void writeSignature(WireWriter out, Signature signature) {
    out.writeLong(signature.high()).writeLong(signature.low());
  }

  public static Signature readSignature(WireReader in) {
    return new Signature(in.readLong(), in.readLong());
  }

  public static void writeAnswer(WireWriter out, Answer answer) {
    out.writeLong(answer.historyId())
        .writeNullableBytes(answer.value())
        .writeLong(answer.version())
        .writeLong(answer.validFrom())
        .writeLong(answer.validThrough());
  }

  public static Answer readAnswer(WireReader in) {
    return new Answer(
        in.readLong(),
        in.readNullableBytes(Limits.MAX_VALUE_BYTES),
        in.readLong(),
        in.readLong(),
        in.readLong());
  }

  static void writeDelta(WireWriter out, AnswerDelta delta) {
    out.writeLong(delta.historyId())
        .writeVarLong(delta.version())
        .writeVarLong(delta.validFrom())
        .writeVarLong(delta.validThrough())
        .writeVarLong(delta.baseVersion())
        .writeBytes(delta.edits())
        .writeInt(delta.checksum());
  }

  static AnswerDelta readDelta(WireReader in) {
    return new AnswerDelta(
        in.readLong(),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarLong(),
        in.readBytes(ValueEdits.MAX_VALUE_BYTES),
        in.readInt());
  }

  static void writeEncodedAnswer(WireWriter out, EncodedAnswer encoded) {
    if (encoded instanceof AnswerDelta delta) {
      writeDelta(out.writeBoolean(true), delta);
    } else {
      writeAnswer(out.writeBoolean(false), (Answer) encoded);
    }
  }

  static EncodedAnswer readEncodedAnswer(WireReader in) {
    return in.readBoolean() ? readDelta(in) : readAnswer(in);
  }

  public static void writeSignedAnswer(WireWriter out, SignedAnswer signed) {
    writeAnswer(out, signed.answer());
    writeSignature(out, signed.signature());
  }

  public static SignedAnswer readSignedAnswer(WireReader in) {
    return new SignedAnswer(readAnswer(in), readSignature(in));
  }

  public static void writeRecord(WireWriter out, OutboxRecord record) {
    out.writeLong(record.position()).writeKey(record.key()).writeVarLong(record.slotSequence());
  }

  public static OutboxRecord readRecord(WireReader in) {
    return new OutboxRecord(in.readLong(), in.readKey(), in.readVarLong());
  }

  public static void writeSlotRecords(WireWriter out, SlotRecords records) {
    out.writeVarLong(records.afterSequence()).writeList(records.records(), DataCodec::writeRecord);
  }

  public static SlotRecords readSlotRecords(WireReader in) {
    return new SlotRecords(
        in.readVarLong(), in.readList(SlotRecords.MAX_WRITE_COUNT, DataCodec::readRecord));
  }

  public static void writeSlots(WireWriter out, SlotSet slots) {
    out.writeBytes(slots.toBitmap());
  }

  public static SlotSet readSlots(WireReader in) {
    return SlotSet.fromBitmap(in.readBytes(Key.SLOT_COUNT / Byte.SIZE));
  }

  public static void writeTransaction(WireWriter out, TransactionRequest transaction) {
    out.writeLong(transaction.requestId().high()).writeLong(transaction.requestId().low());
    out.writeList(
        transaction.writes(),
        (writer, write) ->
            writer
                .writeKey(write.key())
                .writeNullableBytes(write.value())
                .writeLong(write.expectedVersion()));
    out.writeEnum(transaction.kind());
  }

  public static TransactionRequest readTransaction(WireReader in) {
    return new TransactionRequest(
        new RequestId(in.readLong(), in.readLong()),
        in.readList(
            Limits.MAX_TRANSACTION_ROW_COUNT,
            reader ->
                new Write(
                    reader.readKey(),
                    reader.readNullableBytes(Limits.MAX_VALUE_BYTES),
                    reader.readLong())),
        in.readEnum(RequestKind.values()),
        null);
  }

  public static void writeError(WireWriter out, RequestError error) {
    out.writeEnum(error.code())
        .writeEnum(error.reason())
        .writeString(error.detail())
        .writeInt(error.retryAfterMillis())
        .writeNullable(error.primaryId(), WireWriter::writeString)
        .writeNullable(error.sourcePosition(), DataCodec::writePosition);
  }

  public static RequestError readError(WireReader in) {
    return new RequestError(
        in.readEnum(ErrorCode.values()),
        in.readEnum(RefusalReason.values()),
        in.readString(),
        in.readInt(),
        in.readNullable(WireReader::readString),
        in.readNullable(DataCodec::readPosition));
  }
}
