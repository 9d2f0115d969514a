package dev.fencecache.core.codec;

import dev.fencecache.core.cluster.SharedSettings;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.message.ControlMessage;

/** Wire encodings of {@link ControlMessage}, with type ids from 3. */
final class ControlMessageCodec {
  private ControlMessageCodec() {}

  static void registerTypes(MessageCodec codec) {
    codec.registerType(
        3,
        ControlMessage.Failure.class,
        (out, message) ->
            out.writeLong(message.callId()).writeObject(message.error(), DataCodec::writeError),
        in -> new ControlMessage.Failure(in.readLong(), DataCodec.readError(in)));
    codec.registerType(
        4,
        ControlMessage.Ping.class,
        (out, message) -> out.writeLong(message.callId()),
        in -> new ControlMessage.Ping(in.readLong()));
    codec.registerType(
        5,
        ControlMessage.Pong.class,
        (out, message) -> out.writeLong(message.callId()).writeLong(message.clockNanos()),
        in -> new ControlMessage.Pong(in.readLong(), in.readLong()));
    codec.registerType(
        6,
        ControlMessage.ProbeRequest.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeLong(message.knownHistoryId())
                .writeLong(message.knownSettingsHash()),
        in -> new ControlMessage.ProbeRequest(in.readLong(), in.readLong(), in.readLong()));
    codec.registerType(
        7,
        ControlMessage.ProbeReply.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeObject(message.position(), DataCodec::writePosition)
                .writeNullable(message.lineage(), DataCodec::writeLineage)
                .writeLong(message.settingsHash())
                .writeNullable(message.settings(), ControlMessageCodec::writeSettings)
                .writeInt(message.lineage() == null ? 0 : message.lineage().restartCount()),
        ControlMessageCodec::readProbeReply);
    codec.registerType(
        8,
        ControlMessage.WatchMembership.class,
        (out, message) -> out.writeLong(message.knownVersion()),
        in -> new ControlMessage.WatchMembership(in.readLong()));
    codec.registerType(
        9,
        ControlMessage.MembershipUpdate.class,
        (out, message) -> MembershipCodec.writeMembership(out, message.membership()),
        in -> new ControlMessage.MembershipUpdate(MembershipCodec.readMembership(in)));
    codec.registerType(
        21,
        ControlMessage.WatchStarts.class,
        (out, message) -> {},
        in -> new ControlMessage.WatchStarts());
    codec.registerType(
        22,
        ControlMessage.NodeStarted.class,
        (out, message) -> out.writeString(message.nodeId()).writeInt(message.spreadMillis()),
        in -> new ControlMessage.NodeStarted(in.readString(), in.readInt()));
    codec.registerType(
        12,
        ControlMessage.CacheStatus.class,
        (out, message) ->
            out.writeLong(message.callId())
                .writeLong(message.uptimeMillis())
                .writeNullable(message.copiedSlots(), DataCodec::writeSlots),
        in ->
            new ControlMessage.CacheStatus(
                in.readLong(), in.readLong(), in.readNullable(DataCodec::readSlots)));
  }

  private static ControlMessage.ProbeReply readProbeReply(WireReader in) {
    long callId = in.readLong();
    LogPosition position = DataCodec.readPosition(in);
    Lineage lineage = in.readNullable(DataCodec::readLineage);
    long settingsHash = in.readLong();
    SharedSettings settings = in.readNullable(ControlMessageCodec::readSettings);
    // A node that does not count restarts must not make a restart fail sessions.
    int restartCount = in.readAppended(WireReader::readInt, Lineage.MAX_FORK_COUNT);
    return new ControlMessage.ProbeReply(
        callId,
        position,
        lineage == null ? null : lineage.withRestartCount(restartCount),
        settingsHash,
        settings);
  }

  private static void writeSettings(WireWriter out, SharedSettings settings) {
    out.writeLong(settings.hash())
        .writeObject(settings.membership(), MembershipCodec::writeMembership)
        .writeObject(settings.readPolicy(), MembershipCodec::writeReadPolicy)
        .writeBoolean(settings.jsonValues());
  }

  private static SharedSettings readSettings(WireReader in) {
    return new SharedSettings(
        in.readLong(),
        MembershipCodec.readMembership(in),
        MembershipCodec.readReadPolicy(in),
        in.readBoolean());
  }
}
