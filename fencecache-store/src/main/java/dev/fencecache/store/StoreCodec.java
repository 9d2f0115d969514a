package dev.fencecache.store;

import static dev.fencecache.core.codec.MessageCodec.FIRST_DATABASE_TYPE_ID;
import static dev.fencecache.core.codec.MessageCodec.MAX_MESSAGE_BYTES;

import dev.fencecache.core.codec.DataCodec;
import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.codec.WireReader;
import dev.fencecache.core.codec.WireWriter;
import dev.fencecache.store.raft.RaftMessage;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import dev.fencecache.store.replication.ReplicationMessage.BlockReply;
import dev.fencecache.store.replication.ReplicationMessage.BlockRequest;
import dev.fencecache.store.replication.ReplicationMessage.FetchReply;
import dev.fencecache.store.replication.ReplicationMessage.FetchRequest;
import dev.fencecache.store.replication.ReplicationMessage.ReplySize;
import dev.fencecache.store.state.AppliedEntry;
import dev.fencecache.store.state.LogEntry;
import java.util.BitSet;

/** The wire format of the messages between group members and replicas. */
public final class StoreCodec {
  private StoreCodec() {}

  /** Returns a codec for the cluster protocol and the store's own messages. */
  public static MessageCodec createCodec() {
    var codec = new MessageCodec();
    registerRaftTypes(codec);
    registerReplicationTypes(codec);
    return codec;
  }

  private static void registerRaftTypes(MessageCodec codec) {
    codec.registerType(
        FIRST_DATABASE_TYPE_ID,
        RaftMessage.Heartbeat.class,
        (out, message) -> out.writeLong(message.processId()).writeLong(message.spareDiskBytes()),
        in -> new RaftMessage.Heartbeat(in.readLong(), in.readLong()));
    codec.registerType(
        FIRST_DATABASE_TYPE_ID + 1,
        RaftMessage.Request.class,
        (out, message) ->
            out.writeVarLong(message.callId())
                .writeEnum(message.procedure())
                .writeBytes(message.payload())
                .writeList(message.entries(), WireWriter::writeBytes)
                .writeLong(message.processId()),
        in ->
            new RaftMessage.Request(
                in.readVarLong(),
                in.readEnum(Procedure.values()),
                in.readBytes(MAX_MESSAGE_BYTES),
                in.readList(MAX_MESSAGE_BYTES, reader -> reader.readBytes(MAX_MESSAGE_BYTES)),
                in.readLong()));
    codec.registerType(
        FIRST_DATABASE_TYPE_ID + 2,
        RaftMessage.Reply.class,
        (out, message) -> out.writeVarLong(message.callId()).writeBytes(message.payload()),
        in -> new RaftMessage.Reply(in.readVarLong(), in.readBytes(MAX_MESSAGE_BYTES)));
  }

  private static void registerReplicationTypes(MessageCodec codec) {
    codec.registerType(
        FIRST_DATABASE_TYPE_ID + 8,
        ReplySize.class,
        (out, message) -> out.writeVarLong(message.callId()).writeVarLong(message.byteCount()),
        in -> new ReplySize(in.readVarLong(), in.readVarLong()));
    codec.registerType(
        FIRST_DATABASE_TYPE_ID + 3,
        FetchRequest.class,
        (out, message) ->
            out.writeVarLong(message.callId())
                .writeObject(message.after(), DataCodec::writePosition)
                .writeBoolean(message.allowPrimary()),
        in -> new FetchRequest(in.readVarLong(), DataCodec.readPosition(in), in.readBoolean()));
    codec.registerType(
        FIRST_DATABASE_TYPE_ID + 4,
        FetchReply.class,
        (out, message) ->
            out.writeVarLong(message.callId())
                .writeVarLong(message.ageMillis())
                .writeList(message.entries(), StoreCodec::writeEntry),
        in ->
            new FetchReply(
                in.readVarLong(),
                in.readVarLong(),
                in.readList(MAX_MESSAGE_BYTES, StoreCodec::readEntry)));
    codec.registerType(
        FIRST_DATABASE_TYPE_ID + 5,
        BlockRequest.class,
        (out, message) ->
            out.writeVarLong(message.callId())
                .writeLong(message.transferId())
                .writeInt(message.blockIndex())
                .writeBoolean(message.allowPrimary())
                .writeBoolean(message.includeRequestIds()),
        in ->
            new BlockRequest(
                in.readVarLong(), in.readLong(), in.readInt(), in.readBoolean(), in.readBoolean()));
    codec.registerType(
        FIRST_DATABASE_TYPE_ID + 6,
        BlockReply.class,
        (out, message) ->
            out.writeVarLong(message.callId())
                .writeLong(message.transferId())
                .writeVarLong(message.sourcePosition())
                .writeBytes(message.block()),
        in ->
            new BlockReply(
                in.readVarLong(),
                in.readLong(),
                in.readVarLong(),
                in.readBytes(MAX_MESSAGE_BYTES)));
  }

  private static void writeEntry(WireWriter out, AppliedEntry applied) {
    out.writeVarLong(applied.after()).writeVarLong(applied.through());
    out.writeBytes(applied.entry().bytes()).writeBytes(applied.skippedTransactions().toByteArray());
  }

  private static AppliedEntry readEntry(WireReader in) {
    return new AppliedEntry(
        in.readVarLong(),
        in.readVarLong(),
        new LogEntry(in.readBytes(LogEntry.MAX_BYTES)),
        BitSet.valueOf(in.readBytes(LogEntry.MAX_BYTES)));
  }
}
