package dev.fencecache.core.codec;

import dev.fencecache.core.data.CommitAttempt;
import dev.fencecache.core.data.Fences;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.message.OriginMessage;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Wire encodings of {@link OriginMessage}, with type ids from 32. */
final class OriginMessageCodec {
  private OriginMessageCodec() {}

  static void registerTypes(MessageCodec codec) {
    codec.registerType(
        32,
        OriginMessage.ReadRequest.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeList(message.keys(), WireWriter::writeKey)
                .writeObject(message.floor(), DataCodec::writePosition)
                .writeEnum(message.priority())
                .writeInt(message.maxWaitMillis())
                .writeBoolean(message.withProbe()),
        in ->
            new OriginMessage.ReadRequest(
                in.readLong(),
                in.readList(Limits.MAX_READ_KEY_COUNT, WireReader::readKey),
                DataCodec.readPosition(in),
                in.readEnum(OriginMessage.ReadPriority.values()),
                in.readInt(),
                in.readBoolean()));
    codec.registerType(
        33,
        OriginMessage.ReadReply.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeObject(message.answers(), OriginMessageCodec::writeAnswers)
                .writeNullable(message.probe(), DataCodec::writePosition)
                .writeLong(message.settingsHash()),
        in ->
            new OriginMessage.ReadReply(
                in.readLong(),
                readAnswers(in),
                in.readNullable(DataCodec::readPosition),
                in.readLong()));
    codec.registerType(
        56,
        OriginMessage.FenceRequest.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeList(message.keys(), WireWriter::writeKey)
                .writeLong(message.after())
                .writeBoolean(message.withProbe()),
        in ->
            new OriginMessage.FenceRequest(
                in.readLong(),
                in.readList(Limits.MAX_READ_KEY_COUNT, WireReader::readKey),
                in.readLong(),
                in.readBoolean()));
    codec.registerType(
        57,
        OriginMessage.FenceReply.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeObject(message.fences().through(), DataCodec::writePosition)
                .writeVarLongs(message.fences().positions())
                .writeNullable(message.probe(), DataCodec::writePosition)
                .writeLong(message.settingsHash()),
        in ->
            new OriginMessage.FenceReply(
                in.readLong(),
                new Fences(DataCodec.readPosition(in), in.readVarLongs(Limits.MAX_READ_KEY_COUNT)),
                in.readNullable(DataCodec::readPosition),
                in.readLong()));
    codec.registerType(
        34,
        OriginMessage.CommitRequest.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeObject(message.transaction(), DataCodec::writeTransaction)
                .writeNullable(message.transaction().attempt(), OriginMessageCodec::writeAttempt)
                .writeLong(message.deadlineNanos()),
        in ->
            new OriginMessage.CommitRequest(
                in.readLong(),
                DataCodec.readTransaction(in)
                    .withAttempt(in.readNullable(OriginMessageCodec::readAttempt)),
                in.readLong()));
    codec.registerType(
        35,
        OriginMessage.CommitReply.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeObject(message.receipt(), OriginMessageCodec::writeReceipt)
                .writeList(message.invalidationSignatures(), DataCodec::writeSignature)
                .writeList(message.answerSignatures(), DataCodec::writeSignature)
                .writeBoolean(message.ordersCommits()),
        in ->
            new OriginMessage.CommitReply(
                in.readLong(),
                readReceipt(in),
                in.readList(Limits.MAX_TRANSACTION_ROW_COUNT, DataCodec::readSignature),
                in.readList(Limits.MAX_TRANSACTION_ROW_COUNT, DataCodec::readSignature),
                in.readBoolean()));
    codec.registerType(
        36,
        OriginMessage.SlotRecordsRequest.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeLong(message.historyId())
                .writeList(
                    message.gaps(),
                    (writer, gap) ->
                        writer
                            .writeInt(gap.slot())
                            .writeVarLong(gap.afterSequence())
                            .writeVarLong(gap.throughSequence())
                            .writeBoolean(gap.urgent())),
        in ->
            new OriginMessage.SlotRecordsRequest(
                in.readLong(),
                in.readLong(),
                in.readList(
                    OriginMessage.SlotRecordsRequest.MAX_GAP_COUNT,
                    reader ->
                        new OriginMessage.Gap(
                            reader.readInt(),
                            reader.readVarLong(),
                            reader.readVarLong(),
                            reader.readBoolean()))));
    codec.registerType(
        37,
        OriginMessage.SlotRecordsReply.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeList(message.results(), DataCodec::writeSlotRecords)
                .writeObject(message.truncatedSlots(), DataCodec::writeSlots),
        in ->
            new OriginMessage.SlotRecordsReply(
                in.readLong(),
                in.readList(Key.SLOT_COUNT, DataCodec::readSlotRecords),
                DataCodec.readSlots(in)));
    codec.registerType(
        54,
        OriginMessage.ReloadPolicyRequest.class,
        (out, message) -> out.writeLong(message.callId()),
        in -> new OriginMessage.ReloadPolicyRequest(in.readLong()));
    codec.registerType(
        55,
        OriginMessage.ReloadPolicyReply.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeObject(message.policy(), MembershipCodec::writeReadPolicy),
        in ->
            new OriginMessage.ReloadPolicyReply(in.readLong(), MembershipCodec.readReadPolicy(in)));
    codec.registerType(
        52,
        OriginMessage.PermitRequest.class,
        (out, message) -> out.writeLong(message.callId()).writeInt(message.count()),
        in -> new OriginMessage.PermitRequest(in.readLong(), in.readInt()));
    codec.registerType(
        53,
        OriginMessage.PermitReply.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeList(
                    message.permits(),
                    (writer, permit) ->
                        writer.writeLong(permit.historyId()).writeLong(permit.number())),
        in ->
            new OriginMessage.PermitReply(
                in.readLong(),
                in.readList(
                    Permit.MAX_DRAW_COUNT,
                    reader -> new Permit(reader.readLong(), reader.readLong()))));
  }

  private static void writeAnswers(WireWriter out, List<@Nullable SignedAnswer> answers) {
    out.writeList(
        answers, (writer, answer) -> writer.writeNullable(answer, DataCodec::writeSignedAnswer));
  }

  private static List<@Nullable SignedAnswer> readAnswers(WireReader in) {
    return in.readList(
        Limits.MAX_READ_KEY_COUNT, reader -> reader.readNullable(DataCodec::readSignedAnswer));
  }

  private static void writeAttempt(WireWriter out, CommitAttempt attempt) {
    out.writeLong(attempt.writerId())
        .writeVarLong(attempt.epoch())
        .writeObject(attempt.start(), DataCodec::writePosition)
        .writeNullable(
            attempt.predecessorId(),
            (writer, id) -> writer.writeLong(id.high()).writeLong(id.low()))
        .writeVarLong(attempt.maxEpoch());
  }

  private static CommitAttempt readAttempt(WireReader in) {
    return new CommitAttempt(
            in.readLong(),
            in.readVarLong(),
            DataCodec.readPosition(in),
            in.readNullable(reader -> new RequestId(reader.readLong(), reader.readLong())))
        .withMaxEpoch(in.readVarLong());
  }

  private static void writeReceipt(WireWriter out, Receipt receipt) {
    out.writeLong(receipt.historyId())
        .writeLong(receipt.position())
        .writeBoolean(receipt.exact())
        .writeVarLongs(receipt.versions())
        .writeVarLongs(receipt.slotSequences())
        .writeBoolean(receipt.indirectKeyHashes() != null);
    if (receipt.indirectKeyHashes() != null) {
      out.writeList(
          LongStream.of(receipt.indirectKeyHashes()).boxed().toList(), WireWriter::writeLong);
    }
    out.writeLong(receipt.indirectPosition());
  }

  private static Receipt readReceipt(WireReader in) {
    return new Receipt(
        in.readLong(),
        in.readLong(),
        in.readBoolean(),
        in.readVarLongs(Limits.MAX_TRANSACTION_ROW_COUNT),
        in.readVarLongs(Limits.MAX_TRANSACTION_ROW_COUNT),
        in.readBoolean()
            ? in.readList(Receipt.MAX_INDIRECT_KEY_COUNT, WireReader::readLong).stream()
                .mapToLong(Long::longValue)
                .toArray()
            : null,
        in.readLong());
  }
}
